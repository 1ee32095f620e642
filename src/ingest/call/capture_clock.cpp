#include "ingest/call/capture_clock.h"

#include <algorithm>
#include <utility>

namespace duelcast::call {
namespace {

// A sender's clock may be slower by one part in so many.
constexpr int kDrift = 1000;
// No connection outlasts such a stall, so her timestamps have rested.
constexpr Duration kLongestLag = 10s;

}  // namespace

Time CaptureClock::take(const Packet& packet, Time now) {
  const Duration waited = now - std::exchange(arrived_, now);
  if (const std::optional<uint32_t> last = std::exchange(timestamp_, packet.timestamp)) {
    const int64_t ticks = static_cast<int32_t>(packet.timestamp - *last);
    const Duration step = Duration(1s) * ticks / kTicksPerS[kind_of(packet.codec)];
    lag_ = std::clamp<Duration>(lag_ + waited - waited / kDrift - step, 0us, kLongestLag);
  }
  return now - lag_;
}

}  // namespace duelcast::call
