#include "ingest/media/chunk_encoder.h"

#include "base/wire.h"
#include "common/media/feed_size.h"
#include "common/media/h264/chunk.h"
#include "common/media/h264/lean/encoder.h"
#include "common/media/h264/scaler.h"
#include "common/media/h264/stream_chunk.h"
#include "ingest/media/coded_frames.h"

namespace duelcast::ingest {
namespace {

// Motion is searched in pictures that are narrower than this, as a mixer does.
constexpr int kSearchedWidth = 400;

h264::lean::Motion motion_of(h264::Clip pictures) {
  for (h264::Picture& picture : pictures) {
    while (std::min(picture.width(), picture.height()) >= kSearchedWidth) picture = h264::halved(picture);
  }
  return h264::lean::find_motion(pictures, pictures.size());
}

std::string in_annex_b(std::string_view frame) {
  std::string units;
  while (!frame.empty()) units.append(h264::kStartCode).append(take_unit(frame, sizeof(uint32_t)));
  return units;
}

}  // namespace

Bytes ChunkEncoder::encode(const Take& take, protocol::FeedSize size) {
  const Bytes sound = sound_.encode(take.sound);
  if (take.passed) return stream_chunk(take, sound);
  Media aim = media_;
  aim.rung_bits_per_s.back() =
      std::clamp(size.bits_per_s, aim.rung_bits_per_s.front(), aim.rung_bits_per_s.back());
  const Bytes video(wire::encode(frames_of(take.pictures, aim.segment_budget(kRungs - 1))));
  Bytes chunk(wire::encode(std::vector<Track>{{TrackKind::video, video}, {TrackKind::sound, sound}}));
  // That tries smaller and smaller pictures.
  return chunk.size() <= media_.max_chunk_bytes() ? chunk
                                                  : chunk_within(media_, size, take.pictures, take.sound);
}

std::vector<std::string> ChunkEncoder::frames_of(const h264::Clip& pictures, size_t bytes) {
  const h264::Rect bounds = pictures.at(0).bounds();
  h264::Encoding encoding = h264::chunk_encoding(media_.fps, bounds);
  encoding.effort = Effort::lean;
  encoding.packing = h264::Packing::fragment;
  if (std::exchange(bounds_, bounds) != bounds) parameter_sets_ = h264::parameter_sets(encoding);
  const h264::lean::Motion motion = motion_of(pictures);
  h264::lean::SharedPanel panel;
  std::vector<std::string> frames =
      h264::lean::Encoder(encoding).encode({pictures.size(),
                                            bytes,
                                            bytes * 3 / 2,
                                            [&](size_t k) { return pictures[k]; },
                                            {{bounds, &motion}},
                                            &panel});
  for (std::string& frame : frames) frame = in_annex_b(frame);
  frames[0].insert(0, parameter_sets_);
  return frames;
}

Bytes ChunkEncoder::stream_chunk(const Take& take, const Bytes& sound) {
  const Passed& passed = *take.passed;
  std::vector<std::string> lead;
  if (passed.lead > 0) lead = frames_of(take.pictures, media_.segment_budget(kRungs - 1));
  std::vector<std::string_view> frames(lead.begin(), lead.end());
  for (const auto& frame : passed.frames) frames.push_back(frame->bytes);
  std::vector<uint64_t> shown;
  shown.reserve(lead.size() + passed.shown.size());
  for (size_t k = 0; k < lead.size(); ++k) shown.push_back(frames.size() - 1 - k);
  shown.insert(shown.end(), passed.shown.begin(), passed.shown.end());
  return h264::make_stream_chunk(frames, std::move(shown), sound);
}

}  // namespace duelcast::ingest
