#include "common/media/h264/tile_store.h"

#include "base/error.h"
#include "common/media/h264/costs.h"
#include "common/media/h264/scaler.h"
#include "common/media/sandbox/decoding.h"

namespace duelcast::h264 {
namespace {

// No tile is narrower.
constexpr int kSmallestWidth = 56;

// Each half is halved again while it is still in the CPU's cache.
void add_with_halves(std::vector<Clip>& levels, Picture picture) {
  for (size_t level = 0;; ++level) {
    if (level == levels.size()) levels.emplace_back();
    levels[level].push_back(picture);
    if (picture.width() < 2 * kSmallestWidth || picture.height() < 32) return;
    picture = halved(picture);
  }
}

}  // namespace

std::vector<Scene::Chore> TileStore::chores() {
  std::vector<Scene::Chore> chores;
  for (Seat seat = 0; seat < kSeats; ++seat) {
    decoding::HostStream& stream = backstage_->stream(seat);
    stream.age();
    if (!has_chunk(seat)) {
      backstage_->note(seat, cut_.header.index, false);
      continue;
    }
    const auto run = [this, seat] {
      if (!source_for(seat, {}).empty() && cut_.effort == Effort::lean) motion(seat);
    };
    const Tile& tile = cut_.tiles[seat];
    chores.push_back(
        {run, cost_of_tile(cut_.media, tile), stream.is_behind(cut_.media, tile, cut_.header.index)});
  }
  return chores;
}

const Clip& TileStore::source_for(Seat seat, Rect rect) {
  Source& source = sources_[seat];
  std::call_once(source.made, [&] {
    try {
      source.levels = decode(seat);
    } catch (const decoding::TooSlow&) {
      source.too_slow = true;
    }
  });
  if (source.too_slow) throw decoding::TooSlow();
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

bool TileStore::has_chunk(Seat seat) const {
  const TileState state = cut_.tiles[seat].state;
  return cut_.header.seating[seat] != kNoHost && (state == TileState::live || state == TileState::held);
}

std::vector<Clip> TileStore::decode(Seat seat) const {
  std::vector<Clip> levels(1);
  if (!has_chunk(seat)) return levels;
  const Index index = cut_.header.index;
  try {
    for (const Picture& picture : decoding::pictures_of(
             cut_.media, cut_.tiles[seat], cut_.media.frames_in(index), backstage_->stream(seat), index))
      add_with_halves(levels, picture);
  } catch (const Refusal&) {
    levels.assign(1, {});
  }
  backstage_->note(seat, index, levels[0].empty());
  return levels;
}

}  // namespace duelcast::h264
