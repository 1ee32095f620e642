// Whether a scenario fits the machines of a fleet run, by the capacity model.
#pragma once

#include "load/test_fleet.h"

namespace duelcast::load {

struct Fit {
  // What the load takes of a machine in its busiest burst of votes, in a sentence.
  std::string estimate;
  // Why it cannot fit, each with its cure.
  std::vector<std::string> shortages;
};

// `file` is what `fleet` has planned. With `across`, its players play all viewers.
Fit fit_of(const Scenario& scenario, const TestFleet& fleet, const FleetFile& file, bool across);

}  // namespace duelcast::load
