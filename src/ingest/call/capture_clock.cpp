#include "ingest/call/capture_clock.h"

#include <algorithm>
#include <utility>

namespace duelcast::call {
namespace {

// A sender's clock may be slower by one part in so many.
constexpr int kDrift = 1000;
// A track is in step once it has gained less than the first within the second.
constexpr Duration kMostGain = 40ms;
constexpr Duration kTrial = 150ms;

}  // namespace

Duration Lag::take(Kind kind, uint32_t timestamp, Time now) {
  const Time before = std::exchange(arrived_, now);
  const std::optional<uint32_t> last = std::exchange(timestamp_, timestamp);
  if (!last) return 0us;
  const Duration waited = now - before;
  const Duration lag = lag_ + waited - waited / kDrift - span_between(kind, *last, timestamp);
  lag_ = std::max(lag, 0us);
  return lag_ - lag;
}

Time CaptureClock::take(const Packet& packet, Time now) {
  Track& track = tracks_[kind_of(packet.codec)];
  track.gained += track.lag.take(kind_of(packet.codec), packet.timestamp, now);
  if (track.tried_from == kNever || track.gained >= kMostGain) {
    track.tried_from = now;
    track.gained = {};
  }
  track.is_in_step |= track.lag.due() >= track.tried_from + kTrial;
  return track.is_in_step ? track.lag.due() : dialled_;
}

}  // namespace duelcast::call
