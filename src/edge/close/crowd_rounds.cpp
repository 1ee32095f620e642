// The pings of a Crowd, and what it tells a close of them.
#include "common/clocks/fleet_time.h"
#include "contracts/model/deadlines.h"
#include "edge/close/crowd.h"

namespace duelcast {
namespace {

// One who has answered the last ping and could not be cleared is pinged again after this.
constexpr Duration kPingAgain = 500ms;
constexpr Duration kQuietInFinale = 2s;
// An edge that stops waits this long after its last voter for the answer to its last report.
constexpr Duration kLastReport = 1s;

// It keeps its voters for a last ping that is this near, and so long after it. If it stops sooner, all have
// gone by then, and the close waits for them.
constexpr Duration kNearLastPing = 2s;
constexpr Duration kLastAnswers = 750ms;

// Its visit ends once its client says that all its votes are answered.
bool signs_out(Person& person, const Probing& socket) {
  const Visit* visit = socket.only_watches ? person.find(socket.attendee->run) : nullptr;
  return visit != nullptr && visit->listed() && visit->open();
}

}  // namespace

void Crowd::note_version(const Battle& battle) {
  if (std::exchange(version_, battle.version) == battle.version) return;
  const WallMs zero =
      std::max(battle.created_ms, battle.started_ms) + battle.spec.voting_ms + battle.added_ms();
  if (battle.started())
    finale_ = node_.now() + 1ms * static_cast<int64_t>(zero - fleet_time(node_).latest) - roster::kRecent;
  for (const auto& [name, person] : people_) {
    for (const Probing& socket : person.sockets) socket.attendee->line->wake_if_banned(battle);
  }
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
  mark.players_lag = players_lag_;
  if (auto report = reporter.overdue()) mark.reports.push_back(std::move(*report));
}

Time Crowd::tend(Person& person, Probing& socket, Duration quiet) {
  const Time now = node_.now();
  const auto line = [&]() -> VoterLine& { return *socket.attendee->line; };
  // This round is late, so the pong may lie unread.
  if (closing() && !socket.silent && now - 2 * kRoundGap > socket.overdue)
    socket.overdue = now + deadline::kTransit;
  if (now >= socket.overdue && !std::exchange(socket.silent, true)) {
    person.heard = std::max({person.heard, socket.heard, line().last_heard()});
    restate(person, socket.asked);
  }
  Time last_ping_at = socket.through ? kNever : hear_from_;
  if (socket.last_ping && !socket.through)
    last_ping_at = socket.asked == kNever ? socket.pinged + kPingAgain : kNever;
  const bool quick = now >= finale_ && present_ <= kSmallCrowd;
  // Everybody is to be heard after zero.
  const Time stale = std::max(now - (quick ? std::min(quiet, kQuietInFinale) : quiet), called_);
  if (socket.heard < stale) socket.heard = std::max(socket.heard, line().last_heard());
  // A small crowd may all be gone by its next usual ping.
  const Time tells_from =
      present_ <= kSmallCrowd ? closed_tabs_.tells_from(socket.came, socket.pinged) : kNever;
  const bool due = socket.heard < stale || now >= tells_from || signs_out(person, socket);
  if (now >= last_ping_at || (due && socket.asked == kNever)) {
    using Occasion = VoterLine::Occasion;
    Occasion occasion = closing()                ? Occasion::closing
                        : quiet < roster::kQuiet ? Occasion::urgent
                                                 : Occasion::routine;
    // Any answer shows that the proxy has outlasted those tabs.
    if (now >= tells_from) occasion = Occasion::urgent;
    const VoterLine::Ping ping = line().ping(battle_, now >= last_ping_at ? Occasion::last : occasion);
    socket.pinged = ping.sent;
    socket.asked = std::min(socket.asked, ping.sent);
    socket.overdue = std::min(socket.overdue, ping.overdue);
    socket.last_ping = now >= last_ping_at;
    socket.saw_zero = line().has_been_sent(battle_, zero_);
  }
  if (now >= socket.renews_from) flag(person, roster::Entry::kRenews);
  return std::min({last_ping_at > now ? last_ping_at : kNever, tells_from > now ? tells_from : kNever,
                   socket.silent || !closing() ? kNever : socket.overdue});
}

bool Crowd::go_round(Duration quiet, Hearing& hearing) {
  const Time now = node_.now();
  Time next = kNever;
  audience_ = 0;
  bool any_silent = false;
  last_round_.begin(people_.size());
  for (auto at = people_.begin(); at != people_.end();) {
    auto& [name, person] = *at;
    // The tree's links lie before it.
    last_round_.pass(&*at, 4 * sizeof(void*), sizeof *at);
    for (Probing& socket : person.sockets) next = std::min(next, tend(person, socket, quiet));
    if (!std::ranges::all_of(person.sockets, &Probing::silent)) {
      ++hearing.answering;
    } else if (!person.sockets.empty()) {
      any_silent = true;
      Time& missed = hearing.missed.try_emplace(person.holder, kLongAgo).first->second;
      missed = std::max(missed, std::ranges::max(person.sockets, {}, &Probing::asked).asked);
    }
    const roster::Entry& entry = person.entry;
    const bool missing = entry.state == roster::Entry::State::silent && person.heard > now - roster::kRecent;
    person.in_audience = (!person.sockets.empty() && !entry.has(roster::Entry::kSingled)) || missing;
    audience_ += person.in_audience ? 1 : 0;
    // Overtime would open the visits of one who was heard.
    const bool needed = !person.sockets.empty() || person.clearings > 0 || entry.signed_off > 0 ||
                        reporter.lists(name, entry) || entry.has(roster::Entry::kHttp);
    at = needed ? std::next(at) : people_.erase(at);
  }
  if (!closing() && reporter.resample(audience_)) {
    for (const auto& [name, person] : people_) reporter.note(name, person.entry, haste());
  }
  round_.set(next == hear_from_ ? next : std::max(next, now + kRoundGap));
  if (now >= hear_from_) reporter.note(deadline::kCallEvery);
  return any_silent;
}

void Crowd::drain() {
  draining_ = true;
  used_ = node_.now();
  reporter.note(0us);
}

Duration Crowd::time_for_last_words() const {
  const Time now = node_.now();
  return now + kNearLastPing < hear_from_ ? 0us : std::max<Duration>(hear_from_ + kLastAnswers - now, 0us);
}

bool Crowd::drained() const {
  return (clearings_.empty() && reporter.idle()) || node_.now() > used_ + kLastReport;
}

void Crowd::set_deaf(bool deaf) {
  if (std::exchange(summary_.deaf, deaf) != deaf && closing()) reporter.note(0us);
}

bool Crowd::has_voters() const {
  return present_ > 0 || serves_http() || voted_ >= node_.now() - roster::kVotedLately;
}

bool Crowd::deserted() const {
  return present_ == 0 && clearings_.empty() && used_ < node_.now() - roster::kVotedLately && reporter.idle();
}

bool Crowd::is_behind(bool busy) const {
  if (!closing() || !(node_.cpu().is_short() || node_.cpu().was_just_short())) return false;
  size_t open = 0;
  for (const auto& [name, person] : people_) {
    open += person.clearings > 0 || !std::ranges::all_of(person.sockets, &Probing::through) ? 1 : 0;
    for (const Probing& socket : person.sockets) {
      // It seems silent too if this edge has yet to read its last answer.
      busy |= socket.silent && !socket.answered && socket.asked >= hear_from_ - kRoundGap;
    }
  }
  return (busy && present_ <= kSmallCrowd) || (open >= roster::kFewVoters && 4 * open >= present_);
}

roster::Summary Crowd::summarize() const {
  const auto answers_soon = [](const auto& each) {
    return std::ranges::any_of(each.second.sockets,
                               [](const Probing& socket) { return !socket.silent && !socket.answered; });
  };
  const auto clears_soon = [this](const Clearing& clearing) {
    return clearing.owed->in(battle_, clearing.at) != OwedVotes::Owing::refused;
  };
  roster::Summary summary = summary_;
  summary.busy = std::ranges::any_of(clearings_, clears_soon) ||
                 (present_ > 0 && (!closing() || std::ranges::any_of(people_, answers_soon)));
  summary.behind = is_behind(summary.busy);
  summary.serves_http = !draining_ && serves_http();
  summary.past_taps = node_.now() >= hear_from_;
  summary.busy |= !summary.past_taps && summary.serves_http;
  return summary;
}

}  // namespace duelcast
