// What the owner of a run did to the system, and whom it touched. Times are wall times.
#pragma once

#include <limits>
#include <vector>

#include "base/time.h"
#include "model/ids.h"

namespace duelcast::check {

inline constexpr WallMs kStillOpen = std::numeric_limits<WallMs>::max() / 2;
// A fault still counts as touching its viewers this long after it.
inline constexpr Duration kAfterFault = 5s;

constexpr WallMs to_ms(Duration span) { return span / 1ms; }

// Some battles, or all.
struct Scope {
  bool all = true;
  std::vector<CellNumber> stage_cells;
  // Of the battles' IDs, sorted.
  std::vector<uint64_t> nonces;

  bool holds(const BattleId& battle) const;
  bool operator==(const Scope&) const = default;
};

struct Fault {
  enum class Kind : uint8_t {
    // No tally cell has its majority.
    tally,
    // All edges, relays or mixers are gone, or a stage cell's majority.
    role,
    // One tally cell among several is without its majority.
    lanes,
    // Nodes fail, or cannot reach others, and every cell keeps its majority. This alone is no outage.
    minority,
  };
  Kind kind = Kind::tally;
  WallMs from = 0;
  WallMs until = kStillOpen;
  Scope battles;
  // The edges that failed, as the clients number them.
  std::vector<uint32_t> edges;

  bool is_outage() const { return kind != Kind::minority; }
  // Whether it, or the 5 s after it, overlaps the span.
  bool overlaps(WallMs first, WallMs last) const {
    return from <= last && first <= until + to_ms(kAfterFault);
  }
  bool took(uint32_t edge) const;
  bool operator==(const Fault&) const = default;
};

bool tally_is_out(const std::vector<Fault>& faults, WallMs at);

}  // namespace duelcast::check
