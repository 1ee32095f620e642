#pragma once

#include <cstdint>
#include <string>

namespace duelcast::bench {

// Each role needs this many nodes, so that one of them is never killed.
inline constexpr int kNodesOfRole = 5;

// Scenario events: a minority fault about every 12 s, one at a time. A restart hides a leak, so each role
// gets only one kill and one restart on each kind of disk. The rest are pauses and cuts.
std::string random_faults(double duration_s, uint64_t seed);

}  // namespace duelcast::bench
