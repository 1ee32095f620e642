#include "edge/marks.h"

#include "edge/viewer.h"

namespace duelcast {
namespace {

constexpr size_t kSamples = 16;
// Fewer could all be on bad links of their own.
constexpr size_t kLeastStuck = 4;
constexpr Duration kSampleEvery = 200ms;

}  // namespace

Marks::Marks(Audience& audience)
    : audience_(audience),
      node_(audience.node()),
      post_(node_, [this](const auto& from, const calls::Call& call) { post_.send(from, mark_for(call)); },
            {}) {}

calls::Mark Marks::mark_for(const calls::Call& call) {
  const Time now = node_.now();
  if (now >= sampled_ + kSampleEvery) listen_to_viewers();
  const VoteRouter::Progress votes = audience_.voting.progress(call.battle);
  const bool watched = audience_.battles.viewers_here(call.battle) > 0;
  return {.battle = call.battle,
          .leader = call.leader,
          .echo = call.stamp,
          .settled = call.stamp_of(std::min(votes.oldest, now), now),
          .lost = call.stamp_of(std::max(votes.returned, watched ? became_unreachable_ : kLongAgo), now),
          .full = call.stamp_of(turned_away_, now),
          .stake = votes.oldest != kNever || (watched && !call.overdue),
          .well = !votes.stalled && !unreachable_ && !audience_.draining()};
}

// An edge that its clients cannot reach still answers calls, and has no votes to wait for.
void Marks::listen_to_viewers() {
  const Time now = node_.now();
  if (now > std::exchange(sampled_, now) + deadline::kLongestSilence) samples_.clear();
  std::map<uint32_t, Sample> samples;
  size_t stuck = 0;
  for (const auto& [number, viewer] : audience_.newest(kSamples)) {
    const Sample& before = samples_[number];
    Sample& sample = samples[number] = {viewer->unsent()};
    if (sample.unsent > 0) sample.stuck = sample.unsent < before.unsent ? now : std::min(before.stuck, now);
    stuck += sample.stuck < now - deadline::kVoteRetry ? 1 : 0;
  }
  samples_ = std::move(samples);
  const bool unreachable = stuck >= kLeastStuck && 4 * stuck >= 3 * samples_.size();
  if (!std::exchange(unreachable_, unreachable) && unreachable) became_unreachable_ = now;
}

}  // namespace duelcast
