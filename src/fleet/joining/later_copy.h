// A fleet that is behind the operator's copy of its file, as after a restore.
#pragma once

#include "fleet/fleet_file.h"

namespace duelcast::joining {

// What the operator has decided comes from the copy. Which machines have joined, and their addresses and
// states, stay the fleet's.
FleetFile with_edits_of(FleetFile copy, const FleetFile& fleet);
// Whether that would change its head, its members or which nodes drain.
bool lacks_edits_of(const FleetFile& copy, const FleetFile& fleet);

}  // namespace duelcast::joining
