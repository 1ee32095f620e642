#include "edge/close/voters.h"

#include <ranges>

#include "base/hash.h"

namespace duelcast {
namespace {

constexpr Duration kTick = 500ms;
static_assert(kTick + deadline::kCallEvery <= roster::kReportAtEnd);

}  // namespace

Voters::Voters(Node& node, Battles& battles, Voting& voting)
    : Part(node), battles_(battles), voting_(voting) {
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
  crowds_.try_emplace(id, node_, battles_, voting_, *battle);
  if (!tick_.pending()) tick_.set_in(kTick);
  return battle;
}

std::optional<Voters::Voter> Voters::admit(const BattleId& id, const Grant& grant) {
  const Battle* battle = battles_.find(id);
  if (battle == nullptr || !grant.votes_in(*battle) || open(id) == nullptr) return std::nullopt;
  return Voter{id, mix64(grant.subject != 0 ? grant.subject : grant.token, battle->ballot.key)};
}

Crowd::Spectator Voters::add_spectator(const BattleId& id, uint64_t visit) {
  return open(id) != nullptr ? find(id)->add_spectator(visit) : nullptr;
}

Crowd* Voters::find(const BattleId& id) {
  const auto found = crowds_.find(id);
  return found != crowds_.end() ? &found->second : nullptr;
}

void Voters::await(const Voter& voter, RosterReporter::Saved saved) {
  Crowd* crowd = find(voter.battle);
  crowd != nullptr ? crowd->await(voter.name, std::move(saved)) : saved(true);
}

void Voters::note(const BattleId& id, const Grant& grant, HttpUse use, RosterReporter::Saved saved) {
  Grant admitted = grant;
  if (use == HttpUse::banned) admitted.person = 0;
  const std::optional<Voter> voter = admit(id, admitted);
  if (!voter) return saved(true);
  find(id)->note(voter->name, grant.visit, use);
  await(*voter, std::move(saved));
}

void Voters::note_vote(const BattleId& id, const Grant& grant) {
  if (const std::optional<Voter> voter = admit(id, grant))
    find(id)->note(voter->name, grant.visit, HttpUse::vote);
}

void Voters::note_left(const BattleId& id, const Grant& grant, uint64_t socket) {
  if (const std::optional<Voter> voter = admit(id, grant))
    find(id)->note_left(voter->name, grant.visit, socket);
}

// The battle may come here only for this vote, so it is noted again with its answer.
Voters::Answered Voters::note_vote(const BattleId& id, const Grant& grant, Answered answered) {
  note_vote(id, grant);
  return [this, id, grant, answered = std::move(answered)](VoteAnswer answer) {
    if (!answer.saved()) return answered(answer);
    note(id, grant, HttpUse::vote,
         [=](bool saved) { answered(saved ? answer : VoteAnswer{Verdict::retry}); });
  };
}

void Voters::note_poll(const BattleId& id) {
  if (open(id) != nullptr) find(id)->note_poll();
}

void Voters::on_drain() {
  for (Crowd& crowd : std::views::values(crowds_)) crowd.drain();
}

// A battle stays watched while it has a crowd, so that its close calls this edge.
void Voters::tick() {
  // The few voters of a closing battle may be silent because no client gets through. The others then tell.
  const bool in_doubt = std::exchange(missed_, false) && node_.now() > last_message_ + kTick;
  Crowd::Hearing all;
  for (auto at = crowds_.begin(); at != crowds_.end();) {
    Crowd& crowd = at->second;
    const Battle* battle = battles_.find(at->first);
    if (battle == nullptr || battle->phase != Phase::voting || crowd.deserted()) {
      crowds_.extract(at++).mapped().reporter.end_waits(false);
      continue;
    }
    crowd.reporter.end_waits(true);
    crowd.note_version(*battle);
    if (battle->overtime) crowd.set_overtime(true);
    const size_t missed = all.missed.size();
    crowd.go_round(in_doubt ? kTick : roster::kQuiet, all);
    missed_ |= crowd.closing() && all.missed.size() > missed;
    ++at;
  }
  const Time last = all.missed.empty() ? kLongAgo : std::ranges::max(all.missed);
  std::erase_if(all.missed, [&](Time missed) { return missed < last - roster::kQuiet; });
  const bool deaf = in_doubt && all.missed.size() >= roster::kFewVoters && all.missed.size() > all.answering;
  for (Crowd& crowd : std::views::values(crowds_)) crowd.set_deaf(deaf);
  if (!crowds_.empty()) tick_.set_in(kTick);
}

}  // namespace duelcast
