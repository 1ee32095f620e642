#pragma once

#include <algorithm>

#include "base/time.h"

namespace duelcast::raft {

// How long a member that was too slow to lead is given no logs. Each change of leader costs cuts, and a
// member that only follows may seem well for that reason alone.
class Rest {
 public:
  bool lasts(Time now) const { return now < until_; }

  void begin(Time now) {
    if (!lasts(now)) until_ = now + (now < until_ + kRemembered ? kAfterRelapse : kUsual);
  }
  // The cause is still there.
  void prolong(Time now) {
    if (lasts(now)) until_ = std::max(until_, now + kUsual);
  }

 private:
  static constexpr Duration kUsual = 30s;
  // A machine is to take work again within a minute of its recovery.
  static constexpr Duration kAfterRelapse = 55s;
  static constexpr Duration kRemembered = 10min;

  Time until_ = kLongAgo;
};

}  // namespace duelcast::raft
