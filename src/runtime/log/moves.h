// Whether a cell's members are still on the machines on which a log has admitted them.
#pragma once

#include "contracts/placement/fleet.h"
#include "runtime/log/roll.h"

namespace duelcast::raft {

MachineId machine_of(const Member& member);
// Those that stay are no majority.
bool most_have_moved(const Roll& roll, const Fleet& fleet);
// The member is among those, and its disk has had a vote. A disk that began empty has had none while it
// catches up through an earlier move, and counts for no more than an empty one.
bool has_moved_with_most(const Roll& roll, LogIndex tenure, const Member& member, const Fleet& fleet);

}  // namespace duelcast::raft
