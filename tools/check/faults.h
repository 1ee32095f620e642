// What the owner of a run did to the system, and whom it touched. Times are wall times.
#pragma once

#include <algorithm>
#include <limits>
#include <optional>
#include <vector>

#include "base/time.h"
#include "contracts/model/ids.h"

namespace duelcast::check {

inline constexpr WallMs kStillOpen = std::numeric_limits<WallMs>::max() / 2;
// A fault still counts as touching its viewers this long after it.
inline constexpr Duration kAfterFault = 5s;

// A minority's failure interrupts a viewer for no longer, however long it lasts.
inline constexpr Duration kMinorityInterrupts = 2s;
// The loss of a zone counts as a blackout of this length, for the battles that it touches.
inline constexpr Duration kZoneInterrupts = 2s;
// The loss of their region parts viewers from a battle elsewhere for no longer, since they can move.
inline constexpr Duration kRegionInterrupts = 2s;
// What clocks may differ by.
inline constexpr WallMs kSkewMs = 100;

constexpr WallMs to_ms(Duration span) { return span / 1ms; }
// Zero if `to` comes first.
constexpr Duration between(WallMs from, WallMs to) {
  return std::chrono::milliseconds(to - std::min(from, to));
}

// Some battles, or all.
struct Scope {
  bool all = true;
  std::vector<CellNumber> stage_cells;
  // Of the battles' IDs, sorted.
  std::vector<uint64_t> nonces;

  bool holds(const BattleId& battle) const;
  bool operator==(const Scope&) const = default;
};

// The regions of a viewer and of its battle, by number.
struct Sides {
  uint8_t viewer = 0;
  uint8_t battle = 0;
  // Between the two, so it is 0 at home.
  uint16_t round_trip_ms = 0;

  bool abroad() const { return viewer != battle; }
  auto operator<=>(const Sides&) const = default;
};

// What decides how soon a viewer can be live again.
struct Vantage {
  Sides sides;
  // Of its own path.
  uint16_t round_trip_ms = 0;
  bool low_rung = false;

  // How soon after an interruption a live picture must arrive.
  Duration way_back_limit(Duration interruption) const;
};

struct Fault {
  enum class Kind : uint8_t {
    // The stage reaches no tally cell's majority.
    tally,
    // All edges or a stage cell's majority are gone, or the edges have no way to the stage.
    role,
    // One tally cell among several is without its majority, or the edges have no way to a cell.
    lanes,
    // All relays or mixers are gone or out of reach, while voting goes on.
    picture,
    // No packet passes between machines, or between edges and clients.
    blackout,
    // A region has no way to the others. It is an outage only for those whom it parts from their battle.
    parted,
    // The rest are no outages. Every packet between machines is delayed.
    lag,
    // These four count only for the close. A stage shard or a lane has no leader.
    spell,
    // A stage cell has no majority.
    no_stage,
    // A relay that watched these battles has failed.
    watcher,
    // A spell in which it is these battles' stage shard that has no leader.
    no_stage_leader,
    // Nodes fail, or cannot reach others, and every cell keeps its majority.
    minority,
    // Nodes are short of CPU. They have not failed.
    slow,
  };
  Kind kind = Kind::tally;
  WallMs from = 0;
  WallMs until = kStillOpen;
  Scope battles;
  // The edges that it befell, as the clients number them.
  std::vector<uint32_t> edges;
  // Where it struck, if that is one region of several.
  std::optional<uint8_t> region{};

  bool is_outage() const { return kind < Kind::lag; }
  bool only_for_close() const { return kind > Kind::lag && kind < Kind::minority; }
  bool stops_voting() const {
    return kind == Kind::spell || kind == Kind::no_stage || kind == Kind::no_stage_leader ||
           (is_outage() && kind != Kind::picture);
  }
  // Whether it, or the 5 s after it, overlaps the span.
  bool overlaps(WallMs first, WallMs last) const {
    return from <= last && first <= until + to_ms(kAfterFault);
  }
  // Whether its region lets it touch such a viewer.
  bool reaches(Sides sides) const;
  bool befell(uint32_t edge) const;
  // Whether that edge failed.
  bool took(uint32_t edge) const { return kind != Kind::slow && befell(edge); }
  bool operator==(const Fault&) const = default;
};

bool tally_is_out(const std::vector<Fault>& faults, const BattleId& battle, WallMs at);
// The service bar leaves out an outage or a lag, and the 5 s after it. A viewer who was parted from its
// battle is left out until it is due back to live. This gives the end of the last such time in a wait, which
// may lie beyond the wait, or else `from`.
WallMs timed_from(const std::vector<Fault>& faults, const BattleId& battle, WallMs from, WallMs until,
                  const Vantage& vantage);

}  // namespace duelcast::check
