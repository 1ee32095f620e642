#include "delivery/placement.h"

#include <algorithm>

#include "base/hash.h"

namespace duelcast::delivery {
namespace {

constexpr size_t kDirectEdges = 2;
constexpr size_t kWideEdges = 8;
constexpr size_t kRelayChoices = 2;
constexpr size_t kHomeMixers = 2;
constexpr size_t kSpillMixers = kMostChoices - kRelayChoices - kHomeMixers;
// About how many edges one relay sends one rendition to.
constexpr size_t kRelayFanOut = 64;

uint64_t key_of(const BattleId& battle) { return mix64(battle.nonce, std::bit_cast<uint64_t>(battle.shard)); }

}  // namespace

std::vector<NodeId> rank_for(const Fleet& fleet, Role role, const BattleId& battle, size_t count) {
  return fleet.rank(role, key_of(battle), count);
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
    const size_t groups = 1 + fleet.with_role(Role::edge).size() / kRelayFanOut;
    add(fleet.rank(Role::relay, mix64(key, static_cast<uint32_t>(self.id()) % groups), kRelayChoices));
  }
  add(rank_for(fleet, Role::mixer, rendition.battle, kHomeMixers));
  add(fleet.rank(Role::mixer, key, kSpillMixers));
  return choices;
}

}  // namespace duelcast::delivery
