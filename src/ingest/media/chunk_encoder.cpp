#include "ingest/media/chunk_encoder.h"

#include "base/wire.h"
#include "common/media/feed_size.h"
#include "common/media/h264/chunk.h"
#include "common/media/sound/host_track.h"

namespace duelcast::ingest {

Bytes ChunkEncoder::encode(const Take& take, protocol::FeedSize size) {
  if (const h264::Rect bounds = take.pictures.at(0).bounds(); std::exchange(bounds_, bounds) != bounds) {
    encoder_ = h264::open_encoder(h264::chunk_encoding(media_.fps, bounds));
  }
  Media media = media_;
  media.rung_bits_per_s.back() =
      std::clamp(size.bits_per_s, media.rung_bits_per_s.front(), media.rung_bits_per_s.back());
  const Bytes video(wire::encode(encoder_->encode(take.pictures.size(), media.segment_budget(kRungs - 1),
                                                  [&](size_t k) { return take.pictures[k]; })));
  Bytes chunk(wire::encode(
      std::vector<Track>{{TrackKind::video, video}, {TrackKind::sound, sound::make_host_track(take.sound)}}));
  // That tries coarser and coarser quantisers.
  return chunk.size() <= media_.max_chunk_bytes() ? chunk
                                                  : chunk_within(media_, size, take.pictures, take.sound);
}

}  // namespace duelcast::ingest
