#pragma once

#include <cmath>
#include <mutex>
#include <stdexcept>
#include <utility>

#include "contracts/model/cut.h"

namespace duelcast::decoding {

// A chunk has used up its time on a core. Another mixer may be faster, so that is no damage: the segment is
// refused.
struct TooSlow : std::runtime_error {
  TooSlow() : runtime_error("a host's chunk takes too long to decode") {}
};

// How many cores a mixer's decoders have used of late, all together. Thread-safe.
class DecodingLoad {
 public:
  // Gives the load with that job.
  double add(Time now, Duration cost) {
    const std::scoped_lock lock(mutex_);
    now = std::max(now, last_);
    cores_ = cores_ * std::exp(-to_seconds(now - std::exchange(last_, now)) / kMemoryS) +
             to_seconds(cost) / kMemoryS;
    return cores_;
  }

 private:
  static constexpr double kMemoryS = 1;

  std::mutex mutex_;
  double cores_ = 0;
  Time last_ = kLongAgo;
};

// Whether one seat's chunks take longer to decode than they may. Only time on a core counts, so a mixer that
// is short of CPU blames no host. Thread-safe.
class Pace {
 public:
  static Duration most_for_a_chunk(const Media& media) { return std::max<Duration>(1s, 3 * media.segment()); }

  // Usually a chunk may take as long as it lasts. Once decoding takes half of a mixer's threads, one that
  // takes far more than the mixer has booked for it is what holds up the others.
  static Duration allowed_when_busy(const Media& media, Duration booked) {
    return std::clamp(3 * booked, media.segment() / 8, media.segment());
  }

  // One chunk has been decoded, or given up, for the cut at that index.
  void note(Index index, Duration cost, Duration allowed) {
    const std::scoped_lock lock(mutex_);
    const Duration excess = cost - allowed;
    arrears_ = std::clamp<Duration>(arrears_ + excess, 0s, kMostArrears);
    if (excess > 0s && arrears_ == kMostArrears) slow_at_ = std::max(slow_at_, index);
  }
  // The newest cut at which they had fallen too far behind, or 0.
  Index slow_at() const {
    const std::scoped_lock lock(mutex_);
    return slow_at_;
  }

 private:
  // Its battle's pictures are then close to being bridged.
  static constexpr Duration kMostArrears = 500ms;

  mutable std::mutex mutex_;
  Duration arrears_{};
  Index slow_at_ = 0;
};

}  // namespace duelcast::decoding
