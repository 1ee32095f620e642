// The name and the address of a machine that was not told them.
#pragma once

#include "fleet/joining/calls.h"

namespace duelcast {

// The listed one if the machine has that, or else the one that leads to the fleet. Empty if none does. The
// sockets only ask the kernel, and send nothing.
std::string own_address(const joining::Edition& edition, const std::string& name,
                        const std::vector<std::string>& seeds);

// The host name, unless the plan calls this machine by its address, or by a longer or shorter form of that
// name.
std::string own_name(const joining::Edition& edition, const std::string& host_name);

// The IP address of a public name that is of the kind of `own`, or else any. Empty if it has none.
std::string public_address_of(const std::string& name, const std::string& own);

}  // namespace duelcast
