#pragma once

#include "base/error.h"
#include "ingest/call/packet.h"

namespace duelcast::call {

// One caller's connection, whatever carries it. Destroying it hangs up. All calls, either way, are on the
// node's thread. What it reports comes from a stranger, and is not trusted.
class Line {
 public:
  // What an offer has come to.
  struct Terms {
    std::string sdp;
    // So many other hosts can she receive, each in a *slot* of her own.
    uint8_t slots = 0;
    bool sends = false;
  };
  // It hears nothing from within a call of the line.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_answered(const Terms& terms) = 0;
    virtual void on_connected() = 0;
    virtual void on_packet(const Packet& packet) = 0;
    virtual void on_wish(uint8_t slot, const Wish& wish) = 0;
    // For a feed: the next bytes of her MPEG-TS. Without any, it says that she is there and owes nothing.
    virtual void on_stream(std::string_view /*bytes*/, bool /*follows_loss*/) {}
    virtual void on_ended(const Error& why) = 0;
  };

  virtual ~Line() = default;

  // `run` changes whenever the packets of that slot and kind begin anew: from another voice, or after a bar.
  virtual void play(uint8_t slot, uint32_t run, const Packet& packet) = 0;
  virtual void tell(const Wish& wish) = 0;
};

// Throws Refusal.
using OpenLine = std::function<std::unique_ptr<Line>(const std::string& offer, Line::Listener& listener)>;

}  // namespace duelcast::call
