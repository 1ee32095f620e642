#include "delivery/placement.h"

#include <algorithm>

namespace duelcast::delivery {
namespace {

// A wider window spreads a dead node's work further, but gives every node more peers. A dead edge's viewers
// come all at once, and cost a handshake each.
constexpr size_t kEdgeWindow = 8;
constexpr size_t kWindow = 4;
constexpr size_t kDirectEdges = 2;
constexpr size_t kWideEdges = 8;
constexpr size_t kRelayChoices = 2;
constexpr size_t kHomeMixers = 2;
constexpr size_t kSpillMixers = kMostChoices - kRelayChoices - kWindow;

uint64_t key_of(const BattleId& battle) { return mix64(battle.nonce, std::bit_cast<uint64_t>(battle.shard)); }

}  // namespace

std::vector<NodeId> rank_for(const Fleet& fleet, Role role, const BattleId& battle, size_t count) {
  return fleet.ring(role).near(place_of(battle), role == Role::edge ? kEdgeWindow : kWindow, key_of(battle),
                               count);
}

std::vector<NodeId> upstream_choices(const Fleet& fleet, const Member& self, const Rendition& rendition,
                                     size_t width) {
  const uint64_t key = mix64(key_of(rendition.battle), rendition.layout.number() + 1);
  std::vector<NodeId> choices;
  const auto add = [&](const std::vector<NodeId>& nodes) {
    for (const NodeId id : nodes) {
      if (std::ranges::count(choices, id) == 0) choices.push_back(id);
    }
  };
  if (self.role == Role::edge &&
      (width >= kWideEdges ||
       std::ranges::count(rank_for(fleet, Role::edge, rendition.battle, kDirectEdges), self.id()) == 0)) {
    add(fleet.ring(Role::relay)
            .near(fleet.ring(Role::edge).place_of(self.id()), kWindow, key, kRelayChoices));
  }
  add(rank_for(fleet, Role::mixer, rendition.battle, kHomeMixers));
  add(fleet.ring(Role::mixer).near(place_of(rendition.battle), kWindow, key, kWindow));
  add(fleet.ring(Role::mixer).rank(key, kSpillMixers));
  return choices;
}

}  // namespace duelcast::delivery
