#include "ingest/node/bars.h"

namespace duelcast::ingest {

void Bars::note(const stage::FeedLine& line, Time until) {
  Bar& bar = bars_[line.battle()];
  bar = {line.next(), bar.has_started || line.seen_started(), std::max(bar.until, until)};
}

Time Bars::until(const stage::FeedLine& line, Time now) const {
  // It may have started since an older reading.
  constexpr Duration kReadingHolds = 3s;
  const bool is_lobby = !line.seen_started() && line.seen_not_voting() > now - kReadingHolds;
  Time until = kLongAgo;
  for (const auto& [battle, bar] : bars_) {
    if (battle != line.battle() && (bar.next == line.battle() || (bar.has_started && is_lobby)))
      until = std::max(until, bar.until);
  }
  return until;
}

void Bars::forget(Time before) {
  std::erase_if(bars_, [before](const auto& each) { return each.second.until < before; });
}

}  // namespace duelcast::ingest
