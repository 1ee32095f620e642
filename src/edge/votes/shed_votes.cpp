#include "edge/votes/shed_votes.h"

#include <ranges>

namespace duelcast {

bool ShedVotes::ByFields::operator()(const Vote& a, const Vote& b) const {
  const auto fields = [](const Vote& vote) {
    return std::tie(vote.id, vote.host, vote.objection, vote.sender);
  };
  return fields(a) < fields(b);
}

void ShedVotes::add(const Ballot& ballot, const Vote& vote, Time now) {
  OfBattle& battle = battles_.try_emplace(ballot.poll, OfBattle{ballot, now}).first->second;
  if (const Holder holder = holder_of(ballot); room_.admits(holder)) {
    if (battle.votes.insert(vote).second) room_.take(holder);
  } else if (!battle.votes.contains(vote)) {
    battle.oldest = kLongAgo;
  }
}

void ShedVotes::update(const Ballot& ballot) {
  if (const auto found = battles_.find(ballot.poll); found != battles_.end()) found->second.ballot = ballot;
}

void ShedVotes::forget(const Poll& poll) {
  if (const auto battle = battles_.extract(poll))
    room_.give_back(holder_of(battle.mapped().ballot), battle.mapped().votes.size());
}

void ShedVotes::cast_again(size_t most, Time now, absl::FunctionRef<bool(const Ballot&, const Vote&)> cast,
                           absl::FunctionRef<Time(const Ballot&)> oldest_held) {
  std::vector<OfBattle*> turns;
  for (OfBattle& battle : std::views::values(battles_)) turns.push_back(&battle);
  for (size_t offered = 0; offered < most && !turns.empty();) {
    std::erase_if(turns, [&](OfBattle* battle) {
      if (battle->votes.empty() || !cast(battle->ballot, *battle->votes.begin())) return true;
      battle->last_cast = now;
      battle->votes.erase(battle->votes.begin());
      room_.give_back(holder_of(battle->ballot));
      ++offered;
      return false;
    });
  }
  std::erase_if(battles_, [&](const auto& entry) {
    const OfBattle& battle = entry.second;
    return battle.votes.empty() && battle.oldest != kLongAgo && oldest_held(battle.ballot) > battle.last_cast;
  });
}

Time ShedVotes::oldest(const Poll& poll) const {
  const auto found = battles_.find(poll);
  return found != battles_.end() ? found->second.oldest : kNever;
}

}  // namespace duelcast
