// How an edge gets a picture of a host's chunk, since it decodes no video itself.
#pragma once

#include "base/error.h"
#include "contracts/messages/basics.h"
#include "contracts/model/battle.h"

namespace duelcast {

struct MakeStill {
  static constexpr uint16_t kType = 440;
  uint64_t request = 0;
  Media media;
  Bytes chunk;
};

struct StillMade {
  static constexpr uint16_t kType = 441;
  uint64_t request = 0;
  Error error;
  Bytes jpeg;
};

}  // namespace duelcast
