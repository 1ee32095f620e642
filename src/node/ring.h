// The nodes of one role, evenly spaced round a circle. Battles have places on the same circle, and each node
// works with those that are near it. So a node has as few peers in a large fleet as in a small one.
#pragma once

#include <span>
#include <vector>

#include "base/hash.h"
#include "model/ids.h"

namespace duelcast {

// A hash of the node's name, so it survives edits of the fleet file. Never 0.
enum class NodeId : uint32_t { none = 0 };

// From 0 up to, but without, 1.
using Place = double;

constexpr Place place_of_nonce(uint64_t nonce) {
  return static_cast<double>(mix64(nonce, 1) >> 11U) * 0x1p-53;
}
constexpr Place place_of(const BattleId& battle) { return place_of_nonce(battle.nonce); }

// The ID with this nonce. `shards` share the circle in their order, so neighbours use the same few stages.
inline BattleId battle_id_in(std::span<const LogId> shards, uint64_t nonce) {
  return {shards[static_cast<size_t>(place_of_nonce(nonce) * static_cast<double>(shards.size()))], nonce};
}

class Ring {
 public:
  // Draining nodes have no place, and come last in every answer.
  void add(NodeId node, bool draining);

  size_t size() const { return serving_.size(); }
  // Of a draining or unknown node, the place of the next one round.
  Place place_of(NodeId node) const;
  // The first `count` choices for `key`. The `window` nodes around `place` come first, by rendezvous hashing,
  // so that they share its work and a dead one's. The others follow by distance.
  std::vector<NodeId> near(Place place, size_t window, uint64_t key, size_t count) const;
  // The same with all nodes in the window.
  std::vector<NodeId> rank(uint64_t key, size_t count) const { return near(0, size(), key, count); }

 private:
  // By ID, so a new node moves the others by less than one place.
  std::vector<NodeId> serving_;
  std::vector<NodeId> draining_;
};

}  // namespace duelcast
