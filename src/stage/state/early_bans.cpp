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

}  // namespace

// `now` is one leader's clock, which may be days off. So an entry lapses only to make room, and where room is
// getting short, a new one is never among the older half.
void EarlyBans::add(const BattleId& battle, std::span<const uint64_t> people, WallMs now, Format format) {
  if (format >= 10 && battles.size() > kMostBattles / 2) now = std::max(now, median_change(battles));
  const auto is_old = [now](const auto& entry) { return entry.second.changed_ms + kKept / 1ms < now; };
  if (format < 10) {
    absl::erase_if(battles, is_old);
  } else if (battles.size() >= kMostBattles && !battles.contains(battle)) {
    const auto oldest =
        std::ranges::min_element(battles, {}, [](const auto& entry) { return entry.second.changed_ms; });
    if (is_old(*oldest)) battles.erase(oldest);
  }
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
