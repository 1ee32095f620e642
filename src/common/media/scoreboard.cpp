#include "common/media/scoreboard.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

namespace duelcast {
namespace {

constexpr uint64_t kDoublings = 30;

std::string result_text(const CutHeader& header, const std::function<std::string(HostNumber)>& name_of_host) {
  if (header.has(CutHeader::kLost)) return "No result: votes were lost";
  const auto best = std::ranges::max_element(header.counts);
  if (best == header.counts.end() || std::ranges::count(header.counts, *best) > 1) return "Result: a tie";
  return "Winner: " + name_of_host(best - header.counts.begin());
}

}  // namespace

int bar_length(uint64_t points, int full) {
  const uint64_t value = std::min<uint64_t>(points, (1ULL << kDoublings) - 1) + 1;
  // log2 in 256ths, linear between powers of two: floating point might differ between machines.
  const uint64_t whole = std::bit_width(value) - 1;
  const uint64_t log = whole * 256 + ((value * 256) >> whole) - 256;
  return static_cast<int>(log * full / (kDoublings * 256));
}

std::string points_text(uint64_t points) {
  return points < 1000 ? std::to_string(points)
                       : fmt::format("{},{:03}", points_text(points / 1000), points % 1000);
}

std::string status_text(const Media& media, const CutHeader& header,
                        const std::function<std::string(HostNumber)>& name_of_host) {
  if (header.phase >= Phase::result) return result_text(header, name_of_host);
  const uint64_t seconds = (header.countdown * media.segment_ms + 999) / 1000;
  const std::string status =
      header.phase == Phase::voting ? fmt::format("{}:{:02}", seconds / 60, seconds % 60) : "Counting";
  if (header.has(CutHeader::kClockStopped)) return status + " (clock stopped)";
  return header.has(CutHeader::kStale) ? status + " (votes delayed)" : status;
}

}  // namespace duelcast
