// How a roster's report names spectators, so that the stage can tell when they have left a lost edge.
#pragma once

#include "contracts/messages/roster.h"

namespace duelcast::roster {

// The Entry of this name is no voter's. It lists the visits of the newest among its Summary's `spectators`,
// as runs that do not count. No halving drops it.
inline constexpr Name kSpectators = 0;

}  // namespace duelcast::roster
