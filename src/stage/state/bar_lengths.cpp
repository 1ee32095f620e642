#include "stage/state/bar_lengths.h"

namespace duelcast::stage {
namespace {

// The parts of the leader's bar.
constexpr uint64_t kAtFirst = 75;
constexpr uint64_t kByTime = 100;
constexpr uint64_t kByMargin = 80;

uint64_t share_of(uint64_t length, uint64_t part, uint64_t whole) {
  return whole == 0 ? 0 : static_cast<uint64_t>(__uint128_t{length} * part / whole);
}

}  // namespace

void grow_bars(std::vector<uint8_t>& bars, const Ranking& ranking, uint8_t elapsed) {
  const std::vector<uint64_t>& totals = ranking.totals;
  bars.resize(totals.size());
  // The margin's part comes with time too, or the very first vote would use it up.
  const uint64_t longest =
      kAtFirst + (kByTime + share_of(kByMargin, ranking.margin(), ranking.first)) * elapsed / 255;
  for (size_t host = 0; host < totals.size(); ++host) {
    // A host who was removed can have more points than the leader.
    const uint64_t points = std::min(totals[host], ranking.first);
    bars[host] = std::max<uint64_t>(bars[host], share_of(longest, points, ranking.first));
  }
  for (size_t host = 0; host < totals.size(); ++host) {
    for (size_t other = 0; other < totals.size(); ++other) {
      if (totals[other] <= totals[host]) bars[host] = std::max(bars[host], bars[other]);
    }
  }
}

}  // namespace duelcast::stage
