#pragma once

#include "fleet/local_cluster.h"
#include "load/scenario.h"

namespace duelcast::load {

// Of a local cluster whose scenario loses one.
inline constexpr size_t kLocalZones = 3;

// A viewer holds two sockets while it looks for another edge, and a process may have 20,000.
inline constexpr double kMostPartConnections = 8'000;
// In cores, for each of a client's segments or chunks a second, and for each of its actions.
inline constexpr double kPartSegmentCores = 15e-6;
inline constexpr double kPartActionCores = 27e-6;

struct Sizing {
  // Of each region.
  FleetShape shape;
  uint32_t mixer_threads = 1;
  size_t parts = 1;
};

// Those that this process may run on.
size_t usable_cores();

// Enough nodes and parts for a scenario's connections and bytes, and more as far as the cores make them
// useful.
Sizing size_for(const Scenario& scenario, size_t cores);
// Gives each region that shape, and deals each role's nodes there in turn to its machines.
void lay_out_regions(FleetFile& file, const Scenario& scenario, const FleetShape& shape);

// A part's pace in the setup. On a fleet, a join also takes a dozen packets of some machine's link.
constexpr size_t joins_per_second(bool local) { return local ? 4000 : 1000; }

// How long the parts of a run should need to open the battles and seat the viewers, and at least how
// long before time 0 a timed battle must be created. Empty if no battle is timed, as time 0 can then wait for
// them.
std::optional<Duration> setup_time(const Scenario& scenario, size_t parts, bool local);

}  // namespace duelcast::load
