#pragma once

#include <array>

#include "base/time.h"

namespace duelcast {

// How much of its time a node's event loop needs. Waits for a core count, so a slow processor, a noisy
// neighbour and too much work all look alike. Every role takes and hands on work by this one figure:
// journal/load-follows-capacity.md.
class CpuLoad {
 public:
  // A node is short of CPU from the first share on, until it is down to the second. It is given others' work
  // only below the third, so that work which has moved does not come straight back.
  static constexpr double kShort = 0.85;
  static constexpr double kRelieved = 0.7;
  static constexpr double kSpare = 0.55;

  // Call it at each turn of the loop, with all its busy time so far.
  void look(Time now, Duration busy);
  // Within a turn or a few, the loop had work and no core for that long.
  void note_denied(Time now, Duration span);

  // Of the last second or so.
  double share() const { return share_; }
  bool is_short() const { return short_; }
  // It loses its core again and again, each time for long enough to make a segment late. That is a shortage
  // too, however little it has to do.
  bool stalls() const;
  // It often waits for its core, which shows even while it has little to do.
  bool contended() const;
  Time short_at() const { return short_at_; }
  // A limit on CPU shows only once it is reached, so a node that has just got below it may have little left.
  bool was_just_short() const;
  bool has_spare() const { return share_ < kSpare && !was_just_short(); }

 private:
  Time looked_at_;
  // Of the busy time, what the share has taken in.
  Duration counted_{};
  double share_ = 0;
  double denied_share_ = 0;
  // The last few, the newest first.
  std::array<Time, 3> stalled_at_{kLongAgo, kLongAgo, kLongAgo};
  bool short_ = false;
  Time short_at_ = kLongAgo;
};

}  // namespace duelcast
