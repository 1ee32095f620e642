#include "node/starvation.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "node/homes.h"

namespace duelcast {
namespace {

constexpr size_t kWitnessesOfRole = 3;
constexpr size_t kPeerEdges = 4;
constexpr Duration kAskEvery = 100ms;
// Often enough to keep a link in use, and so watched.
constexpr Duration kProbeEvery = 1s;
// A node hands work over no sooner than this after the last time, and takes none so soon after a lack.
constexpr Duration kHandoverRest = 3s;
// A node calls itself starved only once a lack has lasted this long.
constexpr Duration kStarveAfter = 2000ms;

// A relay stands in for the roles behind it. Relays and mixers have no needs: their callers pass them over.
std::vector<std::vector<Role>> needs_of(Role role) {
  using enum Role;
  if (role == edge) return {{stage}, {relay, mixer}, {relay, tally}};
  if (role == stage) return {{edge}, {tally}};
  if (role == tally) return {{stage}, {relay, edge}};
  return {};
}

}  // namespace

Starvation::Starvation(Node& node, std::function<void()> began) : Part(node), began_(std::move(began)) {
  node.on<Echo>([this](NodeId from, const Echo& echo) { take(from, echo); });
  node.on<Reached>([this](NodeId /*from*/, const Reached& reached) { take(reached); });
  node.on<TryReaching>([this](NodeId /*from*/, const TryReaching& ask) {
    if (!stopping_ && !node_.self().draining) probe(ask.witnesses, ask.asker);
  });
  node.metrics().gauge("starved", "1 while this node cannot reach a role that its peers reach",
                       [this] { return starved_ ? 1 : 0; });
  for (std::vector<Role>& roles : needs_of(node.self().role)) needs_.push_back({std::move(roles)});
  choose_nodes();
  tick_.set_soon();
}

void Starvation::choose_nodes() {
  const Fleet& fleet = node_.fleet();
  const Member& self = node_.self();
  const auto own = fleet.homes().machine_of(node_.id());
  const auto nearest = [&](Role role, size_t count) {
    // Twice as many, since every other one may be on this machine.
    std::vector<NodeId> nodes = fleet.homes().apart(own, role, static_cast<uint32_t>(node_.id()), 2 * count);
    // A machine that is cut off still reaches its own nodes.
    const auto local = [&](NodeId id) { return fleet.homes().machine_of(id) == own; };
    if (!std::ranges::all_of(nodes, local)) std::erase_if(nodes, local);
    std::erase(nodes, node_.id());
    nodes.resize(std::min(nodes.size(), count));
    return nodes;
  };
  for (Need& need : needs_) {
    need.witnesses.clear();
    for (const Role role : need.roles)
      std::ranges::copy(nearest(role, kWitnessesOfRole), std::back_inserter(need.witnesses));
  }
  peers_ = self.role == Role::edge ? nearest(Role::edge, kPeerEdges) : fleet.find_cell(self.cell)->members;
  std::erase(peers_, node_.id());
}

void Starvation::on_fleet_change() {
  choose_nodes();
  tick_.set_soon();
}

std::string Starvation::cause() const {
  std::vector<std::string> names;
  for (const Role role : kRoles) {
    const auto lacks = [&](const Need& need) {
      return lost(need) && std::ranges::count(need.roles, role) > 0;
    };
    if (std::ranges::any_of(needs_, lacks)) names.emplace_back(name_of(role));
  }
  return fmt::format("this {} node reaches no {} node", name_of(node_.self().role),
                     absl::StrJoin(names, " or "));
}

NodeId Starvation::first_healthy(std::span<const NodeId> nodes) const {
  const auto found = std::ranges::find_if(nodes, [this](NodeId id) { return node_.healthy(id); });
  return found != nodes.end() ? *found : NodeId::none;
}

uint8_t Starvation::needs_that(const std::function<bool(const Need&)>& are) const {
  uint8_t bits = 0;
  for (size_t i = 0; i < needs_.size(); ++i) bits |= are(needs_[i]) ? 1U << i : 0;
  return bits;
}

// Edges need no links to each other, so one asks through a node that it still reaches.
NodeId Starvation::go_between() const {
  for (const Need& need : needs_) {
    if (node_.self().role == Role::edge && !need.doubted && !need.witnesses.empty())
      return first_healthy(need.witnesses);
  }
  return NodeId::none;
}

void Starvation::tell(NodeId to, NodeId through, const auto& message) {
  through == NodeId::none ? send_if_healthy(node_, to, message)
                          : send_if_healthy(node_, through, PassOn{to, message});
}

void Starvation::probe(std::span<const NodeId> witnesses, Asker asker) {
  for (const NodeId id : witnesses) send_if_healthy(node_, id, Probe{asker});
}

// An idle link counts as healthy, so the other witnesses' are put to use.
void Starvation::on_peer_health(NodeId peer) {
  for (Need& need : needs_) {
    if (!need.has(peer) || (node_.healthy(peer) && !need.doubted)) continue;
    need.doubted = true;
    probe(need.witnesses, {node_.id()});
    tick_.set_by(node_.now() + kAskEvery);
  }
}

void Starvation::take(NodeId from, const Echo& echo) {
  if (echo.asker.id != node_.id()) {
    const auto lacking = [&](const Need& need) {
      return need.doubted || node_.now() < need.last_lost + kHandoverRest;
    };
    return tell(echo.asker.id, echo.asker.through, Reached{node_.id(), from, needs_that(lacking)});
  }
  for (Need& need : needs_) {
    if (!need.has(from)) continue;
    need.doubted = false;
    need.vouchers.clear();
  }
  judge();
}

void Starvation::take(const Reached& reached) {
  const Time now = node_.now();
  for (Need& need : needs_) {
    if (!need.doubted || !need.has(reached.witness)) continue;
    Vouching& run = need.vouchers[reached.peer];
    run = {now - run.last < World::kLinkSilence ? run.first : now, now, reached.lacks};
  }
  judge();
}

void Starvation::tick() {
  TryReaching ask;
  for (Need& need : needs_) {
    if (const NodeId first = first_healthy(need.witnesses); first != NodeId::none) {
      node_.send(first, Probe{{node_.id()}});
    } else {
      need.doubted = !need.witnesses.empty();
    }
    if (!need.doubted) continue;
    for (const NodeId id : need.witnesses) {
      if (std::ranges::count(ask.witnesses, id) == 0) ask.witnesses.push_back(id);
    }
  }
  tick_.set_in(ask.witnesses.empty() ? kProbeEvery : kAskEvery);
  ask.asker = {node_.id(), go_between()};
  for (const NodeId peer : peers_) {
    if (!ask.witnesses.empty()) tell(peer, ask.asker.through, ask);
  }
  judge();
}

// A role that comes back is reached by one node before another. So a peer's word counts only once it has held
// for as long as a link may be silent.
void Starvation::judge() {
  const Time now = node_.now();
  const uint8_t doubts = needs_that(&Need::doubted);
  heirs_.clear();
  for (size_t i = 0; i < needs_.size(); ++i) {
    if (!lost(needs_[i])) continue;
    needs_[i].last_lost = now;
    const unsigned may_lack = doubts & ~(1U << i);
    for (const auto& [peer, run] : needs_[i].vouchers) {
      const bool holds = run.last - run.first >= World::kLinkSilence && now - run.last < World::kLinkSilence;
      if (holds && (run.lacks & ~may_lack) == 0 && std::ranges::count(heirs_, peer) == 0)
        heirs_.push_back(peer);
    }
  }
  const bool alone =
      doubts != 0 && !any_healthy(peers_) &&
      std::ranges::none_of(needs_, [this](const Need& need) { return any_healthy(need.witnesses); });
  const bool was_starved = starved_;
  lacks_since_ = alone || !heirs_.empty() ? std::min(lacks_since_, now) : kNever;
  starved_ = lacks_since_ <= now - kStarveAfter && (was_starved || now >= last_began_ + kHandoverRest);
  if (!starved_ || was_starved) return;
  last_began_ = now;
  spdlog::warn("{}", cause());
  began_();
}

}  // namespace duelcast
