#pragma once

#include <absl/container/flat_hash_map.h>

#include "stage/state/roster.h"

namespace duelcast::stage {

// Finds each entry's life in a walk through a roster, several times faster than the tree of lives does.
class LifeIndex {
 public:
  explicit LifeIndex(const Roster& roster) : lives_(roster.lives.size()) {
    for (const auto& [id, life] : roster.lives) lives_.emplace(id, &life);
  }

  const Roster::Life& at(uint64_t id) const { return *lives_.at(id); }

 private:
  absl::flat_hash_map<uint64_t, const Roster::Life*> lives_;
};

}  // namespace duelcast::stage
