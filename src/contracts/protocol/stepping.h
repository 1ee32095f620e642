#pragma once

#include <algorithm>

#include "base/time.h"

namespace duelcast::protocol {

// A host's side of ChunkAnswer::spare_ms: how much later it has yet to end its chunks.
class Stepping {
 public:
  // An answer may be for a chunk from before the last move.
  void advise(Time now, Duration spare) { owed_ = now >= moved_ + kSettled ? spare : std::min(owed_, spare); }

  // The host moves by what this gives.
  Duration take(Time now, Duration most = Duration::max()) {
    const Duration step = std::clamp(most, 0us, owed_);
    if (step > 0us) moved_ = now;
    owed_ -= step;
    return step;
  }

 private:
  static constexpr Duration kSettled = 2s;

  Duration owed_{};
  Time moved_ = kLongAgo;
};

}  // namespace duelcast::protocol
