#pragma once

#include <span>
#include <vector>

#include "base/hash.h"
#include "model/ids.h"

namespace duelcast {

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

}  // namespace duelcast
