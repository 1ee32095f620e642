#pragma once

#include <absl/container/flat_hash_map.h>

#include "contracts/messages/spectators.h"
#include "stage/state/roster.h"

namespace duelcast::stage {

// Follows a roster's spectators from edge to edge.
class Spectators {
 public:
  explicit Spectators(const Roster& roster) : roster_(roster) {
    for (const auto& [number, life] : roster.lives) {
      for (const roster::Visit& visit : listed_by(number)) {
        roster::Stamp& seen = seen_.try_emplace(visit.id, *life.told).first->second;
        seen = std::max(seen, *life.told);
      }
    }
  }

  // How many of a lost life's no other edge has reported since. They may have signed in there.
  uint32_t stranded(uint64_t number) const {
    const Roster::Life& life = roster_.lives.at(number);
    const auto moved = static_cast<uint32_t>(std::ranges::count_if(
        listed_by(number), [&](const roster::Visit& visit) { return seen_.at(visit.id) > life.lapses(); }));
    return life.summary.spectators - std::min(moved, life.summary.spectators);
  }

 private:
  std::span<const roster::Visit> listed_by(uint64_t life) const {
    const auto found = roster_.entries.find({roster::kSpectators, life});
    if (found == roster_.entries.end()) return {};
    return found->second.visits;
  }

  const Roster& roster_;
  // By visit: the last report that had it.
  absl::flat_hash_map<uint64_t, roster::Stamp> seen_;
};

}  // namespace duelcast::stage
