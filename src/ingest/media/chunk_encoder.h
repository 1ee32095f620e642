#pragma once

#include "common/media/h264/encoder.h"
#include "contracts/protocol/messages.h"
#include "ingest/media/source.h"

namespace duelcast::ingest {

// Encodes one feed's takes. Nobody else has to make the same bytes, so unlike a mixer it keeps its encoder
// from chunk to chunk. That saves the opening, and the search for a keyframe's quantiser.
class ChunkEncoder {
 public:
  explicit ChunkEncoder(const Media& media) : media_(media) {}

  // The pictures are within the size already.
  Bytes encode(const Take& take, protocol::FeedSize size);

 private:
  Media media_;
  std::unique_ptr<h264::Encoder> encoder_;
  h264::Rect bounds_;
};

}  // namespace duelcast::ingest
