#include "stage/cutter.h"

#include <algorithm>

#include "model/deadlines.h"

namespace duelcast::stage {
namespace {

// A second chunk that waits this long before several cuts in a row guards against no jitter, and only delays
// the picture by a period.
constexpr Duration kJitter = 125ms;
constexpr uint8_t kSpareCuts = 4;

// The pulse is taken from a little before the grace. The grace is broken if its proof grows this old.
constexpr Duration kPulseFrom = deadline::kGrace + 2 * deadline::kLongestSegment;
constexpr Duration kPulseEvery = 100ms;
constexpr Duration kOldestProof = 600ms;
constexpr Duration kAwaitProof = 10ms;

}  // namespace

Cutter::Clock::Clock(Cutter& cutter, const Staged& staged)
    : slot(staged.cut_at + staged.period() - (staged.battle.newest == 0 ? staged.head_start() : 0s)),
      cut(cutter.term_.node, [&, this] { cutter.propose_cut(staged, *this); }),
      close(cutter.term_.node, [&, this] { cutter.try_close(staged, *this); }),
      interrupted(staged.in_grace()) {}

Cutter::Cutter(Term& term, Scorer& scorer)
    : term_(term),
      scorer_(scorer),
      cuts_(term.node.metrics().counter("stage_cuts_total", "Cuts committed as the leader")),
      missed_(
          term.node.metrics().counter("stage_missed_periods_total", "Periods in which a battle had no cut")),
      held_(term.node.metrics().counter("stage_held_tiles_total", "Tiles whose host's chunk was late")),
      stale_(term.node.metrics().counter("stage_stale_cuts_total", "Cuts whose vote bar was frozen")),
      stopped_(term.node.metrics().counter("stage_stopped_cuts_total", "Cuts whose countdown stood still")) {}

void Cutter::on_change(const Staged& staged) {
  if (staged.battle.phase == Phase::ended) {
    clocks_.erase(staged.serial());
  } else if (const auto [found, added] = clocks_.try_emplace(staged.serial(), *this, staged); added) {
    schedule(staged, found->second);
  }
}

void Cutter::on_cut(const Staged& staged) {
  ++cuts_;
  const auto& cut = staged.timeline.cuts.rbegin()->second;
  held_ += std::ranges::count(cut.states, TileState::held);
  if (cut.header.has(CutHeader::kStale)) ++stale_;
  const bool stopped = cut.header.has(CutHeader::kClockStopped);
  if (stopped) ++stopped_;
  if (staged.battle.newest == 0) return;
  Clock& clock = clocks_.at(staged.serial());
  const int64_t missed = (term_.node.now() - clock.slot) / staged.period();
  missed_ += missed;
  clock.interrupted = !stopped && (clock.interrupted || (missed > 0 && staged.in_grace()));
  clock.slot += (missed + 1) * staged.period();
  schedule(staged, clock);
}

void Cutter::on_chunk(const Staged& staged, Seat seat) {
  clocks_.at(staged.serial()).arrived[seat] = term_.node.now();
}

void Cutter::schedule(const Staged& staged, Clock& clock) {
  clock.cut.set(Term::tick_from(clock.slot));
  if (staged.voting_left() <= kPulseFrom) clock.close.set_soon();
}

// Closing between two cuts lets the very next one show the result.
void Cutter::try_close(const Staged& staged, Clock& clock) {
  if (staged.battle.phase != Phase::voting) return;
  const Time now = term_.node.now();
  const Time worked = staged.may_stop() ? term_.services.pulse.take(staged.battle.ballot) : now;
  if (staged.in_grace() && now > worked + kOldestProof) clock.interrupted = true;
  const Duration after_slot = staged.voting_left() - staged.period();
  const Time due = clock.interrupted && staged.may_stop() ? kNever : clock.slot + after_slot;
  // Only after the last cut of the grace, since cuts are the proof that the shard itself commits.
  if (worked >= due && after_slot <= 0s) return term_.propose(step::CloseVoting{staged.serial()});
  clock.close.set(now < due ? std::min(due, now + kPulseEvery) : now + kAwaitProof);
}

void Cutter::propose_cut(const Staged& staged, Clock& clock) {
  if (!secure_chunks(staged)) return clock.cut.set_in(Term::kTick);
  const bool stale = scorer_.stale(staged.battle);
  clock.interrupted |= stale || !term_.services.pulse.any_edge();
  term_.propose(step::MakeCut{staged.serial(), stale, pick_skips(staged, clock), clock.interrupted});
}

bool Cutter::secure_chunks(const Staged& staged) {
  using enum ChunkStore::Whereabouts;
  bool secure = true;
  const auto check = [&](ChunkNumber chunk) {
    const auto whereabouts = term_.services.chunks.seek(term_.shard.log, staged, chunk);
    if (whereabouts == lost) term_.propose(step::LoseChunk{staged.serial(), chunk});
    secure &= whereabouts != sought;
  };
  for (const SeatQueue& queue : staged.timeline.seats) {
    std::ranges::for_each(queue.waiting, check);
    if (queue.shown != 0) check(queue.shown);
  }
  return secure;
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
