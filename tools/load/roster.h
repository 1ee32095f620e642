// Which machine of a fleet run plays which part.
#pragma once

#include <map>
#include <set>

#include "load/territory.h"

namespace duelcast::load {

struct RosterOptions {
  // No machine plays the viewers of its own edges.
  bool across = false;
  // These play the viewers that their own machine does not. They need have no node. Without any, all help.
  std::vector<std::string> players;
  // By name, of the machines that the command lists. The fleet file has none for a player.
  std::map<std::string, std::string> addresses{};
};

// Those that the scenario's faults are expected to take whole.
std::set<std::string> doomed_machines(const Scenario& scenario, const FleetFile& file, const BattleIds& ids);

// By part, of which there is one for each edge. A machine plays its own edges' viewers, unless the options
// say otherwise or a fault of the scenario will take the whole machine.
std::vector<std::string> plan_roster(const Scenario& scenario, const FleetFile& fleet, const BattleIds& ids,
                                     const RosterOptions& options);

}  // namespace duelcast::load
