// Moving a lost machine's members of cells to other machines.
#pragma once

#include "fleet/joining/calls.h"

namespace duelcast::joining {

// That member on the lasting machine that has the fewest, in its own zone if there is one.
std::optional<NodeEntry> on_a_spare(const FleetFile& file, const NodeEntry& member);

struct Moves {
  // At most one of each cell.
  std::vector<std::string> movable;
  // A line for each other member, with the cause.
  std::vector<std::string> held;
};

// Judges the members of those machines. It asks all their cells at once, and blocks meanwhile.
Moves judge_moves(const FleetFile& file, std::span<const std::string> lost, Surroundings& world);

}  // namespace duelcast::joining
