#include "common/media/h264/geometry.h"

#include <algorithm>

namespace duelcast::h264 {
namespace {

constexpr std::array<int, kRungs> kShortSides = {288, 360, 540, 720};
constexpr std::array<int, kRungs> kTextHeights = {16, 16, 24, 32};

void add_row(std::vector<Rect>& tiles, Rect row, int count) {
  for (int i = 0; i < count; ++i) tiles.push_back(column_of(row, i, count));
}

std::vector<Rect> grid(Rect area, int count, bool landscape, int shape) {
  const int most_in_row = landscape ? 4 : 2;
  const int rows = (count + most_in_row - 1) / most_in_row;
  const int columns = (count + rows - 1) / rows;
  if (shape != 0) {
    const int width = std::min(area.width, even(area.height * columns * shape / (rows * 1000)));
    area.height = std::min(area.height, even(area.width * rows * 1000 / (columns * shape)));
    area.x += even((area.width - width) / 2);
    area.width = width;
  }
  std::vector<Rect> tiles;
  for (int row = 0; row < rows; ++row) {
    add_row(tiles, row_of(area, row, rows), std::min(columns, count - row * columns));
  }
  return tiles;
}

// The small tiles take the last quarter: the bottom one in portrait, and the right one in landscape.
std::vector<Rect> focused(Rect area, int big, int small, bool landscape) {
  const Rect quarter = landscape ? column_of(area, 3, 4) : row_of(area, 3, 4);
  if (small > 0 && landscape) area.width -= quarter.width;
  if (small > 0 && !landscape) area.height -= quarter.height;
  std::vector<Rect> tiles;
  add_row(tiles, area, big);
  for (int i = 0; i < small; ++i) {
    tiles.push_back(landscape ? row_of(quarter, i, small) : column_of(quarter, i, small));
  }
  return tiles;
}

}  // namespace

Rect picture_bounds(Size size) {
  const int side = kShortSides[size % kRungs];
  return size < kRungs ? Rect{0, 0, side, side * 16 / 9} : Rect{0, 0, side * 16 / 9, side};
}

Rect panel_bounds(Size size, const Style& style) {
  const Rect picture = picture_bounds(size);
  const bool portrait = size < kRungs;
  Rect panel =
      row_of(picture, 0, style.panel == Style::Panel::strip ? (portrait ? 11 : 6) : (portrait ? 6 : 4));
  panel.y = even(picture.height * style.top_percent / 100);
  return panel;
}

int lines_above_hosts(const Cut& cut, Size size) {
  const Rect panel = panel_bounds(size, cut.style);
  const int lines = panel.y + panel.height;
  return (lines + 15) / 16 * 16;
}

int text_height(Size size) { return kTextHeights[size % kRungs]; }

Layout for_teams(const Cut& cut, Layout layout) {
  if (layout.focus != kLeaderFocus || cut.teams.empty() || cut.media.codec_version < 7) return layout;
  const CutHeader& header = cut.header;
  std::optional<std::pair<uint64_t, uint64_t>> best;
  for (Seat seat = 0; seat < kSeats; ++seat) {
    const HostNumber host = header.seating[seat];
    if (host >= header.counts.size()) continue;
    const std::pair points(total_of(header.counts, side_of(host, cut.teams)), header.counts[host]);
    if (points > best) std::tie(best, layout.focus) = std::pair(points, seat_focus(seat));
  }
  return layout;
}

std::vector<PlacedTile> place_tiles(Layout layout, const CutHeader& header, const Style& style) {
  const SeatList seats = tile_seats(layout.focus, header.seating, header.counts);
  if (seats.empty()) return {};
  Rect area = picture_bounds(layout.size);
  const Rect panel = panel_bounds(layout.size, style);
  area.y = panel.y + panel.height;
  area.height -= area.y;
  const int count = static_cast<int>(seats.size());
  const int big = layout.focus == kLeaderFocus ? 1 : static_cast<int>(named_seats(layout.focus).size());
  const bool inset = big == 1 && count == 2 && !layout.landscape();
  const std::vector<Rect> rects = big == 0 ? grid(area, count, layout.landscape(), style.tile_shape)
                                  : inset  ? std::vector{area, column_of(row_of(area, 2, 3), 2, 3)}
                                           : focused(area, big, count - big, layout.landscape());

  const int strip = text_height(layout.size);
  std::vector<PlacedTile> tiles;
  for (int i = 0; i < count; ++i) {
    const auto [x, y, width, height] = rects[i];
    tiles.push_back({.seat = seats[i],
                     .picture = {x, y, width, height - strip},
                     .strip = {x, y + height - strip, width, strip},
                     .shared = big == 2 || (big == 1 && i > 0),
                     .inset = inset && i == 1});
  }
  if (inset) tiles[0].strip.width -= tiles[1].strip.width;
  return tiles;
}

std::vector<PlacedTile> drawn_tiles(const Cut& cut, Layout layout) {
  std::vector<PlacedTile> tiles = place_tiles(for_teams(cut, layout), cut.header, cut.style);
  for (PlacedTile& tile : tiles) {
    const int lost = std::max(0, lines_above_hosts(cut, layout.size) - tile.picture.y);
    tile.picture.y += lost;
    tile.picture.height -= lost;
  }
  return tiles;
}

Rect fitted_in(Rect tile, Rect source) {
  const int width = std::clamp(even(2 * tile.height * source.width / source.height), 2, tile.width);
  const int height = std::clamp(even(2 * tile.width * source.height / source.width), 2, tile.height);
  return {tile.x + even((tile.width - width) / 2), tile.y + even((tile.height - height) / 2), width, height};
}

Rect column_of(Rect rect, int index, int count) {
  const int left = even(rect.width * index / count);
  return {rect.x + left, rect.y, even(rect.width * (index + 1) / count) - left, rect.height};
}

Rect row_of(Rect rect, int index, int count) {
  const int top = even(rect.height * index / count);
  return {rect.x, rect.y + top, rect.width, even(rect.height * (index + 1) / count) - top};
}

}  // namespace duelcast::h264
