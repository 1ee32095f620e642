#pragma once

#include "common/votes/batch_merger.h"

namespace duelcast {

// A relay's part in voting: it merges the batches of its edges and, as a hub, those of other relays. A
// stage member does the same for nodes that have no other way.
class VoteMerger : public Part {
 public:
  VoteMerger(Node& node, Leaders& leaders);

  bool drained() const override { return merger_.waiting() == 0; }

 private:
  void take(NodeId from, const tally::Votes& votes);

  BatchMerger merger_;
};

}  // namespace duelcast
