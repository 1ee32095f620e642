#pragma once

#include <algorithm>
#include <optional>

#include "contracts/model/cut.h"

namespace duelcast::client {

// The voting time that a viewer is shown. It runs on from when the last segment was due, so neither a late
// picture nor a missing one shows time that the battle does not have.
class Countdown {
 public:
  // For the next segment, which arrives now. The stage's clock may be set back, and the viewer's may run
  // fast.
  Time due(Time now, WallMs cut_ms, Duration segment) const {
    const auto apart =
        static_cast<int64_t>(std::min<uint64_t>(cut_ms - std::min(cut_ms, cut_ms_), UINT32_MAX));
    return due_ ? std::min(now, *due_ + std::max<Duration>(apart * 1ms, segment) + segment / kDrift) : now;
  }

  void set(Time now, WallMs cut_ms, Duration shown, bool stopped, Duration segment) {
    due_ = due(now, cut_ms, segment);
    cut_ms_ = cut_ms;
    shown_ = shown;
    held_ = stopped ? segment : 0us;
  }

  Duration left(Time now) const {
    return due_ ? std::clamp(shown_ + held_ - (now - *due_), Duration{}, shown_) : Duration{};
  }
  bool known() const { return due_.has_value(); }
  // The last segment said that the next has the same countdown.
  bool stopped() const { return held_ > 0us; }

 private:
  static constexpr int kDrift = 100;

  std::optional<Time> due_;
  WallMs cut_ms_ = 0;
  Duration shown_{};
  Duration held_{};
};

}  // namespace duelcast::client
