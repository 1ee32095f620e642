#pragma once

#include <bitset>

#include "common/media/h264/bridge.h"

namespace duelcast::h264 {

// Everything that stands still during a segment: the panel, the names, and a placeholder in every tile, which
// the hosts' pictures then cover.
Picture draw_backdrop(const Cut& cut, Size size, const std::vector<PlacedTile>& tiles);
// The same in two steps, since all layouts of a size share the lines above the hosts. The pixels are not set
// where the picture of a `covered` seat goes.
Picture draw_top(const Cut& cut, Size size);
Picture draw_backdrop_below(const Picture& top, const Cut& cut, Size size,
                            const std::vector<PlacedTile>& tiles, std::bitset<kSeats> covered);
// A backdrop in far fewer bytes: a plain panel, and tiles without text.
Picture draw_plain_backdrop(const Cut& cut, Size size, const std::vector<PlacedTile>& tiles,
                            BridgeText shown);

}  // namespace duelcast::h264
