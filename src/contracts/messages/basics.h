// What the messages between nodes share.
#pragma once

#include <cstdint>

namespace duelcast {

// Bits of a message's type. A plain message may be part of a stream that somebody waits for, so both sides
// ping for a while after it. After a *notice*, only its sender does, and only until it hears the peer.
inline constexpr uint16_t kNotice = 0x8000;
// A *reply* causes no pings and keeps no link open. It is for a peer that keeps the session with notices.
inline constexpr uint16_t kReply = 0x4000;

// A past moment, as it travels: how old it was when the message was made, and the sender's clock then.
struct Aged {
  uint64_t age_us = 0;
  uint64_t sent_us = 0;
  // The sender's wall clock less its monotonic one, modulo 2^32.
  uint32_t apart_ms = 0;
};

}  // namespace duelcast
