#include "runtime/node/cpu_load.h"

#include <algorithm>

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

constexpr Duration kCpuLookEvery = 25ms;
constexpr Duration kCpuMemory = 500ms;
// One pause of the process says little about its load, so it counts as no more than this.
constexpr Duration kLongestTurn = 150ms;
constexpr Duration kStallsTogether = 3s;
// Shorter waits are within the kernel's rounding.
constexpr Duration kLeastDenial = 10ms;
constexpr double kContendedShare = 0.1;
constexpr Duration kRestAfterShortage = 5s;

}  // namespace

void CpuLoad::look(Time now, Duration busy) {
  const Duration span = now - looked_at_;
  if (span < kCpuLookEvery) return;
  looked_at_ = now;
  denied_share_ *= 1 - std::min(to_seconds(span) / to_seconds(kStallsTogether), 1.0);
  // Waits for a core become known in lumps, so what this span cannot hold goes to the next.
  const Duration taken = std::min(busy - counted_, span);
  counted_ = std::max(counted_ + taken, busy - kLongestTurn);
  const double seen = to_seconds(taken) / to_seconds(span);
  const Duration weight = std::min(span, seen > share_ ? kLongestTurn : kCpuMemory);
  share_ += (seen - share_) * to_seconds(weight) / to_seconds(kCpuMemory);
  short_ = share_ > (short_ ? kRelieved : kShort) || stalls();
  if (short_) short_at_ = now;
}

void CpuLoad::note_denied(Time now, Duration span) {
  if (span >= kLeastDenial)
    denied_share_ += to_seconds(std::min(span, kLongestTurn)) / to_seconds(kStallsTogether);
  if (span < deadline::kLateUpstream) return;
  std::shift_right(stalled_at_.begin(), stalled_at_.end(), 1);
  stalled_at_.front() = now;
}

bool CpuLoad::stalls() const {
  return looked_at_ < stalled_at_.front() + kStallsTogether &&
         stalled_at_.front() < stalled_at_.back() + kStallsTogether;
}

bool CpuLoad::contended() const { return denied_share_ > kContendedShare; }

bool CpuLoad::was_just_short() const { return looked_at_ < short_at_ + kRestAfterShortage; }

}  // namespace duelcast
