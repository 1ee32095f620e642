#include "ingest/call/desk.h"

#include "contracts/placement/homes.h"

namespace duelcast::call {

std::vector<NodeId> desks_of(const Node& node, const BattleId& battle) {
  constexpr size_t kDesks = 2;
  const Homes& homes = node.fleet().homes();
  const size_t regions = homes.regions().size();
  std::vector<NodeId> desks;
  for (size_t step = 0; step < regions; ++step) {
    const RegionNumber region = (homes.region_of(battle.shard.cell) + step) % regions;
    for (const NodeId id : homes.ranked_in(region, battle, Role::ingest, 1 + Homes::kNeighbours)) {
      if (node.healthy(id)) desks.push_back(id);
      if (desks.size() == kDesks) return desks;
    }
  }
  return desks;
}

void Desk::take(NodeId from, const Meet& meet) {
  auto& nodes = battles_[meet.battle];
  const bool is_new = nodes.insert_or_assign(from, node_.now()).second;
  Met met{meet.battle, {}};
  for (const auto& [node, heard] : nodes) met.nodes.push_back(node);
  for (const NodeId node : met.nodes) {
    if (met.nodes.size() > 1 && (is_new || node == from)) outbox_.send(node, met);
  }
  sweep_.set_by(node_.now() + kRepeat);
}

void Desk::sweep() {
  const Time too_old = node_.now() - kForgotten;
  absl::erase_if(battles_, [&](auto& battle) {
    absl::erase_if(battle.second, [&](const auto& node) { return node.second < too_old; });
    return battle.second.empty();
  });
  if (!battles_.empty()) sweep_.set_in(kRepeat);
}

}  // namespace duelcast::call
