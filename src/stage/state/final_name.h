#pragma once

#include "contracts/model/battle.h"

namespace duelcast {

// Names a stored final. An ID alone does not, as it can be used again.
struct FinalName {
  BattleId battle;
  // 0 if its row is damaged.
  uint64_t serial = 0;
};

}  // namespace duelcast
