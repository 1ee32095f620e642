#pragma once

#include <algorithm>

#include "base/time.h"

namespace duelcast {

// One viewer's limit on one kind of request.
class Allowance {
 public:
  // Counts a request, unless it is over the rate. A `burst` of the rate may be used at once.
  bool take(Time now, uint64_t per_s, Duration burst = 2s) {
    const Time after = std::max(paid_until_, now) + Duration(1s) / std::max<int64_t>(per_s, 1);
    if (after > now + burst) return false;
    paid_until_ = after;
    return true;
  }
  void owe_until(Time time) { paid_until_ = std::max(paid_until_, time); }
  Time paid_until() const { return paid_until_; }
  bool unused(Time now) const { return paid_until_ <= now; }

 private:
  Time paid_until_;
};

}  // namespace duelcast
