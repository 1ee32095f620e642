// One layout's frames: its backdrop, with the hosts' pictures on it.
#pragma once

#include <bitset>

#include "common/media/h264/geometry.h"
#include "common/media/h264/scaler.h"
#include "common/media/h264/tile_store.h"

namespace duelcast::h264 {

class Collage {
 public:
  // The seats whose pictures cover their tiles, so that the backdrop need not have those.
  static std::bitset<kSeats> covered_seats(TileStore& store, const std::vector<PlacedTile>& tiles);

  // It draws on the backdrop.
  Collage(const Cut& cut, TileStore& store, const std::vector<PlacedTile>& tiles, Picture backdrop);

  // The next call overwrites it.
  const Picture& frame(size_t k);
  std::vector<lean::Window> windows() const;

 private:
  // A later one hides an earlier one.
  struct Layer {
    Rect place;
    // If it has no pictures.
    Colour colour{};
    // Spread evenly over the frames, and as large as the place unless they are stretched.
    Clip pictures{};
    std::optional<Stretcher> stretcher{};
    std::optional<Seat> host{};
  };

  void add_tile(const Cut& cut, const PlacedTile& tile);
  void add_host(const PlacedTile& tile, Rect place);
  size_t shown(const Layer& layer, size_t k) const { return k * layer.pictures.size() / frames_; }
  void draw(const Layer& layer, size_t k) const;

  TileStore& store_;
  size_t frames_;
  Picture canvas_;
  std::vector<Layer> layers_;
  // The frame that the canvas holds.
  std::optional<size_t> drawn_;
};

}  // namespace duelcast::h264
