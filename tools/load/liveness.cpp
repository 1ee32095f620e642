#include "load/liveness.h"

#include <algorithm>

namespace duelcast::load {
namespace {

constexpr double kMostStalled = 0.015;

Duration within(Liveness::Span span, Time from, Time until) {
  from = std::max(from, span.from);
  until = std::min(until, span.until);
  return from < until ? until - from : Duration::zero();
}

}  // namespace

void Liveness::take_picture(Time now, Duration length, Span span) {
  const auto [shown, stall] = player_.play(now, length);
  since_ = std::min(since_, shown);
  stalled_ += within(span, shown - stall, shown);
}

void Liveness::end_run(Time now, Span span) {
  watched_ += within(span, since_, now);
  stalled_ += within(span, now - player_.stall_at(now), now);
  player_ = {};
  since_ = kNever;
}

Duration Liveness::live() const { return stalled_ <= kMostStalled * watched_ ? watched_ : Duration::zero(); }

}  // namespace duelcast::load
