#include "common/clocks/clock_vote.h"

#include <algorithm>
#include <span>

namespace duelcast {

TimeBounds vote_on_time(std::vector<ClockVoice> clocks) {
  const auto best = [](std::span<const ClockVoice> some) {
    return std::ranges::max(some, {}, &ClockVoice::record).record;
  };
  std::ranges::sort(clocks, {}, &ClockVoice::ms);
  const bool any_synchronized = best(clocks) == ClockRecord::synchronized;
  for (auto first = clocks.begin(); first != clocks.end(); ++first) {
    const std::span camp(
        first, std::ranges::upper_bound(clocks, first->ms + TimeBounds::kAgreeMs, {}, &ClockVoice::ms));
    if (2 * camp.size() > clocks.size() && (!any_synchronized || best(camp) == ClockRecord::synchronized))
      return camp[camp.size() / 2].ms;
  }
  const ClockRecord least = std::min(best(clocks), ClockRecord::checked);
  std::erase_if(clocks, [least](const ClockVoice& clock) { return clock.record < least; });
  return {clocks.front().ms, clocks.back().ms};
}

}  // namespace duelcast
