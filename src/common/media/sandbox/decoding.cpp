#include "common/media/sandbox/decoding.h"

#include "common/media/h264/chunk.h"
#include "common/media/sandbox/lease.h"
#include "common/media/sound/host_track.h"
#include "common/media/tracks.h"

namespace duelcast::decoding {
namespace {

h264::Clip lone_pictures(const Media& media, std::string_view chunk, size_t frames, bool held,
                         const Lease::Spent& spent) {
  if (uses_decoders()) {
    Lease lease;
    return lease.pictures(
        lease.run({held ? Job::Kind::held_picture : Job::Kind::pictures, media, frames, chunk}, spent));
  }
  h264::Clip clip;
  h264::decode_chunk(media, chunk, frames, held,
                     [&](const h264::Picture& picture) { clip.push_back(picture); });
  return clip;
}

}  // namespace

h264::Clip pictures_of(const Media& media, const Tile& tile, size_t frames, HostStream& stream, Index index) {
  const bool held = tile.state == TileState::held;
  const auto spent = [&](Duration cost) { stream.note_cost(media, tile, index, cost); };
  const h264::Clip all = link_of(media, tile.chunk.view()).in_stream()
                             ? stream.pictures(media, tile, index)
                             : lone_pictures(media, tile.chunk.view(), frames, held, spent);
  if (held) return {all.back()};
  h264::Clip clip(std::min(frames, all.size()));
  for (size_t k = 0; k < clip.size(); ++k) clip[k] = all[k * all.size() / clip.size()];
  // Where the size changes, the next picture stands in.
  for (size_t k = clip.size() - 1; k > 0; --k) {
    if (clip[k - 1].bounds() != clip[k].bounds()) clip[k - 1] = clip[k];
  }
  return clip;
}

sound::Samples sound_of(const Media& media, std::string_view track) {
  if (!uses_decoders()) return sound::decode_host_track(media, track);
  const std::string bytes = Lease().run({Job::Kind::sound, media, 0, track}).sound;
  sound::Samples samples(sound::span_size(media));
  bytes.copy(reinterpret_cast<char*>(samples.data()), samples.size() * sizeof samples[0]);
  return samples;
}

}  // namespace duelcast::decoding
