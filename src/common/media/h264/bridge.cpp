#include "common/media/h264/bridge.h"

#include <algorithm>

#include "common/media/h264/cards.h"
#include "common/media/h264/panel.h"
#include "common/media/h264/scaler.h"
#include "common/media/h264/text.h"

namespace duelcast::h264 {
namespace {

Picture with_margins(const Picture& box, int margin) {
  return box.part({margin, 0, box.width() - 2 * margin, box.height()});
}

Paint plain_ground(const Cut& cut) {
  return cut.style.background ? paint_of(*cut.style.background) : Paint{kBlack, kWhite};
}

// A platform gives its words only for the panel's phrases.
std::string status_of(const Cut& cut) {
  const Lead lead = lead_in(cut);
  const Words& words = cut.style.words;
  if (words.empty())
    return status_text(cut.media, cut.header, lead, [&](HostNumber host) { return name_of(cut, host); });
  std::string status = clock_text(cut.media, cut.header, words);
  if (cut.header.phase >= Phase::result)
    status += ": " + (lead.leader ? name_of(cut, *lead.leader) : "") + margin_text(cut.header, lead, words);
  return status;
}

void draw_status(const Picture& box, const Cut& cut, int text) {
  const bool stale = held_up(cut.header);
  if (stale) box.fill(kAmber);
  const Dots dots = typeset(status_of(cut));
  Pen pen{.height = box.height() / 8 * 8,
          .align = Align::centre,
          .colour = stale ? kBlack : plain_ground(cut).ink};
  while (pen.height > text && pen.width_of(dots) > box.width()) pen.height -= 8;
  draw_text(box, dots, pen);
}

void draw_length(const Picture& box, const Cut& cut, const Card& card) {
  box.fill(dimmed(card.paint.colour));
  box.part({0, 0, bar_of(cut, card.hosts.value_or(0), box.width()), box.height()}).fill(card.paint.colour);
}

void draw_caption(const Picture& line, const Cut& cut, const Card& card, BridgeText shown, Colour ink) {
  const int text = line.height();
  const Dots number = shown.points ? typeset(number_of(cut.header, card.hosts.value_or(0))) : Dots();
  Pen pen{.height = shown.small ? kDotsHigh : text, .align = Align::right, .colour = ink};
  // A number without its last digits would mislead.
  const auto too_long = [&] { return pen.width_of(number) > line.width(); };
  while (too_long() && pen.height > kDotsHigh) pen.height -= 8;
  if (!too_long()) draw_text(line, number, pen);
  const int name_width =
      std::clamp(line.width() - pen.width_of(number) - text / 2, 0, shown.letters * text / 2);
  draw_text(line.part({0, 0, name_width, text}), typeset(card.name), {.height = text, .colour = ink});
}

// Each digit has 3x5 dots of 4x4 pixels. On the picture's grid of blocks, a dot takes the encoder one level.
void draw_in_blocks(const Picture& picture, Rect bar, std::string_view number) {
  constexpr int kDot = 4;
  // In octal, a row of dots for each place.
  constexpr std::array kDigits = {075557, 022222, 071747, 071717, 055711,
                                  074717, 074757, 071111, 075757, 075717};
  const auto width_of = [](char digit) { return digit == ',' ? kDot : 4 * kDot; };
  int left = (bar.x + bar.width) / kDot * kDot;
  for (const char digit : number) left -= width_of(digit);
  if (left < bar.x) return;
  for (const char digit : number) {
    for (int dot = 0; dot < 15 && digit != ','; ++dot) {
      if ((kDigits.at(digit - '0') >> (14 - dot) & 1) == 0) continue;
      const Plane luma =
          picture.part({left + dot % 3 * kDot, bar.y + (1 + dot / 3) * kDot, kDot, kDot}).planes[0];
      for (int y = 0; y < kDot; ++y) std::fill_n(luma.row(y), kDot, kWhite[0]);
    }
    left += width_of(digit);
  }
}

// Fills the picture, and gives what lies below the room for the app's header.
Picture lay_ground(const Picture& whole, const Cut& cut, Size size) {
  whole.fill(plain_ground(cut).colour);
  const int top = panel_bounds(size, cut.style).y / 16 * 16;
  return whole.part({0, top, whole.width(), whole.height() - top});
}

}  // namespace

// Text on one colour and plain bars, each in whole macroblocks, stay legible in far fewer bytes than the
// panel.
Picture draw_bridge(const Cut& cut, Size size, BridgeText shown) {
  const Rect bounds = picture_bounds(size);
  const int text = (text_height(size) + 15) / 16 * 16;
  Picture whole = Picture::allocate(bounds.width, bounds.height);
  const Picture picture = lay_ground(whole, cut, size);
  int rows = 0;
  const auto next_row = [&] { return picture.part({0, text * rows++, bounds.width, text}); };
  if (shown.status) draw_status(next_row(), cut, text);
  for (const Card& card : cards_of(cut, lead_in(cut))) {
    if (!card.hosts) continue;
    if (shown.letters > 0)
      draw_caption(with_margins(next_row(), text / 2), cut, card, shown, plain_ground(cut).ink);
    draw_length(next_row(), cut, card);
  }
  return whole;
}

Picture draw_least_bridge(Cut cut, Size size) {
  cut.style = {.panel = cut.style.panel, .colours = std::vector<uint32_t>(kSeats, 0x808080)};
  const Picture smallest = draw_bridge(cut, 0, {.status = false});
  const Picture bars = smallest.part({0, 0, smallest.width(), kSeats * kDotsHigh});
  make_mosaic(bars, bars.bounds(), 16);
  const Rect bounds = picture_bounds(size);
  Picture picture = Picture::allocate(bounds.width, bounds.height);
  picture.fill(kBlack);
  // From the last corner, their coding errors spread into nothing.
  picture
      .part({bounds.width / 16 * 16 - bars.width(), bounds.height / 16 * 16 - bars.height(), bars.width(),
             bars.height()})
      .copy_from(bars);
  return picture;
}

Rect plain_bar(Size size, Seat seat) {
  const int row = panel_bounds(size).height / 4 / 16 * 16;
  const Rect card = panel_parts(size, Seating{}).cards[seat];
  return {card.x, row * (1 + seat / 2), card.width, row};
}

void draw_plain_panel(const Picture& whole, const Cut& cut, Size size, BridgeText shown) {
  const Picture picture = lay_ground(whole, cut, size);
  const int row = plain_bar(size, 0).height;
  if (shown.status)
    draw_status(picture.part({0, 0, picture.width(), shown.small ? kDotsHigh : row}), cut, 16);
  const std::array<Card, kSeats> cards = cards_of(cut, lead_in(cut));
  for (Seat place = 0; place < kSeats; ++place) {
    if (!cards[place].hosts) continue;
    const Picture bar = picture.part(plain_bar(size, place));
    draw_length(bar, cut, cards[place]);
    if (shown.in_blocks) {
      draw_in_blocks(picture, plain_bar(size, place), number_of(cut.header, *cards[place].hosts));
    } else if (shown.points) {
      draw_caption(bar, cut, cards[place], shown, kWhite);
    }
  }
}

}  // namespace duelcast::h264
