#include "ingest/media/pace.h"

#include <algorithm>
#include <utility>

namespace duelcast::ingest {
namespace {

constexpr Duration kSpell = 250ms;
constexpr int kSpellsInStep = 2;
// A spell keeps the pace if it is off by one part in so many at most.
constexpr int kTolerance = 10;
// An encoder's first packet is often so much later than the rest.
constexpr Duration kFirstDelay = 100ms;
// A path whose jitter hides the pace has no backlog left if no packet has been prompter for so long.
constexpr Duration kLongestDoubt = 15s;
// Such a track holds up no other.
constexpr Duration kPaused = 1s;

}  // namespace

void Pace::note(Duration late, Time now) {
  noted_ = now;
  if (!spell_) promptest_ = late - kFirstDelay;
  if (spell_ && now >= spell_->began + kSpell) judge(*std::exchange(spell_, std::nullopt), now);
  if (!spell_) spell_ = {now, late};
  spell_->least = std::min(spell_->least, late);
}

void Pace::judge(const Spell& spell, Time now) {
  const Duration slack = (last_ ? spell.began - last_->began : kSpell) / kTolerance;
  const bool gains = spell.least < promptest_ - slack;
  const bool strays = last_ && std::chrono::abs(spell.least - last_->least) > slack;
  promptest_ = last_ ? std::min(promptest_, spell.least) : spell.least;
  last_ = spell;
  if (gains) gained_ = now;
  // A stall in the backlog, and the time in which that is made up, gain nothing.
  const bool is_in_doubt = in_step_ < kSpellsInStep && now < gained_ + kLongestDoubt;
  if (gains || (strays && is_in_doubt)) {
    in_step_ = 0;
    from_ = now;
  } else {
    in_step_ = std::min(in_step_ + 1, kSpellsInStep);
  }
}

Time Pace::caught_up(Time now) const { return in_step_ < kSpellsInStep && is_flowing(now) ? kNever : from_; }

// A muxer bundles sound, which can hide its pace for good. So beside frames only its gains count.
Time Pace::both_caught_up(const Pace& video, const Pace& sound, Time now) {
  const bool sound_has_settled = video.is_flowing(now) && now >= sound.gained_ + kSpellsInStep * kSpell;
  return std::max(video.caught_up(now), sound_has_settled ? sound.gained_ : sound.caught_up(now));
}

bool Pace::is_flowing(Time now) const { return now < noted_ + kPaused; }

}  // namespace duelcast::ingest
