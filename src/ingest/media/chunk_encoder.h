#pragma once

#include "contracts/protocol/messages.h"
#include "ingest/media/source.h"

struct x264_t;

namespace duelcast::ingest {

// Encodes one feed's takes. Nobody else has to make the same bytes, so unlike a mixer it keeps its encoder
// from chunk to chunk. That saves the opening, and the search for a keyframe's quantiser.
class ChunkEncoder {
 public:
  explicit ChunkEncoder(const Media& media) : media_(media) {}

  // The pictures are within the size already.
  Bytes encode(const Take& take, protocol::FeedSize size);

 private:
  // The picture will be encoded a second time, so it is as fine as the bitrate allows, up to this.
  static constexpr int kFinest = 18;

  void prepare(h264::Rect bounds);
  std::string encode_frame(const h264::Picture& picture, bool first, int quantiser);

  Media media_;
  std::shared_ptr<x264_t> encoder_;
  h264::Rect bounds_;
  // The quantiser with which the next chunk starts.
  int finest_ = kFinest;
  int64_t frames_ = 0;
};

}  // namespace duelcast::ingest
