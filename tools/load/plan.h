// Every battle of a run, known before it starts.
#pragma once

#include "load/scenario.h"

namespace duelcast::load {

// A battle's place in the plan. The starting battle of rank r is r - 1.
using BattleNumber = uint32_t;

struct PlannedBattle {
  Rank rank = 1;
  uint8_t hosts = 2;
  Duration start{};
  Duration close{};
  // It closes by its own clock, and not by a call.
  bool timed = false;
  // The battle that takes the rank. None after a close at the end of the run.
  std::optional<BattleNumber> next;
  Region region = 0;
};

std::vector<PlannedBattle> plan_battles(const Scenario& scenario);

// When a timed battle must be created for its clock to close it on time: at its start or just before, or
// earlier still if it is shorter than the grace. Voting lasts for whole segments.
Duration creation_of(const PlannedBattle& battle, Duration segment);

// The battle that holds a rank at a time.
BattleNumber battle_at(const std::vector<PlannedBattle>& plan, Rank rank, Duration at);

}  // namespace duelcast::load
