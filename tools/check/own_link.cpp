#include "check/own_link.h"

#include <algorithm>
#include <utility>

#include "contracts/protocol/messages.h"

namespace duelcast::check {
namespace {

// The time to read what waited in the receive buffer, and in the edge's, during a stall.
constexpr Duration kAfterStall = 1s;
// A slow link counts as a stall for this long after the viewer has asked for a rung that fits.
constexpr Duration kAfterSlow = 5s;
// An automatic size has this long to find one.
constexpr Duration kToStepDown = 3s;
// And this long to come back after a dip.
constexpr Duration kAfterDip = 15s;

}  // namespace

void OwnLink::set_stalled(Time now, bool stalled) {
  if (stalled == (stall_ended_ == kNever)) return;
  stall_ended_ = stalled ? kNever : std::max(now, held_until_);
  buffered_ = buffered_ || stalled;
  // No rung can change for a viewer that takes nothing.
  if (!fits(bits_per_s_)) slow_until_ = std::max(slow_until_, now + (automatic_ ? kToStepDown : kAfterSlow));
}

void OwnLink::hold(Time now, Time until) {
  held_until_ = std::max(held_until_, until);
  if (stall_ended_ == kNever) return;
  set_stalled(now, true);
  set_stalled(now, false);
}

void OwnLink::begin_dip(Time now, uint32_t bytes_per_s) {
  dip_ended_ = kNever;
  dip_bytes_per_s_ = bytes_per_s;
  refit(now);
  slow_until_ = std::max(slow_until_, now + kToStepDown);
}

void OwnLink::end_dip(Time now) {
  dip_ended_ = now;
  dip_bytes_per_s_ = 0;
  refit(now);
}

bool OwnLink::dipped(Time now) const { return dip_ended_ >= now - kAfterDip; }

Time OwnLink::counts_from(const Piece& piece) const {
  return piece.entered <= dip_ended_ && dip_ended_ <= piece.at ? piece.entered : piece.at;
}

uint32_t OwnLink::speed() const {
  const auto [low, high] = std::minmax(bytes_per_s_, dip_bytes_per_s_);
  return low == 0 ? high : low;
}

void OwnLink::refit(Time now) {
  if (!fits(least_bits_per_s_)) {
    slow_until_ = kNever;
  } else if (slow_until_ == kNever || (!fits(bits_per_s_) && !automatic_)) {
    slow_until_ = now + kAfterSlow;
  }
}

void OwnLink::ask(Time now, const Media& media, Layout asked) {
  automatic_ = (asked.size & protocol::kAutoSize) != 0;
  least_bits_per_s_ = media.rung_bits_per_s[automatic_ ? 0 : asked.rung()];
  refit(now);
}

void OwnLink::carry(Time now, uint32_t bits_per_s) {
  const bool fitted = fits(std::exchange(bits_per_s_, bits_per_s));
  if (!fits(bits_per_s + bits_per_s / 10)) tight_at_ = now;
  // A dip gives that time only once.
  if (automatic_ && dip_ended_ != kNever && fitted && !fits(bits_per_s_))
    slow_until_ = std::max(slow_until_, now + kToStepDown);
}

bool OwnLink::backlog(Time now) const {
  return slow_until_ >= now || (buffered_ && stall_ended_ >= now - kAfterStall);
}

Duration OwnLink::held_twice(Time from, Time now) const {
  return path_ == nullptr ? 0us : path_->held_twice(from, now);
}

Time OwnLink::interrupted_until(Time from, Time now) const {
  const Duration lost = held_twice(from, now);
  return std::min(std::max({from, stall_ended_, slow_until_}), now - lost) + lost;
}

bool OwnLink::troubled_since(Time from) const {
  return down_since(from) || tight_at_ >= from || (path_ != nullptr && path_->last_drop() >= from);
}

}  // namespace duelcast::check
