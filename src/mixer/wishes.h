// What a mixer asks of a battle's stage: how large the hosts' pictures should be, and which renditions should
// get the high effort. That effort saves a crowd's bits, and comes only out of the room that is to spare.
#pragma once

#include "contracts/messages/stage.h"
#include "mixer/mix_budget.h"

namespace duelcast::delivery {

// The battle must have an admitted rendition. No host is asked for more than `useful_rung`.
stage::Wishes wishes_for(const BattleId& battle, const Cut& cut, uint8_t useful_rung, MixBudget& budget,
                         MixLimits limits, const Settings& settings);

}  // namespace duelcast::delivery
