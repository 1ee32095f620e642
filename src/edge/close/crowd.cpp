#include "edge/close/crowd.h"

#include "edge/viewers/viewer.h"

namespace duelcast {
namespace {

using roster::Entry;
using roster::Name;

// Before the close, a change that nobody waits for is reported within this time.
constexpr Duration kLeisure = 500ms;
// One who has answered the last ping and could not be cleared is pinged again after this.
constexpr Duration kPingAgain = 500ms;
// In a crowd of up to so many sockets, a few who go can pass for an outage. So it is pinged sooner, which
// tells the close when each went.
constexpr size_t kSmallCrowd = 32;
constexpr Duration kQuietInFinale = 2s;
// One who fetches segments for longer is watching them.
constexpr Duration kGlance = 1s;
// Rounds for single seats are so far apart at least.
constexpr Duration kRoundGap = 100ms;
// After a use of HTTP, the edge counts as serving it for this long. A crowd lasts long enough to report the
// end.
constexpr Duration kServesHttp = roster::kVotedLately - 2 * roster::kReportEvery;

}  // namespace

Crowd::Crowd(Node& node, Battles& battles, Voting& voting, const Battle& battle)
    : reporter(node, battles, battle.id, [this] { return summarize(); }),
      node_(node),
      voting_(voting),
      battle_(battle.id),
      allows_overtime_(battle.spec.overtime_ms > 0),
      summary_{.overtime = battle.overtime} {}

Duration Crowd::haste() const { return closing() || draining_ ? 0us : kLeisure; }

bool Crowd::too_late() const { return node_.now() >= hear_from_ && (summary_.overtime || !allows_overtime_); }

bool Crowd::serves_http() const { return used_http_ >= node_.now() - kServesHttp; }

Crowd::Run* Crowd::Voter::find_run(uint64_t id) {
  auto* const run = std::ranges::find_if(runs, [id](const Run& each) { return each.visit.id == id; });
  return run != runs.end() ? run : nullptr;
}

bool Crowd::Voter::can_list(uint64_t visit) {
  return runs.size() < Entry::kMostVisits || find_run(visit) != nullptr;
}

Crowd::Run& Crowd::run_for(Voter& voter, uint64_t id, bool listed) {
  Run* const known = voter.find_run(id);
  return known != nullptr ? *known : voter.runs.emplace_back(Run{{id}, listed});
}

void Crowd::set(Name name, Voter& voter, Run& run, State state, bool counted) {
  Entry& entry = voter.entry;
  const auto count = [&](int more) {
    if (!run.visit.counted) return;
    summary_.began += more;
    entry.runs += more;
    if (run.visit.state != State::open) entry.cleared += more;
    if (run.visit.state == State::left) summary_.left += more;
    if (!run.visit.cleared_for_now()) return;
    summary_.signed_off += more;
    entry.signed_off += more;
  };
  const bool opens = counted && state == State::open && (!run.visit.counted || run.visit.state != state);
  count(-1);
  run.visit.state = state;
  run.visit.counted = counted;
  count(1);
  entry.visits.clear();
  for (const Run& each : voter.runs) {
    if (each.listed) entry.visits.push_back(each.visit);
  }
  if (opens) voter.report = reporter.next();
  reporter.note(opens ? 0us : haste());
  reporter.note(name, entry, haste());
}

void Crowd::begin_run(Name name, Voter& voter, Seat& seat, Way way) {
  const uint64_t visit = seat.viewer->visit();
  const bool listed = visit != 0 && reporter.keeps(name) && voter.can_list(visit);
  const bool moved = way == Way::second || way == Way::resume;
  // Its first connection has the run.
  if (!listed && reporter.keeps(name) && way == Way::second) return;
  const bool counted = way == Way::renewal || (way != Way::idle && !too_late());
  if (!counted && !listed) return;
  seat.run = listed ? visit : ++last_own_id_;
  const bool known = voter.find_run(seat.run) != nullptr;
  Run& run = run_for(voter, seat.run, listed);
  run.resumed = known && run.visit.counted;
  if (moved && voter.entry.runs == 0) voter.entry.flags |= Entry::kResumed;
  if (moved && !listed) ++summary_.repeats;
  const bool returns = run.visit.state == State::left || run.visit.state == State::signed_out;
  set(name, voter, run, returns ? State::open : run.visit.state, counted || run.visit.counted);
}

void Crowd::seat(Name name, Viewer& viewer, Way way, Time pictured) {
  const Time now = used_ = node_.now();
  Voter& voter = voters_[name];
  Entry& entry = voter.entry;
  auto* seat = std::ranges::find(voter.seats, &viewer, &Seat::viewer);
  if (seat == voter.seats.end()) {
    seat = &voter.seats.emplace_back(
        Seat{.viewer = &viewer, .renews_from = viewer.keeps_name_until(), .heard = now});
    ++seats_;
  }
  seat->last_ping = seat->answered = seat->through = false;
  // An idle socket's run only serves to clear its visit's others.
  if (std::exchange(seat->idle, way == Way::idle)) seat->run = 0;
  if (entry.state == Entry::State::none) entry.came.set(reporter.stamp_of(now));
  const bool moved = way == Way::second || way == Way::resume;
  if (moved) entry.pictured.set(reporter.stamp_of(pictured));
  // Its screen shows no time, unless overtime comes.
  const bool latecomer =
      way == Way::join && seat->run == 0 && now >= hear_from_ && voter.find_run(viewer.visit()) == nullptr;
  if (seat->run == 0 && !(latecomer && too_late())) begin_run(name, voter, *seat, way);
  if (latecomer) {
    seat->answered = seat->through = true;
    entry.flags |= Entry::kThrough;
    if (Run* run = voter.find_run(seat->run)) set(name, voter, *run, State::came_late, true);
  }
  if (viewer.names(battle_)) entry.flags |= Entry::kTraceable;
  restate(name, voter, now);
  reporter.note(name, entry, way == Way::idle ? haste() : 0us);
  if (closing()) round_.set_by(std::max(hear_from_, now + kRoundGap));
}

void Crowd::unseat(Name name, Viewer& viewer, Parting parting) {
  const Time now = used_ = node_.now();
  Voter& voter = voters_[name];
  auto* const seat = std::ranges::find(voter.seats, &viewer, &Seat::viewer);
  if (seat == voter.seats.end()) return;
  Run* const run = voter.find_run(seat->run);
  voter.heard = std::max({voter.heard, seat->heard, viewer.last_heard()});
  if (parting >= Parting::closed) voter.goodbye = now;
  voter.seats.erase(seat);
  --seats_;
  restate(name, voter, now);
  reporter.note(haste());
  if (run == nullptr) return;
  if (parting == Parting::left) clear(voter, {now, name, run->visit.id, State::left, viewer.number()});
  if (parting == Parting::renewed || (parting == Parting::unserved && !run->resumed))
    set(name, voter, *run, run->visit.state, false);
}

void Crowd::hear(Name name, Viewer& viewer, Time ping, Votes votes) {
  Voter& voter = voters_[name];
  auto* const found = std::ranges::find(voter.seats, &viewer, &Seat::viewer);
  if (found == voter.seats.end() || ping < found->asked) return;
  Seat& seat = *found;
  const Time now = node_.now();
  seat.silent = false;
  seat.asked = ping < seat.pinged ? seat.pinged : kNever;
  seat.overdue = ping < seat.pinged ? now + roster::kPongWait : kNever;
  if (seat.last_ping && ping >= seat.pinged && !seat.through) {
    seat.answered = true;
    seat.through = votes != Votes::unknown && seat.saw_zero && !viewer.has_refused_votes(battle_);
    if (seat.through) clear(voter, {now, name, seat.run, State::signed_off, viewer.number()});
  }
  if (Run* run = voter.find_run(seat.run); votes == Votes::all_answered && signs_out(seat, run))
    set(name, voter, *run, State::signed_out, run->visit.counted);
  restate(name, voter, now);
}

void Crowd::note_token(Name name) {
  const auto found = voters_.find(name);
  if (found == voters_.end()) return;
  Voter& voter = found->second;
  for (Seat& seat : voter.seats) {
    seat.only_watches = seat.viewer->only_watches();
    Run* const run = voter.find_run(seat.run);
    if (!seat.only_watches && run != nullptr && run->visit.state == State::signed_out)
      set(name, voter, *run, State::open, run->visit.counted);
  }
  restate(name, voter, node_.now());
}

bool Crowd::signs_out(const Seat& seat, const Run* run) {
  return seat.only_watches && run != nullptr && run->listed && run->visit.state == State::open;
}

void Crowd::note_version(const Battle& battle) {
  if (std::exchange(version_, battle.version) == battle.version) return;
  const WallMs zero =
      std::max(battle.created_ms, battle.started_ms) + battle.spec.voting_ms + battle.added_ms();
  if (battle.started())
    finale_ = node_.now() + 1ms * static_cast<int64_t>(zero - node_.world().wall_ms()) - roster::kRecent;
  for (const auto& [name, voter] : voters_) {
    for (const Seat& seat : voter.seats) seat.viewer->wake_if_banned(battle);
  }
}

// A socket that lingers unanswered does not hide a goodbye on a later one.
void Crowd::restate(Name name, Voter& voter, Time missed) {
  auto state = voter.goodbye >= voter.heard ? Entry::State::left : Entry::State::silent;
  for (const Seat& seat : voter.seats) {
    if (!seat.silent && state != Entry::State::answered)
      state = seat.answered ? Entry::State::answered : Entry::State::here;
  }
  // Its run stays open, but the close does not wait for it, since no other edge would take it for a voter.
  const bool signed_out = !voter.seats.empty() && std::ranges::all_of(voter.seats, [this](const Seat& seat) {
    return seat.viewer->has_signed_out(battle_);
  });
  if (signed_out) state = Entry::State::left;
  Entry& entry = voter.entry;
  if (std::exchange(entry.state, state) == state) return;
  if (!entry.connected()) {
    entry.heard.set(
        reporter.stamp_of(signed_out ? missed : std::max(voter.goodbye, std::min(voter.heard, missed))));
    entry.missed.set(reporter.stamp_of(missed));
  }
  reporter.note(name, entry, haste());
}

void Crowd::clear(Voter& voter, Clearing clearing) {
  ++voter.clearings;
  clearing.unanswered = std::exchange(unanswered_, std::make_shared<char>());
  clearings_.push_back(std::move(clearing));
  if (!settle_.pending()) settle_.set_soon();
}

void Crowd::settle() {
  const Time undecided = voting_.progress(battle_).oldest;
  for (; !clearings_.empty() && clearings_.front().at < undecided; clearings_.pop_front()) {
    const auto [at, name, id, state, socket, unanswered] = clearings_.front();
    if (!unanswered.expired()) break;
    Voter& voter = voters_.at(name);
    --voter.clearings;
    if (state == State::open) continue;
    if (const auto back = handed_back_.find(socket); back != handed_back_.end() && back->second >= at) {
      for (Seat& seat : voter.seats) seat.through &= seat.viewer->number() != socket;
      continue;
    }
    if (state == State::signed_off) voter.entry.flags |= Entry::kThrough;
    if (Run* run = voter.find_run(id))
      set(name, voter, *run, std::max(state, run->visit.state), run->visit.counted);
    reporter.note(haste());
    reporter.note(name, voter.entry, haste());
  }
  if (clearings_.empty()) return handed_back_.clear();
  settle_.set_in(closing() ? deadline::kEdgeBatch : deadline::kVoteAnswer);
}

Crowd::Unanswered Crowd::add_early_vote() {
  if (clearings_.empty()) return unanswered_;
  Unanswered::weak_type& first = clearings_.front().unanswered;
  Unanswered vote = first.lock();
  if (!vote) first = vote = std::make_shared<char>();
  return vote;
}

void Crowd::note_handed_back(uint64_t socket) {
  if (!clearings_.empty()) handed_back_[socket] = node_.now();
}

void Crowd::note(Name name, uint64_t visit, HttpUse use) {
  const Time now = used_ = node_.now();
  if (use == HttpUse::watch && too_late()) return;
  if (use < HttpUse::goodbye) used_http_ = now;
  if (use == HttpUse::vote) voted_ = now;
  const roster::Stamp stamp = reporter.stamp_of(now);
  Voter& voter = voters_[name];
  Entry& entry = voter.entry;
  // A name's further visits share the run of its requests without one, so none of them can end it.
  const bool surplus = visit != 0 && !voter.can_list(visit >> 1U);
  Run& run = run_for(voter, (visit == 0 || surplus ? name : visit) >> 1U, true);
  const bool counted = run.visit.counted || use != HttpUse::banned;
  const auto before = std::tuple(entry.flags, run.visit.state, run.visit.counted, run.visit.glance);
  if (!run.came) {
    run.came.set(stamp);
    run.visit.glance = true;
  }
  run.visit.glance &= use == HttpUse::watch && visit == 0 && stamp < *run.came + kGlance;
  if (run.visit.glance) run.visit.used = run.came;
  State state = run.visit.state;
  entry.flags |= Entry::kHttp;
  if (use == HttpUse::open_hls) entry.flags |= Entry::kPlayer;
  // A page goes on watching after its sign-off. Any other use takes that back.
  if (use != HttpUse::watch) {
    state = State::open;
    if (use == HttpUse::sign_off && !surplus) state = State::signed_off;
    if (use >= HttpUse::leave && !surplus) state = State::left;
    entry.flags &= ~Entry::kHttpSignedOff;
    if (use >= HttpUse::goodbye) entry.flags |= Entry::kHttpSignedOff;
    // The first opening of HLS is dated by `came`.
    if (use != HttpUse::open_hls || entry.came) entry.voted.set(stamp);
    run.visit.used.set(stamp);
  }
  if (!entry.came) entry.came.set(stamp);
  const bool changed = before != std::tuple(entry.flags, state, counted, run.visit.glance);
  if (use == HttpUse::watch) {
    const bool stale = entry.state == Entry::State::none && *entry.heard < stamp - roster::kQuiet;
    if (!changed && !stale) return;
    if (stale) entry.heard.set(stamp);
  }
  set(name, voter, run, state, counted);
  if (!changed) return;
  voter.report = reporter.next();
  reporter.note(0us);
}

void Crowd::note_left(Name name, uint64_t visit, uint64_t socket) {
  clear(voters_[name], {node_.now(), name, visit >> 1U, State::left, socket});
}

void Crowd::note_poll() {
  if (!serves_http()) reporter.note(0us);
  used_http_ = used_ = node_.now();
  summary_.polled.set(reporter.stamp_of(used_));
  if (closing()) reporter.note(deadline::kCallEvery);
}

Crowd::Spectator Crowd::add_spectator(uint64_t visit) {
  used_ = node_.now();
  reporter.note(spectators_.count() == 0 ? 0us : haste());
  return spectators_.add(visit, used_);
}

void Crowd::await(Name name, RosterReporter::Saved saved) {
  const auto found = voters_.find(name);
  reporter.await(found != voters_.end() ? found->second.report : 0, std::move(saved));
}

void Crowd::answer(const calls::Call& call, calls::Mark& mark) {
  const Time now = node_.now();
  set_overtime(call.overtime);
  if (now < hear_from_) {
    hear_from_ = call.time_of(call.hear_from, now);
    zero_ = call.zero;
    round_.set_by(closing() ? hear_from_ : now);
  }
  if (!closing()) called_ = now;
  mark.has_voters = true;
  if (auto report = reporter.overdue()) mark.reports.push_back(std::move(*report));
}

void Crowd::set_overtime(bool overtime) {
  if (std::exchange(summary_.overtime, overtime) == overtime) return;
  called_ = kLongAgo;
  hear_from_ = kNever;
  summary_.signed_off = 0;
  for (Clearing& clearing : clearings_) {
    if (clearing.state != State::left) clearing.state = State::open;
  }
  for (auto& [name, voter] : voters_) {
    for (Seat& seat : voter.seats) seat.last_ping = seat.answered = seat.through = false;
    for (Run& run : voter.runs) run.visit.reopen();
    voter.entry.reopen();
    reporter.note(name, voter.entry, kLeisure);
  }
  reporter.note(kLeisure);
}

Time Crowd::tend(Name name, Voter& voter, Seat& seat, Duration quiet) {
  const Time now = node_.now();
  Viewer& viewer = *seat.viewer;
  // This round is late, so the pong may lie unread.
  if (closing() && !seat.silent && now - 2 * kRoundGap > seat.overdue)
    seat.overdue = now + deadline::kTransit;
  if (now >= seat.overdue && !std::exchange(seat.silent, true)) {
    voter.heard = std::max({voter.heard, seat.heard, viewer.last_heard()});
    restate(name, voter, seat.asked);
  }
  Time last_ping_at = seat.through ? kNever : hear_from_;
  if (seat.last_ping && !seat.through)
    last_ping_at = seat.asked == kNever ? seat.pinged + kPingAgain : kNever;
  const bool quick = now >= finale_ && seats_ <= kSmallCrowd;
  // Everybody is to be heard after zero.
  const Time stale = std::max(now - (quick ? std::min(quiet, kQuietInFinale) : quiet), called_);
  if (seat.heard < stale) seat.heard = std::max(seat.heard, viewer.last_heard());
  const bool due = seat.heard < stale || signs_out(seat, voter.find_run(seat.run));
  if (now >= last_ping_at || (due && seat.asked == kNever)) {
    const Viewer::Ping ping = viewer.ping(closing() || quiet < roster::kQuiet);
    seat.pinged = ping.sent;
    seat.asked = std::min(seat.asked, ping.sent);
    seat.overdue = std::min(seat.overdue, ping.overdue);
    seat.last_ping = now >= last_ping_at;
    seat.saw_zero = viewer.has_been_sent(battle_, zero_);
  }
  if (now >= seat.renews_from && !voter.entry.has(Entry::kRenews)) {
    voter.entry.flags |= Entry::kRenews;
    reporter.note(name, voter.entry, haste());
  }
  return std::min(last_ping_at > now ? last_ping_at : kNever,
                  seat.silent || !closing() ? kNever : seat.overdue);
}

void Crowd::go_round(Duration quiet, Hearing& hearing) {
  Time next = kNever;
  const uint32_t spectators = spectators_.count();
  if (spectators > 0) used_ = node_.now();
  spectators_.sweep(node_.now());
  if (spectators_.count() < spectators) reporter.note(haste());
  last_round_.begin(voters_.size());
  for (auto at = voters_.begin(); at != voters_.end();) {
    auto& [name, voter] = *at;
    // The tree's links lie before it.
    last_round_.pass(&*at, 4 * sizeof(void*), sizeof *at);
    for (Seat& seat : voter.seats) {
      next = std::min(next, tend(name, voter, seat, quiet));
      seat.silent ? hearing.missed.push_back(seat.asked) : void(++hearing.answering);
    }
    if (voter.runs.size() > voter.seats.size() && voter.clearings == 0) {
      const auto over = [&seats = voter.seats](const Run& run) {
        return run.visit.id > kOwnIds && std::ranges::count(seats, run.visit.id, &Seat::run) == 0;
      };
      voter.runs.erase(std::ranges::remove_if(voter.runs, over).begin(), voter.runs.end());
    }
    const bool needed =
        !voter.seats.empty() || voter.clearings > 0 || reporter.keeps(name) || voter.entry.has(Entry::kHttp);
    at = needed ? std::next(at) : voters_.erase(at);
  }
  round_.set(next == hear_from_ ? next : std::max(next, node_.now() + kRoundGap));
  if (node_.now() >= hear_from_) reporter.note(deadline::kCallEvery);
}

void Crowd::drain() {
  draining_ = true;
  reporter.note(0us);
}

void Crowd::set_deaf(bool deaf) {
  if (std::exchange(summary_.deaf, deaf) != deaf && closing()) reporter.note(0us);
}

bool Crowd::has_voters() const {
  return seats_ > 0 || serves_http() || voted_ >= node_.now() - roster::kVotedLately;
}

bool Crowd::deserted() const {
  return seats_ == 0 && clearings_.empty() && used_ < node_.now() - roster::kVotedLately && reporter.idle();
}

bool Crowd::is_behind() const {
  if (!closing() || !(node_.cpu().is_short() || node_.cpu().was_just_short())) return false;
  size_t open = 0;
  for (const auto& [name, voter] : voters_)
    open += voter.clearings + std::ranges::count(voter.seats, false, &Seat::through);
  return open >= roster::kFewVoters && 4 * open >= seats_;
}

roster::Summary Crowd::summarize() const {
  const auto busy = [](const auto& each) {
    return std::ranges::any_of(each.second.seats,
                               [](const Seat& seat) { return !seat.silent && !seat.answered; });
  };
  roster::Summary summary = summary_;
  summary.busy = !clearings_.empty() || (seats_ > 0 && (!closing() || std::ranges::any_of(voters_, busy)));
  summary.spectators = draining_ ? 0 : spectators_.count();
  summary.serves_http = !draining_ && serves_http();
  summary.past_taps = node_.now() >= hear_from_;
  summary.busy |= !summary.past_taps && (summary.spectators > 0 || summary.serves_http);
  summary.behind = is_behind();
  return summary;
}

}  // namespace duelcast
