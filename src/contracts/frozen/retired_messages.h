// Messages that 0.10.0 sends and this release skips. They keep their types from being used again.
#pragma once

#include "base/format.h"
#include "base/time.h"
#include "contracts/messages/basics.h"

namespace duelcast::frozen {

struct PlatformTime {
  static constexpr uint16_t kType = 508 | kNotice;
  struct Told {
    WallMs read_ms = 0;
    int64_t age_ms = 0;
  };
  Told stated;
  Told signed_at;
  uint32_t witness_for_ms = 0;
};

struct SynchronizedTime {
  static constexpr uint16_t kType = 509 | kNotice;
  static constexpr Format kSince = 10;
  WallMs wall_ms = 0;
};

}  // namespace duelcast::frozen
