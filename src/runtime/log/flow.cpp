#include "runtime/log/flow.h"

namespace duelcast::raft {

// Only the newest message's delay is known, so it stands for those before it.
void Flow::confirm(Time now, const Receipt& receipt) {
  peers_window_ = receipt.window;
  if (receipt.serial == 0) return;
  const auto newest = std::ranges::find(flying_, receipt.serial, &Flying::serial);
  if (newest == flying_.end()) return;
  const Duration delay = std::max<Duration>(now - newest->ticket.sent - Duration(receipt.held_us), 0us);
  for (auto one = flying_.begin(); one <= newest; ++one)
    window_.answered(one->ticket.sent + delay, one->ticket);
  flying_.erase(flying_.begin(), newest + 1);
}

void Flow::received(Time now, Serial serial, size_t bytes) {
  if (serial == 0) return;
  newest_ = serial;
  newest_came_ = now;
  unconfirmed_bytes_ += bytes;
}

Receipt Flow::take_receipt(Time now) {
  unconfirmed_bytes_ = 0;
  if (newest_ == 0) return {.window = window_.limit()};
  return {std::exchange(newest_, 0), static_cast<uint32_t>((now - newest_came_) / 1us), window_.limit()};
}

void Flow::reset() {
  for (const Flying& one : std::exchange(flying_, {})) window_.forget(one.ticket);
  newest_ = unconfirmed_bytes_ = peers_window_ = 0;
}

}  // namespace duelcast::raft
