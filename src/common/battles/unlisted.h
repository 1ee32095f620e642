#pragma once

#include <fmt/format.h>

#include "common/battles/rules.h"
#include "contracts/placement/fleet.h"

namespace duelcast::stage {

inline bool is_listed(const Fleet& fleet, const LogId& shard) {
  const Cell* cell = fleet.find_cell(shard.cell);
  return cell != nullptr && cell->role == Role::stage && shard.log < cell->logs;
}

// The answer about a battle whose shard the fleet lacks. The fleet file may be old, so it is final only if no
// later file can have that shard. It may also give a cell too few logs, if the node was started on it.
inline Error unlisted(const Fleet& fleet, const LogId& shard) {
  const Cell* cell = fleet.find_cell(shard.cell);
  if (shard.epoch == 0 || shard.log >= kMaxLogs || (cell != nullptr && cell->role != Role::stage))
    return no_such_battle();
  return {Code::unavailable,
          fmt::format("the battle's ID names {}stage cell {}, which this node's fleet file lacks",
                      cell != nullptr ? fmt::format("log {} of ", shard.log) : "", shard.cell)};
}

}  // namespace duelcast::stage
