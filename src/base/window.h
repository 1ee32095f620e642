// Bounds what a flow has under way, in bytes and in number. What does not fit waits at its source.
//
// The bound in bytes follows the answers' delay. A timely answer shows a rate, and raises the bound to what
// that rate carries in the allowed delay. Beyond that it creeps up while it is used. It halves once a round
// trip while a queue *stands*: all answers are late, also to what was sent after the first late one. So a
// stall costs no room. No answer at all leaves it shut, so a stalled peer gets no more work.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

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
    // With those that were under way before it.
    size_t all_bytes = 0;
  };

  // `path` is the part of each answer's delay that is known to be no queue.
  explicit Window(const Limits& limits, Duration path = {})
      : limits_(limits), limit_(limits.first_bytes), known_path_(path), path_(path) {}

  // While it is open, a message of any size may leave. A sender that can split its work sends `room()`.
  bool open() const { return room() > 0; }
  size_t room() const { return messages_ < limits_.most_messages ? limit_ - std::min(bytes_, limit_) : 0; }

  Ticket send(Time now, size_t bytes) {
    ++messages_;
    bytes_ += bytes;
    if (bytes_ * 2 >= limit_) used_ = now;
    return {now, bytes, bytes_};
  }

  // The peer has `held` the answer for that long, for a reason that has nothing to do with this flow.
  void answered(Time now, const Ticket& ticket, Duration held = {}) {
    const Duration delay =
        now - ticket.sent - std::clamp<Duration>(held, 0us, std::max<Duration>(now - ticket.sent, 0us));
    path_ = std::min(path_, delay);
    if (delay - path_ <= limits_.queue) {
      late_since_ = kNever;
      late_at_least_ = false;
      grow(ticket, delay);
      return forget(ticket);
    }
    late_since_ = std::min(late_since_, now);
    if (ticket.sent < std::max(late_since_, shrunk_)) return forget(ticket);
    // A delay that outlasts the smallest window belongs to the path, and shrinking cannot cure it. The other
    // senders get a round trip more to shrink theirs. What was learned so may have become a queue since.
    const bool least = limit_ == limits_.least_bytes;
    const Duration doubted = std::max(std::min(path_, known_path_), path_ - limits_.queue / 2);
    path_ = std::exchange(late_at_least_, least) && least ? delay : doubted;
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
  // One answer from an idle path says little of what it carries when all senders are busy.
  static constexpr double kLongestLeap = 8;

  static size_t times(double factor, size_t bytes) {
    return static_cast<size_t>(factor * static_cast<double>(bytes));
  }

  // Leaps stop short of the allowed delay. From there on a small window gains a larger part of itself, so
  // senders that share a queue end up with equal shares. A window that is not in use gets its first size
  // back, so old trouble holds up no rush.
  void grow(const Ticket& ticket, Duration delay) {
    const bool prompt = delay - path_ <= limits_.queue / 2;
    if (used_ >= ticket.sent) {
      const double gain = std::sqrt(static_cast<double>(limits_.least_bytes) / static_cast<double>(limit_));
      limit_ += std::min(limit_, prompt ? ticket.bytes : times(gain, ticket.bytes) + 1);
    } else if (prompt) {
      limit_ = std::max(limit_, limits_.first_bytes);
    }
    const double leap =
        std::min(kLongestLeap, to_seconds(path_ + limits_.queue * 3 / 4) / to_seconds(delay + 1us));
    limit_ = std::min(limits_.most_bytes, std::max(limit_, times(leap, ticket.all_bytes)));
  }

  Limits limits_;
  size_t limit_;
  size_t bytes_ = 0;
  size_t messages_ = 0;
  Duration known_path_;
  // The part of a delay that is no queue. No first answer sets it, since that may already have met one.
  Duration path_{};
  // When half of the limit was last in use, and when the limit was last halved.
  Time used_ = kLongAgo;
  Time shrunk_ = kLongAgo;
  // When the first of the late answers since the last timely one came.
  Time late_since_ = kNever;
  // The last late round found it at its smallest.
  bool late_at_least_ = false;
};

}  // namespace duelcast
