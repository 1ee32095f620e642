#pragma once

#include "edge/load_board.h"

namespace duelcast {

// Tells clients which edges to connect to. A small battle stays on one edge, which keeps its renditions few,
// and a large one widens with its audience.
//
// No edge knows a battle's audience. But clients ask edges at random, so each sees its share of the recent
// askers, and scales that up. The answer is only a hint, so a rough estimate does no harm. Edges
// that are fuller than the others, or have gone quiet, are passed over.
class Directions {
 public:
  Directions(Node& node, std::function<double()> own_load);

  const EdgeLoads& loads() const { return loads_; }
  std::vector<std::string> edges_for(const BattleId& battle);
  // Over how many edges the battle's audience should be spread.
  size_t width_of(const BattleId& battle) const;

 private:
  struct Askers {
    // Both fade, the second within a second or two.
    double count = 0;
    double rush = 0;
    Time counted;
  };
  Askers recent(const Askers& askers) const;
  void sweep();

  Node& node_;
  EdgeLoads loads_;
  absl::flat_hash_map<BattleId, Askers> askers_;
  Timer sweep_;
};

}  // namespace duelcast
