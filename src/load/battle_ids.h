#pragma once

#include "base/hash.h"
#include "load/plan.h"
#include "server/fleet_file.h"

namespace duelcast::load {

// Tells a run's battles and votes from those of earlier runs on the same fleet.
inline uint64_t run_key(const Scenario& scenario, std::optional<WallMs> start_ms) {
  return mix64(scenario.seed, start_ms.value_or(0));
}

inline uint64_t nonce_of(uint64_t key, BattleNumber battle) { return mix64(key, battle); }

// Every process of a run derives the same battle IDs, spread over all shards as minted ones are.
class BattleIds {
 public:
  BattleIds(const FleetFile& fleet, uint64_t key) : key_(key) {
    for (const Cell& cell : fleet.cells) {
      if (cell.role != Role::stage || cell.draining) continue;
      for (LogNumber log = 0; log < cell.logs; ++log) shards_.push_back({0, cell.number, log});
    }
    if (shards_.empty()) throw Refusal(Code::malformed, "the fleet has no stage cell that takes battles");
  }

  void learn(CellNumber cell, Epoch epoch) {
    for (LogId& shard : shards_) {
      if (shard.cell == cell) shard.epoch = epoch;
    }
  }
  bool complete() const { return std::ranges::find(shards_, 0, &LogId::epoch) == shards_.end(); }

  BattleId of(BattleNumber battle) const { return battle_id_in(shards_, nonce_of(key_, battle)); }

 private:
  uint64_t key_;
  std::vector<LogId> shards_;
};

}  // namespace duelcast::load
