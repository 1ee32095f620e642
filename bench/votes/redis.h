#pragma once

#include "common/burst.h"
#include "common/process.h"

namespace duelcast::bench {

// A Redis primary and two replicas on loopback, each syncing every write, in the current folder.
class Redis {
 public:
  Redis();

  // Throws unless all three end with exactly the acknowledged votes. The plan must have one battle.
  BurstResult run(const BurstPlan& plan);
  // Of all three, since they started.
  double cpu_s() const;

 private:
  std::vector<uint16_t> ports_;
  std::deque<Process> servers_;
};

}  // namespace duelcast::bench
