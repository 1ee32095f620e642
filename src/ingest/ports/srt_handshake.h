// libsrt sizes some of its tables by a caller's handshake, without a bound, and fills them in the one thread
// that receives for all callers. Its listener is not shown those values, so they are read here.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace duelcast::ingest {

// Why that handshake would cost too much, if it would.
std::optional<std::string> excess_in_handshake(std::string_view packet);

// The last handshake of SRT that this thread has received. In libsrt's listener it is the caller's.
std::string_view last_srt_handshake();

}  // namespace duelcast::ingest
