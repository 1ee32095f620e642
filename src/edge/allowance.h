#pragma once

#include <algorithm>

#include "base/time.h"

namespace duelcast {

// One viewer's limit on one kind of request.
class Allowance {
 public:
  // A viewer may use this much of its rate at once.
  static constexpr Duration kBurst = 2s;

  // Counts a request, unless it is over the rate.
  bool take(Time now, uint32_t per_s) {
    const Time after = std::max(paid_until_, now) + Duration(1s) / std::max(per_s, 1U);
    if (after > now + kBurst) return false;
    paid_until_ = after;
    return true;
  }
  bool unused(Time now) const { return paid_until_ <= now; }

 private:
  Time paid_until_;
};

}  // namespace duelcast
