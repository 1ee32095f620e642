#pragma once

#include "stage/steps.h"

namespace duelcast::stage {

// Raises each of `maxima` to its counterpart in `points`, and says whether any rose.
bool raise(std::vector<Points>& maxima, const std::vector<Points>& points);

// All that a shard replicates of one battle.
struct BattleState {
  Battle battle;
  Timeline timeline;
  // The most that each lane has reported.
  LanePoints maxima;
  // Cuts that have shown the result.
  uint32_t result_cuts = 0;
  // The platform asked for the end.
  bool ending = false;
  // Its place among the shard's results, once it is settled.
  uint64_t sequence = 0;

  uint64_t serial() const { return battle.ballot.poll.serial; }
  Duration period() const { return battle.spec.media.segment(); }
  // Cut 0 comes at the creation, and cut n no sooner than n periods less this. It spreads battles that are
  // created together over the period.
  Duration head_start() const;
  // How long voting must still go on after that cut, at most.
  Duration voting_left(Index index) const;

  void cut(WallMs now, bool stale);
  // Null if it is not one of the battle's lanes, or there is a final.
  std::vector<Points>* open_maxima(const LogId& lane);
  void prefetch_maxima() const;
  void finalize(const step::Finalize& step);

 private:
  std::vector<Points> sum() const;
};

}  // namespace duelcast::stage
