#include "ingest/webrtc/path_gauge.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace duelcast::webrtc {
namespace {

// IP, UDP and SRTP.
constexpr size_t kHeaderBytes = 44;
constexpr Duration kQuickestKept = 30s;
// A packet that is so much slower than the quickest has waited.
constexpr Duration kWaited = 15ms;
// A queue stands once it is so long, and has not emptied for so long. A keyframe's empties sooner.
constexpr Duration kLongQueue = 50ms;
constexpr Duration kStanding = 120ms;
// No pictures go for so long after a queue, which must empty first.
constexpr Duration kRest = 1s;
// The room then stays for the hold, and doubles with each further one. A path that narrows again soon gets a
// longer hold.
constexpr Duration kFirstHold = 15s;
constexpr Duration kLongestHold = 60s;
constexpr double kSafeShare = 0.8;
// No path delivers faster than it carries, so a burst shows that the listener's device had stalled. A radio's
// bursts can look the same, so that is believed only so many times in a row.
constexpr Duration kMoment = 40ms;
constexpr int kMostBelieved = 3;

}  // namespace

uint16_t PathGauge::note_sent(size_t bytes, Time now) {
  ++last_count_;
  sent_[last_count_ % sent_.size()] = {last_count_, bytes + kHeaderBytes, now};
  return last_count_;
}

void PathGauge::take(const rtcp::Arrivals& arrivals, Time now) {
  constexpr double kLossWeight = 1.0 / 256;
  if (now >= quickest_renewed_ + kQuickestKept) {
    quickest_ = {Duration::max(), quickest_[0]};
    quickest_renewed_ = now;
  }
  uint16_t count = arrivals.first;
  for (const std::optional<Duration>& arrived : arrivals.times) {
    const Sent sent = std::exchange(sent_[count % sent_.size()], {});
    if (sent.count != count++ || sent.when == kNever) continue;
    loss_ += kLossWeight * ((arrived ? 0 : 1) - loss_);
    bytes_due_ += sent.bytes;
    if (arrived) note_arrival(sent, *arrived, now);
  }
  if (now < second_began_ + 1s) return;
  if (4 * bytes_come_ < 3 * bytes_due_) narrow(bytes_come_ / to_seconds(now - second_began_), now);
  second_began_ = now;
  bytes_due_ = bytes_come_ = 0;
}

void PathGauge::note_arrival(const Sent& sent, Duration arrived, Time now) {
  bytes_come_ += sent.bytes;
  const Duration way = arrived - sent.when.time_since_epoch();
  quickest_[0] = std::min(quickest_[0], way);
  const Duration waited = way - std::min(quickest_[0], quickest_[1]);
  if (waited < kWaited) return spell_.reset();
  if (!spell_) return void(spell_.emplace(Spell{arrived, arrived}));
  spell_->add(arrived, sent.bytes);
  const Duration length = spell_->last - spell_->first;
  if (waited >= kLongQueue && length >= kStanding) narrow(spell_->bytes / to_seconds(length), now);
  if (now < narrowed_ + kRest && in_a_row_ <= kMostBelieved) peak_ = std::max(peak_, spell_->peak);
}

void PathGauge::Spell::add(Duration arrived, size_t count) {
  constexpr size_t kMostInAMoment = 256;
  last = arrived;
  bytes += count;
  moment.emplace_back(arrived, count);
  while (moment.front().first < arrived - kMoment || moment.size() > kMostInAMoment) moment.pop_front();
  size_t sum = 0;
  for (const auto& [time, size] : moment) sum += size;
  peak = std::max(peak, static_cast<double>(sum - moment.front().second) / to_seconds(kMoment));
}

void PathGauge::narrow(double bytes_per_s, Time now) {
  if (now >= narrowed_ + kRest) {
    const bool is_again = now < narrowed_ + 3 * hold_;
    hold_ = is_again ? std::min(2 * hold_, kLongestHold) : kFirstHold;
    in_a_row_ = is_again ? in_a_row_ + 1 : 1;
    peak_ = 0;
  }
  narrowed_ = now;
  carried_ = bytes_per_s;
}

double PathGauge::room(Time now) const {
  constexpr int kEnoughDoublings = 6;
  if (now < narrowed_ + kRest) return 0;
  const int64_t holds = narrowed_ == kLongAgo ? kEnoughDoublings : (now - narrowed_) / hold_;
  return holds >= kEnoughDoublings
             ? HUGE_VAL
             : std::ldexp(kSafeShare * std::max(carried_, peak_), static_cast<int>(holds));
}

}  // namespace duelcast::webrtc
