#include "load/territory.h"

#include <deque>

#include "contracts/placement/balance.h"
#include "contracts/placement/homes.h"

namespace duelcast::load {
namespace {

// The viewers come in so many waves, and each is directed by the loads as they were two waves before it.
constexpr int kWaves = 20;
constexpr int kWavesUnheard = 2;

}  // namespace

Territory::Territory(const Scenario& scenario, const std::vector<PlannedBattle>& plan, const FleetFile& fleet,
                     const BattleIds& ids, uint32_t parts)
    : fleet_(fleet.fleet()),
      regions_(scenario.regions),
      parts_(parts),
      unshared_(scenario.battles.count, true) {
  for (const NodeEntry& node : fleet.nodes) {
    if (node.member.role != Role::edge) continue;
    numbers_[node.member.id()] = edges_.size();
    edges_.push_back(node.member.id());
  }
  const Odds odds = Odds::skewed(scenario.battles.count, scenario.viewers.battle_skew);
  std::vector<double> first_audiences;
  for (BattleNumber battle = 0; battle < plan.size(); ++battle) {
    const Rank rank = ranks_.emplace_back(plan[battle].rank);
    for (Region region = 0; region < regions_.count; ++region) {
      std::vector<uint16_t>& spread = spreads_.emplace_back();
      const double audience = regions_.share_in(region, rank) * odds.share(rank - 1) * scenario.viewers.count;
      if (battle < scenario.battles.count) first_audiences.push_back(audience);
      const size_t width =
          edges_for_audience(audience, scenario.media.rung_bits_per_s.back(), fleet.settings);
      for (const NodeId edge : fleet_->homes().ranked_in(region, ids.of(battle), Role::edge, width)) {
        const uint16_t number = spread.emplace_back(numbers_.at(edge));
        if (owners_.size() < rank) owners_.push_back(part_at(number, Random(rank).unit()));
        if (part_at(number, 0) != owner_of(rank) || part_at(number, 1 - 1e-9) != owner_of(rank)) {
          unshared_[rank - 1] = false;
        }
      }
    }
  }
  balance(first_audiences);
}

// Each wave adds an entry to a spread for each of its edges. The first wave finds no load, and so keeps the
// spread's order.
void Territory::balance(std::span<const double> audiences) {
  const Homes& homes = fleet_->homes();
  std::vector<MachineNumber> machines(edges_.size());
  std::ranges::transform(edges_, machines.begin(), [&](NodeId edge) { return homes.machine_of(edge); });
  std::vector<double> room(homes.machines().size());
  for (const MachineNumber machine : machines) room[machine] += fleet_->settings().edge_viewers;
  std::vector<size_t> widths(audiences.size());
  for (size_t i = 0; i < widths.size(); ++i) widths[i] = spreads_[i].size();
  std::deque loads(1 + kWavesUnheard, std::vector<double>(room.size()));
  Random random(0);
  for (int wave = 0; wave < kWaves; ++wave, loads.pop_front()) {
    std::vector<double>& now = loads.emplace_back(loads.back());
    for (size_t i = 0; i < widths.size(); ++i) {
      std::vector<uint16_t>& spread = spreads_[i];
      std::vector<std::optional<double>> heard(widths[i]);
      for (size_t place = 0; place < widths[i]; ++place)
        heard[place] = loads.front()[machines[spread[place]]];
      const Balance balance(std::move(heard));
      for (size_t place = 0; place < widths[i]; ++place) {
        const uint16_t edge = spread[balance.place(place, [&random] { return random.next(); })];
        now[machines[edge]] += audiences[i] / static_cast<double>(kWaves * widths[i]) / room[machines[edge]];
        if (wave > 0 && widths[i] > 1) spread.push_back(edge);
      }
    }
  }
}

Region Territory::region_of(uint16_t edge) const { return fleet_->homes().region_of(edges_[edge]); }

uint32_t Territory::part_at(uint16_t edge, double within) const {
  return (edge * uint64_t{parts_} + static_cast<uint64_t>(within * parts_)) / edges_.size();
}

Territory::Seat Territory::seat_of(BattleNumber battle, uint64_t draw) const {
  Random random(draw);
  const std::vector<uint16_t>& spread =
      spreads_[size_t{battle} * regions_.count + regions_.residence(ranks_[battle], draw)];
  const uint16_t edge = spread[random.below(spread.size())];
  return {edge, part_at(edge, random.unit())};
}

std::vector<uint16_t> Territory::edges_near(uint32_t part, Region region) const {
  const Homes& homes = fleet_->homes();
  MachineNumber machine = homes.machine_of(edges_[part * edges_.size() / parts_]);
  if (homes.machines()[machine].region != region) machine = homes.twins(machine, region).front();
  std::vector<uint16_t> numbers;
  for (const NodeId edge : homes.near(machine, Role::edge, part, edges_.size()))
    numbers.push_back(numbers_.at(edge));
  return numbers;
}

}  // namespace duelcast::load
