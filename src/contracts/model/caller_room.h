#pragma once

#include <algorithm>
#include <cstddef>

namespace duelcast {

inline constexpr size_t kCallersPerCore = 16;
// All their packets pass the node's one loop.
inline constexpr size_t kMostCallers = 128;

// The connections of hosts' calls that an ingest node with so many cores takes.
constexpr size_t caller_room(size_t cores) {
  return std::min(kMostCallers, kCallersPerCore * std::min(cores, kMostCallers));
}

}  // namespace duelcast
