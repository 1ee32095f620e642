#pragma once

#include "stage/bars.h"

namespace duelcast::stage {

// Gives a battle further lanes when it outgrows a tally cell, and caps it once no cell is left.
//
// The shard commits the new lanes first. Each old lane then logs one order, after which it takes no new ID of
// the battle, and forwards those that it lacks. So no ID moves, every retry meets the same chain of lanes,
// and edges need not know. See spec/spill.pml and journal/spill.md.
class Spills {
 public:
  Spills(Term& term, Bars& bars);

  void on_change(const Staged& staged);
  void on_outgrown(const tally::Outgrown& outgrown);
  // A finale comes at once, so a large audience spills its battle before that.
  void on_audience(const Staged& staged, uint32_t viewers);
  // The orders that the lane may still lack.
  std::vector<Spill> due_in(const LogId& lane);

 private:
  void spill(const Staged& staged, CellNumber from, tally::Outgrown::Cause cause);
  std::vector<CellNumber> cells_left(const Staged& staged, CellNumber from) const;
  std::vector<LogId> lanes_in(const Staged& staged, CellNumber cell, size_t count);

  Term& term_;
  Bars& bars_;
  // The battles that are voting and have spilled, by serial.
  std::set<uint64_t> spilled_;
  // When each battle's last step was proposed.
  std::map<uint64_t, Time> proposed_;
  uint64_t& spills_;
};

}  // namespace duelcast::stage
