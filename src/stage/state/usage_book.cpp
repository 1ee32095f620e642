#include "stage/state/usage_book.h"

namespace duelcast::stage {
namespace {

constexpr Duration kPeakBlock = 5s;
// A report that is later than this still counts, but without the other edges' viewers for the peak.
constexpr Duration kViewingsKept = 60s;

// A viewer who moves can be sent a few pictures by both edges, which would swell a mean.
uint64_t median_of(const Viewings& viewings, Index from, size_t length) {
  std::vector<uint64_t> block(length);
  for (size_t step = 0; step < length; ++step) block[step] = viewings.at(from + step);
  const auto middle = block.begin() + static_cast<ptrdiff_t>(length / 2);
  std::ranges::nth_element(block, middle);
  return *middle;
}

}  // namespace

void UsageBook::take(const Used& report, Battle& battle) {
  uint64_t& newest = taken[report.life];
  if (report.number <= newest) return;
  newest = report.number;
  Usage& usage = battle.usage;
  usage.viewer_ms += report.usage.viewer_ms;
  usage.bytes += report.usage.bytes;

  const Viewings& more = report.viewings;
  for (Index index = more.first; index < more.end(); ++index) recent.add(index, more.at(index));
  const Duration period = battle.spec.media.segment();
  const size_t length = (kPeakBlock + period - 1us) / period;
  usage.peak_viewers = std::max<uint64_t>(usage.peak_viewers, 1);
  for (Index from = more.first - more.first % length; from < more.end(); from += length)
    usage.peak_viewers = std::max(usage.peak_viewers, median_of(recent, from, length));
  recent.keep_newest(kViewingsKept / period);
}

}  // namespace duelcast::stage
