#include "support/cells.h"

namespace duelcast::test {

Replica& replica_of(Sim& sim, NodeId id) {
  for (Part* part : sim.node(id).parts()) {
    if (auto* replica = dynamic_cast<Replica*>(part)) return *replica;
  }
  throw std::logic_error("the node has no replica");
}

NodeId leader_of(Sim& sim, CellNumber cell, LogNumber log) {
  NodeId leader = NodeId::none;
  uint64_t newest = 0;
  for (const NodeId id : sim.fleet().find_cell(cell)->members) {
    if (!sim.running(id) || !replica_of(sim, id).leads(log)) continue;
    const uint64_t term = replica_of(sim, id).status()[log].term;
    if (term > newest) std::tie(leader, newest) = std::pair(id, term);
  }
  return leader;
}

bool settled(Sim& sim, CellNumber cell) {
  const Cell& listed = *sim.fleet().find_cell(cell);
  for (LogNumber log = 0; log < listed.logs; ++log) {
    const auto behind = [&](NodeId id) { return sim.running(id) && !replica_of(sim, id).caught_up(log); };
    if (std::ranges::any_of(listed.members, behind) || leader_of(sim, cell, log) == NodeId::none)
      return false;
  }
  return true;
}

Epoch found_cell(Sim& sim, CellNumber cell) {
  const NodeId first = sim.fleet().find_cell(cell)->members.front();
  sim.after(0s, first,
            [&sim, first] { replica_of(sim, first).found([](const Result<Epoch>& /*epoch*/) {}); });
  if (!sim.run_until([&] { return settled(sim, cell); }))
    throw std::runtime_error("the cell was not founded");
  return replica_of(sim, first).id(0).epoch;
}

}  // namespace duelcast::test
