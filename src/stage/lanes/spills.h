#pragma once

#include "stage/lanes/bars.h"

namespace duelcast::stage {

// The only way to seal a lane, by its place in the ballot. Its spills go along: if it has forgotten one, it
// would answer `closed` for votes that have counted further on.
void add_seal(const Staged& staged, size_t lane, LaneOrders& orders);

// Gives a battle further lanes when it outgrows a tally cell, and caps it once no cell has room.
//
// The shard commits the new lanes first. Each old lane then logs one order, after which it takes no new ID of
// the battle in that round, and forwards those that it lacks. So no ID moves, every retry meets the same
// chain of lanes, and edges need not know. The chain may come back to a cell, in its next round. See
// spec/spill.pml and journal/spill.md.
class Spills {
 public:
  struct Uses {
    LaneWatcher& lanes;
    LaneChoice& choice;
    Means& means;
    UsedSerials& serials;
    Leaders& leaders;
  };

  Spills(Term& term, const Uses& uses, Bars& bars);

  void on_change(const Staged& staged);
  void on_outgrown(const tally::Outgrown& outgrown);
  void on_vacancy(const tally::Vacancy& vacancy);
  // A finale comes at once, so a large audience spills its battle before that.
  void on_audience(const Staged& staged, uint32_t viewers);
  // The orders that the lane may still lack.
  std::vector<Spill> due_in(const LogId& lane);

 private:
  // What a cell can do for a battle, in the order of preference.
  enum class Offer : uint8_t { unused, in_use, vacant, unknown, none };
  struct Vacancy {
    uint32_t round = 0;
    bool room = false;
    Time heard;
  };

  // Of a battle that is voting and has spilled.
  struct Spilled {
    // The last word of each cell that it has left.
    std::map<CellNumber, Vacancy> vacancies;
    // The newest round that each of those lanes has begun.
    std::map<LogId, uint32_t> rounds;
  };

  void send_due(const Staged& staged, const LogId& lane);
  void add_due(const Staged& staged, const LogId& lane, std::vector<Spill>& orders);
  void spill(const Staged& staged, CellNumber from, tally::Outgrown::Cause cause);
  // Nothing if the battle does not need it, or must wait.
  std::optional<std::vector<CellNumber>> candidates(const Staged& staged, CellNumber from,
                                                    bool for_rate) const;
  void choose(const Staged& staged, CellNumber from, bool for_rate);
  Offer offer_of(const Staged& staged, CellNumber cell) const;
  std::vector<CellNumber> cells_left(const Staged& staged, CellNumber from,
                                     std::set<CellNumber> serving) const;
  // Empty if the lanes that it has drawn are all silent. The next call draws again.
  std::vector<LogId> lanes_in(const Staged& staged, CellNumber cell, size_t count);

  Term& term_;
  Uses uses_;
  Bars& bars_;
  // By serial.
  std::map<uint64_t, Spilled> spilled_;
  // When each battle's last step was proposed.
  std::map<uint64_t, Time> proposed_;
  // The battles that wait for a sign of life from their candidates.
  std::set<uint64_t> confirming_;
  uint64_t& spills_;
};

}  // namespace duelcast::stage
