#include "runtime/node/mixing_threads.h"

#include "contracts/placement/homes.h"

namespace duelcast {

size_t mixing_threads(Node& node) {
  if (node.settings().mixer_threads != kShareOfCores) return node.settings().mixer_threads;
  const size_t cores = node.world().cores();
  if (cores == SIZE_MAX || node.fleet().find(node.id()) == nullptr) return 1;
  const Homes& homes = node.fleet().homes();
  const Homes::Site& machine = homes.machines()[homes.machine_of(node.id())];
  size_t others = 0;
  for (const Role role : kAllRoles) others += role == Role::mixer ? 0 : machine.with_role(role).size();
  return share_of_cores(cores, machine.with_role(Role::mixer).size(), others);
}

}  // namespace duelcast
