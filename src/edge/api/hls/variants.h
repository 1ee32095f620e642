#pragma once

#include "contracts/model/battle.h"

namespace duelcast::api {

// What a player opens: one layout, or all sizes of a focus in one orientation, from which it picks.
struct Variants {
  // "seat0.portrait1", or "seat0.portrait". Throws Refusal.
  static Variants parse(std::string_view name);

  bool has(Layout layout) const { return layout.focus == focus && (sizes >> layout.size & 1U) != 0; }
  // Those that the battle offers, the smallest first.
  std::vector<Layout> offered(const Battle& battle) const;
  // The playlist that leads to them. Unless they are `bundled`, the sound has a playlist of its own.
  std::string text(const Battle& battle, std::string_view signature) const;

  auto operator<=>(const Variants&) const = default;

  Focus focus = kGridFocus;
  // A bit for each.
  uint8_t sizes = 0;
};

}  // namespace duelcast::api
