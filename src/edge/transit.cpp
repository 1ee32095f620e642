#include "edge/transit.h"

#include <algorithm>
#include <utility>

namespace duelcast {
namespace {

// Within the jitter that the pacer allows for.
constexpr Duration kPrompt = 190ms;

}  // namespace

void Transit::sent_segment(Time now) {
  sent_ = now;
  behind_ = 0;
  late_ = false;
}

Transit::Look Transit::look(Time now, const Flight& flight) {
  Look look{.arrived = flight.unsent <= behind_};
  if (following()) {
    const Duration delay = std::min(flight.waited - waited_, now - sent_) - flight.least_round_trip;
    const bool late = late_ || delay > std::ranges::min(delays_ms_) * 1ms + kPrompt;
    if (!std::exchange(late_, late) && (late || look.arrived)) look.late = late;
    if (!look.arrived) return look;
    if (late) look.as_if_sent = sent_ + delay;
    // However many are lost in a row, the next may not be.
    if (flight.resends == resends_) {
      std::shift_right(delays_ms_.begin(), delays_ms_.end(), 1);
      delays_ms_.front() = std::clamp<int64_t>(delay / 1ms, 0, UINT16_MAX);
    }
    sent_ = kNever;
  }
  waited_ = flight.waited;
  resends_ = flight.resends;
  return look;
}

}  // namespace duelcast
