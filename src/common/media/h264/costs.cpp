#include "common/media/h264/costs.h"

#include "common/media/h264/chunk.h"
#include "common/media/h264/geometry.h"
#include "common/media/h264/stream_chunk.h"

namespace duelcast::h264 {
namespace {

constexpr int kDecodedPixelsPerMicrosecond = 750;
constexpr int kDecodedBytesPerMicrosecond = 16;
constexpr int kBridgedPixelsPerMicrosecond = 300;
// For all sizes of a cut, at the largest that a logo may be.
constexpr Duration kLogoCost = 2ms;
// For each second of the mix. The hosts' sound is charged with their bytes.
constexpr Duration kMixSoundCost = 6ms;
constexpr int kMixedPixelsPerMicrosecond = 90;
constexpr std::array kPercentByEffort = {35, 100, 220};

// On average, as segments may differ by a frame.
size_t pixels_in_a_segment(const Media& media, Rect picture) {
  return size_t{media.segment_ms} * media.fps * picture.width * picture.height / 1000;
}

struct Coded {
  size_t pixels = 0;
  size_t bytes = 0;
  bool streamed = false;
};

// A keyframe makes one chunk several times as large as the others, so this is the mean of the tile's chunks.
Coded mean_of_stream(const Tile& tile) {
  Coded sum{frames_in(tile.chunk.view()), tile.chunk.size()};
  for (const Bytes& chunk : tile.earlier)
    sum = {sum.pixels + frames_in(chunk.view()), sum.bytes + chunk.size()};
  const size_t count = tile.earlier.size() + 1;
  const Bytes& anchor = tile.earlier.empty() ? tile.chunk : tile.earlier[0];
  return {sum.pixels * pixels_of_last_key(anchor.view()) / count, sum.bytes / count, true};
}

Coded coded_in(const Media& media, const Tile& tile) {
  if (tile.chunk.empty())
    return {pixels_in_a_segment(media, picture_bounds(kRungs - 1)), media.segment_budget(kRungs - 1)};
  try {
    if (link_of(media, tile.chunk.view()).in_stream()) return mean_of_stream(tile);
  } catch (const Refusal&) {
    return {0, tile.chunk.size()};
  }
  return {pixels_in(tile.chunk.view()), tile.chunk.size()};
}

}  // namespace

Duration cost_of_tile(const Media& media, const Tile& tile) {
  const auto [pixels, bytes, streamed] = coded_in(media, tile);
  const Duration alone(pixels / kDecodedPixelsPerMicrosecond + bytes / kDecodedBytesPerMicrosecond);
  return alone * (streamed ? kStreamPercent : 100) / 100;
}

Duration cost_of_sound(const Media& media) { return kMixSoundCost * media.segment_ms / 1000; }

Duration cost_of_cut(const Cut& cut) {
  Duration cost = cost_of_sound(cut.media);
  if (!cut.style.logo.empty()) cost += kLogoCost;
  for (Seat seat = 0; seat < kSeats; ++seat) {
    if (cut.header.seating[seat] != kNoHost) cost += cost_of_tile(cut.media, cut.tiles[seat]);
  }
  return cost;
}

Duration cost_of_layout(const Media& media, Layout layout) {
  const Rect bounds = picture_bounds(layout.size);
  if (layout.is_bridge()) return Duration(bounds.width * bounds.height / kBridgedPixelsPerMicrosecond);
  return Duration(pixels_in_a_segment(media, bounds) / kMixedPixelsPerMicrosecond);
}

int percent_of_effort(Effort effort) { return kPercentByEffort[static_cast<size_t>(effort)]; }

}  // namespace duelcast::h264
