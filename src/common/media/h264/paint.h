// Smooth shapes, in integer arithmetic.
#pragma once

#include "common/media/h264/picture.h"

namespace duelcast::h264 {

// How much of each pixel a shape covers, from 0 to 255.
struct Mask {
  Mask() = default;
  Mask(int columns, int rows) : width(columns), height(rows), cover(columns * rows) {}

  uint8_t* row(int y) { return cover.data() + y * width; }
  const uint8_t* row(int y) const { return cover.data() + y * width; }
  bool operator==(const Mask&) const = default;

  int width = 0;
  int height = 0;
  std::vector<uint8_t> cover;
};

constexpr uint8_t covered(int below, int above, int cover) {
  return static_cast<uint16_t>(below * (255 - cover) + above * cover + 127) / 255;
}

// At `x`, and across the middle of `box`. What lies outside is cut off.
void paint(const Picture& box, int x, const Mask& mask, Colour colour);

// Paints over what lies outside a box's round corners.
void round_corners(const Picture& box, int radius, Colour outside);

Mask crown(int height);

}  // namespace duelcast::h264
