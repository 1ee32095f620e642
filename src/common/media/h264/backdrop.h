#pragma once

#include "common/media/h264/bridge.h"

namespace duelcast::h264 {

// Everything that stands still during a segment: the panel, the names, and a placeholder in every tile, which
// the hosts' pictures then cover.
Picture draw_backdrop(const Cut& cut, Size size, const std::vector<PlacedTile>& tiles);
// Adds the tiles to a backdrop that has none, which all layouts of a size can start from.
void draw_tiles(const Picture& backdrop, const Cut& cut, const std::vector<PlacedTile>& tiles);
// The same in far fewer bytes: a plain panel, and tiles without text.
Picture draw_plain_backdrop(const Cut& cut, Size size, const std::vector<PlacedTile>& tiles,
                            BridgeText shown);

}  // namespace duelcast::h264
