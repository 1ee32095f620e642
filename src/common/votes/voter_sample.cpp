#include "common/votes/voter_sample.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/hash.h"

namespace duelcast::calls {

uint32_t rank_of(const Grant& grant, const Battle& battle) {
  return static_cast<uint32_t>(mix64(grant.subject != 0 ? grant.subject : grant.token, battle.ballot.key));
}

void add_to_lowest(absl::btree_set<uint32_t>& ranks, uint32_t rank) {
  ranks.insert(rank);
  if (ranks.size() > kSampledVoters) ranks.erase(std::prev(ranks.end()));
}

bool is_whole(std::span<const Voter> sample) {
  return std::cmp_less(std::ranges::count(sample, false, &Voter::left), kSampledVoters);
}

void merge(std::vector<Voter>& sample, std::span<const Voter> more) {
  sample.insert(sample.end(), more.begin(), more.end());
  std::ranges::sort(sample, {}, [](const Voter& voter) {
    return std::tuple(
        voter.rank,
        kNever - recency(Time(Duration(std::min<Stamp>(voter.heard, INT64_MAX / 2))), voter.connected),
        voter.left);
  });
  sample.erase(std::ranges::unique(sample, {}, &Voter::rank).begin(), sample.end());
  size_t present = 0;
  size_t goodbyes = 0;
  std::vector<Voter> kept;
  for (const Voter& voter : sample) {
    if (present == kSampledVoters) break;
    if (++(voter.left ? goodbyes : present) <= kSampledVoters) kept.push_back(voter);
  }
  sample = std::move(kept);
}

size_t most_at_once(std::span<const Voter> voters, Duration linger) {
  // Rounding must not let a token meet its successor.
  constexpr Duration kRounding = 5ms;
  std::vector<std::pair<Duration, int>> changes;
  for (const Voter& voter : voters) {
    const Duration heard(std::min<Stamp>(voter.heard, INT64_MAX / 2));
    const Duration came = heard - 1ms * voter.stayed_ms;
    changes.emplace_back(came, 1);
    if (voter.connected) continue;
    changes.emplace_back(std::max(voter.left ? heard - kRounding : heard + linger, came + 1us), -1);
  }
  std::ranges::sort(changes);
  int present = 0;
  int most = 0;
  for (const auto& [when, change] : changes) most = std::max(most, present += change);
  return most;
}

Headcount Headcount::of_connected(std::span<const Voter> sample) {
  const size_t connected = std::ranges::count(sample, true, &Voter::connected);
  return {connected, connected, is_whole(sample) ? UINT32_MAX : sample.back().rank};
}

uint32_t Headcount::cautious() const { return scaled(static_cast<double>(within) - std::sqrt(within)); }

uint32_t Headcount::scaled(double count) const {
  const double all = count * UINT32_MAX / std::max(last_rank, 1U);
  return static_cast<uint32_t>(std::clamp<double>(all, static_cast<double>(seen), INT32_MAX));
}

}  // namespace duelcast::calls
