#include "common/media/codec.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "base/wire.h"
#include "common/media/h264/codec.h"
#include "common/media/h264/golden.h"
#include "common/media/synthetic/codec.h"
#include "common/media/tracks.h"
#include "contracts/model/segment.h"
#include "contracts/protocol/frame.h"

namespace duelcast {
namespace {

constexpr uint32_t kMaxBitsPerS = 20'000'000;

// What an H.264 bridge with six long names takes of each rung's bitrate, in thousandths.
constexpr std::array<size_t, kRungs> kBridgeShares = {71, 69, 60, 29};

std::atomic<bool> h264_differs = false;

void require(bool holds, const char* rule) {
  if (!holds) throw Refusal(Code::malformed, rule);
}

// A synthetic segment stands for a real one's bytes. Where a length grows by a byte, its tracks fall one
// short.
size_t padded_size(const Media& media, Layout layout) {
  if (media.codec != CodecKind::synthetic || layout.chained()) return 0;
  if (!layout.is_bridge()) return segment_room(media, layout);
  if (media.codec_version == 1) return 0;
  const size_t bits = size_t{media.rung_bits_per_s[layout.rung()]} * media.segment_ms / 1000;
  return std::min(segment_room(media, layout), bits * kBridgeShares[layout.rung()] / 8000);
}

}  // namespace

void Codec::check_media(const Media& media) const {
  require(media.segment_ms >= 250 && media.segment_ms <= 1000, "segment_ms must be from 250 to 1000");
  require(media.fps <= 60, "fps must be at most 60");
  require(media.first_frame(1) >= 1, "fps must give every segment a frame");
  require(std::ranges::is_sorted(media.rung_bits_per_s), "rungs_kbit must go from the lowest to the highest");
  require(media.rung_bits_per_s.back() <= kMaxBitsPerS, "rungs_kbit must be at most 20000");
  require(media.mix_cpu_us <= 1'000'000, "mix_cpu_ms must be at most 1000");
  check_rungs(media);
}

void Codec::check_chunk(const Media& media, HostNumber host, std::string_view chunk) const {
  const size_t most =
      claimed_link(media, chunk).in_stream() ? media.max_stream_chunk_bytes() : media.max_chunk_bytes();
  if (chunk.size() > most) {
    throw Refusal(Code::too_large,
                  fmt::format("the chunk has {} bytes, and this battle allows {}", chunk.size(), most));
  }
  try {
    check_tracks(media, host, chunk);
  } catch (const Refusal& refusal) {
    throw Refusal(Code::bad_chunk, refusal.what());
  }
}

const Codec* find_codec(const Media& media) {
  if (media.codec_version < 1 || media.codec_version > Media().codec_version) return nullptr;
  if (media.codec == CodecKind::synthetic) return &synthetic::codec();
  if (media.codec == CodecKind::h264 && !h264_differs) return &h264::codec();
  return nullptr;
}

bool can_mix(const Media& media) {
  return find_codec(media) != nullptr &&
         (media.codec == CodecKind::synthetic || media.codec_version >= newest_codec_version(kOldestFormat));
}

std::optional<std::string> check_codecs() {
  static const std::optional<std::string> difference = h264::find_difference();
  if (!difference) return std::nullopt;
  h264_differs = true;
  return "H.264 battles are declined: " + *difference;
}

Bytes make_segment(Scene& scene, const Cut& cut, Layout layout, Chain* chain) {
  return protocol::frame_payload(make_framed_segment(scene, cut, layout, chain));
}

Bytes make_framed_segment(Scene& scene, const Cut& cut, Layout layout, Chain* chain) {
  const size_t budget = tracks_budget(cut.media, layout, cut.header);
  const std::vector<Track> tracks =
      chain != nullptr ? scene.mix_chained(layout, budget, *chain) : scene.mix(layout, budget);
  // Room for the longest header.
  const size_t before = protocol::frame_header_size(SIZE_MAX);
  const size_t least = before + padded_size(cut.media, layout);
  std::string frame(before, 0);
  frame.reserve(least);
  wire::Writer(frame).put(std::tie(Segment::kType, layout, cut.header, tracks));
  if (frame.size() < least) frame.resize(least);
  std::string header;
  protocol::append_frame_header(header, frame.size() - before);
  header.copy(&frame[before - header.size()], header.size());
  return Bytes(std::move(frame)).slice(before - header.size());
}

}  // namespace duelcast
