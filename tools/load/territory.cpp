#include "load/territory.h"

#include "contracts/placement/homes.h"

namespace duelcast::load {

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
  for (BattleNumber battle = 0; battle < plan.size(); ++battle) {
    const Rank rank = ranks_.emplace_back(plan[battle].rank);
    for (Region region = 0; region < regions_.count; ++region) {
      std::vector<uint16_t>& spread = spreads_.emplace_back();
      const size_t width =
          edges_for_audience(regions_.share_in(region, rank) * odds.share(rank - 1) * scenario.viewers.count,
                             scenario.media.rung_bits_per_s.back(), fleet.settings);
      for (const NodeId edge : fleet_->homes().ranked_in(region, ids.of(battle), Role::edge, width)) {
        const uint16_t number = spread.emplace_back(numbers_.at(edge));
        if (owners_.size() < rank) owners_.push_back(part_at(number, Random(rank).unit()));
        if (part_at(number, 0) != owner_of(rank) || part_at(number, 1 - 1e-9) != owner_of(rank)) {
          unshared_[rank - 1] = false;
        }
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
