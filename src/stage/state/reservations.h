#pragma once

#include "stage/state/early_bans.h"

namespace duelcast::stage {

// The IDs that have been named as a next, and not created yet. See command::Reserve.
struct Reservations {
  // Beyond this many, the oldest lapses early.
  static constexpr size_t kMost = 4096;

  void add(const BattleId& battle, WallMs now) {
    ends_ms[battle] = now + EarlyBans::kKept / 1ms;
    if (ends_ms.size() > kMost)
      ends_ms.erase(std::ranges::min_element(ends_ms, {}, [](const auto& entry) { return entry.second; }));
  }
  bool holds(const BattleId& battle, WallMs now) const {
    const auto found = ends_ms.find(battle);
    return found != ends_ms.end() && now < found->second;
  }
  size_t count(WallMs now) const {
    return std::ranges::count_if(ends_ms, [now](const auto& entry) { return now < entry.second; });
  }

  absl::btree_map<BattleId, WallMs> ends_ms;
};

}  // namespace duelcast::stage
