#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace duelcast {

// Places the times in a viewer's reports on the edge's clock, so that a report which was slow on its way up
// says nothing against the way down.
class ViewerClock {
 public:
  bool known() const { return offset_ms_.has_value(); }

  // When the quickest report so far would have come in this one's place. That leaks, as clocks drift.
  Time place(Time now, uint32_t sent_ms) {
    const uint32_t offset_ms = now.time_since_epoch() / 1ms - sent_ms;
    const int32_t wait_ms = std::max(static_cast<int32_t>(offset_ms - offset_ms_.value_or(offset_ms)), 1) - 1;
    offset_ms_ = offset_ms - wait_ms;
    return now - wait_ms * 1ms;
  }

  // The clock has stood still, as when a phone sleeps.
  void forget() { offset_ms_.reset(); }

 private:
  std::optional<uint32_t> offset_ms_;
};

}  // namespace duelcast
