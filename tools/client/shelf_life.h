#pragma once

#include <algorithm>
#include <optional>

#include "contracts/model/cut.h"
#include "contracts/model/deadlines.h"

namespace duelcast::client {

// Until when a run's pictures have a fresh bar. An edge says so for the first after each Join, and the later
// ones follow by their cuts. If a clock makes that too early, the next Join mends it.
class ShelfLife {
 public:
  // For the picture that comes next. See protocol::Fresh.
  void tell(Time until) { told_ = until; }

  // Call it for each picture, as it arrives.
  bool is_over(Time now, Index index, WallMs cut_ms, Duration segment) {
    Time until = kLongAgo;
    if (anchor_) {
      // The stage's clock may be set back, and a cut may be almost a period late.
      const auto apart = std::min<uint64_t>(cut_ms - std::min(cut_ms, anchor_->cut_ms), UINT32_MAX);
      const auto periods = static_cast<int64_t>(index - std::min(index, anchor_->index)) - 1;
      until = anchor_->until + std::max<Duration>(static_cast<int64_t>(apart) * 1ms, periods * segment);
    }
    // No picture comes before its cut, so the stage's clock has been set forward.
    const Time latest = now + deadline::kFreshBar;
    if (told_ || until > latest) {
      until = std::min(std::max(until, told_.value_or(kLongAgo)), latest);
      anchor_ = {until, cut_ms, index};
      told_.reset();
    }
    return anchor_ && now > until;
  }

 private:
  struct Anchor {
    Time until;
    WallMs cut_ms;
    Index index;
  };

  std::optional<Time> told_;
  std::optional<Anchor> anchor_;
};

}  // namespace duelcast::client
