#include "common/feeds/seats.h"

#include <algorithm>

namespace duelcast::seats {

std::vector<NodeId> desks_of(const Node& node, Key key) {
  constexpr size_t kDesks = 2;
  std::vector<NodeId> desks;
  std::ranges::copy_if(node.fleet().with_role(Role::ingest), std::back_inserter(desks),
                       [&](NodeId id) { return node.healthy(id); });
  const size_t count = std::min(kDesks, desks.size());
  std::ranges::partial_sort(desks, desks.begin() + static_cast<ptrdiff_t>(count), {},
                            [key](NodeId id) { return mix64(key, static_cast<uint32_t>(id)); });
  desks.resize(count);
  return desks;
}

}  // namespace duelcast::seats
