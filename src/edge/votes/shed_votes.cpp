#include "edge/votes/shed_votes.h"

namespace duelcast {

bool ShedVotes::ByFields::operator()(const Vote& a, const Vote& b) const {
  const auto fields = [](const Vote& vote) {
    return std::tie(vote.id, vote.host, vote.objection, vote.sender);
  };
  return fields(a) < fields(b);
}

void ShedVotes::add(const Ballot& ballot, const Vote& vote, Time now) {
  OfBattle& battle = battles_.try_emplace(ballot.poll, OfBattle{ballot, now}).first->second;
  if (size_ < kMost) {
    size_ += battle.votes.insert(vote).second ? 1 : 0;
  } else if (!battle.votes.contains(vote)) {
    battle.oldest = kLongAgo;
  }
}

void ShedVotes::update(const Ballot& ballot) {
  if (const auto found = battles_.find(ballot.poll); found != battles_.end()) found->second.ballot = ballot;
}

void ShedVotes::forget(const Poll& poll) {
  if (const auto battle = battles_.extract(poll)) size_ -= battle.mapped().votes.size();
}

void ShedVotes::cast_again(size_t most, Time now, absl::FunctionRef<bool(const Ballot&, const Vote&)> cast,
                           absl::FunctionRef<Time(const Ballot&)> oldest_held) {
  for (auto at = battles_.begin(); at != battles_.end();) {
    OfBattle& battle = at->second;
    for (; most > 0 && !battle.votes.empty() && cast(battle.ballot, *battle.votes.begin()); --most, --size_) {
      battle.last_cast = now;
      battle.votes.erase(battle.votes.begin());
    }
    const bool decided =
        battle.votes.empty() && battle.oldest != kLongAgo && oldest_held(battle.ballot) > battle.last_cast;
    at = decided ? battles_.erase(at) : std::next(at);
  }
}

Time ShedVotes::oldest(const Poll& poll) const {
  const auto found = battles_.find(poll);
  return found != battles_.end() ? found->second.oldest : kNever;
}

}  // namespace duelcast
