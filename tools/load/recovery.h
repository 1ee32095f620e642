// How the fleet's packets return to their level after a blackout or a lag.
#pragma once

#include "load/machine_usage.h"
#include "load/scenario.h"

namespace duelcast::load {

inline constexpr double kMostSettledPackets = 1.3;

// Both ratios are over the mean of the 5 s before the event, and absent if the run has no such second.
struct Recovery {
  const Event* event = nullptr;
  // The busiest of the 10 s after it.
  std::optional<double> busiest;
  // The mean of the next 5 s, or until the next event.
  std::optional<double> settled;
};

std::vector<Recovery> recoveries_of(const Scenario& scenario, const std::vector<MachineUsage>& machines);

}  // namespace duelcast::load
