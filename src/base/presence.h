#pragma once

#include <cstdint>
#include <functional>

namespace duelcast {

enum class Presence : uint8_t { gone, unsure, waiting };

// Says whether a caller has shown that it waits for its answer, since the last call with `anew`. That call
// asks it for such a sign.
using Probe = std::function<Presence(bool anew)>;

}  // namespace duelcast
