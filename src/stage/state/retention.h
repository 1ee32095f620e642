// Which of a shard's stored results are gone. Only the log says so. A member's own rows and their ages decide
// nothing: it gives and copies no row that is dropped here, and deletes it only to free the space.
#pragma once

#include <absl/container/btree_map.h>

#include "contracts/model/battle.h"

namespace duelcast::stage {

struct Retention {
  struct LateTake {
    BattleId battle;
    WallMs taken_ms = 0;
  };
  // Beyond this many, the oldest battle's result is kept no longer than its neighbours.
  static constexpr size_t kMostTakenLate = 100'000;

  // The results up to this sequence are dropped, apart from those that are still to be posted, and these:
  uint64_t dropped = 0;
  // By serial, the finals that the platform took after they had left the memory. Their time starts anew.
  absl::btree_map<uint64_t, LateTake> taken_late;
  // Rises whenever a result stops being such an exception, so that the stores look for it.
  uint64_t releases = 0;
  // The serials under which such exceptions stand, where they are not the results' own. See step::PostAgain.
  absl::btree_map<BattleId, uint64_t> renumbered;
  // The results up to this sequence are from before format 9, when only a row's date told of a late take.
  // That date may be lost, so they are all kept from the first step::DropThrough. 0 until then.
  uint64_t inherited = 0;
  WallMs inherited_ms = 0;

  void take_late(uint64_t serial, const LateTake& take) {
    taken_late[serial] = take;
    if (taken_late.size() <= kMostTakenLate) return;
    taken_late.erase(taken_late.begin());
    ++releases;
  }
  bool any_taken_before(WallMs time) const {
    return std::ranges::any_of(taken_late, [time](const auto& late) { return late.second.taken_ms < time; });
  }
  void drop(uint64_t sequence, WallMs taken_before) {
    dropped = std::max(dropped, sequence);
    releases +=
        absl::erase_if(taken_late, [=](const auto& late) { return late.second.taken_ms < taken_before; });
  }
};

}  // namespace duelcast::stage
