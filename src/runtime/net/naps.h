// When a node's loop lets its input gather instead of waiting on its sockets.
#pragma once

#include <algorithm>

#include "contracts/placement/fleet.h"

namespace duelcast::net {

// A wake-up for one message costs several times the message: an interrupt for its sender, cold caches, a
// write to each peer and perhaps a sync. So a busy node wakes for input only once in each gap. A node with
// little to do, or whose input comes in short bursts, still answers at once.
class Naps {
 public:
  // So many wake-ups in a row need no gap.
  static constexpr int kBurst = 8;
  // A node that worked for a smaller share of the last second has nothing to save.
  static constexpr double kBusyShare = 0.01;

  // Every tap passes an edge and a mixer, and perhaps a relay. Few wait for a cell.
  static Duration gap_of(Role role) { return role == Role::stage || role == Role::tally ? 10ms : 5ms; }

  // Each vote passes its tally cell four times, and a sender of batches may wait for their answers.
  static Duration enough_for(Role role) { return role == Role::tally ? 500us : gap_of(role); }

  // The gap shrinks where a shorter one gathers `enough` work.
  Naps(Duration gap, Duration enough) : longest_(gap), enough_(enough) {}

  // Call it when the loop has run out of input. `worked` is Node::busy. Returns when to look for more, which
  // may be in the past.
  Time next_look(Time now, Duration worked) {
    if (now - second_began_ >= 1s) {
      const double share = to_seconds(worked - worked_before_) / to_seconds(now - second_began_);
      gap_ = share < kBusyShare ? 0us : std::min(longest_, from_seconds(to_seconds(enough_) / share));
      second_began_ = now;
      worked_before_ = worked;
    }
    if (gap_ == 0us) return now;
    // A nap that a timer cut short is no debt.
    return look_ = std::clamp(look_, now - kBurst * gap_, now) + gap_;
  }

 private:
  Duration longest_;
  Duration enough_;
  Duration gap_{};
  Time look_;
  Time second_began_;
  Duration worked_before_{};
};

}  // namespace duelcast::net
