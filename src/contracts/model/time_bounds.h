#pragma once

#include "base/time.h"

namespace duelcast {

// The earliest and the latest that the time can be. See FleetTime.
struct TimeBounds {
  // Clocks that are no further apart show the same time.
  static constexpr WallMs kAgreeMs = 5000;

  // NOLINTNEXTLINE(google-explicit-constructor): one clock's reading is the simplest case.
  TimeBounds(WallMs time = 0) : earliest(time), latest(time) {}
  TimeBounds(WallMs earliest, WallMs latest) : earliest(earliest), latest(latest) {}

  bool sure() const { return latest - earliest <= kAgreeMs; }

  WallMs earliest;
  WallMs latest;
};

}  // namespace duelcast
