// The certificates and keys that travel with an edition. Once one has replaced them, no machine has the old.
#pragma once

#include "fleet/joining/edition.h"

namespace duelcast::joining {

// Throws Refusal if a node would refuse files that are new in `next`, which has the nodes of `file`. Unless
// `unchecked`, also if they would turn away clients or peers whom those in force let in.
void check_new_files(const Edition& in_force, const FleetFile& file, const Head& next, WallMs now,
                     bool unchecked);

// Those of a given file for which a machine keeps what it has in `live`, the fleet file of its last run: the
// ones that are missing, and pairs that the fleet has renewed since. It is for head_of.
Head kept_files(const FleetFile& given, const std::filesystem::path& live, WallMs now);

// Writes those that the folder lacks, and replaces pairs that the fleet has renewed since. It keeps each
// replaced file as NAME.old, and gives a line for each certificate that it replaces.
std::string fetch_files(const Edition& edition, const std::filesystem::path& folder);

}  // namespace duelcast::joining
