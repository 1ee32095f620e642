#pragma once

#include "common/votes/batch_merger.h"
#include "contracts/model/deadlines.h"

namespace duelcast {

// A relay's part in voting: it merges the batches of its edges and, as a hub, those of other relays. A
// stage member does the same for nodes that have no other way.
class VoteMerger : public Part {
 public:
  VoteMerger(Node& node, Leaders& leaders);

  void on_drain() override { in_vain_from_ = node_.now() + deadline::kHandBackRelayed; }
  bool drained() const override { return merger_.waiting() == 0 || node_.now() >= in_vain_from_; }

 private:
  void take(NodeId from, const tally::Votes& votes);

  BatchMerger merger_;
  // Senders have then tried another way, so a drain waits no longer for a cell that may have stopped too.
  Time in_vain_from_ = kNever;
};

}  // namespace duelcast
