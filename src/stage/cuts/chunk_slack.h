#pragma once

#include <algorithm>
#include <utility>

#include "contracts/model/deadlines.h"

namespace duelcast::stage {

// Tells how much later a feed's chunks could come, and still make their cuts.
//
// A host that takes this advice comes later for good. Jitter is what comes later and then sooner again, and
// the feed keeps room for twice the most that it has shown.
class ChunkSlack {
 public:
  // That chunk of that feed has come, and will wait so long for its cut. Gives the time to spare, or 0.
  Duration take(Time now, uint64_t feed, uint64_t sequence, Duration period, Duration wait) {
    if (feed != feed_) *this = {};
    feed_ = feed;
    if (std::exchange(sequence_, sequence) == sequence) return 0us;
    const Time origin = now - period * static_cast<int64_t>(sequence);
    // The first chunk has waited for the feed to start. A slow drift is no jitter either.
    latest_ = ++chunks_ <= 2 ? origin : std::max(origin, latest_ - period / kDriftsOneIn);
    jitter_ = std::max(jitter_, latest_ - origin);
    const Duration unseen = 2 * deadline::kJitter / chunks_;
    const Duration spare = wait - (latest_ - origin) - jitter_ - unseen - kMargin;
    return spare >= kWorthAMove ? spare : 0us;
  }

 private:
  // For a feed's first lost packet. See journal/needless-waits.md.
  static constexpr Duration kMargin = deadline::kJitter / 2;
  static constexpr Duration kWorthAMove = 20ms;
  static constexpr int kDriftsOneIn = 100;

  uint64_t feed_ = 0;
  uint64_t sequence_ = 0;
  int64_t chunks_ = 0;
  // When chunk 0 would have come, by the latest of the others.
  Time latest_;
  Duration jitter_{};
};

}  // namespace duelcast::stage
