#pragma once

#include <map>

#include "base/hash.h"
#include "fleet/fleet_file.h"
#include "load/plan.h"

namespace duelcast::load {

// Every process of a run derives the same battle IDs, placed as minted ones are: a battle that follows
// another has the same home.
class BattleIds {
 public:
  // `key` tells the run's battles and votes from those of others. `epochs` are the stage cells'.
  BattleIds(const Fleet& fleet, const std::vector<PlannedBattle>& plan, uint64_t key,
            const std::map<CellNumber, Epoch>& epochs);

  uint64_t key() const { return key_; }
  const BattleId& of(BattleNumber battle) const { return ids_[battle]; }
  // By battle.
  const std::vector<BattleId>& all() const { return ids_; }

 private:
  uint64_t key_;
  std::vector<BattleId> ids_;
};

// That of a run on nodes that have held no other.
inline uint64_t first_key(const Scenario& scenario) { return mix64(scenario.seed, 0); }

std::vector<uint64_t> nonces_of(const std::vector<BattleId>& ids);

}  // namespace duelcast::load
