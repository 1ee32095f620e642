#include "edge/load/link_seats.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "edge/load/level.h"

namespace duelcast {
namespace {

// A round lasts kRound, and until it has so many. If it takes the span, nothing gets through.
constexpr uint32_t kFewestFates = 100;
constexpr Duration kLongestRound = 1s;
constexpr Duration kCarriedOver = 400ms;
constexpr Duration kUsualOver = 10s;
// A link seems short while so many more packets than usual are resent, and fewer runs than the second share
// get their pictures.
constexpr double kShortExcess = 0.25;
constexpr double kShortCarried = 0.9;
// Hardly any of so few is lost a second time, which would stall its player.
constexpr double kClearExcess = 0.05;
// Rounds differ by less, if nothing has changed.
constexpr double kBeyondChance = 0.25;
// A cut takes the share that is resent, within these bounds. Resends and queues need the span to drain.
constexpr double kLeastCut = 0.1;
constexpr double kMostCut = 0.3;
constexpr double kMostFirstCut = 0.6;
constexpr Duration kCutEvery = 700ms;
constexpr Duration kLongestTrial = 3s;
constexpr Duration kShortestPause = 10s;
constexpr Duration kLongestPause = 160s;
// Of the runs.
constexpr double kEndedPerS = 0.3;
// What a resting run's Holds take of a seat.
constexpr double kRestingShare = 0.2;
// Seats grow by the first share in a second until the limit is proven. From then on each overshoot ends runs,
// so they grow by the second. Both double after each span.
constexpr double kTryingGrowthPerS = 0.3;
constexpr double kGrowthPerS = 0.03;
constexpr Duration kGrowthDoublesIn = 4s;
// After a trial has last helped. An unproven limit is forgotten in half the time.
constexpr Duration kNarrowFor = 10s;
constexpr Duration kForgotten = 14s;

}  // namespace

// Earlier segments say nothing of the present seats, and old ones have waited out an outage.
void LinkSeats::note_fate(Time sent, uint32_t packets, uint32_t resends) {
  if (sent < cut_at_ + kRound || sent < looked_at_ - kOldestFate) return;
  ++round_.fates;
  round_.packets += packets;
  round_.resends += resends;
}

void LinkSeats::note_endings() { seats_ += kRestingShare * static_cast<double>(std::exchange(endings_, 0)); }

bool LinkSeats::narrow(Time now) const {
  return rests_runs() || now < lost_pictures_at_ + kLongestRound ||
         (proven_ && now < helped_at_ + kNarrowFor);
}

void LinkSeats::look(Time now, double runs, std::optional<Duration> patience) {
  if (now < looked_at_ + kRound) return;
  const double span_s = to_seconds(std::min<Duration>(now - std::exchange(looked_at_, now), kCarriedOver));
  carried_ += (to_seconds(std::exchange(pictures_, 0us)) - carried_ * span_s) / to_seconds(kCarriedOver);

  if (round_.fates >= kFewestFates) {
    const double excess = std::min(static_cast<double>(round_.resends) / round_.packets, 1.0) - usual_;
    std::isfinite(seats_) ? steer(now, runs, excess) : watch(now, runs, excess, patience);
  } else if (now >= round_.began + kLongestRound && !std::isfinite(seats_)) {
    losing_since_ = kNever;
  }
  if (round_.fates >= kFewestFates || now >= round_.began + kLongestRound) round_ = {now};
  // The Holds of those who rest may be enough to fill the link, so a trial waits until they have been ended.
  if (trial_ && surplus(runs) >= 1) trial_->since = now;
  if (trial_ && now >= trial_->since + kLongestTrial) {
    pause_ = now < failed_at_ + 2 * kLongestPause ? std::min(2 * pause_, kLongestPause) : kShortestPause;
    failed_at_ = now;
    forget();
  }
  if (std::isfinite(seats_) && !trial_) grow(now, runs, span_s);
  endings_ = static_cast<size_t>(std::clamp(surplus(runs), 0.0, std::ceil(kEndedPerS * runs * span_s)));
}

double LinkSeats::surplus(double runs) const {
  return proven_ && rests_runs() ? runs - (trial_ ? helping_seats_ : seats_) : 0;
}

// While no limit is known.
void LinkSeats::watch(Time now, double runs, double excess, std::optional<Duration> patience) {
  if (excess < kShortExcess) {
    usual_ += std::min(excess, kClearExcess) * to_seconds(kRound) / to_seconds(kUsualOver);
    losing_since_ = kNever;
    return;
  }
  losing_since_ = std::min(losing_since_, now);
  if (carried_ >= kShortCarried * runs) return;
  lost_pictures_at_ = now;
  if (patience && now >= losing_since_ + *patience && now >= failed_at_ + pause_)
    cut(now, runs * (1 - std::min(excess, kMostFirstCut)), excess);
}

void LinkSeats::steer(Time now, double runs, double excess) {
  const bool clear = excess < usual_ / 2 + kClearExcess;
  if (trial_ && (clear || excess < trial_->excess - kBeyondChance)) {
    helped_at_ = now;
    helping_seats_ = seats_;
    trial_ = clear ? std::nullopt : std::optional(Trial{now, excess});
  }
  if (clear || (trial_ && now < cut_at_ + kCutEvery)) return;
  if (!trial_) helping_seats_ = seats_;
  if (!proven_ && helped_at_ > losing_since_ && round_.began >= losing_since_ + kOverAfter) {
    proven_ = helping_seats_ < runs || (!trial_ && std::exchange(came_back_, true));
    if (proven_) spdlog::warn("this edge's link to its viewers is too small for its {:.0f} runs", runs);
  }
  if (trial_ && surplus(runs) > seats_) return;
  cut(now, std::min(runs, seats_) * (1 - std::clamp(excess, kLeastCut, kMostCut)), excess);
}

void LinkSeats::cut(Time now, double seats, double excess) {
  seats_ = seats;
  cut_at_ = now;
  rested_since_ = std::min(rested_since_, now);
  if (!trial_) trial_ = {now, excess};
}

void LinkSeats::grow(Time now, double runs, double span_s) {
  const double doublings = to_seconds(now - helped_at_) / to_seconds(kGrowthDoublesIn);
  seats_ *= 1 + span_s * (proven_ ? kGrowthPerS : kTryingGrowthPerS) * std::exp2(doublings);
  if (runs < seats_ + 1) rested_since_ = kNever;
  if (!rests_runs() && now >= helped_at_ + (proven_ ? kForgotten : kForgotten / 2)) forget();
}

void LinkSeats::forget() {
  seats_ = INFINITY;
  trial_.reset();
  losing_since_ = rested_since_ = kNever;
  proven_ = came_back_ = false;
}

}  // namespace duelcast
