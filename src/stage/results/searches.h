#pragma once

#include <set>

#include "stage/results/comparison.h"

namespace duelcast::stage {

// Looks for a result in all members' stores at once. Any one may say that here it is, after its Comparison.
// That it never was takes a majority, since one store can be old or damaged without knowing it.
class Searches {
 public:
  Searches(Node& node, StoreWorker& store, const StoreBoard& board, const Comparison& comparison);

  // Gives null if the battle is not among the results that its shard has retired, or is dropped.
  void find(const BattleId& id, Reply<BattlePtr> reply);

 private:
  struct Search {
    LogId shard;
    uint64_t up_to = 0;
    Reply<BattlePtr> reply;
    Time deadline;
    std::set<NodeId> awaited;
    size_t misses = 0;
    // By the result's identity.
    std::map<uint64_t, size_t> keepers{};
    bool missed_here = false;
  };

  void look_up(const AskResult& ask, const std::function<void(ResultSought)>& answer);
  void take(NodeId from, ResultSought sought);
  void finish(uint64_t request, Result<BattlePtr> result);
  void give_up();

  Node& node_;
  StoreWorker& store_;
  const StoreBoard& board_;
  const Comparison& comparison_;
  // It starts at random, so that an answer for this node's previous life matches no search.
  uint64_t last_request_ = node_.world().random() >> 1U;
  std::map<uint64_t, Search> searches_;
  Timer timer_{node_, [this] { give_up(); }};
};

}  // namespace duelcast::stage
