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

}  // namespace duelcast::raft
