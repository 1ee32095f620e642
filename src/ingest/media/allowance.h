#pragma once

#include "base/error.h"
#include "ingest/media/source.h"

namespace duelcast::ingest {

inline constexpr double kMostBytesPerS = 50e6 / 8;
// With her protocol's headers and padding.
inline constexpr double kMostCarriedPerS = 1.1 * kMostBytesPerS;

// A rate that a stream may pass for a while, as it does when it catches up.
class Allowance {
 public:
  static constexpr Duration kBurst = 12s;

  explicit Allowance(double per_s) : per_s_(per_s) {}

  // Throws Refusal.
  void spend(double amount, Time now = steady_now()) {
    paid_until_ = std::max(paid_until_, now) + from_seconds(amount / per_s_);
    if (paid_until_ < now + kBurst) return;
    throw Refusal(Code::too_large,
                  "the stream is too heavy: send in real time, and at most 50 Mbit/s and 4K at 30 frames/s");
  }

 private:
  double per_s_;
  Time paid_until_ = kLongAgo;
};

}  // namespace duelcast::ingest
