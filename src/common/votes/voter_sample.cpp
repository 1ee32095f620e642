#include "common/votes/voter_sample.h"

#include <algorithm>

namespace duelcast::calls {

// A voter who moves says goodbye to one edge just after it was heard at another.
void merge(std::vector<Voter>& sample, std::span<const Voter> more) {
  constexpr Stamp kMove = Duration(kPingEvery).count();
  sample.insert(sample.end(), more.begin(), more.end());
  std::ranges::sort(sample, {}, [](const Voter& voter) {
    return std::tuple(voter.rank, ~(voter.heard + (voter.left ? 0 : kMove)), voter.left);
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
