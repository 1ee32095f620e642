#pragma once

#include <deque>

#include "base/window.h"
#include "contracts/model/deadlines.h"

namespace duelcast::stage {

// One flow's window towards one peer, which answers every message in order.
class PeerWindow {
 public:
  explicit PeerWindow(const Window::Limits& limits) : window_(limits) {}

  bool open() const { return window_.open(); }
  void send(Time now, size_t bytes) { tickets_.push_back(window_.send(now, bytes)); }
  // An answer to a message that was queued just before a reset finds no ticket.
  void answered(Time now) {
    if (tickets_.empty()) return;
    window_.answered(now - longest_silence(now), tickets_.front());
    last_delay_ = now - tickets_.front().sent;
    answered_ = now;
    tickets_.pop_front();
  }
  // The session has ended.
  void reset() {
    for (const Window::Ticket& ticket : std::exchange(tickets_, {})) window_.forget(ticket);
  }

  // For how long it has owed an answer and given none.
  Duration quiet(Time now) const { return std::min(waited(now), now - answered_); }
  // What a new message may expect. A peer that has had no work of late counts as quick.
  Duration delay(Time now) const {
    return std::max(waited(now), now < answered_ + deadline::kLongestSegment ? last_delay_ : 0us);
  }

 private:
  Duration waited(Time now) const { return tickets_.empty() ? 0us : now - tickets_.front().sent; }
  // Since the oldest message left. Behind a queue the answers keep coming. A peer that stalls gives none and
  // then all at once, and a smaller window would only starve it.
  Duration longest_silence(Time now) {
    const Duration earlier = std::min(silence_, silence_ended_ - tickets_.front().sent);
    if (quiet(now) < earlier) return earlier;
    silence_ended_ = now;
    return silence_ = quiet(now);
  }

  Window window_;
  std::deque<Window::Ticket> tickets_;
  Duration last_delay_{};
  Time answered_ = kLongAgo;
  Duration silence_{};
  Time silence_ended_;
};

}  // namespace duelcast::stage
