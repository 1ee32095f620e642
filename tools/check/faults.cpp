#include "check/faults.h"

#include <algorithm>

namespace duelcast::check {

bool Scope::holds(const BattleId& battle) const {
  return all || std::ranges::count(stage_cells, battle.shard.cell) > 0 ||
         std::ranges::binary_search(nonces, battle.nonce);
}

Duration Vantage::way_back_limit(Duration interruption) const {
  return 2s + 5ms * round_trip_ms + 2ms * sides.round_trip_ms + interruption / (low_rung ? 3 : 10);
}

bool Fault::reaches(Sides sides) const {
  if (kind == Kind::parted && !sides.abroad()) return false;
  return !region || region == sides.viewer || region == sides.battle;
}

bool Fault::befell(uint32_t edge) const { return std::ranges::count(edges, edge) > 0; }

bool tally_is_out(const std::vector<Fault>& faults, const BattleId& battle, WallMs at) {
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return fault.kind == Fault::Kind::tally && fault.from <= at && at < fault.until &&
           fault.battles.holds(battle);
  });
}

WallMs timed_from(const std::vector<Fault>& faults, const BattleId& battle, WallMs from, WallMs until,
                  const Vantage& vantage) {
  for (const Fault& fault : faults) {
    const bool left_out = fault.is_outage() || fault.kind == Fault::Kind::lag;
    if (!left_out || fault.from > until || !fault.reaches(vantage.sides)) continue;
    const bool rejoined = fault.kind == Fault::Kind::parted && fault.until != kStillOpen;
    const WallMs end = fault.until + to_ms(rejoined ? vantage.way_back_limit(between(fault.from, fault.until))
                                                    : kAfterFault);
    if (from <= end && fault.battles.holds(battle)) from = end + 1;
  }
  return from;
}

}  // namespace duelcast::check
