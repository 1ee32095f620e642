#pragma once

#include "base/time.h"

namespace duelcast {

// Tells when a finale brings an edge more packets than it carries. If the limit is in its kernel or network,
// its own loop stays on time, and the sign is that many viewers' segments arrive late at once.
//
// A lone vote takes four packets, and a segment two. So in a jam, votes and answers travel with the segments.
class Jam {
 public:
  void note_vote() { votes_per_segment_ += 1 / kSegmentsRemembered; }
  void note_segment(Time now, bool late) {
    votes_per_segment_ -= votes_per_segment_ / kSegmentsRemembered;
    late_share_ += ((late ? 1 : 0) - late_share_) / kSegmentsRemembered;
    if (late_share_ > kLateShare) note_overload(now);
  }
  void note_overload(Time now) {
    if (votes_per_segment_ > kManyVotes) gone_at_ = now + kFadesIn;
  }

  // The share of the viewers that are slowed. A jam feeds on its own resends, so it starts at 1. Slowing
  // hides the signs, so it falls gently.
  double level(Time now) const {
    return now < gone_at_ ? to_seconds(gone_at_ - now) / to_seconds(kFadesIn) : 0;
  }
  uint8_t next_turn() { return turn_++; }
  bool slows(Time now, uint8_t turn) const { return level(now) * 256 > turn; }

 private:
  static constexpr double kSegmentsRemembered = 128;
  // Lossy links and slow viewers make a few percent late at any time.
  static constexpr double kLateShare = 0.1;
  // With fewer, slowing them frees too little.
  static constexpr double kManyVotes = 0.1;
  static constexpr Duration kFadesIn = 5s;

  double late_share_ = 0;
  double votes_per_segment_ = 0;
  Time gone_at_;
  uint8_t turn_ = 0;
};

}  // namespace duelcast
