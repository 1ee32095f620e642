// Turns what a viewer asks for into a layout that its battle offers.
#pragma once

#include "contracts/messages/delivery.h"
#include "contracts/model/grant.h"
#include "contracts/protocol/messages.h"
#include "runtime/http/session.h"

namespace duelcast {

inline bool is_auto(Layout layout) { return (layout.size & protocol::kAutoSize) != 0; }

// An automatic size becomes the best rung up to `top_rung` that the battle and the mixers allow, or else the
// battle's lowest.
inline Layout resolve_size(const Battle& battle, Layout asked, size_t top_rung,
                           delivery::SizeLimit limit = {}) {
  if (!is_auto(asked)) return asked;
  asked.size &= ~protocol::kAutoSize;
  const size_t lowest = asked.size - asked.rung();
  const size_t top = lowest + std::min(asked.rung(), top_rung);
  for (size_t size = lowest, found = 0; size < std::min(lowest + kRungs, kSizes); ++size) {
    if ((battle.spec.sizes >> size & 1U) != 0 && (found++ == 0 || (size <= top && limit.allows(size))))
      asked.size = size;
  }
  return asked;
}

// The same focus and orientation at the battle's lowest rung.
inline Layout smallest_like(const Battle& battle, Layout layout) {
  layout.size |= protocol::kAutoSize;
  return resolve_size(battle, layout, 0);
}

// Whether a battle has had every seat that a focus names. Only that can change while it runs.
inline bool knows(const Battle& battle, Layout asked) {
  return asked.focus >= kFocuses || std::ranges::all_of(named_seats(asked.focus), [&](Seat seat) {
           return (battle.seats_used >> seat & 1U) != 0;
         });
}

// The host of the token's room, or else the first focus that is offered.
inline Focus default_focus(const Battle& battle, const Grant& grant, Size size) {
  for (const Host& host : battle.hosts) {
    if (host.seat && !grant.room.empty() && host.spec.room == grant.room &&
        offers(battle, {seat_focus(*host.seat), size})) {
      return seat_focus(*host.seat);
    }
  }
  Focus focus = kGridFocus;
  while (focus < kLeaderFocus && !offers(battle, {focus, size})) ++focus;
  return focus;
}

}  // namespace duelcast
