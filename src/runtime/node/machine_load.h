#pragma once

#include <algorithm>
#include <cmath>

#include "runtime/node/world.h"

namespace duelcast {

// How much of this machine's cores is spoken for. Other tenants of its host take cores in spells, and a move
// costs most when they are at their worst. So a machine keeps a reserve for what they have taken of late.
// journal/robbed-machines.md has the figures.
class MachineLoad {
 public:
  void look(Time now, CoreShares cores) {
    const double span_s = to_seconds(now - std::exchange(looked_at_, now));
    const double weight = -std::expm1(-span_s / kSmoothedS);
    stolen_ += (cores.stolen - stolen_) * weight;
    working_ += (cores.working - working_) * weight;
    theft_ = std::max(stolen_, theft_ * std::exp(-span_s / kRememberedS));
    share_ = cores.working + std::max(cores.stolen, kTheftMayGrow * theft_);
    robbed_ = theft_ > kLeastTheft && share_ > (robbed_ ? kRelieved : kShort);
  }

  // With the reserve, so it may exceed 1.
  double share() const { return share_; }
  // Its programs often wait for each other, which makes them late without any backlog.
  bool crowded() const { return share_ > kCrowded; }
  // It has no core left for many moves at once.
  bool full() const { return share_ > kRelieved; }
  // Its own work leaves too little for a finale, or for a thief.
  bool heavy() const { return working_ > kHeavy; }
  // Theft leaves it too little for what it carries, even if nobody is late yet.
  bool robbed() const { return robbed_; }
  // The share of the viewers that should go in one round.
  double excess() const {
    return robbed_ ? std::clamp((share_ - kRelieved) / kViewersTake, kLeastExcess, kMostExcess) : 0;
  }

 private:
  static constexpr double kSmoothedS = 1.5;
  static constexpr double kRememberedS = 10;
  static constexpr double kTheftMayGrow = 1.25;
  // A machine that is full with less than this is full of its own work, which its loops' signs judge.
  static constexpr double kLeastTheft = 0.15;
  static constexpr double kCrowded = 0.6;
  static constexpr double kHeavy = 0.6;
  static constexpr double kShort = 0.92;
  static constexpr double kRelieved = 0.85;
  // Of a full machine. The rest goes to hosts, mixing, cells and thieves.
  static constexpr double kViewersTake = 0.4;
  static constexpr double kLeastExcess = 0.2;
  static constexpr double kMostExcess = 0.6;

  Time looked_at_;
  double working_ = 0;
  double stolen_ = 0;
  double theft_ = 0;
  double share_ = 0;
  bool robbed_ = false;
};

}  // namespace duelcast
