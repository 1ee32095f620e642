#pragma once

#include <map>
#include <mutex>

#include "media/h264/encoder.h"
#include "model/cut.h"

namespace duelcast::h264 {

// The hosts' pictures for one cut. Each is decoded, halved or scaled once, by the first thread that asks.
class TileStore {
 public:
  explicit TileStore(const Cut& cut) : cut_(cut) {}

  // Empty if the seat shows no picture.
  const Clip& decoded(Seat seat);
  // Halved as often as it stays as large as `rect`.
  const Clip& source_for(Seat seat, Rect rect);
  // At the size of `rect`.
  const Clip& scaled(Seat seat, Rect rect);

 private:
  // A seat, a number of halvings, and the width and height of a scaled copy.
  using Key = std::array<int, 4>;
  struct Entry {
    std::once_flag made;
    Clip clip;
  };

  const Clip& once(Key key, const std::function<Clip()>& make);
  Clip decode(Seat seat) const;

  const Cut& cut_;
  std::mutex mutex_;
  std::map<Key, Entry> entries_;
};

}  // namespace duelcast::h264
