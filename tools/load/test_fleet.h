// A fleet that exists for one run. Each of its machines works out the same file from the same options.
#pragma once

#include "fleet/fleet_plan.h"
#include "load/scenario.h"

namespace duelcast::load {

struct TestFleet {
  // As `duelcast fleet --machines` takes them.
  std::vector<std::string> machines;
  // Those of them that run no node.
  std::vector<std::string> players;
  // The fleet's secrets and its certificates come from this.
  std::string secret;
  // Of the machines that `machines` gives none.
  uint32_t cores = 1;
  // With 0 they follow the cores.
  size_t edges_each = 0;
  size_t mixers_each = 0;
  bool tls = false;
  // As KEY=VALUE.
  std::vector<std::string> settings;

  // Each of the rest throws Refusal.

  std::string name_of(size_t index) const;
  std::vector<FleetMachine> parsed() const;
  FleetShape shape() const;
  // Its first node is on the first machine that is no player. The certificates are written to `folder`.
  FleetFile plan(const Scenario& scenario, const FleetShape& shape,
                 const std::filesystem::path& folder) const;
};

}  // namespace duelcast::load
