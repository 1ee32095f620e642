#include "stage/proof.h"

#include <algorithm>

#include "model/deadlines.h"
#include "node/homes.h"
#include "stage/term.h"

namespace duelcast::stage {
namespace {

constexpr Duration kAskEvery = 250ms;
constexpr Duration kKeep = 2 * deadline::kLongestSegment;
// While blanks stay unanswered, the first few healthy edges near a battle's home take turns.
constexpr size_t kEdgesNear = 2 * Homes::kNeighbours + 1;
constexpr size_t kEdgesInTurn = 4;

}  // namespace

Proof::Proof(Node& node) : node_(node) {
  node.on<tally::BlankAnswered>(
      [this](NodeId /*from*/, const tally::BlankAnswered& answer) { take(answer); });
}

Proof::Reading Proof::read(const Battle& battle) {
  Shard& shard = shards_.try_emplace(battle.ballot.poll.shard, *this, battle.ballot.poll.shard).first->second;
  shard.nonce = battle.id.nonce;
  Reading reading{.proved = node_.now()};
  for (const LogId& id : battle.ballot.lanes) {
    const auto [found, added] = shard.lanes.try_emplace(id, Lane{kLongAgo, kNever});
    if (added) shard.timer.set_soon();
    Lane& lane = found->second;
    lane.read = node_.now();
    reading = {std::min(reading.proved, lane.proved), std::min(reading.waiting, lane.waiting)};
  }
  return reading;
}

void Proof::ask_after(const LogId& shard, Time time) {
  const auto found = shards_.find(shard);
  if (found != shards_.end() && found->second.asked < time) found->second.timer.set_by(time);
}

void Proof::ask(LogId id) {
  Shard& shard = shards_.at(id);
  const Time now = node_.now();
  absl::erase_if(shard.lanes, [now](const auto& lane) { return lane.second.read + kKeep < now; });
  if (shard.lanes.empty()) return void(shards_.erase(id));

  tally::CastBlanks call{id, {}, now.time_since_epoch().count()};
  bool unanswered = false;
  for (auto& [lane_id, lane] : shard.lanes) {
    call.lanes.push_back(lane_id);
    unanswered |= lane.waiting <= now - kAskEvery / 2;
    lane.waiting = std::min(lane.waiting, now);
  }
  if (unanswered || shard.edge == NodeId::none || !node_.healthy(shard.edge)) shard.edge = next_edge(shard);
  if (shard.edge != NodeId::none) node_.send(shard.edge, call);
  shard.asked = now;
  // A node's shards ask together, so that their blanks share packets and commits.
  shard.timer.set(Term::tick_from(now + Term::kTick, kAskEvery));
}

NodeId Proof::next_edge(Shard& shard) const {
  const Homes& homes = node_.fleet().homes();
  std::vector<NodeId> edges = homes.apart(homes.home_of(shard.nonce), Role::edge, shard.nonce, kEdgesNear);
  std::erase_if(edges, [this](NodeId edge) { return !node_.healthy(edge); });
  return edges.empty() ? NodeId::none : edges[shard.edges_tried++ % std::min(edges.size(), kEdgesInTurn)];
}

void Proof::take(const tally::BlankAnswered& answer) {
  const auto shard = shards_.find(answer.pair.shard);
  if (shard == shards_.end()) return;
  const auto lane = shard->second.lanes.find(answer.pair.lane);
  const Time asked{Duration(answer.asked)};
  if (lane == shard->second.lanes.end() || asked > shard->second.asked || asked <= lane->second.proved)
    return;
  lane->second.proved = asked;
  lane->second.waiting = asked < shard->second.asked ? node_.now() : kNever;
}

}  // namespace duelcast::stage
