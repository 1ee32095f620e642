#include "stage/state/battle_state.h"

#include "common/battles/rules.h"
#include "contracts/model/deadlines.h"
#include "stage/state/bar_lengths.h"

namespace duelcast::stage {
namespace {

// So that a lobby which its platform has forgotten does not stay for ever.
constexpr Duration kLongestLobby = 24h;

}  // namespace

bool raise(std::vector<Points>& maxima, const std::vector<Points>& points) {
  if (maxima.size() < points.size()) maxima.resize(points.size());
  bool rose = false;
  for (size_t host = 0; host < points.size(); ++host) {
    const Points most{std::max(maxima[host].free, points[host].free),
                      std::max(maxima[host].gift, points[host].gift)};
    rose |= std::exchange(maxima[host], most) != most;
  }
  return rose;
}

Duration BattleState::head_start() const {
  // Steps of the golden ratio spread any run of battles evenly.
  return period() * static_cast<int64_t>(rank * 618 % 1000) / 1000;
}

uint64_t BattleState::voting_cuts() const {
  const uint64_t ms = battle.spec.voting_ms + battle.added_ms() - clock_start.spent_ms;
  return (ms + battle.spec.media.segment_ms - 1) / battle.spec.media.segment_ms;
}

Duration BattleState::scheduled_close() const {
  return 1ms * static_cast<int64_t>(clock_start.age_ms) + period() * static_cast<int64_t>(voting_cuts()) +
         deadline::kGrace;
}

Duration BattleState::voting_left() const {
  const int64_t left = static_cast<int64_t>(voting_cuts()) - run_before(*battle.newest);
  return period() * left + (battle.newest == 0 || clock_start.cut > 0 ? 0s : head_start()) + deadline::kGrace;
}

bool BattleState::may_stop() const {
  return age() + std::max<Duration>(voting_left(), 0s) < scheduled_close() + deadline::kLongestStop;
}

bool BattleState::lobby_expired() const { return battle.in_lobby() && age() >= kLongestLobby; }

void BattleState::cut(WallMs now, const step::MakeCut& step, const EntryRules& rules) {
  // From format 10, the shard has closed it already.
  if (lobby_expired()) {
    note_contenders();
    amend(battle, command::Close{}, now);
  }
  CutHeader header = begin_cut(now);
  if (battle.phase == Phase::voting) run_clock(header, step);
  finish_cut(std::move(header), step.stale, rules);
}

// Once the time for waiting is used up, the countdown makes up for further missed cuts.
void BattleState::run_clock(CutHeader& header, const step::MakeCut& step) {
  age_ms = step.age_ms;
  if (step.roll) roll = step.roll;
  if (header.index == clock_start.cut) clock_start.age_ms = age_ms;
  if (battle.in_lobby()) {
    clock_start.cut = header.index + 1;
    header.countdown = voting_cuts();
    header.flags |= CutHeader::kLobby | CutHeader::kClockStopped;
    return;
  }
  const int64_t too_late =
      (1ms * static_cast<int64_t>(age_ms - clock_start.age_ms) - deadline::kLongestStop) / period();
  const int64_t run = std::max(run_before(header.index), too_late);
  header.countdown = voting_cuts() - std::min<uint64_t>(voting_cuts(), run);
  if (battle.overtime) header.flags |= CutHeader::kOvertime;
  if (step.stopped) {
    header.flags |= CutHeader::kClockStopped;
    ++stopped_cuts;
  }
}

bool BattleState::begin_overtime() {
  if (battle.spec.overtime_ms == 0 || battle.overtime || capped || lost || !unheard.empty()) return false;
  const HostSet front = battle.in_front(sum(), ~cannot_win());
  if (front == 0 || (front & ~side_of(std::countr_zero(front), battle.teams())) == 0) return false;
  clock_start = {*battle.newest + 1, age_ms, battle.spec.voting_ms + battle.added_ms()};
  stopped_cuts = 0;
  battle.overtime = true;
  battle.signed_off = false;
  battle.on_air.countdown = voting_cuts();
  ++battle.version;
  roster.begin_overtime();
  return true;
}

// It kept no age, and charged only stopped cuts.
step::MakeCut BattleState::as_in_format2(step::MakeCut step) const {
  step.stopped = step.stopped && (stopped_cuts + 1) * period() <= deadline::kLongestStop;
  step.age_ms =
      battle.newest ? (period() * static_cast<int64_t>(*battle.newest + 1) - head_start()) / 1ms : 0;
  return step;
}

void BattleState::cut_in_format1(WallMs now, bool stale) {
  CutHeader header = begin_cut(now);
  const auto index = static_cast<int64_t>(header.index);
  age_ms = index * period() / 1ms;
  const Duration voting = std::chrono::milliseconds(battle.spec.voting_ms);
  if (index > 0 && index * period() - head_start() >= voting) amend(battle, command::Close{}, now);
  if (battle.phase == Phase::voting)
    header.countdown = std::max<int64_t>(0, (voting - 2s) / period() - index);
  finish_cut(std::move(header), stale, {1});
}

CutHeader BattleState::begin_cut(WallMs now) {
  battle.newest = battle.newest ? *battle.newest + 1 : 0;
  return {.index = *battle.newest, .cut_ms = now};
}

void BattleState::finish_cut(CutHeader header, bool stale, const EntryRules& rules) {
  header.phase = battle.phase;
  if (battle.phase == Phase::result &&
      (++result_cuts * period() >= std::chrono::milliseconds(battle.spec.result_ms) || ending)) {
    header.flags |= CutHeader::kLast;
    battle.phase = Phase::ended;
    ++battle.version;
  }
  if (stale && battle.outcome == Outcome::pending) header.flags |= CutHeader::kStale;
  if (battle.outcome == Outcome::lost) header.flags |= CutHeader::kLost;
  if (battle.outcome == Outcome::capped) header.flags |= CutHeader::kCapped;
  if (battle.outcome == Outcome::forced) header.flags |= CutHeader::kForced;
  header.version = battle.version;
  if (battle.outcome == Outcome::pending) battle.points = sum();
  for (const Points& points : sum()) header.counts.push_back(points.total());
  battle.on_air = {.countdown = header.countdown,
                   .clock_stopped = header.has(CutHeader::kClockStopped) && battle.started()};
  move_bars(header);
  timeline.cut(battle, std::move(header), cannot_win(), rules);
  timeline.cuts.rbegin()->second.bars = bars;
  for (Seat seat = 0; seat < kSeats; ++seat) {
    if (timeline.seats[seat].shown != 0 && battle.phase != Phase::ended) battle.on_air.feeding |= 1U << seat;
  }
}

void BattleState::move_bars(const CutHeader& header) {
  if (battle.spec.media.codec != CodecKind::h264 || battle.spec.media.codec_version < 5) return;
  const uint64_t left = battle.overtime ? 0 : 255 * header.countdown / voting_cuts();
  // A side that gives up keeps its card and its bar. Version 5 also went by hosts who were removed.
  HostSet playing = battle.phase != Phase::voting && contenders ? *contenders : all_but(cannot_win());
  if (battle.spec.media.codec_version == 5) playing = all_but(0);
  grow_bars(bars, rank_sides(header.counts, battle.teams(), playing, playing), 255 - left);
}

std::vector<Points>* BattleState::open_maxima(const LogId& lane) {
  const size_t position = battle.ballot.position_of(lane);
  const bool open = battle.phase == Phase::voting || std::ranges::count(unheard, lane) > 0;
  return open && position < maxima.size() ? &maxima[position] : nullptr;
}

void BattleState::prefetch_maxima() const {
  __builtin_prefetch(battle.ballot.lanes.data());
  __builtin_prefetch(&battle.phase);
  __builtin_prefetch(&unheard);
  for (size_t lane = 0; lane < maxima.size(); lane += 2) __builtin_prefetch(&maxima[lane]);
}

bool BattleState::spill(const std::vector<Outlet>& more) {
  const auto too_late = [this](const Outlet& outlet) {
    return round_of(outlet.from) != outlet.round ||
           std::ranges::any_of(outlet.to, [&](const LogId& to) { return round_of(to) != outlet.to_round; });
  };
  if (battle.phase != Phase::voting || std::ranges::any_of(more, too_late)) return false;
  Ballot& ballot = battle.ballot;
  for (const Outlet& outlet : more) {
    outlets.push_back(outlet);
    for (const LogId& lane : outlet.to) {
      if (std::ranges::count(ballot.lanes, lane) > 0) continue;
      ballot.lanes.push_back(lane);
      ++ballot.added;
    }
  }
  maxima.resize(ballot.lanes.size());
  ++battle.version;
  return true;
}

uint32_t BattleState::round_of(const LogId& lane) const {
  return static_cast<uint32_t>(std::ranges::count(outlets, lane, &Outlet::from));
}

Standing BattleState::standing(size_t lane) const {
  uint8_t flags = capped ? Standing::kCapped : 0;
  if (unheard.empty()) flags |= may_lack_timely_votes() ? Standing::kForced : Standing::kInTime;
  return {.poll = battle.ballot.poll,
          .position = position_of(maxima[lane]),
          .flags = flags,
          .reign = lane < reigns.size() ? reigns[lane] : 0,
          .winners = unheard.empty() ? winners_of_close() : std::nullopt,
          .ending = {battle.forfeit, battle.taken_down}};
}

void BattleState::trace(const LogId& id, const LaneReport& report) {
  const size_t lane = battle.ballot.position_of(id);
  const Standing had = standing(lane);
  const uint64_t position = position_of(report.points);
  if (position < had.position) return;
  lost |= had.contradicts(report.reigns);
  if (reigns.size() <= lane) reigns.resize(lane + 1);
  reigns[lane] = reign_at(report.reigns, position);
}

bool BattleState::take_withdrawals(const LogId& lane, const Withdrawals& reported, bool has_new_votes) {
  if (reported.count == 0 && !withdrawals.contains(lane)) return true;
  auto& [count, reign] = withdrawals[lane];
  // Without new votes, the report may only be old.
  if (reported.count < count) return !has_new_votes;
  if (Standing{.position = count, .reign = reign}.contradicts(reported.reigns)) return false;
  count = reported.count;
  reign = reign_at(reported.reigns, count);
  return true;
}

void BattleState::take_outcome(LaneReport::State state) {
  using State = LaneReport::State;
  capped |= state == State::full || state == State::capped;
  if (state >= State::exact) forced = state == State::forced;
}

void BattleState::note_contenders() {
  HostSet absent = 0;
  for (size_t host = 0; host < battle.hosts.size(); ++host)
    absent |= battle.hosts[host].seat ? 0 : only_host(host);
  if (battle.in_lobby() && absent != 0) sat_out = absent;
  if (sat_out) *sat_out &= absent;
  if (battle.phase == Phase::voting || !contenders) contenders = all_but(cannot_win());
  fix_winners();
}

bool BattleState::give_up_voters() {
  roster.whole = false;
  if (!std::exchange(battle.voter_count, std::nullopt)) return false;
  ++battle.version;
  return true;
}

void BattleState::give_up_own_close() {
  battle.voter_count.reset();
  closed_by_clock = false;
  for (History::Event& event : chronicle.history.events) {
    if (event.kind == History::Kind::timed_close) event.kind = History::Kind::close_recovered;
  }
}

void BattleState::recall(const step::RecallClose& close) {
  removed_in_time |= close.barred;
  contenders = all_but(removed_in_time);
  if (!close.winners) return;
  recalled_winners = close.winners;
  lost |= (*close.winners & ~all_but(0)) != 0;
}

// The lanes know a guest only by her points, and nothing of a lobby.
bool BattleState::lanes_imply_winners(HostSet barred) const {
  const std::optional<HostSet> winners = winners_of_close();
  const std::vector<Points> points = sum();
  HostSet known = only_host(battle.spec.hosts.size()) - 1;
  for (size_t host = 0; host < points.size(); ++host) known |= points[host].total() > 0 ? only_host(host) : 0;
  return !winners || recalled_winners || (!sat_out && winners == battle.in_front(points, known & ~barred));
}

std::optional<HostSet> BattleState::winners_of_close() const {
  if (lost || !contenders) return std::nullopt;
  return recalled_winners ? recalled_winners : battle.in_front(sum(), ~cannot_win());
}

void BattleState::fix_winners() {
  if (contenders && battle.outcome != Outcome::pending && !battle.fixed_winners)
    battle.fixed_winners = winners_of_close().value_or(0);
}

HostSet BattleState::cannot_win() const {
  if (battle.phase == Phase::voting || !contenders) return battle.removed_hosts() | sat_out.value_or(0);
  if (battle.forfeit) return all_but(*contenders) | side_of(*battle.forfeit, battle.teams());
  return all_but(battle.started() ? *contenders : 0);
}

void BattleState::finalize() {
  unheard.clear();
  roll.reset();
  battle.points = sum();
  battle.outcome = capped ? Outcome::capped : Outcome::exact;
  if (may_lack_timely_votes()) battle.outcome = Outcome::forced;
  if (lost) battle.outcome = Outcome::lost;
  if (lost) battle.points.clear();
  if (battle.added_ms() < recalled_ms) battle.signed_off = false;
  fix_winners();
  if (battle.phase == Phase::counting) battle.phase = Phase::result;
  ++battle.version;
}

std::vector<Points> BattleState::sum() const {
  std::vector<Points> total(battle.hosts.size());
  for (const std::vector<Points>& lane : maxima) {
    for (size_t host = 0; host < std::min(lane.size(), total.size()); ++host) {
      total[host].free += lane[host].free;
      total[host].gift += lane[host].gift;
    }
  }
  return total;
}

}  // namespace duelcast::stage
