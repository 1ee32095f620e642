#pragma once

#include "base/time.h"

namespace duelcast {

// The times at which one viewer is served. They lie on a grid, so that one wake-up serves many viewers. Those
// behind one address are served in a row, so that a proxy or tunnel on the way can forward their packets
// together.
class Beat {
 public:
  explicit Beat(uint8_t address_hash) : hash_(address_hash) {}

  // The time to set a timer that is due at `time`, or at the next whole `step` after it.
  Time wake_at(Time time, Duration step = 1ms) const {
    return time + (step - time.time_since_epoch() % step) % step + hash_ % kTurns * 1us;
  }
  // The nearest time that a run's segments may keep to. Addresses take turns, which evens out the sends.
  Time slot_near(Time time) const {
    const Time late = time + kSlotGap / 2;
    return late - (late.time_since_epoch() + hash_ % (kSlotGap / kTick) * kTick) % kSlotGap;
  }

  static constexpr Duration kTick = 10ms;
  // A wait that no viewer notices.
  static constexpr Duration kMoment = 3 * kTick;

 private:
  static constexpr Duration kSlotGap = 5 * kTick;
  static constexpr int kTurns = 32;

  uint8_t hash_;
};

}  // namespace duelcast
