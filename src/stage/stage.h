#pragma once

#include <set>

#include "runtime/log/replica.h"
#include "stage/results/results.h"

namespace duelcast {

// Tells the platform a battle's final tally. It must call `done` once, on the node's thread, with whether the
// platform took it. The stage tries again after a failure.
using Notifier = std::function<void(const Battle& battle, std::function<void(bool delivered)> done)>;

// The stage role: one node's replica of its cell's shards. The disk and the store must outlive the node's
// worker jobs.
class Stage {
 public:
  Stage(Node& node, Disk& disk, ResultStore& results, Notifier notifier = {});
  ~Stage();

  Replica& replica();
  // Those in which its battles count, and those that have yet to hear of a next that was named here.
  std::set<CellNumber> needed_cells() const;
  // The time on which most members' wall clocks agree, or else this one's.
  WallMs wall_ms() const;
  // Whether the notifier has an address for finals, as is assumed at first, and one for battles that are
  // still voting, which it gets when the hosts who are feeding change.
  void announce(bool finals, bool feeds);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace duelcast
