// Pays for a flow's extra work: its copies, standbys and wider searches. The budget earns a small share of
// the flow's own work, so a hiccup can add only that share, however long it lasts. The unit is the owner's
// choice, and is usually bytes.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace duelcast {

class Budget {
 public:
  struct Limits {
    // Of the work that `earn` is told of.
    double share = 0.1;
    // Earned anyway, so that a quiet or stalled flow can still look for a way.
    double per_s = 0;
    // The most that is saved up. A budget starts full.
    double most = 0;
  };
  // Extra work that can wait leaves half of the savings for work that cannot.
  enum class Reserve : uint8_t { none, half };

  explicit Budget(const Limits& limits) : limits_(limits), saved_(limits.most) {}

  // Count first sends only.
  void earn(size_t work) { add(static_cast<double>(work) * limits_.share); }

  // Any savings allow a cost of any size, and the debt is paid off before the next.
  bool take(Time now, size_t cost, Reserve reserve = Reserve::none) {
    add(to_seconds(now - updated_) * limits_.per_s);
    updated_ = now;
    if (saved_ <= (reserve == Reserve::half ? limits_.most / 2 : 0)) return false;
    saved_ -= static_cast<double>(cost);
    return true;
  }

  // For when the extra work has proved to be needed.
  void refill() { saved_ = limits_.most; }

 private:
  void add(double earned) { saved_ = std::min(limits_.most, saved_ + earned); }

  Limits limits_;
  double saved_;
  Time updated_ = kLongAgo;
};

}  // namespace duelcast
