#include "edge/directions.h"

#include <algorithm>
#include <cmath>

#include "delivery/placement.h"

namespace duelcast {
namespace {

// About how long a viewer stays.
constexpr Duration kMemory = 180s;
// A rush counts as the audience that it would bring in `kRushLasts`. Waiting to see that audience would pile
// it on the battle's first edges, and its finale with it.
constexpr Duration kRushMemory = 1s;
constexpr Duration kRushLasts = 30s;
constexpr double kAskersByChance = 2.5;
// A battle takes about this part of each of its edges, so that many battles even out the edges' loads.
constexpr double kEdgeShare = 1.0 / 64;
// An edge is crowded above this multiple of the mean load, plus a battle's share.
constexpr double kCrowded = 1.05;
constexpr size_t kChoices = 5;
// A dead or crowded edge's viewers go to this many others, which keeps each within its slack for taking over.
constexpr size_t kNeighbours = 16;
constexpr size_t kMaxBattles = 200'000;

}  // namespace

Directions::Directions(Node& node, std::function<double()> own_load)
    : node_(node), loads_(node, std::move(own_load)), sweep_(node, [this] { sweep(); }) {}

Directions::Askers Directions::recent(const Askers& askers) const {
  const double passed_s = to_seconds(node_.now() - askers.counted);
  return {askers.count * std::exp(-passed_s / to_seconds(kMemory)),
          askers.rush * std::exp(-passed_s / to_seconds(kRushMemory)), node_.now()};
}

size_t Directions::width_of(const BattleId& battle) const {
  const auto found = askers_.find(battle);
  const size_t edges = node_.fleet().with_role(Role::edge).size();
  const Askers askers = found == askers_.end() ? Askers() : recent(found->second);
  // A few askers may all come from this edge's neighbourhood, so only many speak for the whole fleet.
  const double audience =
      std::max(askers.count * std::min(static_cast<double>(edges), askers.count),
               (askers.rush - kAskersByChance) * static_cast<double>(edges * (kRushLasts / kRushMemory)));
  return std::min(
      edges, static_cast<size_t>(1 + audience / (kEdgeShare * std::max(node_.settings().edge_viewers, 1U))));
}

std::vector<std::string> Directions::edges_for(const BattleId& battle) {
  const Fleet& fleet = node_.fleet();
  const size_t edges = fleet.with_role(Role::edge).size();
  if (askers_.size() >= kMaxBattles) askers_.clear();
  size_t width = width_of(battle);
  Askers& askers = askers_[battle];
  askers = recent(askers);
  ++askers.count;
  ++askers.rush;
  sweep_.set_by(node_.now() + kMemory / 4);

  std::vector<NodeId> ranked = delivery::rank_for(fleet, Role::edge, battle, edges);
  // A wide battle that is on this edge is on its neighbours too, and they share its relays.
  if (width > kNeighbours && std::ranges::count(std::span(ranked).first(width), node_.id()) != 0) {
    const Ring& ring = fleet.ring(Role::edge);
    ranked = ring.near(ring.place_of(node_.id()), 1, 0, edges);
    width = kNeighbours + 1;
  }
  while (ranked.size() > 1 && fleet.find(ranked.back())->draining) ranked.pop_back();
  const double crowded = kCrowded * loads_.mean() + kEdgeShare;
  const auto others =
      std::ranges::stable_partition(ranked, [&](NodeId edge) { return loads_.of(edge) <= crowded; });
  std::ranges::stable_partition(others, [&](NodeId edge) { return std::isfinite(loads_.of(edge)); });
  const size_t roomy = ranked.size() - others.size();
  // A client asks an edge that is near it, so it stays here if this edge is among the battle's.
  const size_t own_place = std::ranges::find(ranked, node_.id()) - ranked.begin();
  const bool stays = own_place < std::min(width, roomy);
  // Each further choice comes from a set twice as wide.
  const size_t widest = std::min(std::max(width, kNeighbours), roomy);
  std::vector<std::string> urls;
  for (size_t place = 0; place < std::min(kChoices, ranked.size()); ++place, width *= 2) {
    width = std::min(width, widest);
    const size_t drawn = width > place ? place + node_.world().random() % (width - place) : place;
    std::swap(ranked[place], ranked[place == 0 && stays ? own_place : drawn]);
    urls.push_back(fleet.find(ranked[place])->url);
  }
  return urls;
}

void Directions::sweep() {
  absl::erase_if(askers_,
                 [this](const auto& entry) { return node_.now() - entry.second.counted > kMemory / 2; });
  if (!askers_.empty()) sweep_.set_in(kMemory / 4);
}

}  // namespace duelcast
