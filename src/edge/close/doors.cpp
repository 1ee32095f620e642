#include "edge/close/doors.h"

#include "contracts/messages/basics.h"
#include "contracts/placement/homes.h"

namespace duelcast {
namespace {

constexpr Duration kTellEvery = 500ms;
constexpr Duration kShutFor = 2 * kTellEvery;
// For so long after an outage, an edge is no worse than one that is still cut off.
constexpr Duration kComingBack = 500ms;

// The sender's door is turning clients away.
struct DoorShut {
  static constexpr uint16_t kType = 246 | kNotice;
  static constexpr Format kSince = 11;
};

}  // namespace

Doors::Doors(Node& node) : node_(node) {
  node.on<DoorShut>([this](NodeId from, DoorShut) { shut_[from] = node_.now(); });
}

void Doors::turned_away() {
  const Time now = node_.now();
  if (std::exchange(turned_away_, now) == now || !node_.hearing().heard_again(now - kComingBack)) return;
  shut_at_ = now;
  const std::vector<NodeId> edges = others();
  const bool all_tell = node_.format() >= DoorShut::kSince;
  if (!all_tell || most_are_shut(edges)) kept_out_ = now;
  if (!all_tell || now < told_ + kTellEvery) return;
  told_ = now;
  for (const NodeId edge : edges) {
    if (node_.healthy(edge)) node_.send(edge, DoorShut{});
  }
}

bool Doors::any_shut_since(Time when) const {
  return std::ranges::any_of(shut_, [when](const auto& said) { return said.second + kShutFor > when; });
}

std::vector<NodeId> Doors::others() const {
  const Homes& homes = node_.fleet().homes();
  const MachineNumber own = homes.machine_of(node_.id());
  std::vector<NodeId> edges;
  for (const MachineNumber machine : homes.around(own, Role::edge, 0, 1 + Homes::kNeighbours))
    std::ranges::remove_copy(homes.machines()[machine].with_role(Role::edge), std::back_inserter(edges),
                             node_.id());
  return edges;
}

bool Doors::most_are_shut(std::span<const NodeId> others) const {
  const auto takes_nobody = [this](NodeId edge) {
    const auto said = shut_.find(edge);
    return !node_.healthy(edge) || (said != shut_.end() && node_.now() < said->second + kShutFor);
  };
  return 3 * (1 + std::ranges::count_if(others, takes_nobody)) >= 2 * (1 + std::ssize(others));
}

}  // namespace duelcast
