#pragma once

#include "runtime/log/messages.h"

namespace duelcast::raft {

// How long the way to another member and back takes now, from the pulses that go both ways anyway.
class RoundTrip {
 public:
  Duration latest() const { return latest_; }

  Echo echo(Time now) const {
    return {low_bits(now), ahead_ ? std::optional(low_bits(now) + *ahead_) : std::nullopt};
  }
  void hear(Time now, const Echo& echo) {
    ahead_ = echo.mine - low_bits(now);
    if (echo.yours) latest_ = Duration(std::max(0, static_cast<int32_t>(low_bits(now) - *echo.yours)));
  }

 private:
  static uint32_t low_bits(Time time) { return static_cast<uint32_t>(time.time_since_epoch() / 1us); }

  // How far its clock seemed to be ahead when its last pulse came.
  std::optional<uint32_t> ahead_;
  Duration latest_{};
};

// Whether even the nearest other member is far away, and has been for a while. Then this node stalls, or its
// machine's link does, and so would everything that it leads.
class Remoteness {
 public:
  // Call it at each tick. One long pause says little, so it counts as no more than a few short ones.
  void tick(Time now, Duration nearest) {
    mean_ += (std::min(nearest, 5 * kFar / 2) - mean_) / 8;
    if (mean_ <= kFar) close_at_ = now;
    // If the others are far too, it has heard that by then.
    far_ = now > close_at_ + nearest;
  }
  void note_outage(Time now) { outage_at_ = now; }
  // After an outage every link has a backlog, and some drain sooner than others.
  bool recovering(Time now) const { return now < outage_at_ + 5s; }
  bool far() const { return far_; }
  // A lag that all share ends for all before one is near and another still far.
  bool near() const { return mean_ < kFar / 4; }

 private:
  static constexpr Duration kFar = 80ms;

  Duration mean_{};
  Time close_at_;
  Time outage_at_ = kLongAgo;
  bool far_ = false;
};

}  // namespace duelcast::raft
