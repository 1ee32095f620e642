#pragma once

#include "contracts/model/cut.h"

namespace duelcast {

// The same bytes travel between nodes, over WebSocket and over HTTP: wire::encode(Segment::kType, segment).
struct Segment {
  static constexpr uint8_t kType = 1;
  Layout layout;
  CutHeader header;
  std::vector<Track> tracks;
};

}  // namespace duelcast
