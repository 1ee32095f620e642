#include "edge/transit.h"

#include <algorithm>
#include <span>
#include <utility>

namespace duelcast {
namespace {

// Within the jitter that the pacer allows for.
constexpr Duration kPrompt = 190ms;
constexpr Duration kTimerSlack = 20ms;

}  // namespace

void Transit::sent_segment(Time now, size_t bytes) {
  if (bytes > bytes_ + bytes_ / 4) comparable_ = 0;
  sent_ = now;
  bytes_ = bytes;
  behind_ = 0;
  late_ = false;
}

// A narrow link shows in one segment. But where packets get lost, a segment or two may be slow by chance.
Duration Transit::longest_delay(uint32_t resends) const {
  const size_t known = resends == 0 && comparable_ > 0 ? comparable_ : delays_ms_.size();
  return std::ranges::min(std::span(delays_ms_).first(known)) * 1ms + kPrompt;
}

Time Transit::next_look() const {
  return following() && behind_ > 0 ? sent_ + least_round_trip_ + longest_delay(resends_) - kTimerSlack
                                    : kNever;
}

void Transit::remember(Duration delay) {
  std::shift_right(delays_ms_.begin(), delays_ms_.end(), 1);
  delays_ms_.front() = std::clamp<int64_t>(delay / 1ms, 0, UINT16_MAX);
  if (comparable_ < delays_ms_.size()) ++comparable_;
}

Transit::Look Transit::look(Time now, const Flight& flight) {
  Look look{.arrived = flight.unsent <= behind_};
  if (following()) {
    const Duration delay = std::min(flight.waited - waited_, now - sent_) - flight.least_round_trip;
    const bool late = late_ || delay > longest_delay(flight.resends);
    if (!std::exchange(late_, late) && (late || look.arrived) && comparable_ > 0) look.late = late;
    if (!look.arrived) return look;
    if (late) look.as_if_sent = sent_ + delay;
    // However many are lost in a row, the next may not be.
    if (flight.resends == resends_) remember(delay);
    sent_ = kNever;
  }
  waited_ = flight.waited;
  least_round_trip_ = flight.least_round_trip;
  resends_ = flight.resends;
  return look;
}

}  // namespace duelcast
