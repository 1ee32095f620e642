// What release 0.5.0 stored, where today's types cannot read it. These copies never change.
#pragma once

#include "contracts/frozen/format4.h"

namespace duelcast::frozen::format5 {

struct ShardBooks {
  format4::ShardBooks base;
  uint64_t created = 0;
};

}  // namespace duelcast::frozen::format5
