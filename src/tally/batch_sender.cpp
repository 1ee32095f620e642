#include "tally/batch_sender.h"

#include <algorithm>

namespace duelcast {
namespace {

constexpr Duration kTick = 25ms;
constexpr Duration kShunRelay = 5s;

}  // namespace

BatchSender::BatchSender(Node& node, Leaders& leaders, Duration patience)
    : Part(node),
      leaders_(leaders),
      patience_(patience),
      // No answer that was meant for an earlier process should match a request.
      next_request_(node.world().random() >> 1U),
      steer_timer_(node, [this] { steer_all(); }),
      tick_timer_(node, [this] { tick(); }),
      sent_(node.metrics().counter("vote_batches_sent_total", "Vote batches sent, repeats included.")) {
  node.on<tally::Answers>([this](NodeId from, const tally::Answers& answers) { take(from, answers); });
  leaders.listen([this](CellNumber) { steer_timer_.set_soon(); });
}

void BatchSender::send(const LogId& lane, Bytes batch, size_t votes, Way way, Done done) {
  const uint64_t request = next_request_++;
  Flight& flight = flights_[request];
  flight = {lane, pack(tally::Votes{request, lane, std::move(batch), way == Way::bulk}), votes,
            std::move(done), node_.now()};
  tick_timer_.set_by(flight.started + kTick);
  if (way == Way::relay) fly(flight, relay(), true);
  steer(flight);
}

void BatchSender::fly(Flight& flight, NodeId to, bool relayed) {
  if (to == NodeId::none || to == flight.to) return;
  flight.to = to;
  flight.relayed = relayed;
  ++sent_;
  node_.world().send(to, flight.message);
}

// One relay takes the batches of all lanes, so that they share packets.
NodeId BatchSender::relay() {
  const std::vector<NodeId> relays = node_.fleet().own_relays(node_.id());
  const auto fit = std::ranges::find_if(
      relays, [this](NodeId relay) { return node_.healthy(relay) && node_.now() >= shunned_until_[relay]; });
  return fit == relays.end() ? NodeId::none : *fit;
}

// A relay follows the leader itself, so an edge that uses only relays needs no link to the tally. It may also
// reach a leader that the edge does not.
void BatchSender::steer(Flight& flight) {
  if (flight.relayed) return;
  const NodeId leader = leaders_.leader(flight.lane);
  if (leader != NodeId::none) return fly(flight, leader, false);
  if (node_.self().role == Role::edge && misses_a_member(flight.lane.cell)) fly(flight, relay(), true);
}

bool BatchSender::misses_a_member(CellNumber number) const {
  const Cell* cell = node_.fleet().find_cell(number);
  return cell != nullptr &&
         !std::ranges::all_of(cell->members, [this](NodeId id) { return node_.healthy(id); });
}

void BatchSender::steer_all() {
  for (auto& [request, flight] : flights_) steer(flight);
}

void BatchSender::recall_from(NodeId peer) {
  for (auto& [request, flight] : flights_) {
    if (flight.to != peer) continue;
    flight.to = NodeId::none;
    flight.relayed = false;
    steer_timer_.set_soon();
  }
}

void BatchSender::on_peer_health(NodeId peer) {
  if (!node_.healthy(peer)) recall_from(peer);
}

void BatchSender::on_peer_reset(NodeId peer) { recall_from(peer); }

void BatchSender::take(NodeId from, const tally::Answers& answers) {
  const auto found = flights_.find(answers.request);
  if (found == flights_.end()) return;
  Flight& flight = found->second;
  if (answers.answers.size() == flight.votes) return flights_.extract(found).mapped().done(answers.answers);
  if (flight.to != from) return;
  if (std::exchange(flight.relayed, false)) shunned_until_[from] = node_.now() + kShunRelay;
  steer(flight);
  // If it is still thought to lead, the next tick asks it again.
  if (flight.to == from) flight.to = NodeId::none;
}

void BatchSender::tick() {
  while (!flights_.empty() && node_.now() - flights_.begin()->second.started >= patience_) {
    flights_.extract(flights_.begin()).mapped().done({});
  }
  steer_all();
  if (!flights_.empty()) tick_timer_.set_in(kTick);
}

}  // namespace duelcast
