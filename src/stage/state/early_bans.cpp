#include "stage/state/early_bans.h"

#include "common/battles/rules.h"

namespace duelcast::stage {

void EarlyBans::add(const BattleId& battle, std::span<const uint64_t> people, WallMs now) {
  absl::erase_if(battles, [now](const auto& entry) { return entry.second.changed_ms + kKept / 1ms < now; });
  if (battles.size() >= kMostBattles && !battles.contains(battle))
    throw Refusal(Code::overloaded, "its shard holds the bans of too many battles that were never created");
  Entry& entry = battles[battle];
  entry.changed_ms = now;
  add_bans(entry.people, people);
}

std::vector<uint64_t> EarlyBans::take(const BattleId& battle) {
  auto entry = battles.extract(battle);
  return entry ? std::move(entry.mapped().people) : std::vector<uint64_t>();
}

}  // namespace duelcast::stage
