// What time it can be, by clocks of which any may be wrong.
#pragma once

#include <vector>

#include "contracts/messages/clocks.h"
#include "contracts/model/time_bounds.h"

namespace duelcast {

struct ClockVoice {
  WallMs ms = 0;
  ClockRecord record = ClockRecord::unchecked;
};

inline bool clocks_agree(WallMs one, WallMs other) {
  return std::max(one, other) - std::min(one, other) <= TimeBounds::kAgreeMs;
}

// A majority that agrees gives its middle time, but outvotes a synchronized clock only with one of its own.
// Otherwise the time is anywhere among the clocks that have the better records. `clocks` is not empty.
TimeBounds vote_on_time(std::vector<ClockVoice> clocks);

}  // namespace duelcast
