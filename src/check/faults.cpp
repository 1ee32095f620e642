#include "check/faults.h"

#include <algorithm>

namespace duelcast::check {

bool Scope::holds(const BattleId& battle) const {
  return all || std::ranges::count(stage_cells, battle.shard.cell) > 0 ||
         std::ranges::binary_search(nonces, battle.nonce);
}

bool Fault::took(uint32_t edge) const { return std::ranges::count(edges, edge) > 0; }

bool tally_is_out(const std::vector<Fault>& faults, WallMs at) {
  return std::ranges::any_of(faults, [at](const Fault& fault) {
    return fault.kind == Fault::Kind::tally && fault.from <= at && at < fault.until;
  });
}

}  // namespace duelcast::check
