#include "media/h264/tile_store.h"

#include "base/error.h"
#include "media/h264/chunk.h"
#include "media/h264/scaler.h"

namespace duelcast::h264 {

const Clip& TileStore::decoded(Seat seat) {
  return once({seat, 0}, [&] { return decode(seat); });
}

const Clip& TileStore::source_for(Seat seat, Rect rect) {
  const Clip* clip = &decoded(seat);
  for (int halvings = 1; !clip->empty(); ++halvings) {
    if (clip->front().width() < 2 * rect.width || clip->front().height() < 2 * rect.height) break;
    clip = &once({seat, halvings}, [&] {
      Clip halves;
      for (const Picture& picture : *clip) halves.push_back(halved(picture));
      return halves;
    });
  }
  return *clip;
}

const Clip& TileStore::scaled(Seat seat, Rect rect) {
  return once({seat, 0, rect.width, rect.height}, [&] {
    Clip clip;
    for (const Picture& picture : source_for(seat, rect)) {
      scale_to_fill(picture, clip.emplace_back(Picture::allocate(rect.width, rect.height)));
    }
    return clip;
  });
}

const Clip& TileStore::once(Key key, const std::function<Clip()>& make) {
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[key];
  lock.unlock();
  std::call_once(entry.made, [&] { entry.clip = make(); });
  return entry.clip;
}

Clip TileStore::decode(Seat seat) const {
  const Tile& tile = cut_.tiles[seat];
  const bool held = tile.state == TileState::held;
  if (cut_.header.seating[seat] == kNoHost || (tile.state != TileState::live && !held)) return {};
  try {
    return decode_chunk(cut_.media, tile.chunk.view(), cut_.media.frames_in(cut_.header.index), held);
  } catch (const Refusal&) {
    return {};
  }
}

}  // namespace duelcast::h264
