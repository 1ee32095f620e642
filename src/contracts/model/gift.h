// A battle's ledger is the gifts in its final, in the order of their IDs' bytes.
#pragma once

#include "contracts/model/battle.h"

namespace duelcast {

struct Gift {
  VoteId id;
  HostNumber host = 0;
  // 0 for an ID from a snapshot of format 1, which may also be a free vote's.
  uint32_t points = 0;
  wire::Since<9> since9{};
  // By the clock of its lane's leader, or 0.
  WallMs counted_ms = 0;

  // As its sender knows it.
  bool operator==(const Gift& other) const {
    return std::tie(id, host, points) == std::tie(other.id, other.host, other.points);
  }
};

inline bool comes_before(const VoteId& a, const VoteId& b) {
  return std::pair(__builtin_bswap64(a.low), __builtin_bswap64(a.high)) <
         std::pair(__builtin_bswap64(b.low), __builtin_bswap64(b.high));
}

// All gifts from one ID on and before the `next`, so it also proves that others are not in the final.
struct GiftPage {
  VoteId from;
  std::vector<Gift> gifts;
  // Empty if no gift follows.
  std::optional<VoteId> next;

  bool covers(const VoteId& id) const {
    return !comes_before(id, from) && (!next || comes_before(id, *next));
  }
  // The first gift that does not come before that ID.
  auto seek(const VoteId& id) const { return std::ranges::lower_bound(gifts, id, comes_before, &Gift::id); }
  // At most `limit` of them, from an ID that it covers.
  GiftPage slice(const VoteId& start, size_t limit) const {
    const auto first = seek(start);
    const auto end = first + std::min<ptrdiff_t>(gifts.end() - first, static_cast<ptrdiff_t>(limit));
    return {start, {first, end}, end == gifts.end() ? next : end->id};
  }
};

// Whether its points include gifts. A `lost` final has no points.
inline bool has_gifts(const Battle& battle) {
  return std::ranges::any_of(battle.points, [](const Points& points) { return points.gift != 0; });
}

// Its final has gifts that only the lanes may know.
inline bool awaits_ledger(const Battle& battle) {
  return battle.ledger == Ledger::pending && battle.outcome != Outcome::pending && has_gifts(battle);
}

}  // namespace duelcast
