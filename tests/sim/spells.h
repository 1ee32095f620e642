#pragma once

#include "check/recorder.h"
#include "support/sim.h"

namespace duelcast::test {

// Tells the checks when a stage shard or a lane has no leader that reaches a majority of its cell, and when
// no stage node does.
class Spells {
 public:
  Spells(Sim& sim, check::Recorder& recorder);

 private:
  void look();
  void look_for_majority(CellNumber number, const Cell& cell);
  bool works(NodeId id) const;
  bool reaches_majority(const Cell& cell, NodeId from) const;
  bool is_led(const Cell& cell, LogNumber log);
  void extend(CellNumber cell, LogNumber log, bool stage);

  Sim& sim_;
  check::Recorder& recorder_;
  // Each one's place among the record's faults.
  std::map<std::pair<CellNumber, LogNumber>, size_t> open_;
  std::map<CellNumber, size_t> without_majority_;
};

}  // namespace duelcast::test
