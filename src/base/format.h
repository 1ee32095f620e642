// The fleet's format: one number for links, log files, entries, snapshots and stored results. It rises only
// when the operator finalizes an upgrade. docs/architecture.md says what a new format must keep to.
#pragma once

#include <cstdint>

namespace duelcast {

using Format = uint8_t;

// The newest that this program has. Up to 0.8.0 each of those had a number of its own, and none was above 8.
inline constexpr Format kFormat = 12;
// The first in which two releases can run together. Data of earlier ones is only read.
inline constexpr Format kFirstSharedFormat = 9;
// What this program writes until the fleet is finalized. See Node::format.
inline constexpr Format kOldestFormat = kFormat > kFirstSharedFormat ? kFormat - 1 : kFormat;

}  // namespace duelcast
