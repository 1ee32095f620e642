// A simulated node's clocks, in terms of the true time.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace duelcast::test {

// Each call takes the true time, which never goes back.
class SimClock {
 public:
  Time monotonic(Time now) const { return std::min(now, stopped_at_) - stood_; }
  Duration wall_error(Time now) const { return stepped_ + slewed(now); }

  // The first true time at which the monotonic clock shows `reading` or more.
  Time when(Time reading) const { return stopped_at_ != kNever ? kNever : reading + stood_; }

  void step_wall(Duration step) { stepped_ += step; }
  // As on a real node, it moves only the wall clock. It replaces what is left of an earlier slew.
  void slew(Time now, Duration by, int one_in) {
    slewed_ = slewed(now);
    slew_ = by;
    one_in_ = one_in;
    slew_began_ = monotonic(now);
  }
  // Only the monotonic clock misses the time between.
  void stop(Time now) { stopped_at_ = std::min(stopped_at_, now); }
  void resume(Time now) { stood_ += now - std::min(now, std::exchange(stopped_at_, kNever)); }
  // Every clock counts the time between, though the machine stands still.
  void halt(Time now, bool halts) {
    halted_ = halted(now);
    halted_at_ = halts ? now : kNever;
  }
  Duration halted(Time now) const { return halted_ + (now - std::min(now, halted_at_)); }

  uint16_t boots = 1;

 private:
  Duration slewed(Time now) const {
    const Duration most = (monotonic(now) - slew_began_) / one_in_;
    return slewed_ + std::clamp(slew_, -most, most);
  }

  Duration stepped_{};
  Duration stood_{};
  Time stopped_at_ = kNever;
  Duration halted_{};
  Time halted_at_ = kNever;
  // By the slews before the last.
  Duration slewed_{};
  Duration slew_{};
  int one_in_ = 1;
  Time slew_began_;
};

}  // namespace duelcast::test
