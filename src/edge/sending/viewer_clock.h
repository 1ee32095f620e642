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

  // How much longer than the quickest report a message has taken.
  Duration wait_of(Time now, uint32_t sent_ms) const {
    const uint32_t offset_ms = now.time_since_epoch() / 1ms - sent_ms;
    return (std::max(static_cast<int32_t>(offset_ms - offset_ms_.value_or(offset_ms)), 1) - 1) * 1ms;
  }

  // When the quickest report so far would have come in this one's place. That leaks, as clocks drift.
  Time place(Time now, uint32_t sent_ms) {
    const Time placed = now - wait_of(now, sent_ms);
    offset_ms_ = placed.time_since_epoch() / 1ms - sent_ms;
    return placed;
  }

  // The clock has stood still, as when a phone sleeps.
  void forget() { offset_ms_.reset(); }

 private:
  std::optional<uint32_t> offset_ms_;
};

}  // namespace duelcast
