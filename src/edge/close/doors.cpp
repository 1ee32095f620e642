#include "edge/close/doors.h"

#include "base/hash.h"
#include "contracts/messages/basics.h"
#include "contracts/placement/homes.h"

namespace duelcast {
namespace {

constexpr Duration kTellEvery = 500ms;
constexpr Duration kShutFor = 2 * kTellEvery;
constexpr double kMany = 1.0 / 2;
constexpr double kMost = 2.0 / 3;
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
  std::vector<NodeId> edges = others();
  if (share_shut(edges, now) >= kMost) kept_out_ = now;
  if (now < told_ + kTellEvery) return;
  told_ = now;
  // One that drains is nobody's neighbour any more, but is sending its voters here.
  const Fleet& fleet = node_.fleet();
  std::ranges::copy_if(fleet.with_role(Role::edge), std::back_inserter(edges), [&](NodeId edge) {
    return fleet.find(edge)->draining && edge != node_.id() && !fleet.homes().is_abroad(edge, node_.id());
  });
  for (const NodeId edge : edges) {
    if (node_.healthy(edge)) node_.send(edge, DoorShut{});
  }
}

bool Doors::any_shut_since(Time when) const {
  return std::ranges::any_of(shut_, [when](const auto& said) { return when < said.second + kShutFor; });
}

absl::flat_hash_map<uint64_t, Time> Doors::open_since() const {
  absl::flat_hash_map<uint64_t, Time> doors;
  for (const NodeId edge : others()) {
    const auto said = shut_.find(edge);
    Time& since = doors.try_emplace(hash64(node_.fleet().find(edge)->url), kLongAgo).first->second;
    since = std::max(since, !node_.healthy(edge)  ? kNever
                            : said != shut_.end() ? said->second + kShutFor
                                                  : kLongAgo);
  }
  return doors;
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

bool Doors::many_shut_since(Time when) const {
  return any_shut_since(when) && share_shut(others(), when) >= kMany;
}

double Doors::share_shut(std::span<const NodeId> others, Time since) const {
  const auto takes_nobody = [&](NodeId edge) {
    const auto said = shut_.find(edge);
    return !node_.healthy(edge) || (said != shut_.end() && since < said->second + kShutFor);
  };
  return static_cast<double>(1 + std::ranges::count_if(others, takes_nobody)) /
         static_cast<double>(1 + others.size());
}

}  // namespace duelcast
