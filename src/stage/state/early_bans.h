#pragma once

#include <absl/container/btree_map.h>

#include "contracts/messages/commands.h"

namespace duelcast::stage {

// The bans of battles that have been named as the next, and not created yet.
struct EarlyBans {
  // At least this long, which is longer than any battle, whose next is mostly created at its end.
  static constexpr Duration kKept = 48h;
  static constexpr size_t kMostBattles = 4096;

  struct Entry {
    std::vector<uint64_t> people;
    WallMs changed_ms = 0;
  };

  // Both throw Refusal if there is no room.
  void add(const BattleId& battle, std::span<const uint64_t> people, WallMs now, Format format);
  void require_room(const BattleId& battle, WallMs now) const;
  std::vector<uint64_t> take(const BattleId& battle);
  // As stage::legacy_of, for a battle that does not exist yet.
  std::optional<command::Legacy> legacy_of(const BattleId& battle, const command::Command& command) const;

  absl::btree_map<BattleId, Entry> battles;
};

}  // namespace duelcast::stage
