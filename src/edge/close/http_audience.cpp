#include "edge/close/http_audience.h"

#include "common/votes/voter_sample.h"

namespace duelcast {

const Battle* HttpAudience::find_voting(const BattleId& id) {
  const Battle* battle = battles_.find(id);
  if (battle == nullptr || battle->phase != Phase::voting) return nullptr;
  if (!tell_.pending()) tell_.set_in(calls::kTellEvery);
  return battle;
}

void HttpAudience::note_poll(const BattleId& id, const Grant* viewer) {
  const Battle* battle = find_voting(id);
  if (battle == nullptr) return;
  Entry& entry = entries_[id];
  entry.polled = node_.now();
  if (viewer != nullptr && viewer->votes_in(*battle))
    calls::add_to_lowest(entry.players, calls::rank_of(*viewer, *battle));
}

void HttpAudience::note_vote(const BattleId& id, const Grant& grant) {
  const Battle* battle = find_voting(id);
  if (battle == nullptr || !grant.opens(*battle)) return;
  auto& [polled, voted, voters, players] = entries_[id];
  voters[calls::rank_of(grant, *battle)] = voted = node_.now();
  if (voters.size() > calls::kSampledVoters) voters.erase(std::prev(voters.end()));
}

Time HttpAudience::polled(const BattleId& id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() ? found->second.polled : kLongAgo;
}

bool HttpAudience::voted_lately(const BattleId& id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.voted >= node_.now() - calls::kVotedLately;
}

void HttpAudience::tell() {
  const Time now = node_.now();
  absl::erase_if(entries_, [&](const auto& each) {
    return std::max(each.second.voted, each.second.polled) < now - calls::kVotedLately;
  });
  for (auto& [id, entry] : entries_) {
    stage::Polled polled{id};
    if (entry.polled >= now - calls::kVotedLately) polled.age_ms = calls::age_ms(entry.polled, now);
    polled.players.assign(entry.players.begin(), entry.players.end());
    for (const auto& [rank, voted] : std::exchange(entry.voters, {}))
      polled.voters.emplace_back(rank, calls::age_ms(voted, now));
    if (polled.age_ms || !polled.voters.empty()) battles_.tell(polled);
  }
  if (!entries_.empty()) tell_.set_in(calls::kTellEvery);
}

}  // namespace duelcast
