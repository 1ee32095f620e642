// Changes that a running fleet can follow. A `name` is a node's, a machine's, a cell's number, or "region:"
// and a region's. Each throws Refusal(malformed) if it cannot be done.
#pragma once

#include "fleet/fleet_plan.h"

namespace duelcast {

// A machine's stage and tally nodes stay in their cells, but hand over the logs that they lead.
void set_draining(FleetFile& file, const std::string& name, bool draining);
// Gives each of the region's edges a path of its own, which is its name, under a proxy's address.
void put_behind_proxy(FleetFile& file, std::string url, const std::string& region);
void remove_drained(FleetFile& file, const std::string& name);
// The nodes keep their names and ports, which is how an empty node takes a dead member's place. None drains.
// Gives what the operator must know of its edges' public addresses.
std::string replace_machine(FleetFile& file, const std::string& old, const FleetMachine& fresh);
// The same without its checks, and drained nodes stay so.
std::string move_machine(FleetFile& file, const std::string& old, const FleetMachine& fresh);
// The members that have another machine or address, by cell.
std::map<CellNumber, std::set<std::string>> moved_members(const FleetFile& before, const FleetFile& after);
// Cells of which most members are elsewhere in `after`. Empty newcomers would have no majority to copy from.
std::vector<CellNumber> cells_moved_away(const FleetFile& before, const FleetFile& after);
// Such as "edge" or "stage cell", if all of that kind are draining. So is "mixer in region eu", if that
// region takes new battles.
std::vector<std::string> roles_out_of_service(const FleetFile& file);
// An earlier command has marked all the members that move with those cells, and may have stopped them.
bool is_carried_already(const FleetFile& before, const FleetFile& after);
// Sets NodeEntry::carry for the members that move with those cells.
void mark_carried(const FleetFile& before, FleetFile& after);

}  // namespace duelcast
