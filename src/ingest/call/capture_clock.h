#pragma once

#include <optional>

#include "base/time.h"
#include "ingest/call/packet.h"

namespace duelcast::call {

// Tells from the timestamps of one track how long each packet was held up, beyond the promptest.
class CaptureClock {
 public:
  // When the packet would have arrived if nothing had held it up.
  Time take(const Packet& packet, Time now);

 private:
  std::optional<uint32_t> timestamp_;
  // Of the last packet, as is its arrival.
  Duration lag_{};
  Time arrived_;
};

}  // namespace duelcast::call
