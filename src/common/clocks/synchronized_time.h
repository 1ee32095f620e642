// A machine that time servers keep in step tells edges its time, which outvotes clocks that have none.
#pragma once

#include "contracts/messages/basics.h"
#include "runtime/node/node.h"

namespace duelcast {

struct SynchronizedTime {
  static constexpr uint16_t kType = 509 | kNotice;
  static constexpr Format kSince = 10;
  WallMs wall_ms = 0;
};

inline void tell_synchronized_time(Node& node, NodeId edge) {
  if (node.format() < SynchronizedTime::kSince) return;
  if (const std::optional<WallMs> time = node.world().synchronized_ms())
    node.send(edge, SynchronizedTime{*time});
}

}  // namespace duelcast
