// Whether a tap was cold, or hit by a fault, depends on what other parts saw. So a part only logs its taps
// and what its viewers received, and the battle's judge puts the taps in their groups. Times count from time
// 0.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "check/timings.h"
#include "load/notices.h"
#include "load/plan.h"

namespace duelcast::load {

// A rendition at one edge. Edges are numbered in the order of the fleet file.
struct Outlet {
  uint16_t edge = 0;
  uint64_t battle = 0;
  Layout layout;

  auto operator<=>(const Outlet&) const = default;
  template <class H>
  friend H AbslHashValue(H hash, const Outlet& outlet) {
    return H::combine(std::move(hash), outlet.edge, outlet.battle, outlet.layout);
  }
};

struct LoggedTap {
  // The edge in use at the tap, and the rendition asked for.
  Outlet outlet;
  uint64_t tapped_us = 0;
  // Both count from the tap.
  uint64_t arrival_us = 0;
  uint64_t display_us = 0;
  Code code = Code::ok;
  uint8_t marks = 0;
  // The last edge that the viewer lost, and when.
  std::optional<std::pair<uint16_t, uint64_t>> lost;
  bool abroad = false;
};

// A span in which some viewer was receiving from an outlet.
struct Reception {
  Outlet outlet;
  uint64_t from_us = 0;
  uint64_t until_us = 0;

  auto operator<=>(const Reception&) const = default;
};

struct TapLog {
  std::vector<LoggedTap> taps;
  std::vector<Reception> receptions;
  // With regions: those of segments that were not chained, which are what a tap needs.
  std::vector<Reception> plain_receptions;
};

// Makes one reception of those that overlap.
class ReceptionCounter {
 public:
  explicit ReceptionCounter(std::vector<Reception>& log) : log_(log) {}

  // One viewer's outlet changes.
  void move(std::optional<Outlet>& present, const std::optional<Outlet>& next, uint64_t at_us) {
    if (present == next) return;
    if (present) end(*present, at_us);
    if (next) begin(*next, at_us);
    present = next;
  }

 private:
  void begin(const Outlet& outlet, uint64_t at_us);
  void end(const Outlet& outlet, uint64_t at_us);

  struct Open {
    uint64_t from_us = 0;
    uint32_t viewers = 0;
  };

  std::vector<Reception>& log_;
  absl::flat_hash_map<Outlet, Open> open_;
};

// Taps by what their edge's region was receiving: their rendition, only its chain, or neither.
struct TapsByWarmth {
  check::Timings warm;
  check::Timings chained;
  check::Timings cold;

  void merge(const TapsByWarmth& other) {
    warm.merge(other.warm);
    chained.merge(other.chained);
    cold.merge(other.cold);
  }
};

struct RegionalTaps {
  TapsByWarmth at_home;
  TapsByWarmth abroad;

  void merge(const RegionalTaps& other) {
    at_home.merge(other.at_home);
    abroad.merge(other.abroad);
  }
};

struct RunIdentity;

// The log has all taps and receptions of its battles. Adds the taps to `timings`, and with regions to the
// result too. The fault groups are keyed by milliseconds from time 0.
RegionalTaps group_taps(TapLog log, const std::vector<Notice>& notices, const RunIdentity& run,
                        const std::vector<PlannedBattle>& plan, const std::vector<BattleId>& ids,
                        check::Timings& timings);

}  // namespace duelcast::load
