// The fleet's format: one number for links, log files, entries, snapshots and stored results.
#pragma once

#include <cstdint>

namespace duelcast {

using Format = uint8_t;

// What this program writes. Up to 0.8.0 each of those had a number of its own, and none was above 8.
inline constexpr Format kFormat = 9;

}  // namespace duelcast
