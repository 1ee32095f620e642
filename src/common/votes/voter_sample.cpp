#include "common/votes/voter_sample.h"

#include <algorithm>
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

}  // namespace duelcast::calls
