#include "common/media/h264/collage.h"

#include "common/media/h264/palette.h"

namespace duelcast::h264 {
namespace {

constexpr Rect kFullSize{0, 0, INT_MAX, INT_MAX};

}  // namespace

std::bitset<kSeats> Collage::covered_seats(TileStore& store, const std::vector<PlacedTile>& tiles) {
  std::bitset<kSeats> covered;
  for (const PlacedTile& tile : tiles) covered[tile.seat] = !store.source_for(tile.seat, kFullSize).empty();
  return covered;
}

Collage::Collage(const Cut& cut, TileStore& store, const std::vector<PlacedTile>& tiles, Picture backdrop)
    : store_(store), frames_(cut.media.frames_in(cut.header.index)), canvas_(std::move(backdrop)) {
  for (const PlacedTile& tile : tiles) add_tile(cut, tile);
}

// A placeholder needs a layer only in an inset, which lies over a moving picture.
void Collage::add_tile(const Cut& cut, const PlacedTile& tile) {
  const Colour colour = seat_paint(cut, tile.seat).colour;
  const Clip& whole = store_.source_for(tile.seat, kFullSize);
  if (!whole.empty()) {
    const Rect place = fitted_in(tile.picture, whole[0].bounds());
    if (place != tile.picture) layers_.push_back({tile.picture, dimmed(colour)});
    add_host(tile, place);
  } else if (tile.inset) {
    layers_.push_back({.place = tile.picture, .pictures = {canvas_.part(tile.picture).copy()}});
  }
  if (!tile.inset) return;
  const auto [x, y, width, height] = tile.picture;
  const int thickness = even(tile.strip.height / 8);
  for (const Rect side : {Rect{x, y, width, thickness}, Rect{x, y, thickness, height}})
    layers_.push_back({side, colour});
}

void Collage::add_host(const PlacedTile& tile, Rect place) {
  Layer& layer = layers_.emplace_back(Layer{.place = place, .host = tile.seat});
  if (tile.shared) {
    layer.pictures = store_.scaled(tile.seat, place);
    return;
  }
  for (const Picture& picture : store_.source_for(tile.seat, place))
    layer.pictures.push_back(picture.part(part_that_fills(picture.bounds(), place)));
  layer.stretcher.emplace(layer.pictures[0], place);
}

const Picture& Collage::frame(size_t k) {
  // A layer that is drawn again may cover later ones.
  bool changed = !drawn_;
  for (const Layer& layer : layers_) {
    changed = changed || shown(layer, k) != shown(layer, *drawn_);
    if (changed) draw(layer, k);
  }
  drawn_ = k;
  return canvas_;
}

std::vector<lean::Window> Collage::windows() const {
  std::vector<lean::Window> windows;
  for (const Layer& layer : layers_) {
    if (layer.host) windows.push_back({layer.place, &store_.motion(*layer.host)});
  }
  return windows;
}

void Collage::draw(const Layer& layer, size_t k) const {
  const Picture to = canvas_.part(layer.place);
  if (layer.pictures.empty()) return to.fill(layer.colour);
  const Picture& from = layer.pictures[shown(layer, k)];
  layer.stretcher ? layer.stretcher->stretch(from, to) : to.copy_from(from);
}

}  // namespace duelcast::h264
