#pragma once

#include <fmt/format.h>

#include "common/battles/rules.h"
#include "contracts/placement/fleet.h"

namespace duelcast::stage {

// The answer about a battle whose shard the fleet lacks. The fleet file may be old, so it is final only if no
// later file can have that shard. A listed cell never changes.
inline Error unlisted(const Fleet& fleet, const LogId& shard) {
  if (shard.epoch == 0 || shard.log >= kMaxLogs || fleet.find_cell(shard.cell) != nullptr)
    return no_such_battle();
  return {Code::unavailable,
          fmt::format("the battle's ID names stage cell {}, which this node's fleet file lacks", shard.cell)};
}

}  // namespace duelcast::stage
