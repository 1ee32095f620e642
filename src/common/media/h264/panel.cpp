#include "common/media/h264/panel.h"

#include <algorithm>

#include "common/media/h264/cards.h"
#include "common/media/h264/logo.h"
#include "common/media/h264/typeface.h"
#include "common/media/scoreboard.h"

namespace duelcast::h264 {
namespace {

constexpr Colour kSlate = rgb(48, 52, 66);
constexpr Colour kUrgent = rgb(215, 25, 60);
constexpr Duration kLastSeconds = 10s;

Paint ground_of(const Cut& cut) {
  return cut.style.background ? paint_of(*cut.style.background) : Paint{kNight, kWhite};
}

Rect inset(Rect rect, int x, int y) {
  return {rect.x + x, rect.y + y, rect.width - 2 * x, rect.height - 2 * y};
}

// Lengths are written for the rung of 360 lines.
int scaled(int length, Size size) {
  const Rect bounds = picture_bounds(size);
  return even(length * std::min(bounds.width, bounds.height) / 360 + 1);
}

// The largest that fits, down to two thirds of the size.
Mask shrunk_line(std::string_view text, int size, int room) {
  const int width = std::max(set_line(text, size).width, 1);
  return set_line(text, std::clamp(size * (room - 1) / width, size * 2 / 3, size), room);
}

// A number without its last digits would mislead, so it shrinks until it fits.
Mask whole_line(std::string_view text, int size, int room) {
  size = std::clamp(size * (room - 1) / std::max(set_line(text, size).width, 1), 1, size);
  Mask line = set_line(text, size);
  while (line.width > room && size > 1) line = set_line(text, --size);
  return line;
}

// Gives its width.
int draw_clock(const Picture& box, const Cut& cut, bool centred) {
  const CutHeader& header = cut.header;
  const bool over = header.phase >= Phase::result;
  const bool troubled = over ? header.has(CutHeader::kLost | CutHeader::kInexact) : held_up(header);
  const bool urgent = header.phase == Phase::voting && !header.has(CutHeader::kLobby) &&
                      header.countdown * cut.media.segment() <= kLastSeconds;
  const int pad = box.height() / 2;
  const Mask words = shrunk_line(clock_text(cut.media, header, cut.style.words), box.height() * 2 / 3,
                                 box.width() - 2 * pad);
  const int width = even(words.width + 2 * pad);
  const Picture pill = box.part({centred ? even((box.width() - width) / 2) : 0, 0, width, box.height()});
  pill.fill(troubled ? kAmber : over ? kWhite : urgent ? kUrgent : kSlate);
  round_corners(pill, pad, ground_of(cut).colour);
  paint(pill, pad, words, troubled || over ? kNight : kWhite);
  return width;
}

// A long name gives way to the margin. Only an exact result, or a lead while it runs, earns the crown.
void draw_headline(const Picture& box, const Cut& cut, const Lead& lead, bool centred) {
  const int size = box.height() * 2 / 3;
  const Mask mark = crowned(cut.header, lead) ? crown(size) : Mask();
  const int gap = mark.width > 0 ? size / 3 : 0;
  const int room = box.width() - mark.width - gap;
  const Mask margin =
      shrunk_line(margin_text(cut.header, lead, cut.style.words), size, lead.leader ? room * 3 / 4 : room);
  const Mask name =
      lead.leader ? set_line(name_of(cut, *lead.leader), margin.height / 2, room - margin.width) : Mask();
  const int left = (room - name.width - margin.width) / (centred ? 2 : 1);
  const Colour ink = ground_of(cut).ink;
  paint(box, left, mark, ink == kWhite ? kGold : ink);
  paint(box, left + mark.width + gap, name, ink);
  paint(box, left + mark.width + gap + name.width, margin,
        ink != kWhite    ? ink
        : mark.width > 0 ? kGold
                         : kSilver);
}

void draw_banner(const Picture& box, const Cut& cut) {
  const int pad = box.height() / 2;
  const Mask words = shrunk_line(cut.banner, box.height() * 2 / 3, box.width() - pad);
  box.fill(kGold);
  round_corners(box, pad, ground_of(cut).colour);
  paint(box, (box.width() - words.width) / 2, words, kNight);
}

// The leader's card is lit, and the others are dark.
void draw_card(const Picture& card, const Cut& cut, const Card& of, bool leads, int bar_height) {
  const Colour colour = of.paint.colour;
  const Colour ink = leads ? of.paint.ink : kWhite;
  card.fill(leads ? colour : dimmed(colour));
  const HostSet hosts = of.hosts.value_or(0);
  const int top = card.height() - bar_height;
  card.part({0, top, bar_of(cut, hosts, card.width()), bar_height}).fill(leads ? kGold : colour);
  round_corners(card, 2 * bar_height, ground_of(cut).colour);

  const int pad = 2 * bar_height;
  const int room = card.width() - 2 * pad;
  const std::string number = number_of(cut.header, hosts);
  if (top * 4 > card.width()) {
    const int split = even(top * 3 / 8);
    paint(card.part({0, 2, card.width(), split}), pad, set_line(of.name, split * 5 / 8, room), ink);
    paint(card.part({0, split, card.width(), top - split}), pad,
          whole_line(number, (top - split) * 7 / 8, room), ink);
    return;
  }
  const Picture line = card.part({0, 0, card.width(), top});
  const Mask figure = whole_line(number, top * 3 / 4, room * 2 / 3);
  paint(line, pad + room - figure.width, figure, ink);
  paint(line, pad, set_line(of.name, std::min(top * 2 / 3, card.width() / 12), room - figure.width - pad),
        ink);
}

// One half of the strip, whose bar grows from the outer end. The number changes its ink where the bar ends.
void draw_half(const Picture& half, const Cut& cut, const Card& of, bool right) {
  const HostSet hosts = of.hosts.value_or(0);
  const int pad = half.height() / 4;
  const Mask figure = whole_line(number_of(cut.header, hosts), half.height() * 3 / 4, half.width() - 2 * pad);
  const auto draw = [&](int length, const Paint& with) {
    if (length == 0) return;
    const Picture part = half.part({right ? half.width() - length : 0, 0, length, half.height()});
    part.fill(with.colour);
    paint(part, right ? length - pad - figure.width : pad, figure, with.ink);
  };
  draw(half.width(), {dimmed(of.paint.colour), kWhite});
  draw(bar_of(cut, hosts, half.width()), of.paint);
  round_corners(half, pad, ground_of(cut).colour);
}

// The clock and the headline stand between the cards.
bool is_centred(Size size, const Style& style) {
  return size >= kRungs && style.panel == Style::Panel::cards;
}

}  // namespace

PanelParts panel_parts(Size size, const Seating& seating, const Style& style) {
  const int gap = scaled(2, size);
  const Rect panel = inset(panel_bounds(size, style), gap, gap);
  const bool centred = is_centred(size, style);
  PanelParts parts;
  Rect cards = panel;
  if (centred) {
    const Rect middle = column_of(panel, 1, 3);
    const int line = scaled(26, size);
    const int top = middle.y + even(middle.height / 2);
    parts.clock = {middle.x + gap, top - gap - line, middle.width - 2 * gap, line};
    parts.headline = {middle.x + gap, top + gap, middle.width - 2 * gap, line};
  } else {
    parts.clock = parts.headline = {panel.x + gap, panel.y + gap, panel.width - 2 * gap, scaled(24, size)};
    parts.clock.width = even(parts.clock.width / 2);
    cards.y += parts.clock.height + 2 * gap;
    cards.height -= parts.clock.height + 2 * gap;
  }
  int rows = 1;
  for (Seat seat = 0; seat < kSeats; ++seat) {
    if (seating[seat] != kNoHost) rows = 1 + seat / 2;
  }
  for (int seat = 0; seat < 2 * rows; ++seat) {
    const Rect row = row_of(cards, seat / 2, rows);
    parts.cards[seat] =
        inset(centred ? column_of(row, seat % 2 * 2, 3) : column_of(row, seat % 2, 2), gap, 0);
    parts.cards[seat].height -= 2;
  }
  return parts;
}

void draw_panel(const Picture& picture, const Cut& cut, Size size) {
  Rect ground = panel_bounds(size, cut.style);
  ground.height = lines_above_hosts(cut, size) - ground.y;
  picture.part(ground).fill(ground_of(cut).colour);
  const bool centred = is_centred(size, cut.style);
  const bool strip = cut.style.panel == Style::Panel::strip;
  const Lead lead = lead_in(cut);
  const std::array<Card, kSeats> cards = cards_of(cut, lead);
  Seating places{};
  std::ranges::transform(cards, places.begin(), [](const Card& card) { return card.hosts ? 0 : kNoHost; });
  PanelParts parts = panel_parts(size, places, cut.style);
  int logo = 0;
  if (!cut.style.logo.empty()) {
    const auto [x, y, width, height] = parts.clock;
    logo =
        Logo::cached(cut.style.logo.view())->draw(picture.part({x, y, 2 * height, height})) + scaled(4, size);
    parts.clock = {x + logo, y, width - logo, height};
  }
  const int taken = logo + draw_clock(picture.part(parts.clock), cut, centred) + scaled(4, size);
  if (!centred) {
    parts.headline.x += taken;
    parts.headline.width -= taken;
  }
  const Picture line = picture.part(parts.headline);
  cut.banner.empty() ? draw_headline(line, cut, lead, centred) : draw_banner(line, cut);
  for (Seat seat = 0; seat < kSeats; ++seat) {
    const Card& card = cards[seat];
    if (!card.hosts) continue;
    const Picture place = picture.part(parts.cards[seat]);
    strip ? draw_half(place, cut, card, seat == 1)
          : draw_card(place, cut, card, lead.leader && has_host(*card.hosts, *lead.leader), scaled(4, size));
  }
}

}  // namespace duelcast::h264
