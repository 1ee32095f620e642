#pragma once

#include "runtime/node/node.h"

namespace duelcast {

// The time by the platform's clock, which dates its tokens. A fleet of one or two machines has no other way
// to tell that one of them is ahead. There, the edges tell each other what they know of it.
//
// A call may be held up, and one of the platform's machines may be slow. So each reading shows only that its
// time has come, and the one that is furthest on counts.
class PlatformClock {
 public:
  // The platform is a witness for this long after it has stated its time.
  static constexpr Duration kKept = 1h;
  // The platform states whole seconds, which take a while to come. A reading agrees with a time that is less
  // than this after it.
  static constexpr Duration kSlack = 5s;

  explicit PlatformClock(Node& node);

  // The platform has stated its time.
  void hear(WallMs wall_ms);
  // The platform has signed something at this time, which may be long ago.
  void has_reached(WallMs wall_ms) { take(signed_, {wall_ms, node_.now()}); }
  // Empty unless the platform is a witness, which neither its tokens nor this machine's time servers refute.
  std::optional<WallMs> now() const;

 private:
  struct Reading {
    WallMs ms = 0;
    Time at;
  };

  // The least time that it can be now, by that reading.
  WallMs least_by(Reading reading) const;
  void take(Reading& furthest, Reading reading) const;
  void tell();

  Node& node_;
  Reading stated_;
  Reading signed_;
  Time witness_until_;
  Timer tell_{node_, [this] { tell(); }};
};

}  // namespace duelcast
