// A host's stream as an encoder such as OBS makes it, for tests and benchmarks.
#pragma once

#include "common/media/h264/encoder.h"
#include "contracts/model/cut.h"

namespace duelcast::h264 {

struct TestStream {
  // With x264's preset `veryfast` and those of its options, as in "keyint=60:bframes=3".
  TestStream(size_t count, const FrameSource& source, int fps, const std::string& options);

  // From index 0 on, for as many whole segments as it has. `sound` gives an index's track.
  std::vector<Bytes> chunks(const Media& media, const std::function<Bytes(Index)>& sound = {}) const;

  // In the order of decoding.
  std::vector<std::string> frames;
  // Their numbers in the order of showing.
  std::vector<size_t> order;
};

// The live tile of one of a host's chunks, with the earlier ones that it needs.
Tile tile_of_stream(const Media& media, const std::vector<Bytes>& chunks, size_t number);

}  // namespace duelcast::h264
