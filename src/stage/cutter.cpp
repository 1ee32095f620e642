#include "stage/cutter.h"

#include <algorithm>

namespace duelcast::stage {
namespace {

// A second chunk that waits this long before several cuts in a row guards against no jitter, and only delays
// the picture by a period.
constexpr Duration kJitter = 125ms;
constexpr uint8_t kSpareCuts = 4;
// A new leader has just asked the lanes for their counts. A cut before they answer would repeat the last bar.
constexpr Duration kRoundTrip = 10ms;
// Longer than an election, and well within the 3 s by which the bar may trail.
constexpr Duration kOutage = 1200ms;
constexpr Duration kLeastWaitForCounts = 100ms;
constexpr Duration kLongestWaitForCounts = 600ms;

}  // namespace

Cutter::Clock::Clock(Cutter& cutter, const Staged& staged)
    : slot(staged.cut_at + staged.period() - (staged.battle.newest == 0 ? staged.head_start() : 0s)),
      cut(cutter.term_.node, [&, this] { cutter.propose_cut(staged, *this); }),
      close(cutter.term_.node, [&] { cutter.term_.propose(step::CloseVoting{staged.serial()}); }) {}

Cutter::Cutter(Term& term, Scorer& scorer)
    : term_(term),
      scorer_(scorer),
      first_cut_(term.node.now() + kRoundTrip),
      cuts_(term.node.metrics().counter("stage_cuts_total", "Cuts committed as the leader")),
      missed_(
          term.node.metrics().counter("stage_missed_periods_total", "Periods in which a battle had no cut")),
      held_(term.node.metrics().counter("stage_held_tiles_total", "Tiles whose host's chunk was late")) {}

void Cutter::on_change(const Staged& staged) {
  if (staged.battle.phase == Phase::ended) {
    clocks_.erase(staged.serial());
  } else if (const auto [found, added] = clocks_.try_emplace(staged.serial(), *this, staged); added) {
    schedule(staged, found->second);
  }
}

void Cutter::on_cut(const Staged& staged) {
  ++cuts_;
  held_ += std::ranges::count(staged.timeline.cuts.rbegin()->second.states, TileState::held);
  if (staged.battle.newest == 0) return;
  Clock& clock = clocks_.at(staged.serial());
  const int64_t missed = (term_.node.now() - clock.slot) / staged.period();
  missed_ += missed;
  clock.slot += (missed + 1) * staged.period();
  schedule(staged, clock);
}

void Cutter::on_chunk(const Staged& staged, Seat seat) {
  clocks_.at(staged.serial()).arrived[seat] = term_.node.now();
}

void Cutter::schedule(const Staged& staged, Clock& clock) {
  clock.cut.set(std::max(Term::tick_from(clock.slot), first_cut_));
  // Closing between two cuts lets the very next one show the result.
  const Duration left = staged.voting_left(*staged.battle.newest);
  if (staged.battle.phase == Phase::voting && left < staged.period()) clock.close.set(staged.cut_at + left);
}

// After an outage of the stage, the counts in hand lack the votes answered meanwhile, so the first cut gives
// the lanes a moment to report. A stepped wall clock can cost one cut that moment, and no more.
bool Cutter::waits_for_counts(const Staged& staged, Clock& clock) const {
  const WallMs last_cut = staged.timeline.cuts.rbegin()->second.header.cut_ms;
  const std::chrono::milliseconds gap(static_cast<int64_t>(term_.node.world().wall_ms() - last_cut));
  if (abs(gap) < staged.period() + kOutage) return false;
  const Time now = term_.node.now();
  if (now - clock.waiting_since > kOutage) clock.waiting_since = now;
  return now - clock.waiting_since <
         (scorer_.stale(staged.battle) ? kLongestWaitForCounts : kLeastWaitForCounts);
}

void Cutter::propose_cut(const Staged& staged, Clock& clock) {
  if (waits_for_counts(staged, clock)) return clock.cut.set_in(kLeastWaitForCounts);
  scorer_.propose_counts(staged.serial());
  term_.propose(step::MakeCut{staged.serial(), scorer_.stale(staged.battle), pick_skips(staged, clock)});
}

uint8_t Cutter::pick_skips(const Staged& staged, Clock& clock) const {
  uint8_t skips = 0;
  for (Seat seat = 0; seat < kSeats; ++seat) {
    const bool spare = staged.timeline.seats[seat].waiting.size() == SeatQueue::kLength &&
                       term_.node.now() - clock.arrived[seat] >= kJitter;
    clock.spare[seat] = spare ? clock.spare[seat] + 1 : 0;
    if (clock.spare[seat] < kSpareCuts) continue;
    clock.spare[seat] = 0;
    skips |= 1U << seat;
  }
  return skips;
}

}  // namespace duelcast::stage
