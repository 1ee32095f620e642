#pragma once

#include "check/closing.h"

namespace duelcast::check {

struct Findings {
  Scores scores;
  // Of all viewers.
  Timings timings;
  uint64_t votes_counted = 0;
  uint64_t votes_unanswered = 0;
  // Distinct segments that reached a viewer.
  uint64_t segments_watched = 0;
  uint64_t segments_received = 0;
  uint64_t bridges_received = 0;
  uint64_t bytes_received = 0;
  Excess way_back;
  Excess close_delay;
  // The parts of `timings`, as in a Record.
  Timings at_home;
  std::map<uint8_t, Timings> abroad;
  // With regions: in the battles that have nobody abroad.
  Histogram camera_within_region;
  WaysBack ways_back;
  std::map<BattleId, SlowEnd> slow_ends;

  // Of two shares.
  void merge(const Findings& other);
  // Fills in `timings` and `way_back`, once all shares are merged.
  void conclude();
};

// Adds the checks that need everybody's record, so merge them all first.
Findings judge(const Record& record);
// The same for one of several records that hold a run between them. All have every fault, and every time at
// which an edge turned a client away. All that is known of a battle is in one of them, but for its pleas.
Findings judge_share(const Record& record);

}  // namespace duelcast::check
