#include "stage/state/early_bans.h"

#include "common/battles/rules.h"

namespace duelcast::stage {

void EarlyBans::add(const BattleId& battle, std::span<const uint64_t> people, WallMs now, Format format) {
  absl::erase_if(battles, [now](const auto& entry) { return entry.second.changed_ms + kKept / 1ms < now; });
  if (battles.size() >= kMostBattles && !battles.contains(battle))
    throw Refusal(Code::overloaded, "its shard holds the bans of too many battles that were never created");
  Entry& entry = battles[battle];
  entry.changed_ms = now;
  add_bans(entry.people, people, format);
}

std::vector<uint64_t> EarlyBans::take(const BattleId& battle) {
  auto entry = battles.extract(battle);
  return entry ? std::move(entry.mapped().people) : std::vector<uint64_t>();
}

std::optional<command::Legacy> EarlyBans::legacy_of(const BattleId& battle,
                                                    const command::Command& command) const {
  const auto* create = std::get_if<command::Create>(&command);
  const auto entry = battles.find(battle);
  if (create == nullptr || !create->next || entry == battles.end()) return std::nullopt;
  return command::Legacy{*create->next, entry->second.people};
}

}  // namespace duelcast::stage
