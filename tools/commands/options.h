// Options that several commands share.
#pragma once

#include "commands/commands.h"
#include "fleet/fleet_plan.h"

namespace duelcast {

// Where `duelcast up` keeps its cluster unless told otherwise, and so where the other commands look.
inline constexpr const char* kDefaultData = "duelcast-data";

// --fleet, which defaults to $DUELCAST_FLEET and then to the local cluster's file.
void add_fleet_option(CLI::App& command, std::filesystem::path& path);
// --edges, --relays and so on.
void add_shape_options(CLI::App& command, FleetShape& shape);
void add_wait_option(CLI::App& command, double& seconds);

}  // namespace duelcast
