#include "runtime/log/absence.h"

namespace duelcast::raft {
namespace {

// Two machines' crystals differ by less than one part in so many.
constexpr int kDriftOneIn = 1000;

Duration between(uint64_t earlier_ms, uint64_t later_ms) {
  return 1ms *
         static_cast<int64_t>(std::min<uint64_t>(later_ms - std::min(earlier_ms, later_ms), 1ULL << 40U));
}

}  // namespace

Absence::Verdict Absence::hear(const Observer& own, Nonce nonce, const Uptime& theirs) {
  if (last_ && last_->nonce == nonce && last_->theirs.process == theirs.process) {
    const Duration passed = between(last_->clock_ms, own.clock_ms);
    const Duration missing = passed - passed / kDriftOneIn - between(last_->theirs.ran_ms, theirs.ran_ms);
    if (missing > kShortest) {
      question_ = question_.value_or(own.last_pulse + 1);
      if (!own.round_trip || theirs.heard < *question_) return Verdict::unsure;
      if (missing - *own.round_trip > kShortest) return Verdict::absent;
    }
  }
  last_ = {nonce, theirs, own.clock_ms};
  question_.reset();
  return Verdict::none;
}

bool Absence::overdue(uint64_t clock_ms) const {
  return last_ && between(last_->clock_ms, clock_ms) > kShortest;
}

}  // namespace duelcast::raft
