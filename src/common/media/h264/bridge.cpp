#include "common/media/h264/bridge.h"

#include <algorithm>

#include "common/media/h264/panel.h"
#include "common/media/h264/text.h"
#include "common/media/scoreboard.h"

namespace duelcast::h264 {
namespace {

Picture with_margins(const Picture& box, int margin) {
  return box.part({margin, 0, box.width() - 2 * margin, box.height()});
}

void draw_status(const Picture& box, const Cut& cut, int text) {
  const std::string status =
      status_text(cut.media, cut.header, lead_in(cut), [&](HostNumber host) { return name_of(cut, host); });
  const bool stale = held_up(cut.header);
  if (stale) box.fill(kAmber);
  const Dots dots = typeset(status);
  Pen pen{.height = box.height() / 8 * 8, .align = Align::centre, .colour = stale ? kBlack : kWhite};
  while (pen.height > text && pen.width_of(dots) > box.width()) pen.height -= 8;
  draw_text(box, dots, pen);
}

Dots points_of(const CutHeader& header, Seat seat) {
  return header.has(CutHeader::kLost) ? Dots() : typeset(points_text(points_of_seat(header, seat)));
}

void draw_length(const Picture& box, const CutHeader& header, Seat seat) {
  box.fill(dimmed(kSeatColours[seat]));
  box.part({0, 0, even(bar_length(points_of_seat(header, seat), box.width())), box.height()})
      .fill(kSeatColours[seat]);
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

Rect plain_bar(Size size, Seat seat) {
  const int row = panel_bounds(size).height / 4 / 16 * 16;
  const Rect card = panel_parts(size, Seating{}).cards[seat];
  return {card.x, row * (1 + seat / 2), card.width, row};
}

void draw_plain_panel(const Picture& whole, const Cut& cut, Size size, BridgeText shown) {
  const int top = panel_bounds(size, cut.style).y / 16 * 16;
  const Picture picture = whole.part({0, top, whole.width(), whole.height() - top});
  const int row = plain_bar(size, 0).height;
  if (shown.status) draw_status(picture.part({0, 0, picture.width(), row}), cut, 16);
  for (Seat seat = 0; seat < kSeats; ++seat) {
    if (cut.header.seating[seat] == kNoHost) continue;
    const Picture bar = picture.part(plain_bar(size, seat));
    draw_length(bar, cut.header, seat);
    if (shown.points) draw_caption(bar, cut, seat, shown);
  }
}

}  // namespace duelcast::h264
