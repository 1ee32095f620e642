#include "common/media/h264/tile_store.h"

#include "base/error.h"
#include "common/media/h264/scaler.h"
#include "common/media/sandbox/decoding.h"

namespace duelcast::h264 {
namespace {

// No tile is narrower.
constexpr int kSmallestWidth = 56;

// Halving a picture as soon as it is decoded finds it still in the CPU's cache.
void add_with_halves(std::vector<Clip>& levels, Picture picture) {
  for (size_t level = 0;; ++level) {
    if (level == levels.size()) levels.emplace_back();
    levels[level].push_back(picture);
    if (picture.width() < 2 * kSmallestWidth || picture.height() < 32) return;
    picture = halved(picture);
  }
}

}  // namespace

void TileStore::share_decoding() {
  for (size_t seat = next_seat_++; seat < kSeats; seat = next_seat_++) source_for(seat, {});
}

const Clip& TileStore::source_for(Seat seat, Rect rect) {
  Source& source = sources_[seat];
  std::call_once(source.made, [&] { source.levels = decode(seat); });
  const auto covers = [&](const Clip& clip) {
    return clip[0].width() >= rect.width && clip[0].height() >= rect.height;
  };
  size_t level = 0;
  while (level + 1 < source.levels.size() && covers(source.levels[level + 1])) ++level;
  return source.levels[level];
}

const Clip& TileStore::scaled(Seat seat, Rect rect) {
  std::unique_lock lock(mutex_);
  Scaled& entry = scaled_[{seat, rect.width, rect.height}];
  lock.unlock();
  std::call_once(entry.made, [&] {
    Clip clip;
    for (const Picture& picture : source_for(seat, rect)) {
      scale_to_fill(picture, clip.emplace_back(Picture::allocate(rect.width, rect.height)));
    }
    entry.clip = std::move(clip);
  });
  return entry.clip;
}

const lean::Motion& TileStore::motion(Seat seat) {
  // At about this size, a block of the search covers what a macroblock of a small tile does.
  constexpr Rect kSearched{0, 0, 200, 200};
  Source& source = sources_[seat];
  std::call_once(source.searched, [&] {
    source.motion = lean::find_motion(source_for(seat, kSearched), cut_.media.frames_in(cut_.header.index));
  });
  return source.motion;
}

std::vector<Clip> TileStore::decode(Seat seat) const {
  const Tile& tile = cut_.tiles[seat];
  const bool held = tile.state == TileState::held;
  std::vector<Clip> levels(1);
  if (cut_.header.seating[seat] == kNoHost || (tile.state != TileState::live && !held)) return levels;
  try {
    decoding::pictures_of(cut_.media, tile.chunk.view(), cut_.media.frames_in(cut_.header.index), held,
                          [&](const Picture& picture) { add_with_halves(levels, picture); });
  } catch (const Refusal&) {
    return std::vector<Clip>(1);
  }
  return levels;
}

}  // namespace duelcast::h264
