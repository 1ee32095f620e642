// Which part plays which viewer. Each viewer asks one of the edges over which its battle's audience will be
// spread, as often as the directions' Balance would name it, and belongs to that edge's part. So a part talks
// to few edges, and most battles are verified and recorded by one part alone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "load/battle_ids.h"
#include "load/random.h"

namespace duelcast::load {

class Territory {
 public:
  // Edges are numbered in the order of the fleet file, and the parts share them out in that order.
  struct Seat {
    uint16_t edge = 0;
    uint32_t part = 0;
  };

  Territory(const Scenario& scenario, const std::vector<PlannedBattle>& plan, const FleetFile& fleet,
            const BattleIds& ids, uint32_t parts);

  uint32_t parts() const { return parts_; }
  // `draw` is the viewer's own random number.
  Seat seat_of(BattleNumber battle, uint64_t draw) const;
  // The part that creates and feeds the rank's battles.
  uint32_t owner_of(Rank rank) const { return owners_[rank - 1]; }
  // The first of the edges over which the battle is spread, in its own region.
  uint16_t home_edge(BattleNumber battle) const {
    return spreads_[size_t{battle} * regions_.count + regions_.of_rank(ranks_[battle])].front();
  }
  // Whether only that part can have viewers of the rank.
  bool unshared(Rank rank) const { return unshared_[rank - 1]; }
  // The numbers of the region's edges, the part's own first and then by distance.
  std::vector<uint16_t> edges_near(uint32_t part, Region region = 0) const;
  Region region_of(uint16_t edge) const;

 private:
  // Of the first spreads.
  void balance(std::span<const double> audiences);
  uint32_t part_at(uint16_t edge, double within) const;

  FleetPtr fleet_;
  Scenario::Regions regions_;
  uint32_t parts_;
  std::vector<NodeId> edges_;
  absl::flat_hash_map<NodeId, uint16_t> numbers_;
  // By battle, and within that by region. An edge comes as often as it gets viewers.
  std::vector<std::vector<uint16_t>> spreads_;
  // By battle.
  std::vector<Rank> ranks_;
  // By rank.
  std::vector<uint32_t> owners_;
  std::vector<bool> unshared_;
};

// One of a run's parts, from 0.
struct Share {
  const Territory& territory;
  uint32_t part = 0;

  bool owns(Rank rank) const { return territory.owner_of(rank) == part; }
};

}  // namespace duelcast::load
