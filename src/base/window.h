// Bounds what a flow has under way, in bytes and in number. What does not fit waits at its source.
//
// The bound in bytes follows the answers' delay. It doubles each round trip while it is used and answers are
// prompt, creeps up once a queue shows, and halves once a round trip while that queue is too long. No answer
// at all leaves it shut, so a stalled peer gets no more work.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace duelcast {

class Window {
 public:
  struct Limits {
    // Keep it small where many senders share a bottleneck: together they may always queue this much each.
    size_t least_bytes = 0;
    size_t first_bytes = least_bytes;
    size_t most_bytes = 0;
    size_t most_messages = 0;
    // How long an answer may take. Allow twice the usual round trip or more. A longer path is learned slowly.
    Duration queue{};
  };
  // Stands for one message that is under way. Hand it back once.
  struct Ticket {
    Time sent;
    size_t bytes = 0;
  };

  // `path` is the part of each answer's delay that is known to be no queue.
  explicit Window(const Limits& limits, Duration path = {})
      : limits_(limits), limit_(limits.first_bytes), path_(path) {}

  // While it is open, a message of any size may leave. A sender that can split its work sends `room()`.
  bool open() const { return room() > 0; }
  size_t room() const { return messages_ < limits_.most_messages ? limit_ - std::min(bytes_, limit_) : 0; }

  Ticket send(Time now, size_t bytes) {
    ++messages_;
    bytes_ += bytes;
    if (bytes_ * 2 >= limit_) used_ = now;
    return {now, bytes};
  }

  void answered(Time now, const Ticket& ticket) {
    const Duration delay = now - ticket.sent;
    path_ = std::min(path_, delay);
    if (delay - path_ <= limits_.queue) {
      if (used_ >= ticket.sent) grow(ticket.bytes, delay - path_ <= limits_.queue / 2);
      return forget(ticket);
    }
    // A delay that outlasts the smallest window belongs to the path, and shrinking cannot cure it.
    if (ticket.sent >= shrunk_ && limit_ == limits_.least_bytes) path_ = delay;
    failed(now, ticket);
  }

  // For a message that the peer could not take. It counts as a queue that is too long.
  void failed(Time now, const Ticket& ticket) {
    if (ticket.sent >= shrunk_) {
      limit_ = std::max(limits_.least_bytes, std::min(limit_, bytes_) / 2);
      shrunk_ = now;
    }
    forget(ticket);
  }

  // For a message that will get no answer, as when its link was reset.
  void forget(const Ticket& ticket) {
    --messages_;
    bytes_ -= ticket.bytes;
  }

  size_t limit() const { return limit_; }
  size_t bytes() const { return bytes_; }
  size_t messages() const { return messages_; }

 private:
  // Equal steps let senders that share a queue end up with equal shares.
  void grow(size_t answered, bool prompt) {
    const size_t step = prompt ? answered : answered * limits_.least_bytes / limit_ + 1;
    limit_ = std::min(limits_.most_bytes, limit_ + std::min(step, limit_));
  }

  Limits limits_;
  size_t limit_;
  size_t bytes_ = 0;
  size_t messages_ = 0;
  // The part of a delay that is no queue. No first answer sets it, since that may already have met one.
  Duration path_{};
  // When half of the limit was last in use, and when the limit was last halved.
  Time used_ = kLongAgo;
  Time shrunk_ = kLongAgo;
};

}  // namespace duelcast
