#pragma once

#include <map>
#include <mutex>

#include "common/media/h264/backstage.h"
#include "common/media/h264/lean/motion.h"

namespace duelcast::h264 {

// The hosts' pictures for one cut. Each is decoded, scaled or searched once, by the first thread that asks.
class TileStore {
 public:
  TileStore(std::shared_ptr<VideoBackstage> backstage, const Cut& cut)
      : backstage_(std::move(backstage)), cut_(cut) {}

  // One for each seat that shows a picture.
  std::vector<Scene::Chore> chores();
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
    // No layout tries it again.
    bool too_slow = false;
    std::once_flag searched;
    lean::Motion motion;
  };
  struct Scaled {
    std::once_flag made;
    Clip clip;
  };

  bool has_chunk(Seat seat) const;
  std::vector<Clip> decode(Seat seat) const;

  std::shared_ptr<VideoBackstage> backstage_;
  const Cut& cut_;
  std::array<Source, kSeats> sources_;
  std::mutex mutex_;
  // By seat, width and height.
  std::map<std::array<int, 3>, Scaled> scaled_;
};

}  // namespace duelcast::h264
