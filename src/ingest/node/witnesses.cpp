#include "ingest/node/witnesses.h"

#include <set>

#include "contracts/placement/homes.h"

namespace duelcast::ingest {

std::vector<NodeId> witnesses(const Node& node, Role role) {
  constexpr size_t kWitnesses = 3;
  const Homes& homes = node.fleet().homes();
  const std::span<const NodeId> all = homes.regions()[homes.region_of(node.id())].with_role(role);
  std::vector<NodeId> chosen;
  std::set<MachineNumber> machines;
  for (size_t step = 0; step < all.size() && chosen.size() < kWitnesses; ++step) {
    const NodeId peer = all[(static_cast<size_t>(node.id()) + step) % all.size()];
    if (peer == node.id() || !node.healthy(peer) || node.fleet().find(peer)->draining) continue;
    if (machines.contains(homes.machine_of(peer))) continue;
    machines.insert(homes.machine_of(peer));
    chosen.push_back(peer);
  }
  return chosen;
}

}  // namespace duelcast::ingest
