// What a load takes of each role's CPU and of the links. docs/scaling.md compares it with real runs.
#pragma once

#include <map>

#include "fleet/fleet_plan.h"

namespace duelcast {

inline constexpr double kHostsPerBattle = 3.75;

struct Needs {
  // Of the nodes' event loops, and for synthetic battles of the mixers' threads too. A cell's are those of
  // all its members.
  std::map<Role, double> cores;
  // Each is counted once, where it is sent.
  double viewers_mbit_per_s = 0;
  double between_machines_mbit_per_s = 0;
};

// The renditions that a load's viewers watch, if audiences and tastes are as uneven as at the peak.
double renditions_of(const WantedLoad& load);

// How many nodes and cells of each role the region has. Its cells are taken to have one size.
FleetShape shape_of(const FleetFile& file, const std::string& region = {});

// For a fleet of that shape, whose edges are on so many machines. With no nodes of a role, its figure is for
// the work alone.
Needs needs_of(const WantedLoad& load, const Settings& settings, const FleetShape& shape, size_t machines);

// Calls `visit` for groups of battles with about the same audience, the largest first.
void for_audiences(double battles, double viewers,
                   const std::function<void(double audience, double count)>& visit);

}  // namespace duelcast
