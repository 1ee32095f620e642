// Founding cells in the simulator, whatever logic owns their replicas.
#pragma once

#include "runtime/log/replica.h"
#include "support/sim.h"
#include "support/sim_disk.h"

namespace duelcast::test {

using SimDisks = std::map<NodeId, SimDisk>;

// The Replica among a running node's parts.
Replica& replica_of(Sim& sim, NodeId id);
// The running member that leads a log in the highest term, or NodeId::none.
NodeId leader_of(Sim& sim, CellNumber cell, LogNumber log);
// Whether every log has a leader, and every running member is a caught-up voter in all of them.
bool settled(Sim& sim, CellNumber cell);
// Founds a cell whose members all run, and runs until it has settled. Throws if it does not.
Epoch found_cell(Sim& sim, CellNumber cell);

// Starts Logic(node, disk, arguments...) on every member of a cell, and founds it.
template <class Logic, class... Arguments>
Epoch boot_cell(Sim& sim, CellNumber cell, SimDisks& disks, Arguments&... arguments) {
  for (const NodeId id : sim.fleet().find_cell(cell)->members) sim.start<Logic>(id, disks[id], arguments...);
  return found_cell(sim, cell);
}

}  // namespace duelcast::test
