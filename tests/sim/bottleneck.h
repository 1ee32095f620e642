// One resource of one role, made just so small that the role's busiest node uses a given share of it.
#pragma once

#include "sim/machines.h"

namespace duelcast::test {

enum class Resource : uint8_t { link, disk, cpu };

class Bottleneck {
 public:
  // In shares of what one node has. What is offered to a link can be over 1.
  struct Use {
    double busiest = 0;
    double mean = 0;
  };

  // Runs the world for a few seconds, to find the steady use.
  Bottleneck(Machines& machines, Role role, Resource resource, double share);

  // Runs the world for that long.
  Use measure(Duration span);
  const Use& steady() const { return steady_; }

 private:
  // In bytes or seconds, since the start.
  double used(NodeId id) const;
  void limit(NodeId id) const;

  Machines& machines_;
  Resource resource_;
  std::vector<NodeId> nodes_;
  double capacity_per_s_ = 1;
  Use steady_;
};

}  // namespace duelcast::test
