#pragma once

#include <algorithm>

#include "contracts/model/deadlines.h"
#include "contracts/model/layout.h"

namespace duelcast {

// Tells when a viewer on the automatic size should go down a rung, from how long its path holds segments up,
// and when it may try a higher one again, after that or after the mixers have refused one.
class AutoSize {
 public:
  // `held_up` is how long the next segment has waited for the path so far.
  bool wants_lower(Duration held_up) const { return strain_ + held_up > deadline::kPlayerBuffer; }
  // The highest rung that is worth a try.
  size_t reach(Time now) const {
    return now < rise_from_ ? 0 : now < refused_until_ ? refused_ - 1 : kRungs - 1;
  }
  // It has stepped down lately, so a step up needs proof.
  bool wary(Time now) const { return rise_from_ != Time() && now < rise_from_ + kWary; }

  void refused(Time now, size_t rung) {
    refused_ = rung;
    refused_until_ = now + kRest * 4;
  }

  // The strain is the lag that the path has caused, of which each period repays 5%.
  void sent(Duration held_up, Duration period) { strain_ = std::max(strain_ + held_up - period / 20, 0us); }

  // A step up that soon fails makes the next one wait longer.
  void stepped_down(Time now) {
    if (now >= rise_from_)
      failures_ = now < rise_from_ + 2 * kWary ? std::min(failures_ + 1, kMostDoublings) : 0;
    rise_from_ = now + kRest * (1 << failures_);
    strain_ = 0us;
  }

 private:
  static constexpr Duration kRest = 2s;
  static constexpr Duration kWary = 4 * kRest;
  static constexpr int kMostDoublings = 5;

  Duration strain_{};
  Time rise_from_;
  int failures_ = 0;
  size_t refused_ = 0;
  Time refused_until_;
};

}  // namespace duelcast
