#pragma once

#include "node/node.h"

namespace duelcast {

// Tells clients which edges to connect to. A small battle stays on one edge, which keeps its renditions few,
// and a large one widens with its audience.
//
// No edge knows a battle's audience. But clients ask edges at random, so each sees its share of the recent
// askers, and scales that up. The answer is only a hint, so a rough estimate does no harm.
class Directions {
 public:
  explicit Directions(Node& node);

  std::vector<std::string> edges_for(const BattleId& battle);

 private:
  struct Askers {
    double count = 0;
    Time counted;
  };
  double recent(const Askers& askers) const;
  void sweep();

  Node& node_;
  absl::flat_hash_map<BattleId, Askers> askers_;
  Timer sweep_;
};

}  // namespace duelcast
