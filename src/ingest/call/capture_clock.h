#pragma once

#include <optional>

#include "base/time.h"
#include "ingest/call/packet.h"
#include "ingest/media/pace.h"

namespace duelcast::call {

// Tells from the timestamps of one track how long each packet was held up, beyond the promptest. No stall is
// too long for it, so a sender's clock that rests must be mended before (see webrtc::Numbering).
class Lag {
 public:
  // Gives the step of the timestamp.
  Duration take(Kind kind, uint32_t timestamp, Time now);

  // Both are of the last packet.
  Duration lag() const { return lag_; }
  Time arrived() const { return arrived_; }
  // When it would have arrived if nothing had held it up.
  Time due() const { return arrived_ - lag_; }

 private:
  std::optional<uint32_t> timestamp_;
  Duration lag_{};
  Time arrived_ = kLongAgo;
};

// Dates all that one device sends on a connection. It must outlive every battle that the device is in.
class CaptureClock {
 public:
  explicit CaptureClock(Time dialled) : dialled_(dialled) {}

  // The earliest that the packet can have been due. A track may begin with a backlog, so that is the dial
  // until its packets have kept the pace of their timestamps.
  Time take(const Packet& packet, Time now);

 private:
  struct Track {
    Lag lag;
    ingest::Pace pace;
    Duration place{};
    bool has_caught_up = false;
  };

  const Time dialled_;
  std::array<Track, 2> tracks_;
};

}  // namespace duelcast::call
