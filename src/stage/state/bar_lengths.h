#pragma once

#include "contracts/model/ranking.h"

namespace duelcast::stage {

// Moves Cut::bars on to this ranking, when that much of the voting time is over, in 255ths.
//
// The leader's bar grows with the time and her margin, and the others are to it as their points are to hers.
// But none ever shrinks, or is shorter than that of a side with fewer points.
void grow_bars(std::vector<uint8_t>& bars, const Ranking& ranking, uint8_t elapsed);

}  // namespace duelcast::stage
