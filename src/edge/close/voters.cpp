#include "edge/close/voters.h"

#include <ranges>

#include "base/hash.h"
#include "common/clocks/fleet_time.h"
#include "contracts/model/deadlines.h"
#include "edge/close/passes.h"

namespace duelcast {
namespace {

constexpr Duration kTick = 500ms;
static_assert(kTick + deadline::kCallEvery <= roster::kReportAtEnd);
// An HLS player has no more than this in hand.
constexpr Duration kPlayersStall = 1s;
// From the last report of an edge until its voters have moved.
constexpr Duration kMove = roster::kReportEvery + deadline::kQuietAfterLoss;

uint64_t holder_of(const Grant& grant) { return grant.subject != 0 ? grant.subject : grant.token; }

roster::Name name_of(const Grant& grant, const Battle& battle) {
  return mix64(holder_of(grant), battle.ballot.key);
}

}  // namespace

Voters::Voters(Node& node, Battles& battles) : Part(node), battles_(battles) {
  node.on<stage::RosterReplies>([this](NodeId /*from*/, const stage::RosterReplies& replies) {
    for (const auto& item : replies.items) {
      const roster::Reported& reported = std::get<0>(item);
      if (Crowd* crowd = find(reported.battle)) crowd->reporter.take(reported);
    }
  });
  node.on<roster::AskStamp>([this](NodeId from, const roster::AskStamp& ask) {
    const Crowd* crowd = find(ask.battle);
    if (crowd == nullptr || crowd->reporter.life() != ask.life) return;
    node_.send(from,
               roster::StampTold{ask.battle, ask.life, {crowd->reporter.stamp_of(node_.now()).count()}});
  });
}

const Battle* Voters::open(const BattleId& id) {
  const Battle* battle = battles_.find(id);
  if (battle == nullptr || battle->phase != Phase::voting) return nullptr;
  crowds_.try_emplace(id, node_, battles_, *battle);
  if (!tick_.pending()) tick_.set(tick_due_ = node_.now() + kTick);
  return battle;
}

std::optional<roster::Name> Voters::admit(const BattleId& id, const Grant& grant) {
  const Battle* battle = battles_.find(id);
  if (battle == nullptr || !grant.votes_in(*battle) || open(id) == nullptr) return std::nullopt;
  return name_of(grant, *battle);
}

// A token that is its own name gives its holder another one when it is renewed.
void Voters::describe_token(Attendee& attendee, const Grant& grant) const {
  const uint64_t key = battles_.find(attendee.battle)->ballot.key;
  attendee.holder = holder_of(grant);
  attendee.person = grant.person != grant.subject ? mix64(grant.person, key) : 0;
  const WallMs left_ms = grant.expires - std::min(grant.expires, fleet_time(node_).latest);
  const bool keeps_name = grant.subject != 0 || left_ms > WallMs{48h / 1ms};
  attendee.renews_from = keeps_name ? kNever : node_.now() + 1ms * static_cast<int64_t>(left_ms) - kMove;
}

void Voters::enter(const std::shared_ptr<Attendee>& attendee, const Grant& grant) {
  const std::optional<roster::Name> name = admit(attendee->battle, grant);
  if (!name) return;
  Crowd& crowd = *find(attendee->battle);
  describe_token(*attendee, grant);
  crowd.enter(attendee->name.value_or(*name), *attendee,
              check_pass(*battles_.find(attendee->battle), attendee->visit, attendee->pass));
  attendee->line != nullptr ? enrol(attendee) : crowd.part(*attendee);
}

void Voters::take_token(const std::shared_ptr<Attendee>& attendee, const Grant& grant) {
  attendee->only_watches = grant.only_watches;
  Crowd* const crowd = find(attendee->battle);
  if (crowd == nullptr || !attendee->name) return;
  const std::optional<roster::Name> name = admit(attendee->battle, grant);
  if (name) describe_token(*attendee, grant);
  crowd->take_token(name.value_or(*attendee->name), *attendee);
  enrol(attendee);
}

void Voters::enrol(const std::shared_ptr<Attendee>& attendee) {
  attendee->enrolled = false;
  await(*attendee, [this, weak = std::weak_ptr(attendee), turn = ++attendee->enrolments](bool /*saved*/) {
    const std::shared_ptr<Attendee> same = weak.lock();
    if (!same || same->line == nullptr || same->enrolments != turn) return;
    Crowd* const crowd = find(same->battle);
    // Another socket may have given the visit a new number meanwhile.
    if (crowd != nullptr && !crowd->reporter.has_saved(crowd->report_of(*same))) return enrol(same);
    same->enrolled = true;
    const bool takes_pass = crowd != nullptr && same->visit != 0 && same->way != Attendee::Way::second;
    const auto pass = takes_pass ? crowd->pass_of(*same) : std::nullopt;
    const Battle* battle = pass ? battles_.find(same->battle) : nullptr;
    same->line->on_enrolled(same->battle, battle != nullptr ? sign_pass(*battle, same->visit, *pass) : "");
  });
}

bool Voters::takes_pass(const BattleId& id, protocol::Visit visit, std::string_view pass) const {
  const Battle* battle = battles_.find(id);
  return battle != nullptr && check_pass(*battle, visit, pass);
}

bool Voters::bans(const BattleId& id, const Grant& grant) const {
  const Battle* battle = battles_.find(id);
  return battle != nullptr && grant.banned_in(*battle);
}

bool Voters::lacks(const Battle& battle, const Grant& grant) {
  if (!roster::is_numbered(battle.created_in) || battle.phase != Phase::voting || !grant.votes_in(battle))
    return false;
  const Crowd* crowd = find(battle.id);
  return crowd == nullptr || !crowd->has_enrolled(name_of(grant, battle));
}

Crowd* Voters::find(const BattleId& id) {
  const auto found = crowds_.find(id);
  return found != crowds_.end() ? &found->second : nullptr;
}

void Voters::await(const Attendee& attendee, RosterReporter::Saved saved) {
  Crowd* crowd = find(attendee.battle);
  crowd != nullptr ? crowd->reporter.await(crowd->report_of(attendee), std::move(saved)) : saved(true);
}

void Voters::note(const BattleId& id, const Grant& grant, HttpUse use, RosterReporter::Saved saved) {
  Grant admitted = grant;
  if (use == HttpUse::banned) admitted.person = 0;
  const std::optional<roster::Name> name = admit(id, admitted);
  if (!name) return saved(true);
  Crowd& crowd = *find(id);
  crowd.reporter.await(crowd.note(*name, grant.visit, use), std::move(saved));
}

void Voters::note_vote(const BattleId& id, const Grant& grant) {
  if (const std::optional<roster::Name> name = admit(id, grant))
    find(id)->note(*name, grant.visit, HttpUse::send_vote);
}

// The battle may come here only for this vote, so it is noted again with its answer.
Voters::Answered Voters::note_vote(const BattleId& id, const Grant& grant, Answered answered) {
  note_vote(id, grant);
  return [this, id, grant, answered = std::move(answered)](VoteAnswer answer) {
    if (answer.verdict == Verdict::retry) note(id, grant, HttpUse::vote, [](bool /*saved*/) {});
    if (!answer.saved()) return answered(answer);
    note(id, grant, answer.verdict == Verdict::counted ? HttpUse::vote : HttpUse::send_vote,
         [=](bool saved) { answered(saved ? answer : VoteAnswer{Verdict::retry}); });
  };
}

void Voters::note_poll(const BattleId& id, bool opens) {
  if (open(id) != nullptr) find(id)->note_poll(opens);
}

void Voters::on_drain() {
  for (Crowd& crowd : std::views::values(crowds_)) crowd.drain();
}

bool Voters::drained() const { return std::ranges::all_of(std::views::values(crowds_), &Crowd::drained); }

// A battle stays watched while it has a crowd, so that its close calls this edge.
void Voters::tick() {
  // The few voters of a closing battle may be silent because no client gets through. The others then tell.
  const bool in_doubt = std::exchange(missed_, false) && node_.now() > last_message_ + kTick;
  const bool stood_still = node_.now() - kPlayersStall > std::exchange(tick_due_, kNever);
  Crowd::Hearing all;
  for (auto at = crowds_.begin(); at != crowds_.end();) {
    Crowd& crowd = at->second;
    const Battle* battle = battles_.find(at->first);
    if (battle == nullptr || battle->phase != Phase::voting || crowd.deserted()) {
      crowds_.extract(at++).mapped().reporter.end_waits(false);
      continue;
    }
    if (stood_still) crowd.note_stall();
    crowd.reporter.end_waits(true);
    crowd.note_version(*battle);
    if (battle->overtime) crowd.set_overtime(true);
    missed_ |= crowd.go_round(in_doubt ? kTick : roster::kQuiet, all) && crowd.closing();
    ++at;
  }
  const Time last = all.missed.empty() ? kLongAgo : std::ranges::max(std::views::values(all.missed));
  absl::erase_if(all.missed, [&](const auto& missed) { return missed.second < last - roster::kQuiet; });
  const bool deaf = in_doubt && all.missed.size() >= roster::kFewVoters && all.missed.size() > all.answering;
  for (Crowd& crowd : std::views::values(crowds_)) crowd.set_deaf(deaf);
  if (!crowds_.empty()) tick_.set(tick_due_ = node_.now() + kTick);
}

}  // namespace duelcast
