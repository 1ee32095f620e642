#include "common/media/h264/backdrop.h"

#include <algorithm>

#include "common/media/h264/text.h"
#include "common/media/scoreboard.h"

namespace duelcast::h264 {
namespace {

constexpr Colour kStaleColour = rgb(255, 190, 0);
constexpr Colour kGrey = rgb(170, 170, 170);
constexpr int kBarColumns = 2;

Picture with_margins(const Picture& box, int margin) {
  return box.part({margin, 0, box.width() - 2 * margin, box.height()});
}

void draw_status(const Picture& box, const Cut& cut, int text) {
  const std::string status = status_text(cut.media, cut.header, [&](HostNumber host) {
    const auto* seat = std::ranges::find(cut.header.seating, host);
    return seat == cut.header.seating.end() ? "a host who left"
                                            : cut.tiles[seat - cut.header.seating.begin()].name;
  });
  const bool stale =
      cut.header.has(CutHeader::kStale | CutHeader::kClockStopped) && cut.header.phase < Phase::result;
  if (stale) box.fill(kStaleColour);
  const Dots dots = typeset(status);
  Pen pen{.height = box.height() / 8 * 8, .align = Align::centre, .colour = stale ? kBlack : kWhite};
  while (pen.height > text && pen.width_of(dots) > box.width()) pen.height -= 8;
  draw_text(box, dots, pen);
}

uint64_t count_of(const CutHeader& header, Seat seat) {
  const HostNumber host = header.seating[seat];
  return host < header.counts.size() ? header.counts[host] : 0;
}

Dots points_of(const CutHeader& header, Seat seat) {
  return header.has(CutHeader::kLost) ? Dots() : typeset(points_text(count_of(header, seat)));
}

void draw_length(const Picture& box, const CutHeader& header, Seat seat) {
  box.fill(dimmed(kSeatColours[seat]));
  box.part({0, 0, even(bar_length(count_of(header, seat), box.width())), box.height()})
      .fill(kSeatColours[seat]);
}

void draw_bar(const Picture& box, const Cut& cut, Seat seat, int text) {
  draw_length(box, cut.header, seat);
  const Picture inside = with_margins(box, text / 4);
  const Dots number = points_of(cut.header, seat);
  const Pen pen{.height = text, .align = Align::right};
  draw_text(inside, number, pen);
  const int name_width = std::max(0, inside.width() - pen.width_of(number) - text / 2);
  draw_text(inside.part({0, 0, name_width, inside.height()}), typeset(cut.tiles[seat].name),
            {.height = text});
}

// Seats have fixed columns, so that a bar keeps its length when the roster changes.
void draw_panel(const Picture& panel, const Cut& cut, int text) {
  int rows = 2;
  for (Seat seat = 0; seat < kSeats; ++seat) {
    if (cut.header.seating[seat] != kNoHost) rows = 2 + seat / kBarColumns;
  }
  draw_status(panel.part(row_of(panel.bounds(), 0, rows)), cut, text);
  for (Seat seat = 0; seat < kSeats; ++seat) {
    if (cut.header.seating[seat] == kNoHost) continue;
    Rect cell =
        column_of(row_of(panel.bounds(), 1 + seat / kBarColumns, rows), seat % kBarColumns, kBarColumns);
    cell.height -= 2;
    draw_bar(with_margins(panel.part(cell), 2), cut, seat, text);
  }
}

void draw_tile(const Picture& backdrop, const Cut& cut, const PlacedTile& placed, int text) {
  const Tile& tile = cut.tiles[placed.seat];
  const bool seated = cut.header.seating[placed.seat] != kNoHost;
  const char* notice = !seated ? "Empty" : tile.state == TileState::blanked ? "Hidden" : "No video";
  const Picture picture = backdrop.part(placed.picture);
  picture.fill(dimmed(kSeatColours[placed.seat]));
  draw_text(picture, typeset(notice), {.height = text, .align = Align::centre, .colour = kGrey});

  const Picture strip = backdrop.part(placed.strip);
  strip.fill(kSeatColours[placed.seat]);
  if (seated) draw_text(with_margins(strip, text / 2), typeset(tile.name), {.height = text});
}

void draw_caption(const Picture& line, const Cut& cut, Seat seat, BridgeText shown) {
  const int text = line.height();
  const Dots number = shown.points ? points_of(cut.header, seat) : Dots();
  const Pen pen{.height = text, .align = Align::right};
  draw_text(line, number, pen);
  const int name_width =
      std::clamp(line.width() - pen.width_of(number) - text / 2, 0, shown.letters * text / 2);
  draw_text(line.part({0, 0, name_width, text}), typeset(cut.tiles[seat].name), {.height = text});
}

}  // namespace

Picture draw_backdrop(const Cut& cut, Size size, const std::vector<PlacedTile>& tiles) {
  const Rect bounds = picture_bounds(size);
  Picture backdrop = Picture::allocate(bounds.width, bounds.height);
  backdrop.fill(kBlack);
  draw_panel(backdrop.part(panel_bounds(size)), cut, text_height(size));
  for (const PlacedTile& tile : tiles) draw_tile(backdrop, cut, tile, text_height(size));
  return backdrop;
}

// Text on black and plain bars, each in whole macroblocks, stay legible in far fewer bytes than the panel.
Picture draw_bridge(const Cut& cut, Size size, BridgeText shown) {
  const Rect bounds = picture_bounds(size);
  const int text = (text_height(size) + 15) / 16 * 16;
  Picture picture = Picture::allocate(bounds.width, bounds.height);
  picture.fill(kBlack);
  int rows = 0;
  const auto next_row = [&] { return picture.part({0, text * rows++, bounds.width, text}); };
  if (shown.status) draw_status(next_row(), cut, text);
  for (const Seat seat : tile_seats(kBridgeFocus, cut.header.seating, cut.header.counts)) {
    if (shown.letters > 0) draw_caption(with_margins(next_row(), text / 2), cut, seat, shown);
    draw_length(next_row(), cut.header, seat);
  }
  return picture;
}

}  // namespace duelcast::h264
