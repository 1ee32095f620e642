// The colours of a cut's style.
#pragma once

#include "common/media/h264/geometry.h"
#include "common/media/scoreboard.h"

namespace duelcast::h264 {

// A colour, and that of text on it.
struct Paint {
  Colour colour;
  Colour ink;
};

constexpr Paint paint_of(uint32_t colour) {
  const int red = colour >> 16U & 255U;
  const int green = colour >> 8U & 255U;
  const int blue = colour & 255U;
  // Squares are near enough to the light that each channel gives.
  const bool light = 21 * red * red + 72 * green * green + 7 * blue * blue > 21 * 255 * 255;
  return {rgb(red, green, blue), light ? kBlack : kWhite};
}

// `place` is a team's number, or without teams a seat.
inline Paint side_paint(const Style& style, size_t place) {
  return place < style.colours.size() ? paint_of(style.colours[place])
                                      : Paint{kSeatColours.at(place), kSeatInks.at(place)};
}

inline Paint seat_paint(const Cut& cut, Seat seat) { return side_paint(cut.style, colour_of(cut, seat)); }

}  // namespace duelcast::h264
