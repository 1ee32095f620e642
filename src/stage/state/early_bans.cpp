#include "stage/state/early_bans.h"

#include "common/battles/rules.h"

namespace duelcast::stage {
namespace {

WallMs median_change(const absl::btree_map<BattleId, EarlyBans::Entry>& battles) {
  std::vector<WallMs> times;
  for (const auto& [id, entry] : battles) times.push_back(entry.changed_ms);
  const auto middle = times.begin() + std::ssize(times) / 2;
  std::ranges::nth_element(times, middle);
  return *middle;
}

bool is_old(const EarlyBans::Entry& entry, WallMs now) {
  return entry.changed_ms + EarlyBans::kKept / 1ms < now;
}

auto oldest_of(auto& battles) {
  return std::ranges::min_element(battles, {}, [](const auto& entry) { return entry.second.changed_ms; });
}

}  // namespace

void EarlyBans::require_room(const BattleId& battle, WallMs now) const {
  if (battles.size() >= kMostBattles && !battles.contains(battle) && !is_old(oldest_of(battles)->second, now))
    throw Refusal(Code::overloaded, "its shard holds the bans of too many battles that were never created");
}

// `now` is one leader's clock, which may be days off. So an entry lapses only to make room, and where room is
// getting short, a new one is never among the older half.
void EarlyBans::add(const BattleId& battle, std::span<const uint64_t> people, WallMs now, Format format) {
  if (format >= 10 && battles.size() > kMostBattles / 2) now = std::max(now, median_change(battles));
  if (format < 10) absl::erase_if(battles, [now](const auto& entry) { return is_old(entry.second, now); });
  require_room(battle, now);
  if (battles.size() >= kMostBattles && !battles.contains(battle)) battles.erase(oldest_of(battles));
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
