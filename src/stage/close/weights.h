#pragma once

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "stage/state/life_index.h"

namespace duelcast::stage {

// For how many voters each of a roster's entries stands. One that is singled out stands for itself, and one
// of a sample also for those whom its edge has not listed.
class Weights {
 public:
  Weights(const Roster& roster, const LifeIndex& lives) : roster_(roster) {
    if (roster.halvings > 0 || roster.common_sample(roster::kNoStamp) == 0) return;
    for (const auto& [key, entry] : roster.entries) {
      const Roster::Life& life = lives.at(key.second);
      if (life.sample == 0) continue;
      const auto [at, is_new] = stayers_.try_emplace(&life);
      Stayers& stayers = at->second;
      if (is_new) stayers.numbers = static_cast<double>(life.numbers.staying.size());
      if (entry.has(roster::Entry::kSingled)) {
        stayers.numbers -= staying(life, entry) + unlisted(entry);
      } else if (staying(life, entry) > 0) {
        ++stayers.listed;
      }
    }
  }

  double of(const Roster::Life& life, const roster::Entry& entry) const {
    if (life.sample <= roster_.halvings || entry.has(roster::Entry::kSingled)) return 1;
    const double usual = std::ldexp(1, life.sample - roster_.halvings);
    const auto found = stayers_.find(&life);
    if (found == stayers_.end() || staying(life, entry) == 0) return usual;
    // The numbers are exact, but one token can take many.
    return std::clamp(found->second.numbers / found->second.listed, 1.0, 2 * usual);
  }

 private:
  // Those of a life who have not left, and are not singled out.
  struct Stayers {
    double numbers = 0;
    double listed = 0;
  };

  static double staying(const Roster::Life& life, const roster::Entry& entry) {
    if (entry.visits.empty()) return entry.state != roster::Entry::State::left && entry.runs > 0 ? 1 : 0;
    return static_cast<double>(std::ranges::count_if(
        entry.visits, [&](const roster::Visit& visit) { return life.numbers.staying.has(visit.number); }));
  }

  // Its staying runs beyond those visits.
  static double unlisted(const roster::Entry& entry) {
    const auto stays = [](const roster::Visit& visit) {
      return visit.counted && visit.state != roster::Visit::State::left;
    };
    const int64_t runs = int64_t{entry.runs} - entry.cleared + entry.signed_off;
    return entry.visits.empty()
               ? 0
               : static_cast<double>(std::max<int64_t>(runs - std::ranges::count_if(entry.visits, stays), 0));
  }

  const Roster& roster_;
  absl::flat_hash_map<const Roster::Life*, Stayers> stayers_;
};

}  // namespace duelcast::stage
