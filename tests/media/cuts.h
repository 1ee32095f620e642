#pragma once

#include <gmock/gmock.h>

#include "base/wire.h"
#include "common/media/codec.h"
#include "contracts/model/segment.h"

namespace duelcast {

// Host n sits in seat n, live, with 100 n points.
inline Cut cut_of(const Media& media, const std::vector<Bytes>& chunks, Index index = 7) {
  Cut cut{.media = media, .header = {.index = index, .cut_ms = 1'799'100'000'000, .countdown = 90}};
  cut.header.seating.fill(kNoHost);
  for (size_t seat = 0; seat < chunks.size(); ++seat) {
    cut.header.seating[seat] = seat;
    cut.header.counts.push_back(100 * seat);
    cut.tiles[seat] = {TileState::live, "Host " + std::to_string(seat), chunks[seat]};
  }
  return cut;
}

// As a mixer that has seen nothing else would make it.
inline Bytes mix_afresh(const Cut& cut, Layout layout) {
  return make_segment(*find_codec(cut.media)->open(std::make_shared<Cut>(cut)), cut, layout);
}

inline Bytes video_of(const Bytes& segment) {
  return wire::decode<Segment>(segment.slice(1)).tracks.at(0).data;
}

inline auto is_refused(Code code, const std::string& words) {
  return testing::Throws<Refusal>(testing::AllOf(
      testing::Property(&Refusal::code, code), testing::Property(&Refusal::what, testing::HasSubstr(words))));
}

}  // namespace duelcast
