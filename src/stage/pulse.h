#pragma once

#include <absl/container/flat_hash_map.h>

#include "log/leaders.h"
#include "model/battle.h"
#include "tally/probe.h"

namespace duelcast::stage {

// Proof that a battle can take votes. Silence takes a while to notice, and an idle leader may not know that
// it cannot commit, so a close waits for answers and not for the lack of bad news.
class Pulse {
 public:
  Pulse(Node& node, Leaders& leaders);

  // Probes the battle's lanes and a few edges. Gives the latest time at which an edge and each lane is known
  // to have worked.
  Time take(const Ballot& ballot);
  // False if every edge is known to be out of reach.
  bool any_edge() const;

 private:
  struct Target {
    Time asked;
    Time worked;
  };

  Time probe(const LogId& lane);
  std::vector<NodeId> some_edges() const;

  Node& node_;
  Leaders& leaders_;
  // By lane. The edges together are the lane of all zeroes.
  absl::flat_hash_map<LogId, Target> targets_;
};

}  // namespace duelcast::stage
