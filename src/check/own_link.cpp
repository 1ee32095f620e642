#include "check/own_link.h"

#include <algorithm>

namespace duelcast::check {
namespace {

// The time to read what waited in the receive buffer, and in the edge's, during a stall or an overrun.
constexpr Duration kAfterStall = 1s;

}  // namespace

void OwnLink::set_stalled(Time now, bool stalled) {
  if (stalled == (stall_ended_ == kNever)) return;
  stall_ended_ = stalled ? kNever : now;
  buffered_ = buffered_ || stalled;
  if (stalled && bytes_per_s_ != 0) overrun_until_ = kNever;
}

void OwnLink::carry(Time now, uint32_t bits_per_s, bool on_time) {
  if (bytes_per_s_ == 0) return;
  if (8.0 * bytes_per_s_ < 1.1 * bits_per_s) {
    overrun_until_ = kNever;
  } else if (on_time && stall_ended_ != kNever) {
    overrun_until_ = std::min(overrun_until_, now);
  }
}

bool OwnLink::backlog(Time now) const {
  return std::max(overrun_until_, buffered_ ? stall_ended_ : Time::min()) >= now - kAfterStall;
}

Duration OwnLink::held_twice(Time from, Time now) const {
  return path_ == nullptr ? 0us : path_->held_twice(from, now);
}

Time OwnLink::interrupted_until(Time from, Time now) const {
  const Duration lost = held_twice(from, now);
  return std::min(std::max({from, stall_ended_, overrun_until_}), now - lost) + lost;
}

bool OwnLink::troubled_since(Time from) const {
  return down_since(from) || (path_ != nullptr && path_->last_drop() >= from);
}

}  // namespace duelcast::check
