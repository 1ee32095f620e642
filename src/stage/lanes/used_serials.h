#pragma once

#include <span>

#include "contracts/model/battle.h"
#include "stage/lanes/lane_choice.h"

namespace duelcast {

// What the lanes know of this cell's serials. A log that has gone back with its clocks would give them out
// again, and a lane takes no votes under one that it has forgotten. One for each stage node.
class UsedSerials {
 public:
  UsedSerials(Node& node, Leaders& leaders, const LaneChoice& choice);

  // A log may have gone back, so from now on each lane must have told.
  void doubt();
  // The first serial that is new to every lane that has told, or nothing until these have.
  std::optional<uint64_t> first_unused(std::span<const LogId> lanes);
  bool has_told(const LogId& lane) const { return unused_.contains(lane); }
  // Whether all its lanes that can be asked have told. If not, they are asked.
  bool has_told(CellNumber cell);
  // See step::RunCommand::told. `reopened` is the log's own word, as a snapshot can hide a doubt.
  std::optional<std::vector<CellNumber>> cells_that_told(bool reopened) const;
  // Whether one of the cell's lanes has told that it would take no votes of the battle.
  bool has_forgotten(CellNumber cell, const Poll& poll) const;

 private:
  void ask();

  Node& node_;
  Leaders& leaders_;
  const LaneChoice& choice_;
  bool doubts_ = false;
  // It names the question that answers must quote.
  uint64_t request_ = node_.world().random();
  // Those that a battle has needed, besides the choice's own.
  std::set<CellNumber> further_cells_;
  std::map<LogId, uint64_t> unused_;
  // By tally cell and shard.
  std::map<std::pair<CellNumber, LogId>, uint64_t> forgotten_below_;
  Timer timer_{node_, [this] { ask(); }};
};

}  // namespace duelcast
