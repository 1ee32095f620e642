#pragma once

#include <algorithm>
#include <utility>

#include "contracts/model/media.h"
#include "edge/sending/beat.h"

namespace duelcast {

// Brings a run's slot forward, until its segments wait at the edge no longer than sending to its crowd takes.
// It goes by the latest segment of a round, which holds a chain's keyframe, and gains no faster than a player
// catches up.
class SlotDrift {
 public:
  // For a crowd of so many among `all` of an edge's runs: twice its share of the period. An edge may turn
  // slow at any time, so this does not go by its load.
  static Duration spread(Duration period, int64_t crowd, int64_t all) {
    return std::min(2 * period * crowd / std::max(all, kFewestRuns), period - kLeeway);
  }

  // A picture has waited so long for its slot. True once a round is complete, which `aim` must then end.
  bool note(Duration waited, Duration period) {
    if (to_gain_ > 0us) return false;
    least_wait_ = std::clamp<Duration>(waited, 0us, least_wait_);
    return ++noted_ * period >= Media::kGroupMs * 1ms;
  }

  // The crowd's sends take `spread`. A run that waits longer moves to its `turn` within that.
  void aim(Time slot, Beat beat, Duration spread, Duration turn) {
    const Duration waited = std::exchange(least_wait_, Span::max());
    noted_ = 0;
    if (waited > spread + kLeeway) to_gain_ = slot - beat.slot_near(slot - waited + Beat::kMoment + turn);
  }

  // How much less than a period the next slot is away.
  Duration gain(Duration period) {
    const Duration step = std::min<Duration>(to_gain_, period / kGainsOneIn);
    to_gain_ -= step;
    return step;
  }

 private:
  using Span = std::chrono::duration<int32_t, std::micro>;
  // What the beat adds to a wait at most.
  static constexpr Duration kLeeway = 2 * Beat::kMoment;
  // An edge with fewer may soon have so many.
  static constexpr int64_t kFewestRuns = 512;
  static constexpr int kGainsOneIn = 25;

  Span least_wait_ = Span::max();
  Span to_gain_{};
  uint8_t noted_ = 0;
};

}  // namespace duelcast
