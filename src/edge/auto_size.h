#pragma once

#include <algorithm>

#include "base/time.h"

namespace duelcast {

// Tells when a viewer on the automatic size should change its rung, from how long its socket holds segments
// up.
class AutoSize {
 public:
  // `held_up` is how long the next segment has waited for the socket so far.
  bool wants_lower(Duration held_up) const { return strain_ + held_up > kStrainLimit; }
  bool wants_higher(Time now) const { return now >= calm_since_ + patience_; }

  void sent(Time now, Duration held_up) {
    strain_ = strain_ * 3 / 4 + held_up;
    if (held_up > 0us) calm_since_ = now;
  }

  // A step up that soon fails makes the next one wait longer.
  void stepped(Time now, bool up) {
    if (!up)
      patience_ =
          now - stepped_up_ < kLeastPatience ? std::min(2 * patience_, kMostPatience) : kLeastPatience;
    if (up) stepped_up_ = now;
    strain_ = 0us;
    calm_since_ = now;
  }

 private:
  static constexpr Duration kStrainLimit = 250ms;
  static constexpr Duration kLeastPatience = 8s;
  static constexpr Duration kMostPatience = 64s;

  Duration strain_{};
  Duration patience_ = kLeastPatience;
  Time calm_since_;
  Time stepped_up_;
};

}  // namespace duelcast
