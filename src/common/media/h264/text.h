#pragma once

#include "common/media/h264/font.h"
#include "common/media/h264/picture.h"

namespace duelcast::h264 {

enum class Align : uint8_t { left, centre, right };

struct Pen {
  // The height of a line in pixels, a multiple of 8.
  int height = kDotsHigh;
  Align align = Align::left;
  Colour colour = kWhite;

  int width_of(const Dots& dots) const {
    return even(static_cast<int>(dots.size()) * height / kDotsHigh + 1);
  }
};

// Draws a line across the middle of `box`, and cuts off what does not fit.
void draw_text(const Picture& box, const Dots& dots, Pen pen);

}  // namespace duelcast::h264
