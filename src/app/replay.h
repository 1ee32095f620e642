#pragma once

#include "contracts/placement/fleet.h"
#include "runtime/node/disk.h"

namespace duelcast {

// Applies all entries in a stage or tally member's folder, in memory, and gives a line with a digest of each
// log's state. Releases that can run together give the same lines.
std::string replay_logs(Disk& disk, Role role);

}  // namespace duelcast
