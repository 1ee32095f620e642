// Whether a cell's members are still on the machines on which a log has admitted them.
#pragma once

#include "contracts/placement/fleet.h"
#include "runtime/log/roll.h"

namespace duelcast::raft {

MachineId machine_of(const Member& member);
bool has_moved(const Roll& roll, const Member& member);
// Those that stay are no majority.
bool most_have_moved(const Roll& roll, const Fleet& fleet);

}  // namespace duelcast::raft
