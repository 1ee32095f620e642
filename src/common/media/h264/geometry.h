// Where things are in a picture. Players map taps to seats by these rules, which docs/media.md states.
#pragma once

#include "common/media/h264/picture.h"
#include "contracts/model/cut.h"

namespace duelcast::h264 {

inline constexpr std::array<Colour, kSeats> kSeatColours = {rgb(220, 40, 40),  rgb(40, 100, 230),
                                                            rgb(30, 150, 50),  rgb(200, 140, 0),
                                                            rgb(170, 50, 210), rgb(0, 160, 170)};
// Text on those colours, with a contrast of 4.5 or more.
inline constexpr std::array<Colour, kSeats> kSeatInks = {kWhite, kWhite, kBlack, kBlack, kWhite, kBlack};

Rect picture_bounds(Size size);
// The status line and the vote bar, above the tiles.
Rect panel_bounds(Size size, const Style& style = {});
// The lines from the picture's top that hold no host. From codec version 6 on they are whole macroblocks,
// since figures that shared one with a host would be as coarse as she is.
int lines_above_hosts(const Cut& cut, Size size);
int text_height(Size size);

struct PlacedTile {
  Seat seat = 0;
  // A tile is the host's picture above a strip with its name.
  Rect picture;
  Rect strip;
  // Whether other layouts of this size show the seat at the same scale.
  bool shared = false;
  // It lies over a corner of the big tile.
  bool inset = false;
};

// From codec version 7 on, the leader focus of a battle with teams is the seat focus of the best seated host
// of the best team. Any other layout is as it is.
Layout for_teams(const Cut& cut, Layout layout);
std::vector<PlacedTile> place_tiles(Layout layout, const CutHeader& header, const Style& style = {});
// As they are drawn: the topmost pictures lose what reaches into `lines_above_hosts`.
std::vector<PlacedTile> drawn_tiles(const Cut& cut, Layout layout);

// Where a host's picture goes in a tile. It is cropped to fill that, but never by more than half.
Rect fitted_in(Rect tile, Rect source);

// Part `index` of `count` equal parts, side by side or one above the other.
Rect column_of(Rect rect, int index, int count);
Rect row_of(Rect rect, int index, int count);

}  // namespace duelcast::h264
