// The tree up which machines report, and down which editions come. The keepers are its root. Every machine
// works it out from its own edition.
#pragma once

#include "fleet/joining/calls.h"

namespace duelcast::joining {

// Whom a machine that is no keeper calls, the best first: its parent, others at that height, and the keepers.
// It need not be listed.
std::vector<Peer> parents_of(const Edition& edition, const std::string& name);

// How long an edition takes to reach every node, once one machine has it.
Duration spreading_time(const Edition& edition);

}  // namespace duelcast::joining
