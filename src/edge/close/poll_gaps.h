#pragma once

#include "contracts/messages/roster.h"

namespace duelcast {

// Tells from one battle's requests for playlists that something in front of the edge has stalled its players.
// An edge that gets only some of a few players' requests has gaps all the time, so they must have been
// steady.
class PollGaps {
 public:
  // Says whether this request ends such a stall.
  bool note_poll(Time now) {
    const Time last = std::exchange(polled_, now);
    if (now < last + kStall) return false;
    const bool was_steady = last >= std::exchange(steady_from_, now) + kSteady;
    const bool is_another_player = opened_ > last && openings_ <= roster::kFewVoters;
    return was_steady && !is_another_player;
  }
  void note_opening(Time now) {
    opened_ = now;
    ++openings_;
  }

 private:
  // A player asks about once a second, and so does a cache.
  static constexpr Duration kStall = 3s;
  static constexpr Duration kSteady = 5s;

  Time polled_ = kLongAgo;
  Time steady_from_ = kLongAgo;
  Time opened_ = kLongAgo;
  uint64_t openings_ = 0;
};

}  // namespace duelcast
