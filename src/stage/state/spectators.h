#pragma once

#include <absl/container/flat_hash_map.h>

#include "stage/state/roster.h"

namespace duelcast::stage {

// Follows the spectators of a roster's lost edges to their next ones.
class Spectators {
 public:
  Spectators(const Roster& roster, const std::predicate<const Roster::Life&> auto& is_lost) {
    const auto lives = std::views::values(roster.lives);
    for (const Roster::Life& life : lives) {
      if (!is_lost(life)) continue;
      for (const roster::Spectator& spectator : life.spectators) {
        if (!spectator.went) last_.try_emplace(spectator.visit);
      }
    }
    if (last_.empty()) return;
    for (const Roster::Life& life : lives) {
      for (const auto& [visit, came, went] : life.spectators) {
        const auto found = last_.find(visit);
        if (found != last_.end() && *came > found->second.came)
          found->second = {*came, went ? *went : *life.told};
      }
    }
  }

  // How many of a lost life's have not been seen elsewhere since. They may have signed in there.
  uint32_t stranded(const Roster::Life& life) const {
    const auto has_moved = [&](const roster::Spectator& spectator) {
      if (spectator.went) return false;
      const Stay& last = last_.at(spectator.visit);
      return last.came > *spectator.came + roster::kReportDelay && last.seen > *life.told;
    };
    const auto moved = static_cast<uint32_t>(std::ranges::count_if(life.spectators, has_moved));
    return life.summary.spectators - std::min(moved, life.summary.spectators);
  }

 private:
  struct Stay {
    roster::Stamp came = roster::kNoStamp;
    roster::Stamp seen = roster::kNoStamp;
  };

  // By visit.
  absl::flat_hash_map<uint64_t, Stay> last_;
};

}  // namespace duelcast::stage
