#pragma once

#include <cstdint>

namespace duelcast {

// What a voter does over HTTP. It may `send_vote` a copy that was held up, which undoes no sign-off, so that
// is a `vote` only if its verdict does not show it to be old. One that says `goodbye` is no longer awaited,
// but may yet see time and tap. A `sign_off` holds for the present zero, and `leave` for good. One that is
// `banned` leaves too, but cannot become a voter by that.
enum class HttpUse : uint8_t { watch, send_vote, vote, open_hls, goodbye, sign_off, leave, banned };

}  // namespace duelcast
