#pragma once

#include <utility>

#include "base/time.h"

namespace duelcast::raft {

// Whether a member flaps: it has come back twice within a minute, and not yet stayed for one.
class Steadiness {
 public:
  explicit Steadiness(unsigned max_silent_ticks) : max_silent_ticks_(max_silent_ticks) {}

  // Absence is counted in ticks, so that a member that was itself held up blames nobody.
  void tick() { ++silent_ticks_; }
  // Call it for each sign that the member works.
  void heard(Time now, bool restarted) {
    const bool away = std::exchange(silent_ticks_, 0) > max_silent_ticks_ || restarted;
    if (std::exchange(known_, true) && away) stumble(now);
  }
  void stumble(Time now) {
    if (now < std::exchange(came_back_, now) + kMemory) flaps_until_ = now + kMemory;
  }
  bool flaps(Time now) const { return now < flaps_until_; }

 private:
  static constexpr Duration kMemory = 1min;

  unsigned max_silent_ticks_;
  bool known_ = false;
  unsigned silent_ticks_ = 0;
  Time came_back_ = kLongAgo;
  Time flaps_until_ = kLongAgo;
};

}  // namespace duelcast::raft
