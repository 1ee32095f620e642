#include "stage/commands/usage_meter.h"

namespace duelcast::stage {

void UsageMeter::take(NodeId from, Used used) {
  if (used.life == 0) return take_unnumbered(used);
  used.way.push_back(from);
  term_.propose_later(step::TakeUsage{std::move(used)});
}

void UsageMeter::take_unnumbered(const Used& used) {
  const Staged* staged = term_.state.find(used.battle);
  if (staged == nullptr || staged->sequence != 0) return;
  Usage& more = unlogged_[staged->serial()];
  more.viewer_ms += used.usage.viewer_ms;
  more.bytes += used.usage.bytes;

  const Time now = term_.node.now();
  // A first segment is sent ahead of the time that it fills, which would swell a short span.
  const Duration span =
      std::clamp<Duration>(1ms * static_cast<int64_t>(used.span_ms.value), Used::kEvery, 1min);
  auto& seconds = watched_[staged->serial()];
  for (Time end = Term::tick_from(now - span, 1s); end - 1s < now; end += 1s) {
    const Duration part = std::min(end, now) - std::max<Time>(end - 1s, now - span);
    const uint64_t viewer_ms = seconds[end] += used.usage.viewer_ms * (part / 1ms) / (span / 1ms);
    more.peak_viewers = std::max({more.peak_viewers, (viewer_ms + 500) / 1000, uint64_t{1}});
  }
  seconds.erase(seconds.begin(), seconds.lower_bound(now - 2 * Used::kEvery));
  timer_.set_by(now + 1s);
}

void UsageMeter::log() {
  for (const auto& [serial, more] : std::exchange(unlogged_, {}))
    term_.propose_later(step::NoteUsage{serial, more});
}

}  // namespace duelcast::stage
