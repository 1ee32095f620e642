#pragma once

#include "load/scenario.h"
#include "server/local_cluster.h"

namespace duelcast::load {

struct Sizing {
  FleetShape shape;
  size_t parts = 1;
};

// Enough nodes and parts for a scenario's connections and bytes, and more as far as the cores make them
// useful.
Sizing size_for(const Scenario& scenario, size_t cores);

}  // namespace duelcast::load
