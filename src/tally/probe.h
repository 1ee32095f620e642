// How a stage learns that votes can still be taken, before it closes a battle by its clock.
#pragma once

#include "model/ids.h"

namespace duelcast::tally {

// An edge answers at once. A lane's leader answers once it has committed a later entry and reported the
// counts up to it, and only if it has room for new IDs.
struct Probe {
  static constexpr uint16_t kType = 320;
  // All zero for an edge.
  LogId lane;
  // On the asker's clock.
  int64_t asked = 0;
};
struct Probed {
  static constexpr uint16_t kType = 321;
  Probe probe;
};

}  // namespace duelcast::tally
