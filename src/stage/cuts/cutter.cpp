#include "stage/cuts/cutter.h"

#include <algorithm>

#include "contracts/placement/efforts.h"

namespace duelcast::stage {
namespace {

// A second chunk that waits this long before several cuts in a row guards against no jitter, and only delays
// the picture by a period.
constexpr Duration kSpareAfter = 125ms;
constexpr uint8_t kSpareCuts = 4;

// The newest cut may have waited for the election. If it overran only one slot, that gets a late cut.
Time first_slot(const Staged& staged) {
  const int64_t overrun = (staged.cut_at - staged.slot) / staged.period();
  return staged.slot + (overrun > 1 ? overrun + 1 : 1) * staged.period();
}

}  // namespace

Cutter::Clock::Clock(Cutter& cutter, const Staged& staged)
    : slot(first_slot(staged)), cut(cutter.term_.node, [&, this] { cutter.propose_cut(staged, *this); }) {
  cut.set(Term::tick_from(slot));
  if (staged.battle.phase == Phase::voting)
    voting.emplace(cutter.term_, cutter.uses_.clocks, staged, cutter.watchers_, slot);
}

Cutter::Cutter(Term& term, const Uses& uses, Scorer& scorer, const Watchers& watchers,
               const CutServer& server)
    : term_(term),
      uses_(uses),
      scorer_(scorer),
      watchers_(watchers),
      server_(server),
      cuts_(term.node.metrics().counter("stage_cuts_total", "Cuts committed as the leader")),
      missed_(
          term.node.metrics().counter("stage_missed_periods_total", "Periods in which a battle had no cut")),
      held_(term.node.metrics().counter("stage_held_tiles_total", "Tiles whose host's chunk was late")),
      stale_(term.node.metrics().counter("stage_stale_cuts_total", "Cuts whose vote bar was frozen")),
      stopped_(term.node.metrics().counter("stage_stopped_cuts_total", "Cuts whose countdown stood still")),
      benched_(term.node.metrics().counter(
          "stage_slow_hosts_total", "Times that a host was left out, as her video was too slow to decode")) {}

VotingClock* Cutter::voting_clock(const BattleId& id) {
  const Staged* staged = term_.state.find(id);
  const auto clock = staged != nullptr ? clocks_.find(staged->serial()) : clocks_.end();
  return clock != clocks_.end() && clock->second.voting ? &*clock->second.voting : nullptr;
}

void Cutter::take(const CallPost::Address& from, const calls::Mark& mark) {
  if (VotingClock* clock = voting_clock(mark.battle)) clock->take(from, mark);
}

// Only the log can say that a battle needs no report, since this leader may have been deposed.
void Cutter::take(const roster::Report& report) {
  VotingClock* clock = voting_clock(report.battle);
  clock != nullptr ? clock->take(report) : term_.propose_later(step::NoteRoster{report, {0}});
}

std::vector<Awaited> Cutter::close_awaits(const BattleId& id) {
  const VotingClock* clock = voting_clock(id);
  return clock != nullptr ? clock->close().awaited() : std::vector<Awaited>();
}

void Cutter::on_reported(const roster::Reported& reported) {
  send_back(uses_.rosters, reported);
  if (VotingClock* clock = voting_clock(reported.battle)) clock->on_report();
}

void Cutter::on_change(const Staged& staged) {
  if (staged.battle.phase == Phase::ended) return void(clocks_.erase(staged.serial()));
  Clock& clock = clocks_.try_emplace(staged.serial(), *this, staged).first->second;
  if (staged.battle.phase != Phase::voting) clock.voting.reset();
  // A start between a slot and its tick begins the countdown with that cut. The close goes by the slots, and
  // would come early.
  const Battle& battle = staged.battle;
  if (clock.voting && !battle.in_lobby() && !battle.overtime && *battle.newest + 1 == staged.clock_start.cut)
    clock.slot = std::clamp(term_.node.now(), clock.slot, Term::tick_from(clock.slot));
}

void Cutter::on_cut(const Staged& staged) {
  ++cuts_;
  const auto& cut = staged.timeline.cuts.rbegin()->second;
  held_ += std::ranges::count(cut.states, TileState::held);
  if (cut.header.has(CutHeader::kStale)) ++stale_;
  if (cut.header.has(CutHeader::kClockStopped) && !cut.header.has(CutHeader::kLobby)) ++stopped_;
  if (staged.battle.newest == 0) return;
  Clock& clock = clocks_.at(staged.serial());
  const int64_t missed = (term_.node.now() - clock.slot) / staged.period();
  missed_ += missed;
  clock.slot += (missed + 1) * staged.period();
  clock.cut.set(Term::tick_from(clock.slot));
  if (!clock.voting) return;
  clock.voting->on_cut(clock.slot);
  scorer_.spills().on_audience(staged, watchers_.viewers(staged.battle.id));
}

void Cutter::on_chunk(const Staged& staged, Seat seat) {
  Clock& clock = clocks_.at(staged.serial());
  const Time now = clock.arrived[seat] = term_.node.now();
  const SeatQueue& queue = staged.timeline.seats[seat];
  const Time cut = Term::tick_from(clock.slot) + staged.period() * (std::ssize(queue.waiting) - 1);
  const Duration spare =
      clock.slack[seat].take(now, queue.feed.id, queue.sequence, staged.period(), cut - now);
  if (spare > 0us)
    uses_.feeds.send(queue.feed.edge, FeedSpare{queue.feed.id, static_cast<uint16_t>(spare / 1ms)});
  const Media& media = staged.battle.spec.media;
  if (media.codec == CodecKind::h264 && media.takes_streams()) {
    const BattleId& id = staged.battle.id;
    const auto mixers = static_cast<uint8_t>(std::min<size_t>(server_.mixers_of(id), UINT8_MAX));
    const bool watched = mixers > 0 || !watchers_.of(id).empty();
    const bool damaged = server_.damaged(id, seat) || queue.bench.cuts_left > 0;
    uses_.feeds.send(queue.feed.edge, FeedMixing{queue.feed.id, mixers, watched, damaged});
  }
  if (media.frames_vary()) {
    uses_.feeds.send(queue.feed.edge,
                     FeedIndex{queue.feed.id, staged.battle.newest.value_or(0) + queue.waiting.size()});
  }
}

void Cutter::propose_cut(const Staged& staged, Clock& clock) {
  if (!secure_chunks(staged) || (clock.voting && clock.voting->holds_cut()))
    return clock.cut.set_in(Term::kTick);
  if (follows_audience(staged.battle.spec.media)) {
    if (Efforts efforts = server_.efforts_for(staged); efforts != staged.timeline.efforts)
      term_.propose(step::SetEfforts{staged.serial(), std::move(efforts)});
  }
  if (staged.battle.spec.media.codec == CodecKind::h264) bench_slow_seats(staged);
  step::MakeCut cut{staged.serial(), scorer_.stale(staged.battle), pick_skips(staged, clock)};
  if (!clock.voting) cut.latest_ms = uses_.clocks.archive.latest_time();
  term_.propose(clock.voting ? clock.voting->stamped(cut) : cut);
}

bool Cutter::secure_chunks(const Staged& staged) {
  using enum ChunkStore::Whereabouts;
  bool secure = true;
  for (Seat seat = 0; seat < kSeats; ++seat) {
    const auto check = [&](ChunkNumber chunk) {
      const auto whereabouts = uses_.chunks.seek(term_.shard.log, staged, chunk);
      if (whereabouts == lost)
        term_.propose(
            step::LoseChunk{staged.serial(), chunk, {}, seat, staged.timeline.loss_of(seat, chunk).sound});
      secure &= whereabouts != sought;
    };
    const auto check_with_earlier = [&](ChunkNumber chunk) {
      std::ranges::for_each(staged.timeline.earlier(chunk), check);
      check(chunk);
    };
    const SeatQueue& queue = staged.timeline.seats[seat];
    std::ranges::for_each(queue.waiting, check_with_earlier);
    if (queue.shown != 0) check_with_earlier(queue.shown);
  }
  return secure;
}

// The seat may have another host by now.
void Cutter::bench_slow_seats(const Staged& staged) {
  const std::array<Index, kSeats> slow_at = server_.slow_at(staged.battle.id);
  const Timeline& timeline = staged.timeline;
  for (Seat seat = 0; seat < kSeats; ++seat) {
    if (slow_at[seat] <= timeline.seats[seat].bench.began) continue;
    const auto cut = timeline.cuts.find(slow_at[seat]);
    const HostNumber host = cut != timeline.cuts.end() ? cut->second.header.seating[seat] : kNoHost;
    if (host == kNoHost || staged.battle.hosts[host].seat != seat) continue;
    ++benched_;
    term_.propose(step::BenchSeat{staged.serial(), seat, slow_at[seat]});
  }
}

uint8_t Cutter::pick_skips(const Staged& staged, Clock& clock) const {
  uint8_t skips = 0;
  for (Seat seat = 0; seat < kSeats; ++seat) {
    const bool spare = staged.timeline.seats[seat].waiting.size() == SeatQueue::kLength &&
                       term_.node.now() - clock.arrived[seat] >= kSpareAfter;
    clock.spare[seat] = spare ? clock.spare[seat] + 1 : 0;
    if (clock.spare[seat] < kSpareCuts) continue;
    clock.spare[seat] = 0;
    skips |= 1U << seat;
  }
  return skips;
}

}  // namespace duelcast::stage
