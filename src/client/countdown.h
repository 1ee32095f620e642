#pragma once

#include <algorithm>

#include "base/time.h"

namespace duelcast::client {

// The voting time that a viewer is shown. It runs on between segments, so a late picture shows no time that
// the battle does not have.
class Countdown {
 public:
  // A bridge is old, so it can take time away or start the clock, but neither add time nor stop it.
  void set(Time now, Duration shown, bool stopped, bool bridge) {
    shown_ = bridge ? std::min(shown, left(now)) : shown;
    stopped_ = stopped && (stopped_ || !bridge);
    since_ = now;
  }

  Duration left(Time now) const { return stopped_ ? shown_ : std::max(shown_ - (now - since_), Duration{}); }
  bool stopped() const { return stopped_; }

 private:
  Time since_;
  Duration shown_{};
  bool stopped_ = false;
};

}  // namespace duelcast::client
