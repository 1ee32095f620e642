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
// Rounds for single seats are so far apart at least.
constexpr Duration kRoundGap = 100ms;

}  // namespace

Crowd::Crowd(Node& node, Battles& battles, Voting& voting, const Battle& battle)
    : reporter(node, battles, battle.id, [this] { return summarize(); }),
      node_(node),
      voting_(voting),
      battle_(battle.id),
      allows_overtime_(battle.spec.overtime_ms > 0),
      summary_{.overtime = battle.overtime} {}

Duration Crowd::haste() const { return closing() || draining_ ? 0us : kLeisure; }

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
  if (entry.state == Entry::State::none) entry.came.set(reporter.stamp_of(now));
  const bool moved = way == Way::second || way == Way::resume;
  if (way != Way::join) seat->ripe = viewer.opened() + deadline::kResent;
  if (way == Way::resume) entry.flags &= ~Entry::kLeftAfterMove;
  if (moved) entry.pictured.set(reporter.stamp_of(pictured));
  if (moved && reporter.keeps(name)) {
    if (way == Way::resume) seat->claim = Claim::moved;
  } else if (now >= hear_from_ && (summary_.overtime || !allows_overtime_)) {
    // Its screen never shows time.
    seat->answered = seat->through = way == Way::join;
    if (seat->through) entry.flags |= Entry::kThrough;
  } else if (way != Way::idle && std::exchange(seat->claim, Claim::own) != Claim::own) {
    ++summary_.began;
    summary_.repeats += way == Way::renewal ? 1 : 0;
    ++entry.runs;
    voter.report = reporter.next();
    reporter.note(0us);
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
  const Claim claim = seat->claim;
  voter.heard = std::max({voter.heard, seat->heard, viewer.last_heard()});
  if (parting != Parting::dropped) voter.goodbye = now;
  voter.seats.erase(seat);
  --seats_;
  restate(name, voter, now);
  const bool unserved = parting == Parting::unserved && claim == Claim::own;
  summary_.repeats += unserved ? 1 : 0;
  if (unserved || (parting == Parting::left && claim != Claim::none)) clear({now, name, claim, true});
  reporter.note(haste());
}

void Crowd::hear(Name name, Viewer& viewer, Time ping) {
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
    seat.through = seat.saw_zero && !viewer.has_refused_votes(battle_);
    if (seat.through && seat.claim != Claim::none) seat.signed_off = seat.claim;
    if (seat.through) clear({now, name, std::exchange(seat.claim, Claim::none)});
  }
  restate(name, voter, now);
}

// A socket that lingers unanswered does not hide a goodbye on a later one.
void Crowd::restate(Name name, Voter& voter, Time missed) {
  auto state = voter.goodbye >= voter.heard ? Entry::State::left : Entry::State::silent;
  for (const Seat& seat : voter.seats) {
    if (!seat.silent && state != Entry::State::answered)
      state = seat.answered ? Entry::State::answered : Entry::State::here;
  }
  Entry& entry = voter.entry;
  if (std::exchange(entry.state, state) == state) return;
  if (!entry.connected()) {
    entry.heard.set(reporter.stamp_of(std::max(voter.goodbye, std::min(voter.heard, missed))));
    entry.missed.set(reporter.stamp_of(missed));
  }
  reporter.note(name, entry, haste());
}

void Crowd::clear(Clearing clearing) {
  clearings_.push_back(clearing);
  if (!settle_.pending()) settle_.set_soon();
}

void Crowd::settle() {
  const Time undecided = voting_.progress(battle_).oldest;
  for (; !clearings_.empty() && clearings_.front().at < undecided; clearings_.pop_front()) {
    const auto [at, name, claim, left] = clearings_.front();
    if (claim == Claim::own) ++(left ? summary_.left : summary_.signed_off);
    reporter.note(haste());
    if (!reporter.keeps(name)) continue;
    Voter& voter = voters_.at(name);
    Entry& entry = voter.entry;
    // It has come back meanwhile.
    if (left && claim == Claim::moved && std::ranges::count(voter.seats, Claim::moved, &Seat::claim) > 0)
      continue;
    entry.cleared += claim == Claim::own ? 1 : 0;
    entry.signed_off += claim == Claim::own && !left ? 1 : 0;
    if (claim == Claim::moved) entry.flags |= left ? Entry::kLeftAfterMove : Entry::kSignedOffAfterMove;
    if (!left) entry.flags |= Entry::kThrough;
    reporter.note(name, entry, haste());
  }
  if (!clearings_.empty()) settle_.set_in(closing() ? deadline::kEdgeBatch : deadline::kVoteAnswer);
}

void Crowd::note(Name name, OverHttp use) {
  const Time now = used_ = node_.now();
  Voter& voter = voters_[name];
  Entry& entry = voter.entry;
  const uint16_t before = entry.flags;
  entry.flags |= Entry::kHttp;
  if (use == OverHttp::open_hls) entry.flags |= Entry::kPlayer;
  // Any later use takes a sign-off back. The first opening of HLS is dated by `came`.
  entry.flags &= ~Entry::kHttpSignedOff;
  if (use == OverHttp::sign_off) entry.flags |= Entry::kHttpSignedOff;
  if (use == OverHttp::vote) voted_ = now;
  if (use != OverHttp::open_hls || entry.came) entry.voted.set(reporter.stamp_of(now));
  if (!entry.came) entry.came.set(reporter.stamp_of(now));
  const auto changed = static_cast<uint16_t>(entry.flags ^ before);
  if ((changed & Entry::kHttp) != 0 && !reporter.keeps(name)) {
    voter.own_http = true;
    ++summary_.began;
  }
  if ((changed & Entry::kHttpSignedOff) != 0 && voter.own_http)
    use == OverHttp::sign_off ? ++summary_.signed_off : --summary_.signed_off;
  if (changed != 0) {
    voter.report = reporter.next();
    reporter.note(0us);
  }
  reporter.note(name, entry, haste());
}

void Crowd::note_poll() {
  polled_ = used_ = node_.now();
  summary_.polled.set(reporter.stamp_of(polled_));
  if (closing()) reporter.note(deadline::kCallEvery);
}

void Crowd::await(Name name, RosterReporter::Saved saved) {
  const auto found = voters_.find(name);
  reporter.await(found != voters_.end() ? found->second.report : 0, std::move(saved));
}

void Crowd::answer(const calls::Call& call, calls::Mark& mark) {
  const Time now = node_.now();
  set_overtime(call.overtime);
  if (now < hear_from_) {
    hear_from_ = now + Duration(static_cast<int64_t>(call.hear_from - call.stamp));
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
  std::erase_if(clearings_, [](const Clearing& clearing) { return !clearing.left; });
  for (auto& [name, voter] : voters_) {
    for (Seat& seat : voter.seats) {
      if (seat.claim == Claim::none) seat.claim = seat.signed_off;
      seat.last_ping = seat.answered = seat.through = false;
    }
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
  Time last_ping_at = seat.through ? kNever : std::max(hear_from_, seat.ripe);
  if (seat.last_ping && !seat.through)
    last_ping_at = seat.asked == kNever ? seat.pinged + kPingAgain : kNever;
  // Everybody is to be heard after zero.
  const Time stale = std::max(now - quiet, called_);
  if (seat.heard < stale) seat.heard = std::max(seat.heard, viewer.last_heard());
  if (now >= last_ping_at || (seat.heard < stale && seat.asked == kNever)) {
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
  last_round_.begin(voters_.size());
  for (auto at = voters_.begin(); at != voters_.end();) {
    auto& [name, voter] = *at;
    // The tree's links lie before it.
    last_round_.pass(&*at, 4 * sizeof(void*), sizeof *at);
    for (Seat& seat : voter.seats) {
      next = std::min(next, tend(name, voter, seat, quiet));
      seat.silent ? hearing.missed.push_back(seat.asked) : void(++hearing.answering);
    }
    const bool needed = !voter.seats.empty() || reporter.keeps(name) || voter.entry.has(Entry::kHttp);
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

bool Crowd::has_voters() const { return seats_ > 0 || voted_ >= node_.now() - roster::kVotedLately; }

bool Crowd::deserted() const {
  return seats_ == 0 && clearings_.empty() && used_ < node_.now() - roster::kVotedLately && reporter.idle();
}

roster::Summary Crowd::summarize() const {
  const auto busy = [](const auto& each) {
    return std::ranges::any_of(each.second.seats,
                               [](const Seat& seat) { return !seat.silent && !seat.answered; });
  };
  roster::Summary summary = summary_;
  summary.busy = !clearings_.empty() || (seats_ > 0 && (!closing() || std::ranges::any_of(voters_, busy)));
  return summary;
}

}  // namespace duelcast
