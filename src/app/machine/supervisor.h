#pragma once

#include "app/machine/membership.h"

namespace duelcast {

// Runs the nodes that a fleet file puts on one machine. It restarts those that die, and as the file is edited
// it starts new ones, and drains those that have left or need a restart. Returns once all have drained after
// SIGTERM or SIGINT, and at once after a second signal.
void run_machine(const std::filesystem::path& fleet, const std::string& machine,
                 const std::filesystem::path& data);
// The same in a fleet that has [join], which keeps the file current and hears of the first signal. Throws
// Refusal if the fleet cannot take the machine.
void run_machine(const JoinOptions& options, const std::filesystem::path& data);

}  // namespace duelcast
