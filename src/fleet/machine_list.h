// The machines that an operator names. These throw Refusal(malformed).
#pragma once

#include "fleet/fleet_plan.h"

namespace duelcast {

// "NAME=ADDRESS", or a name or address to look up. "ZONE/" may come first. "@CORES" may follow, and gives 0
// if it does not. Of a name's addresses it takes one that the file's nodes can reach.
FleetMachine parse_machine(const std::string& text, const FleetFile& file);
// They are set apart by spaces, commas or lines, and "#" begins a comment.
std::vector<std::string> read_machine_names(const std::filesystem::path& path);
// No name may stand for two addresses.
void check_machine_names(std::span<const FleetMachine> machines, const FleetFile& file);

// None if the host name is empty or not known.
std::vector<std::string> addresses_of(const std::string& host);
bool is_loopback(const std::string& address);
// Whether they are of one family, and loopback both or neither.
bool can_link(const std::string& address, const std::string& other);
// Names two nodes that cannot link, as each dials from its own address. Empty if there are none.
std::string unlinkable_nodes(const FleetFile& file);

}  // namespace duelcast
