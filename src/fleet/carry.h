// The operator's side of moving most of a cell. See carry_notes.h.
#pragma once

#include "fleet/fleet_file.h"

namespace duelcast {

// If most of a cell moves, this has all its members note that and stop, and so do other cells' members on the
// machines that move. It gives a line for each that was not seen to do so.
std::vector<std::string> stop_for_carrying(const FleetFile& before, const FleetFile& after);
// The Authorization header of POST /carry, whose body is the note.
std::string carrying_proof(std::string_view secret, std::string_view challenge, std::string_view note);

}  // namespace duelcast
