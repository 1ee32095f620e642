// A layout is a focus and a size. Neither number depends on the roster.
#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "contracts/model/ids.h"

namespace duelcast {

// 0 is the grid, 1 to 6 put one seat in the big tile, 7 to 36 are ordered pairs, and 37 follows the lead.
using Focus = uint8_t;
// 0 to 3 are the portrait rungs from the lowest up, and 4 to 7 the landscape ones.
using Size = uint8_t;

inline constexpr Focus kGridFocus = 0;
inline constexpr Focus kLeaderFocus = 37;
// The focuses that viewers pick from.
inline constexpr size_t kFocuses = 38;
// The vote bar and the names with no host's video, in few bytes. An edge sends it in place of a late picture.
inline constexpr Focus kBridgeFocus = 38;
inline constexpr size_t kRungs = 4;
inline constexpr size_t kSizes = 8;
// Added to a size, it names the layout's chain. That shows the same pictures in fewer bytes, since each
// segment goes on from the one before, and only the first of a group (Media::group) can be played by itself.
// Segments of a plain layout all can.
inline constexpr Size kChained = 0x40;

constexpr Focus seat_focus(Seat seat) { return 1 + seat; }
constexpr Focus pair_focus(Seat first, Seat second) {
  return 7 + first * 5 + second - (second > first ? 1 : 0);
}

struct Layout {
  Focus focus = kGridFocus;
  Size size = 0;

  size_t rung() const { return size % kRungs; }
  bool landscape() const { return plain().size >= kRungs; }
  bool chained() const { return (size & kChained) != 0; }
  Layout plain() const { return {focus, static_cast<Size>(size & ~kChained)}; }
  Layout chain() const { return {focus, static_cast<Size>(size | kChained)}; }
  // Whether a viewer can pick it.
  bool valid() const { return focus < kFocuses && size < kSizes; }
  bool is_bridge() const { return focus == kBridgeFocus; }
  // Whether a segment can have it.
  bool exists() const { return is_bridge() ? size < kSizes : plain().valid(); }
  uint16_t number() const { return (focus + (chained() ? kBridgeFocus + 1 : 0)) * kSizes + plain().size; }

  auto operator<=>(const Layout&) const = default;
  template <class H>
  friend H AbslHashValue(H hash, const Layout& layout) {
    return H::combine(std::move(hash), layout.number());
  }
};

// One battle in one layout.
struct Rendition {
  BattleId battle;
  Layout layout;

  // The same layout in its other form.
  Rendition twin() const { return {battle, layout.chained() ? layout.plain() : layout.chain()}; }
  auto operator<=>(const Rendition&) const = default;
  template <class H>
  friend H AbslHashValue(H hash, const Rendition& rendition) {
    return H::combine(std::move(hash), rendition.battle, rendition.layout);
  }
};

using SeatList = boost::container::static_vector<Seat, kSeats>;
// Who sits in each seat, or kNoHost.
using Seating = std::array<HostNumber, kSeats>;

// The seats that a focus names: none for the grid and the leader focus.
SeatList named_seats(Focus focus);

// The seats of a picture's tiles: the big ones first, even if empty, then the other occupied seats in order.
// `counts` is by host number. The leader is the seated host with the most points, the lowest seat on a tie.
SeatList tile_seats(Focus focus, const Seating& seating, std::span<const uint64_t> counts);

// "grid", "seat2", "pair0-3" or "leader", and "portrait0" to "landscape3". The parsers throw Refusal.
std::string focus_name(Focus focus);
std::string size_name(Size size);
Focus parse_focus(std::string_view name);
Size parse_size(std::string_view name);
// "seat2.portrait1", or "bridge.portrait1", although `parse_focus` does not take "bridge". A chain is
// "seat2.portrait1.chain".
std::string to_string(Layout layout);
Layout parse_layout(std::string_view name);

}  // namespace duelcast
