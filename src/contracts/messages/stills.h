// How an edge gets a picture of a host's chunk, since it decodes no video itself.
#pragma once

#include "base/error.h"
#include "base/wire.h"
#include "contracts/messages/basics.h"
#include "contracts/model/battle.h"

namespace duelcast {

struct MakeStill {
  static constexpr uint16_t kType = 440;
  uint64_t request = 0;
  Media media;
  Bytes chunk;
  wire::Since<11> since11{};
  // As in Tile.
  std::vector<Bytes> earlier{};
};

struct StillMade {
  static constexpr uint16_t kType = 441;
  uint64_t request = 0;
  Error error;
  Bytes jpeg;
};

}  // namespace duelcast
