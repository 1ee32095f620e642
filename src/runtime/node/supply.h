#pragma once

#include "base/time.h"

namespace duelcast {

// Whether real work of one kind gets any answer at all. It sends nothing itself, so it knows nothing while
// there is no such work.
class Supply {
 public:
  // Call it at least once a second for as long as something is awaited.
  void awaited(Time now) {
    if (since_ == kNever || !remembers(now)) since_ = now;
    last_awaited_ = now;
  }
  void came() { since_ = kNever; }
  bool dry(Time now, Duration patience) const { return since_ <= now - patience && remembers(now); }

 private:
  // Work leaves a node that is dry. After this long it may try again.
  static constexpr Duration kMemory = 3s;

  bool remembers(Time now) const { return now < last_awaited_ + kMemory; }

  Time since_ = kNever;
  Time last_awaited_;
};

}  // namespace duelcast
