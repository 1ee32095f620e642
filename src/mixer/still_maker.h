#pragma once

#include "contracts/messages/stills.h"
#include "runtime/node/node.h"

namespace duelcast {

// Answers MakeStill on a thread that mixes nothing.
class StillMaker {
 public:
  explicit StillMaker(Node& node);

 private:
  void take(NodeId from, const MakeStill& request);

  Node& node_;
  size_t waiting_ = 0;
};

}  // namespace duelcast
