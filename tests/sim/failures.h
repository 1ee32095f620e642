#pragma once

#include "check/recorder.h"
#include "support/sim.h"

namespace duelcast::test {

// The node "edgeN" is the clients' edge N.
client::EdgeNumber edge_number(const Member& edge);
// How much a running node does for a battle.
uint64_t load_of(Sim& sim, NodeId id, const BattleId& battle);

// Tells the checks when each node fails, and whom that touches. An edge touches its own viewers, a stage
// node its cell's battles, and a tally node no picture. A relay or mixer touches the battles that it serves,
// and those that are placed on it first.
class Failures {
 public:
  Failures(Sim& sim, check::Recorder& recorder);
  void stop();

 private:
  void begin(NodeId id);
  void touch_placed_battles();

  Sim& sim_;
  check::Recorder& recorder_;
  // Where each failing node's faults are in the record.
  std::multimap<NodeId, size_t> open_;
};

}  // namespace duelcast::test
