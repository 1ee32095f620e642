#pragma once

#include "node/node.h"

namespace duelcast {

// What one node knows of other cells: their epochs, and who leads each log. It starts to watch a cell at the
// first question about it, and a new leader announces itself, so nobody polls. One for each node.
class Leaders : public Part {
 public:
  explicit Leaders(Node& node);

  // NodeId::none if no leader is known or its link is unhealthy. The log's epoch is not compared.
  NodeId leader(const LogId& log);
  // 0 until a member has told.
  Epoch epoch(CellNumber cell);
  // `changed` is called whenever one of the answers above may have changed for that cell.
  void listen(std::function<void(CellNumber)> changed);
};

}  // namespace duelcast
