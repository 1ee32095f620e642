// An edge that hears too few other machines' wall clocks asks a stage cell for its members'.
#pragma once

#include "base/time.h"
#include "contracts/messages/basics.h"

namespace duelcast {

struct AskClock {
  static constexpr uint16_t kType = 502 | kNotice;
};
struct ClockRead {
  static constexpr uint16_t kType = 503 | kReply;
  WallMs wall_ms = 0;
};

}  // namespace duelcast
