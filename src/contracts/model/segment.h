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

// Of an encoded segment. A chain's stream may also carry plain ones: see mixer/open_chains.h.
inline bool is_chained(std::string_view segment) { return wire::decode<Layout>(segment.substr(1)).chained(); }

}  // namespace duelcast
