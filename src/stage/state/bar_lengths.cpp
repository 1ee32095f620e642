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

void grow_bars(std::vector<uint8_t>& bars, std::span<const uint64_t> counts, std::span<const Team> teams,
               uint8_t elapsed) {
  bars.resize(counts.size());
  std::vector<uint64_t> totals(counts.size());
  for (size_t host = 0; host < totals.size(); ++host) totals[host] = total_of(counts, side_of(host, teams));
  const auto first = std::ranges::max_element(totals);
  const HostSet leaders = side_of(first - totals.begin(), teams);
  uint64_t second = 0;
  for (size_t host = 0; host < totals.size(); ++host)
    second = std::max(second, has_host(leaders, host) ? 0 : totals[host]);
  // The margin's part comes with time too, or the very first vote would use it up.
  const uint64_t longest =
      kAtFirst + (kByTime + share_of(kByMargin, *first - second, *first)) * elapsed / 255;
  for (size_t host = 0; host < totals.size(); ++host)
    bars[host] = std::max<uint64_t>(bars[host], share_of(longest, totals[host], *first));
  for (size_t host = 0; host < totals.size(); ++host) {
    for (size_t other = 0; other < totals.size(); ++other) {
      if (totals[other] <= totals[host]) bars[host] = std::max(bars[host], bars[other]);
    }
  }
}

}  // namespace duelcast::stage
