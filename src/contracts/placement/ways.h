// The ways from a node to a tally cell's lanes. The fleet file fixes them, so no failure widens a node's
// peers.
#pragma once

#include "contracts/placement/fleet.h"

namespace duelcast::tally {

// Stands for whichever member leads the lane.
inline constexpr NodeId kLeader = NodeId::none;

// Whether a batch goes straight to the lane's leader, or first to a node that merges it with others.
enum class Start : uint8_t { direct, merged };

// How many of a cell's lanes a new battle gets. A multiple of its size gives each member an equal share to
// lead.
size_t lanes_of_battle(const Cell& cell, const Settings& settings);

// The best first.
//
// An edge has the leader, the relays of its own and the nearest machines, and last its own stage cell. So
// votes have a way wherever the stage could hear that they have none. A relay reaches a far cell through a
// *hub*, which takes its stretch's votes for that cell. A hub and a stage member have only the leader. A lane
// that has spilled has the leader, and then a stage cell too.
std::vector<NodeId> ways_to(const Fleet& fleet, NodeId from, CellNumber cell, Start start);

// The tally cells in other regions for which a relay is the hub, or the first to take over from that.
std::vector<CellNumber> cells_abroad_of_hub(const Fleet& fleet, NodeId relay);

}  // namespace duelcast::tally
