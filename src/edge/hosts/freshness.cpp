#include "edge/hosts/freshness.h"

namespace duelcast::stage {
namespace {

// A browser can send its pong ahead of the chunks that wait for its uplink. The clients keep so many.
constexpr int64_t kHeldUpChunks = 3;
// A chunk's lead-in, and the time that a device takes to capture and encode.
constexpr Duration kMaking = 400ms;

}  // namespace

protocol::Mark Freshness::mark(Time now) {
  marked_before_ = std::exchange(marked_, now);
  doubtful_.reset();
  return {++marks_};
}

void Freshness::note_pong(Duration segment) {
  if (awaits_pong()) doubtful_ = kHeldUpChunks + 1 + (kMaking + segment - 1us) / segment;
}

Time Freshness::take(std::optional<uint64_t> mark, Time now, Duration segment) {
  // Those that come in a burst are a backlog, as after a page was frozen.
  const bool is_in_step = std::exchange(last_chunk_, now) <= now - segment / 2;
  if (mark ? mark == marks_ : is_in_step && doubtful_ && (*doubtful_)-- == 0) proved_ = marked_;
  // A chunk's mark speaks for that chunk alone: what a stall has kept can follow the silence that filled it.
  if (!mark || mark == marks_) return proved_;
  return *mark + 1 == marks_ ? marked_before_ : kLongAgo;
}

}  // namespace duelcast::stage
