#include "check/faults.h"

#include <algorithm>

namespace duelcast::check {

bool Scope::holds(const BattleId& battle) const {
  return all || std::ranges::count(stage_cells, battle.shard.cell) > 0 ||
         std::ranges::binary_search(nonces, battle.nonce);
}

bool Fault::befell(uint32_t edge) const { return std::ranges::count(edges, edge) > 0; }

bool tally_is_out(const std::vector<Fault>& faults, const BattleId& battle, WallMs at) {
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return fault.kind == Fault::Kind::tally && fault.from <= at && at < fault.until &&
           fault.battles.holds(battle);
  });
}

WallMs timed_from(const std::vector<Fault>& faults, const BattleId& battle, WallMs from, WallMs until) {
  for (const Fault& fault : faults) {
    const bool left_out = fault.is_outage() || fault.kind == Fault::Kind::lag;
    if (left_out && fault.overlaps(from, until) && fault.battles.holds(battle)) {
      from = fault.until + to_ms(kAfterFault) + 1;
    }
  }
  return from;
}

}  // namespace duelcast::check
