#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "common/media/h264/lean/motion.h"
#include "contracts/model/cut.h"

namespace duelcast::h264 {

// The hosts' pictures for one cut. Each is decoded, scaled or searched once, by the first thread that asks.
class TileStore {
 public:
  explicit TileStore(const Cut& cut) : cut_(cut) {}

  // Decodes the seats that no other thread has begun, so that threads do not all wait for the same one.
  void share_decoding();
  // Halved as often as it stays as large as `rect`. Empty if the seat shows no picture.
  const Clip& source_for(Seat seat, Rect rect);
  // At the size of `rect`.
  const Clip& scaled(Seat seat, Rect rect);
  // The seat must show a picture.
  const lean::Motion& motion(Seat seat);

 private:
  struct Source {
    std::once_flag made;
    // As sent, and then each half the size of the one before.
    std::vector<Clip> levels;
    std::once_flag searched;
    lean::Motion motion;
  };
  struct Scaled {
    std::once_flag made;
    Clip clip;
  };

  std::vector<Clip> decode(Seat seat) const;

  const Cut& cut_;
  std::array<Source, kSeats> sources_;
  std::atomic<size_t> next_seat_ = 0;
  std::mutex mutex_;
  // By seat, width and height.
  std::map<std::array<int, 3>, Scaled> scaled_;
};

}  // namespace duelcast::h264
