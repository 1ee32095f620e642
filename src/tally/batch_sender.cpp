#include "tally/batch_sender.h"

#include <algorithm>

#include "node/homes.h"

namespace duelcast {
namespace {

constexpr Duration kTick = 25ms;
constexpr Duration kShunRelay = 5s;
// Then its votes are told to retry. It is not sent another way, which would only add to a slow leader's work.
constexpr Duration kPatience = 1s;
// Each is long enough for most elections, and leaves the hop before it time to try the leader itself.
constexpr Duration kRelaySeeks = 700ms;
constexpr Duration kHubSeeks = 450ms;
// A lane's leader hears from at most so many relays directly, and from one hub for each stretch of the rest.
constexpr size_t kDirectRelays = 40;
constexpr size_t kMachinesOfHub = 16;
constexpr size_t kHubChoices = 3;

// A home's battles use its first two tally cells: see LaneChoice.
bool goes_direct(const Fleet& fleet, NodeId relay, CellNumber cell) {
  const size_t relays = fleet.with_role(Role::relay).size();
  const std::vector<CellNumber> cells =
      fleet.homes().cells_near(fleet.homes().machine_of(relay), Role::tally);
  const bool own = std::ranges::find(cells, cell) - cells.begin() < 2;
  return relays <= kDirectRelays || (own && 2 * relays <= kDirectRelays * cells.size());
}

// The cells have different hubs in each stretch of the circle.
std::vector<NodeId> hubs_of(const Fleet& fleet, NodeId relay, CellNumber cell) {
  if (goes_direct(fleet, relay, cell)) return {};
  const size_t machines = fleet.homes().machines().size();
  const size_t stretches = (machines + kMachinesOfHub - 1) / kMachinesOfHub;
  const size_t stretch = fleet.homes().machine_of(relay) * stretches / machines;
  const size_t hub = stretch * machines / stretches + cell % (machines / stretches);
  return fleet.homes().apart(hub, Role::relay, cell, kHubChoices);
}

}  // namespace

BatchSender::BatchSender(Node& node, Leaders& leaders)
    : Part(node),
      leaders_(leaders),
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
  const Duration seeks = node_.self().role == Role::edge ? kPatience
                         : way == Way::hub               ? kHubSeeks
                                                         : kRelaySeeks;
  flight = {lane,        pack(tally::Votes{request, lane, std::move(batch), way == Way::bulk}),
            votes,       std::move(done),
            node_.now(), node_.now() + seeks};
  tick_timer_.set_by(flight.started + kTick);
  if (way == Way::relay) fly(flight, relay(lane.cell), true);
  steer(flight);
}

void BatchSender::fly(Flight& flight, NodeId to, bool relayed) {
  if (to == NodeId::none || to == flight.to) return;
  flight.to = to;
  flight.relayed = relayed;
  ++sent_;
  node_.world().send(to, flight.message);
}

// One relay takes the batches of all of a cell's lanes, so that they share packets.
NodeId BatchSender::relay(CellNumber cell, NodeId except) {
  const auto [found, added] = relays_.try_emplace(cell);
  std::vector<NodeId>& relays = found->second;
  if (added) {
    const bool edge = node_.self().role == Role::edge;
    relays = edge ? node_.fleet().own_relays(node_.id()) : hubs_of(node_.fleet(), node_.id(), cell);
  }
  const auto fit = std::ranges::find_if(relays, [&](NodeId relay) {
    return relay != except && node_.healthy(relay) && node_.now() >= shunned_until_[relay];
  });
  return fit == relays.end() || *fit == node_.id() ? NodeId::none : *fit;
}

// A relay follows the leader itself, so an edge that uses only relays needs no link to the tally. It may also
// reach a leader that the edge does not.
void BatchSender::steer(Flight& flight) {
  if (flight.relayed) return;
  const NodeId leader = leaders_.leader(flight.lane);
  if (leader != NodeId::none) return fly(flight, leader, false);
  if (node_.self().role == Role::edge && misses_a_member(flight.lane.cell))
    fly(flight, relay(flight.lane.cell, flight.failed), true);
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
  if (answers.answers.size() == flight.votes) {
    if (flight.failed != NodeId::none) shunned_until_[flight.failed] = node_.now() + kShunRelay;
    return flights_.extract(found).mapped().done(answers.answers);
  }
  if (flight.to != from) return;
  if (std::exchange(flight.relayed, false)) flight.failed = from;
  steer(flight);
  // If it is still thought to lead, the next tick asks it again.
  if (flight.to == from) flight.to = NodeId::none;
}

void BatchSender::tick() {
  steer_all();
  for (auto next = flights_.begin(); next != flights_.end();) {
    const auto entry = next++;
    const Flight& flight = entry->second;
    const bool held = flight.to != NodeId::none;
    if (node_.now() < (held ? flight.started + kPatience : flight.give_back)) continue;
    const std::vector<VoteAnswer> retries(held ? flight.votes : 0);
    flights_.extract(entry).mapped().done(retries);
  }
  if (!flights_.empty()) tick_timer_.set_in(kTick);
}

}  // namespace duelcast
