#include "common/feeds/seats.h"

#include <algorithm>

#include "contracts/placement/homes.h"

namespace duelcast::seats {
namespace {

// The first two that this node does not know to be down. A region may have fewer, or none.
std::vector<NodeId> desks_in(const Homes::Region& region, const Node& node, Key key) {
  constexpr size_t kDesks = 2;
  std::vector<NodeId> desks;
  std::ranges::copy_if(region.with_role(Role::ingest), std::back_inserter(desks),
                       [&](NodeId id) { return node.healthy(id); });
  const size_t count = std::min(kDesks, desks.size());
  std::ranges::partial_sort(desks, desks.begin() + static_cast<ptrdiff_t>(count), {},
                            [key](NodeId id) { return mix64(key, static_cast<uint32_t>(id)); });
  desks.resize(count);
  return desks;
}

}  // namespace

std::vector<NodeId> all_desks_of(const Node& node, Key key) {
  std::vector<NodeId> desks;
  for (const Homes::Region& region : node.fleet().homes().regions())
    std::ranges::copy(desks_in(region, node, key), std::back_inserter(desks));
  return desks;
}

std::vector<NodeId> near_desks_of(const Node& node, Key key) {
  const Homes& homes = node.fleet().homes();
  std::vector<NodeId> desks = desks_in(homes.regions()[homes.region_of(node.id())], node, key);
  return desks.empty() ? all_desks_of(node, key) : desks;
}

}  // namespace duelcast::seats
