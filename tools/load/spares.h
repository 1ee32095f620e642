// Rented machines differ, and some never get the cores that they show. A run can do without the slowest.
#pragma once

#include "load/test_fleet.h"

namespace duelcast::load {

// A player among these passes that job to the last of the machines that stay.
void leave_out(TestFleet& fleet, const std::vector<std::string>& names);

// Every machine calls this with its own `index`, and the first waits on `port`. They time their cores at the
// same moment, and each gets the names of the `count` slowest. Those that never call are among them. Throws
// if they cannot meet.
std::vector<std::string> slowest_machines(const TestFleet& fleet, size_t count, size_t index, uint16_t port,
                                          Duration patience);

}  // namespace duelcast::load
