#include "contracts/model/layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/error.h"

namespace duelcast {
namespace {

constexpr std::string_view kChainEnding = ".chain";

std::optional<Seat> leading_seat(const Seating& seating, std::span<const uint64_t> counts) {
  const auto points = [&](Seat seat) { return seating[seat] < counts.size() ? counts[seating[seat]] : 0; };
  std::optional<Seat> leader;
  for (Seat seat = 0; seat < kSeats; ++seat) {
    if (seating[seat] != kNoHost && (!leader || points(seat) > points(*leader))) leader = seat;
  }
  return leader;
}

uint8_t find_name(std::string_view name, size_t count, std::string (*name_of)(uint8_t), const char* hint) {
  for (size_t number = 0; number < count; ++number) {
    if (name_of(number) == name) return number;
  }
  throw Refusal(Code::unknown_layout, fmt::format("\"{}\" is not {}", name.substr(0, 40), hint));
}

}  // namespace

SeatList named_seats(Focus focus) {
  if (focus == kGridFocus || focus >= kLeaderFocus) return {};
  if (focus <= kSeats) return {static_cast<Seat>(focus - 1)};
  const Seat first = (focus - 7) / 5;
  const Seat other = (focus - 7) % 5;
  return {first, static_cast<Seat>(other >= first ? other + 1 : other)};
}

SeatList tile_seats(Focus focus, const Seating& seating, std::span<const uint64_t> counts) {
  SeatList seats = named_seats(focus);
  if (focus == kLeaderFocus) {
    if (const auto leader = leading_seat(seating, counts)) seats.push_back(*leader);
  }
  for (Seat seat = 0; seat < kSeats; ++seat) {
    if (seating[seat] != kNoHost && std::ranges::find(seats, seat) == seats.end()) seats.push_back(seat);
  }
  return seats;
}

std::string focus_name(Focus focus) {
  if (focus == kBridgeFocus) return "bridge";
  const SeatList seats = named_seats(focus);
  if (seats.empty()) return focus == kGridFocus ? "grid" : "leader";
  return seats.size() == 1 ? fmt::format("seat{}", seats[0]) : fmt::format("pair{}-{}", seats[0], seats[1]);
}

std::string size_name(Size size) {
  return fmt::format("{}{}", size < kRungs ? "portrait" : "landscape", size % kRungs);
}

Focus parse_focus(std::string_view name) {
  return find_name(name, kFocuses, focus_name,
                   "a focus: use grid, leader, seat0 to seat5, or a pair like pair0-1");
}

Size parse_size(std::string_view name) {
  return find_name(name, kSizes, size_name,
                   "a size: use portrait0 to portrait3, or landscape0 to landscape3");
}

std::string to_string(Layout layout) {
  return focus_name(layout.focus) + "." + size_name(layout.plain().size) +
         (layout.chained() ? kChainEnding.data() : "");
}

Layout parse_layout(std::string_view name) {
  const size_t dot = name.find('.');
  if (dot == std::string_view::npos) {
    throw Refusal(Code::unknown_layout, "a layout is FOCUS.SIZE, such as seat0.portrait2");
  }
  const std::string_view focus = name.substr(0, dot);
  const std::string_view size = name.substr(dot + 1);
  if (focus == focus_name(kBridgeFocus)) return {kBridgeFocus, parse_size(size)};
  if (!size.ends_with(kChainEnding)) return {parse_focus(focus), parse_size(size)};
  return Layout{parse_focus(focus), parse_size(size.substr(0, size.size() - kChainEnding.size()))}.chain();
}

}  // namespace duelcast
