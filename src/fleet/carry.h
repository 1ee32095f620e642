// A copy of most of a cell's folders is a second cell. So before folders are carried to other machines, each
// member notes in its own which places the cell has left, and runs on no fleet file that has one of them.
#pragma once

#include "fleet/fleet_file.h"

namespace duelcast {

// Has all members of the cells whose majority moves take that note, and returns once they have stopped.
// Throws if one has not.
void stop_for_carrying(const FleetFile& before, const FleetFile& after);
// The Authorization header of POST /carry, whose body is the places, one a line.
std::string carrying_proof(std::string_view secret, std::string_view challenge, std::string_view places);

void note_places_left(const std::filesystem::path& folder, std::string_view places);
// Whether the folder has that note. Throws Refusal if the file has one of its places.
bool check_places_left(const std::filesystem::path& folder, const FleetFile& file);
void forget_places_left(const std::filesystem::path& folder);

}  // namespace duelcast
