// When a link is watched for silence, and when it closes.
#pragma once

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "contracts/messages/basics.h"
#include "runtime/node/hearing.h"

namespace duelcast {

class LinkUse {
 public:
  // Whoever relies on a session that may be quiet sends a notice this often.
  static constexpr Duration kRenew = 3s;

  // A ping may follow the last one this much early, since checks are not exact. It never follows a message
  // early, or two could fit between messages that are two pings apart.
  static constexpr Duration kEarly = 10ms;

  // These are that much under a multiple of the links' check period. Neither rate rises with the path's
  // delay, or a full link would stay full. A notice needs one answer, and TCP resends what a silent peer has
  // missed.
  bool ping_due(Time now, Duration quiet, Duration silence, bool in_doubt, Duration slowness) const {
    if (silence >= Hearing::kSilence + slowness || (pinged_ && !is_busy(now)))
      return quiet >= std::max<Duration>(990ms, slowness);
    // A peer that is slow to answer a stream of notices says nothing unless it is asked.
    return quiet >= (in_doubt ? 190ms : 90ms) + slowness || (!pinged_ && silence >= 190ms + slowness);
  }
  static Duration dial_after(Duration down, bool in_doubt) {
    return std::clamp<Duration>(down / 10, in_doubt ? 990ms : 190ms, 2s);
  }

  void opened(Time now) { last_message_ = now; }
  void sent(const Bytes& message, Time now, bool connected) {
    if (connected && (type_of(message) & kReply) != 0) return;
    received(message, now);
    last_message_ = now;
    awaiting_ = true;
  }
  void received(const Bytes& message, Time now) {
    const uint16_t type = type_of(message);
    if ((type & kReply) == 0) last_message_ = now;
    if ((type & (kReply | kNotice)) == 0) last_busy_ = now;
  }
  // As after a notice.
  void await() { awaiting_ = true; }
  void busy(Time now) { last_message_ = last_busy_ = now; }
  // Also call it when the session ends.
  void heard() { awaiting_ = pinged_ = false; }
  void pinged() { pinged_ = true; }

  // Silence makes the link unhealthy only while this holds.
  bool in_use(Time now) const { return awaiting_ || is_busy(now); }
  bool is_busy(Time now) const { return now - last_busy_ < kInUse; }
  Time closes_at() const { return last_message_ + kClose; }
  // A session that ends now says nothing of the peer's health, as the peer's clock may have closed it.
  bool idle(Time now) const { return !awaiting_ && now >= closes_at() - kInUse; }

 private:
  static constexpr Duration kInUse = 2s;
  static constexpr Duration kClose = 8s;
  static_assert(2 * kRenew <= kClose - kInUse);

  static uint16_t type_of(const Bytes& message) {
    uint16_t type = 0;
    if (message.size() >= sizeof type) std::memcpy(&type, message.data(), sizeof type);
    return type;
  }

  Time last_message_;
  Time last_busy_;
  bool awaiting_ = false;
  bool pinged_ = false;
};

}  // namespace duelcast
