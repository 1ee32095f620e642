#include "edge/close/owed_votes.h"

#include <ranges>

#include "edge/sending/outlet.h"

namespace duelcast {
namespace {

// A socket that has more refused votes is cleared only by its word that all are answered.
constexpr size_t kMostRefused = 1024;

}  // namespace

OwedVotes::Rights OwedVotes::rights_of(const Grant& grant) {
  const uint64_t where = grant.battle ? grant.battle->nonce : hash64(grant.room);
  return grant.only_watches ? 0 : mix64(grant.person, where);
}

void OwedVotes::read(const protocol::CastVote& vote, Rights rights) {
  const Tagged fresh{{vote.battle, vote.id}, point_.votes++, rights};
  Tagged& tagged = by_tag_.try_emplace(vote.tag, fresh).first->second;
  tagged = {fresh.vote, tagged.vote == fresh.vote ? tagged.turn : fresh.turn, rights};
}

bool OwedVotes::answer(const protocol::CastVote& vote, VoteAnswer answer) {
  const Named named{vote.battle, vote.id};
  const auto open = by_tag_.find(vote.tag);
  if (open == by_tag_.end() || open->second.vote != named) return false;
  note(named, open->second.rights, answer);
  is_lasting(answer) ? by_tag_.erase(open) : void(open->second.refused = true);
  return true;
}

void OwedVotes::answer_at_once(const protocol::CastVote& vote, Rights rights, VoteAnswer answer) {
  const Named named{vote.battle, vote.id};
  if (const auto last = by_tag_.find(vote.tag); last != by_tag_.end() && last->second.vote != named)
    by_tag_.erase(last);
  note(named, rights, answer);
}

void OwedVotes::note(const Named& vote, Rights rights, VoteAnswer answer) {
  if (!is_lasting(answer)) {
    if (refused_.size() < kMostRefused) refused_.try_emplace(vote, rights);
    refused_too_many_ |= !refused_.contains(vote);
  } else if (const auto first = refused_.find(vote); first != refused_.end()) {
    // A refusal under other rights says nothing of what the vote would have got under its own.
    if (answer.verdict == Verdict::forbidden && first->second != rights) give_up();
    refused_.erase(first);
  }
}

void OwedVotes::forget() {
  by_tag_.clear();
  refused_.clear();
  refused_too_many_ = false;
}

OwedVotes::Owing OwedVotes::in(const BattleId& battle, Point until) const {
  const auto is_its = [&](const Named& vote) { return vote.first == battle; };
  if (refused_too_many_ || std::ranges::any_of(std::views::keys(refused_), is_its)) return Owing::refused;
  const auto awaited = [&](const Tagged& tagged) {
    return !tagged.refused && tagged.turn < until.votes && is_its(tagged.vote);
  };
  return std::ranges::any_of(std::views::values(by_tag_), awaited) ? Owing::answers : Owing::nothing;
}

}  // namespace duelcast
