#pragma once

#include <deque>

#include "base/window.h"
#include "runtime/log/messages.h"

namespace duelcast::raft {

// The entries and snapshots that are on their way between this node and one other member, for all their logs.
// Pulses share that link, so its queue is kept to a small part of an election timeout. The rest waits in the
// logs. Receipts tell of the link alone: they ride on pulses, and wait for no disk.
class Flow {
 public:
  static constexpr size_t kLeastBytes = 16U << 10U;
  static constexpr Duration kQueue = 60ms;

  size_t room() const { return window_.room(); }
  size_t bytes() const { return window_.bytes(); }
  void sent(Time now, Serial serial, size_t bytes) { flying_.push_back({serial, window_.send(now, bytes)}); }
  void confirm(Time now, const Receipt& receipt);

  void received(Time now, Serial serial, size_t bytes);
  // The sender's window may be about to shut, so the receipt must not wait for the next pulse.
  bool receipt_due() const { return 2 * unconfirmed_bytes_ >= std::max(kLeastBytes, peers_window_); }
  Receipt take_receipt(Time now);

  // The session has ended, and with it all that was on its way.
  void reset();

 private:
  struct Flying {
    Serial serial = 0;
    Window::Ticket ticket;
  };

  Window window_{{.least_bytes = kLeastBytes,
                  .first_bytes = 4 * kLeastBytes,
                  .most_bytes = 16U << 20U,
                  .most_messages = 1U << 16U,
                  .queue = kQueue}};
  std::deque<Flying> flying_;

  Serial newest_ = 0;
  Time newest_came_;
  size_t unconfirmed_bytes_ = 0;
  size_t peers_window_ = 0;
};

}  // namespace duelcast::raft
