// What is left of a fleet when one of its zones is lost. Each region has zones of its own.
#pragma once

#include "contracts/placement/fleet.h"

namespace duelcast {

// One sentence for each zone without which a cell would have no majority, or a role no node that takes work.
std::vector<std::string> zone_weaknesses(const Fleet& fleet);
// Logs each of them as a warning about that file.
void warn_of_weak_zones(const Fleet& fleet, const std::string& file);
// The fewest of a region's edges that take viewers when any one zone is lost.
size_t edges_after_zone_loss(const Fleet& fleet, const std::string& region = {});

}  // namespace duelcast
