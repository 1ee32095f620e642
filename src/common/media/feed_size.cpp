#include "common/media/feed_size.h"

#include <algorithm>

#include "common/media/h264/chunk.h"
#include "common/media/h264/geometry.h"
#include "common/media/h264/scaler.h"

namespace duelcast {

std::array<uint8_t, kSeats> feed_rungs_for(std::span<const Layout> layouts, const CutHeader& header) {
  // A tap can enlarge any host at once, and her feed follows only some cuts later.
  constexpr uint8_t kLowest = 1;
  std::array<uint8_t, kSeats> rungs{};
  rungs.fill(kLowest);
  for (const Layout layout : layouts) {
    for (const h264::PlacedTile& tile : h264::place_tiles(layout.plain(), header)) {
      // Her picture may be either way up.
      const int side = std::max(tile.picture.width, tile.picture.height);
      uint8_t& rung = rungs[tile.seat];
      while (rung < layout.rung() && h264::picture_bounds(rung).width < side) ++rung;
    }
  }
  return rungs;
}

// The picture will be encoded a second time, so it gets the next rung's bitrate.
protocol::FeedSize feed_size_for(const Media& media, size_t rung) {
  const h264::Rect bounds = h264::picture_bounds(rung);
  return {static_cast<uint16_t>(bounds.width), static_cast<uint16_t>(bounds.height),
          media.rung_bits_per_s[std::min(rung + 1, kRungs - 1)]};
}

Bytes chunk_within(const Media& media, protocol::FeedSize size, h264::Clip pictures,
                   const sound::Samples& sound) {
  constexpr int kShortestSide = 16;
  const int width = pictures.at(0).width();
  const int height = pictures[0].height();
  const double scale = std::min(1.0 * size.short_side / std::min(width, height),
                                1.0 * size.long_side / std::max(width, height));
  const auto scaled = [&](int side) {
    return std::max(h264::even(static_cast<int>(side * scale)), kShortestSide);
  };
  for (h264::Picture& picture : pictures) {
    if (scale >= 1) break;
    const h264::Picture smaller = h264::Picture::allocate(scaled(width), scaled(height));
    h264::scale_to_fill(scale < 0.5 ? h264::halved(picture) : picture, smaller);
    picture = smaller;
  }
  Media aim = media;
  aim.rung_bits_per_s.back() =
      std::clamp(size.bits_per_s, media.rung_bits_per_s.front(), media.rung_bits_per_s.back());
  Bytes chunk = h264::make_chunk(aim, pictures, sound);
  // Heavy noise can be too large even at the coarsest quantiser.
  size.short_side = std::min(pictures[0].width(), pictures[0].height()) / 2;
  if (chunk.size() <= media.max_chunk_bytes() || size.short_side < kShortestSide) return chunk;
  return chunk_within(media, size, std::move(pictures), sound);
}

}  // namespace duelcast
