#pragma once

#include <algorithm>

#include "contracts/placement/homes.h"

namespace duelcast::raft {

// The order in which a cell's members should lead a log. First choices go round the members, and the logs of
// a missing member go round the others.
inline std::vector<NodeId> preference_for(const Cell& cell, LogNumber log) {
  std::vector<NodeId> order = cell.members;
  const size_t size = order.size();
  std::ranges::rotate(order, order.begin() + usual_leader(cell, log));
  if (size > 1) std::rotate(order.begin() + 1, order.begin() + 1 + log / size % (size - 1), order.end());
  return order;
}

}  // namespace duelcast::raft
