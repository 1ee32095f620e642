#include "common/battles/routes.h"

#include <set>

#include "common/battles/unlisted.h"
#include "contracts/model/deadlines.h"

namespace duelcast::stage {

Routes::Routes(Node& node, Leaders& leaders, Pick pick, Resend resend, Needs needs)
    : Part(node), leaders_(leaders), pick_(pick), resend_(std::move(resend)), needs_(std::move(needs)) {
  leaders.listen([this](CellNumber cell) { review(cell); });
}

bool Routes::exists(const LogId& shard) const { return is_listed(node_.fleet(), shard); }

NodeId Routes::leader(const LogId& shard) {
  if (!exists(shard)) return NodeId::none;
  const auto found = routes_.find(any_epoch(shard));
  if (found != routes_.end()) return found->second;
  review_.set_by(node_.now() + Leaders::kAskEvery);
  return routes_[any_epoch(shard)] = (leaders_.*pick_)(shard);
}

void Routes::on_not_leader(NodeId from, const LogId& shard) {
  const auto found = routes_.find(any_epoch(shard));
  if (found == routes_.end() || found->second != from) return;
  found->second = NodeId::none;
  review_.set_by(node_.now() + deadline::kRouteRetry);
}

void Routes::on_peer_reset(NodeId peer) {
  for (const auto& [shard, leader] : routes_) on_not_leader(peer, shard);
}

void Routes::review_all() {
  absl::erase_if(routes_, [this](const auto& route) { return !needs_(route.first); });
  std::set<CellNumber> cells;
  for (const auto& [shard, leader] : routes_) cells.insert(shard.cell);
  if (!cells.empty()) review_.set_in(Leaders::kAskEvery);
  for (const CellNumber cell : cells) review(cell);
}

void Routes::review(CellNumber cell) {
  std::vector<LogId> moved;
  for (auto it = routes_.lower_bound({0, cell, 0}); it != routes_.end() && it->first.cell == cell; ++it) {
    const NodeId leader = (leaders_.*pick_)(it->first);
    if (leader != NodeId::none && std::exchange(it->second, leader) != leader) moved.push_back(it->first);
  }
  for (const LogId& shard : moved) resend_(shard);
}

}  // namespace duelcast::stage
