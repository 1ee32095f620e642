#include "ingest/call/capture_clock.h"

#include <algorithm>
#include <utility>

namespace duelcast::call {
namespace {

// A sender's clock may be slower by one part in so many.
constexpr int kDrift = 1000;

}  // namespace

Duration Lag::take(Kind kind, uint32_t timestamp, Time now) {
  const Time before = std::exchange(arrived_, now);
  const std::optional<uint32_t> last = std::exchange(timestamp_, timestamp);
  if (!last) return 0us;
  const Duration waited = now - before;
  const Duration step = span_between(kind, *last, timestamp);
  lag_ = std::max(lag_ + waited - waited / kDrift - step, 0us);
  return step;
}

Time CaptureClock::take(const Packet& packet, Time now) {
  Track& track = tracks_[kind_of(packet.codec)];
  track.place += track.lag.take(kind_of(packet.codec), packet.timestamp, now);
  track.pace.note(now.time_since_epoch() - track.place, now);
  track.has_caught_up |= track.pace.caught_up(now) != kNever;
  return track.has_caught_up ? track.lag.due() : dialled_;
}

}  // namespace duelcast::call
