#include "stage/pulse.h"

#include <algorithm>

#include "node/homes.h"

namespace duelcast::stage {
namespace {

// However many battles are closing.
constexpr Duration kProbeGap = 10ms;
// So that one that fails is not missed.
constexpr size_t kEdgesProbed = 3;
constexpr LogId kEdges{};

}  // namespace

Pulse::Pulse(Node& node, Leaders& leaders) : node_(node), leaders_(leaders) {
  node.on<tally::Probed>([this](NodeId /*from*/, const tally::Probed& answer) {
    const auto found = targets_.find(answer.probe.lane);
    const Time asked{Duration(answer.probe.asked)};
    if (found != targets_.end() && asked <= found->second.asked)
      found->second.worked = std::max(found->second.worked, asked);
  });
}

Time Pulse::take(const Ballot& ballot) {
  Time worked = probe(kEdges);
  for (const LogId& lane : ballot.lanes) worked = std::min(worked, probe(lane));
  return worked;
}

bool Pulse::any_edge() const {
  return std::ranges::any_of(node_.fleet().with_role(Role::edge),
                             [this](NodeId edge) { return node_.healthy(edge); });
}

Time Pulse::probe(const LogId& lane) {
  Target& target = targets_[lane];
  if (node_.now() < target.asked + kProbeGap) return target.worked;
  target.asked = node_.now();
  for (const NodeId to : lane == kEdges ? some_edges() : std::vector{leaders_.leader(lane)}) {
    if (to != NodeId::none) node_.send(to, tally::Probe{lane, target.asked.time_since_epoch().count()});
  }
  return target.worked;
}

std::vector<NodeId> Pulse::some_edges() const {
  const Fleet& fleet = node_.fleet();
  const auto own = fleet.homes().machine_of(node_.id());
  for (size_t count = kEdgesProbed;; count *= 2) {
    std::vector<NodeId> edges =
        fleet.homes().apart(own, Role::edge, static_cast<uint32_t>(node_.id()), count);
    const bool all = edges.size() < count;
    std::erase_if(edges, [this](NodeId edge) { return !node_.healthy(edge); });
    edges.resize(std::min(edges.size(), kEdgesProbed));
    if (all || edges.size() == kEdgesProbed) return edges;
  }
}

}  // namespace duelcast::stage
