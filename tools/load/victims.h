// Whom a fault event hits.
#pragma once

#include <map>
#include <set>

#include "load/battle_ids.h"

namespace duelcast::load {

// How much of each rank's battle each node serves, by name.
using Loads = std::map<std::string, std::map<Rank, uint64_t>>;

// Asks these nodes about the battles, which are by rank. One that does not answer is left out.
Loads survey(const FleetFile& fleet, const std::vector<std::string>& names,
             std::span<const BattleId> battles);

// These nodes, machine by machine.
std::vector<std::vector<std::string>> by_machine(const FleetFile& fleet,
                                                 const std::vector<std::string>& names);

// Whether the node has more of some battle than before. A cell's member must lead a log, to which new battles
// come.
bool took_new_work(const Member& node, const Loads& before, const Loads& now);

// Among the healthy nodes that serve the ranks, or all the healthy ones of a role if none of them does.
// Throws if the role has no healthy node.
std::vector<std::string> pick_victims(const Event& fault, Ranks ranks, const FleetFile& fleet,
                                      const std::set<std::string>& failed, const Loads& loads);

}  // namespace duelcast::load
