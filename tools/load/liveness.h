#pragma once

#include "check/player.h"

namespace duelcast::load {

// For how long one viewer is live within a span of time. It is not at all if it stalls for over 1.5% of what
// it watches in that span. The time between its runs counts neither way.
class Liveness {
 public:
  struct Span {
    Time from;
    Time until;
  };

  void take_picture(Time now, Duration length, Span span);
  void take_bridge() { player_.pass_over(); }
  void end_run(Time now, Span span);
  // Of the runs that have ended.
  Duration live() const;

 private:
  check::Player player_;
  // When the present run's first picture was shown.
  Time since_ = kNever;
  Duration watched_{};
  Duration stalled_{};
};

}  // namespace duelcast::load
