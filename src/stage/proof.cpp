#include "stage/proof.h"

#include <algorithm>

#include "contracts/model/deadlines.h"
#include "contracts/placement/homes.h"
#include "stage/term.h"

namespace duelcast::stage {
namespace {

constexpr Duration kAskEvery = 250ms;
constexpr Duration kKeep = 2 * deadline::kLongestSegment;
// While blanks are overdue, a second edge is asked too. The first few healthy ones near a battle's home take
// turns.
constexpr size_t kEdgesNear = 2 * Homes::kNeighbours + 1;
constexpr size_t kEdgesInTurn = 3;

}  // namespace

Proof::Proof(Node& node, const LogId& shard) : node_(node), shard_(shard), mark_(node.world().random()) {}

Proof::Reading Proof::read(const Battle& battle) {
  nonce_ = battle.id.nonce;
  Reading all{node_.now(), kNever};
  for (const LogId& id : battle.ballot.lanes) {
    const auto [found, added] = lanes_.try_emplace(id, Lane{{kLongAgo, kNever}});
    if (added) timer_.set_soon();
    auto& [reading, read] = found->second;
    read = node_.now();
    all = {std::min(all.proved, reading.proved), std::min(all.waiting, reading.waiting)};
  }
  return all;
}

void Proof::take(const LogId& lane, const VoteId& blank) {
  const auto found = lanes_.find(lane);
  const Time asked{Duration(blank.low)};
  if (found == lanes_.end() || blank.high >> 32U != mark_ || asked <= found->second.reading.proved) return;
  found->second.reading = {asked, asked < asked_ ? node_.now() : kNever};
  edge_ = NodeId{static_cast<uint32_t>(blank.high)};
}

void Proof::ask() {
  asked_ = node_.now();
  absl::erase_if(lanes_, [this](const auto& lane) { return lane.second.read + kKeep < asked_; });
  if (lanes_.empty()) return;
  tally::CastBlanks call{shard_};
  bool overdue = false;
  for (auto& [id, lane] : lanes_) {
    call.lanes.push_back(id);
    overdue |= lane.reading.waiting <= asked_ - kAskEvery * 3 / 2;
    lane.reading.waiting = std::min(lane.reading.waiting, asked_);
  }
  const auto send = [&](NodeId edge) {
    call.id = {static_cast<uint64_t>(asked_.time_since_epoch().count()),
               uint64_t{mark_} << 32U | static_cast<uint32_t>(edge)};
    if (edge != NodeId::none) node_.send(edge, call);
  };
  if (edge_ == NodeId::none || !node_.healthy(edge_)) edge_ = next_edge();
  send(edge_);
  if (overdue && !node_.in_doubt()) send(next_edge());
  // A node's shards ask together, so that their blanks share packets and commits.
  timer_.set(Term::tick_from(asked_ + Term::kTick, kAskEvery));
}

NodeId Proof::next_edge() {
  const Homes& homes = node_.fleet().homes();
  std::vector<NodeId> edges = homes.apart(homes.home_of(nonce_), Role::edge, nonce_, kEdgesNear);
  std::erase_if(edges, [this](NodeId edge) { return edge == edge_ || !node_.healthy(edge); });
  return edges.empty() ? NodeId::none : edges[edges_tried_++ % std::min(edges.size(), kEdgesInTurn)];
}

}  // namespace duelcast::stage
