#pragma once

#include "base/time.h"

namespace duelcast::check {

// The player model: when each segment of one run would be shown.
class Player {
 public:
  static constexpr Duration kBuffer = 300ms;

  struct Showing {
    Time at;
    // How long the picture stood still before it.
    Duration stall;
  };

  Showing play(Time arrival, Duration length);
  // A bridge is not shown, so the next real segment ends a stall.
  void pass_over() { bridged_ = true; }
  // How long the picture has stood still, if nothing more has come by `now`.
  Duration stall_at(Time now) const { return now > ends_ ? now - ends_ : Duration::zero(); }

 private:
  Time ends_ = kNever;
  bool bridged_ = false;
};

}  // namespace duelcast::check
