#pragma once

#include "common/media/h264/geometry.h"

namespace duelcast::h264 {

inline constexpr Colour kGold = rgb(255, 214, 70);
inline constexpr Colour kAmber = rgb(255, 190, 0);

struct PanelParts {
  Rect clock;
  Rect headline;
  // By seat. Seats have fixed columns, so that a bar keeps its length when the roster changes.
  std::array<Rect, kSeats> cards;
};

PanelParts panel_parts(Size size, const Seating& seating, const Style& style = {});

// The clock, who leads and by how much, and for each host who is seated or in front a card with its points
// and its bar.
void draw_panel(const Picture& picture, const Cut& cut, Size size);

}  // namespace duelcast::h264
