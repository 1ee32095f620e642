#pragma once

#include <absl/container/flat_hash_map.h>

#include "contracts/messages/tally.h"

namespace duelcast {

// Finds the battles that outgrow a lane, so that their stages can spill them.
class Headroom {
 public:
  // For one battle in one lane.
  struct Limits {
    size_t ids = 0;
    size_t votes_per_s = 0;
  };

  // For a battle whose count has changed.
  std::optional<tally::Outgrown::Cause> judge(Time now, const Limits& limits, const Poll& poll, size_t ids) {
    if (ids >= limits.ids) return tally::Outgrown::Cause::room;
    if (ids < limits.votes_per_s / (1s / kSpan)) return std::nullopt;
    absl::erase_if(samples_, [&](const auto& entry) { return entry.second.first < now - 1s; });
    auto& [then, had] = samples_.try_emplace(poll, now, ids).first->second;
    if (now < then + kSpan) return std::nullopt;
    const double per_s = static_cast<double>(ids - std::min(ids, std::exchange(had, ids))) /
                         to_seconds(now - std::exchange(then, now));
    if (per_s < static_cast<double>(limits.votes_per_s)) return std::nullopt;
    return tally::Outgrown::Cause::rate;
  }

 private:
  static constexpr Duration kSpan = 100ms;

  // Only of large battles that take votes.
  absl::flat_hash_map<Poll, std::pair<Time, size_t>> samples_;
};

}  // namespace duelcast
