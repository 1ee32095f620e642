#pragma once

#include "common/media/h264/encoder.h"
#include "common/media/sound/host_track.h"
#include "contracts/protocol/messages.h"
#include "ingest/media/source.h"

namespace duelcast::ingest {

// Makes chunks of one feed's takes. Decoded pictures go through the lean encoder.
class ChunkEncoder {
 public:
  explicit ChunkEncoder(const Media& media) : media_(media) {}

  // The pictures are within the size already, unless they lead into her own frames.
  Bytes encode(const Take& take, protocol::FeedSize size);

 private:
  // In Annex B, from a keyframe with its parameter sets on.
  std::vector<std::string> frames_of(const h264::Clip& pictures, size_t bytes);
  Bytes stream_chunk(const Take& take, const Bytes& sound);

  Media media_;
  // Below this, pure tones suffer. Above it, Opus adds only an analysis that serves low bitrates.
  sound::HostTrackEncoder sound_{5};
  // Of pictures with those bounds.
  h264::Rect bounds_;
  std::string parameter_sets_;
};

}  // namespace duelcast::ingest
