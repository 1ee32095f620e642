#pragma once

#include <algorithm>

#include "base/time.h"

namespace duelcast {

// The part of a link's round trip that belongs to its path. A queue rises and falls with the work, so a delay
// that stays the same for long is none. TCP would take five minutes to learn that its path has grown longer.
class SteadyDelay {
 public:
  static constexpr Duration kSpan = 10s;

  void note(Time now, Duration round_trip) {
    delay_ = std::min(delay_, round_trip);
    least_ = std::min(least_, round_trip);
    most_ = std::max(most_, round_trip);
    if (samples_++ == 0 || most_ - least_ > kSpread) {
      least_ = most_ = round_trip;
      since_ = now;
      samples_ = 1;
    }
    unsettled_ = samples_ < kSettled ? unsettled_ + 1 : 0;
    if (samples_ >= kSamples && now >= since_ + kSpan && least_ > kSpread) delay_ = least_;
  }
  Duration delay() const { return delay_; }
  // The round trips keep changing, as behind a queue. The start of a lag does not count.
  bool varies() const { return unsettled_ > kSettled; }

 private:
  // What the nodes' own loops may add.
  static constexpr Duration kSpread = 20ms;
  static constexpr size_t kSamples = 5;
  static constexpr size_t kSettled = 3;

  Duration delay_{};
  // Of the round trips `since_` then.
  Duration least_{};
  Duration most_{};
  size_t samples_ = 0;
  Time since_;
  // The round trips since `kSettled` in a row were last alike.
  size_t unsettled_ = 0;
};

}  // namespace duelcast
