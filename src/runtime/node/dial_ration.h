// How many dials a node may repeat, over all of its links. Behind a full link no dial is answered in time,
// and those of a large fleet would alone keep it full. See journal/bugs/full-link-stays-full.md.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace duelcast {

class DialRation {
 public:
  static constexpr size_t kBurst = 32;
  // A little under two of the links' check periods.
  static constexpr Duration kScoutGap = 90ms;

  // From another machine. A prompt answer shows that this node's own link has room. A late one only shows
  // that one packet has left it.
  void note_answer(bool prompt) { left_ = prompt ? kBurst : std::min(left_ + 1, kBurst); }

  size_t left() const { return left_; }
  bool take() {
    if (left_ == 0) return false;
    --left_;
    return true;
  }
  // One dial beyond the ration, which finds the end of an outage.
  bool take_scout(Time now) {
    if (now < scouted_ + kScoutGap) return false;
    scouted_ = now;
    return true;
  }

 private:
  size_t left_ = kBurst;
  Time scouted_ = kLongAgo;
};

}  // namespace duelcast
