#include "edge/voting.h"

#include <algorithm>

namespace duelcast {
namespace {

void answer_all(size_t count, Verdict verdict, const VoteRouter::Answered& answered) {
  answered(std::vector<VoteAnswer>(count, {verdict}));
}

}  // namespace

void Voting::cast(const BattleId& id, const Grant* grant, std::span<const Vote> votes,
                  VoteRouter::Answered answered) {
  if (const Battle* battle = battles_.find(id)) return cast_in(*battle, grant, votes, std::move(answered));
  battles_.get(id, [this, grant = grant != nullptr ? std::optional(*grant) : std::nullopt,
                    kept = std::vector(votes.begin(), votes.end()),
                    answered = std::move(answered)](const Result<Battles::Held>& copy) {
    if (copy) return cast_in(*(*copy)->battle, grant ? &*grant : nullptr, kept, answered);
    answer_all(kept.size(), is_transient(copy.error().code) ? Verdict::retry : Verdict::unknown_battle,
               answered);
  });
}

void Voting::cast_in(const Battle& battle, const Grant* grant, std::span<const Vote> votes,
                     VoteRouter::Answered answered) {
  if (grant != nullptr && !grant->opens(battle))
    return answer_all(votes.size(), Verdict::forbidden, answered);
  const auto known = [hosts = battle.hosts.size()](const Vote& vote) { return vote.host < hosts; };
  if (!votes.empty() && std::ranges::all_of(votes, known))
    return router_.cast(battle.ballot, votes, std::move(answered));

  std::vector<Vote> valid;
  std::vector<size_t> places;
  for (size_t place = 0; place < votes.size(); ++place) {
    if (!known(votes[place])) continue;
    valid.push_back(votes[place]);
    places.push_back(place);
  }
  if (valid.empty()) return answer_all(votes.size(), Verdict::unknown_host, answered);
  router_.cast(battle.ballot, valid,
               [places, count = votes.size(), answered](std::span<const VoteAnswer> given) {
                 std::vector<VoteAnswer> answers(count, {Verdict::unknown_host});
                 for (size_t i = 0; i < given.size(); ++i) answers[places[i]] = given[i];
                 answered(answers);
               });
}

}  // namespace duelcast
