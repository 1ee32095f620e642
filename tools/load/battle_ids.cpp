#include "load/battle_ids.h"

#include "contracts/placement/homes.h"

namespace duelcast::load {

BattleIds::BattleIds(const Fleet& fleet, const std::vector<PlannedBattle>& plan, uint64_t key,
                     const std::map<CellNumber, Epoch>& epochs)
    : key_(key), ids_(plan.size()) {
  const Homes& homes = fleet.homes();
  for (BattleNumber first = 0; first < plan.size() && plan[first].rank == first + 1; ++first) {
    const Region region = plan[first].region;
    const MachineNumber home = homes.home_of(mix64(key, first), region);
    for (std::optional<BattleNumber> battle = first; battle; battle = plan[*battle].next) {
      const uint64_t nonce = battle == first ? mix64(key, first) : homes.nonce_at(home, mix64(key, *battle));
      ids_[*battle] = {homes.shard_for(nonce, region), nonce};
      ids_[*battle].shard.epoch = epochs.at(ids_[*battle].shard.cell);
    }
  }
}

std::vector<uint64_t> nonces_of(const std::vector<BattleId>& ids) {
  std::vector<uint64_t> nonces(ids.size());
  std::ranges::transform(ids, nonces.begin(), &BattleId::nonce);
  return nonces;
}

}  // namespace duelcast::load
