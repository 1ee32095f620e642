// The still picture of a bridge, which is drawn for the fewest bytes. Players pass over it.
#pragma once

#include "common/media/h264/geometry.h"

namespace duelcast::h264 {

// How much a bridge says of each host beside its bar. Text takes most of its bytes.
struct BridgeText {
  // Of the name, in the width of a Latin one.
  int letters = 0;
  bool points = false;
  bool status = true;
  // The plain panel's text is as low as at the smallest size.
  bool small = false;
  // Its figures are made of the encoder's smallest blocks, which needs one of the two largest rungs.
  bool in_blocks = false;
};
Picture draw_bridge(const Cut& cut, Size size, BridgeText shown);
// Short grey bars of whole macroblocks on black, whose bytes no style adds to.
Picture draw_least_bridge(Cut cut, Size size);

// Fills the picture, and draws the panel in a bridge's style: the status line, and in each card's column a
// bar with its points.
void draw_plain_panel(const Picture& whole, const Cut& cut, Size size, BridgeText shown);
// Where that has a seat's bar.
Rect plain_bar(Size size, Seat seat);

}  // namespace duelcast::h264
