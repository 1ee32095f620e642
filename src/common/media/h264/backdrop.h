#pragma once

#include "common/media/h264/geometry.h"

namespace duelcast::h264 {

// Everything that stands still during a segment: the status, the vote bar, the names, and a placeholder in
// every tile, which the hosts' pictures then cover.
Picture draw_backdrop(const Cut& cut, Size size, const std::vector<PlacedTile>& tiles);

// How much a bridge says of each host beside its bar. Text takes most of its bytes.
struct BridgeText {
  // Of the name, in the width of a Latin one.
  int letters = 0;
  bool points = false;
  bool status = true;
};
Picture draw_bridge(const Cut& cut, Size size, BridgeText shown);

}  // namespace duelcast::h264
