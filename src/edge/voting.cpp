#include "edge/voting.h"

#include <algorithm>

#include "contracts/model/deadlines.h"
#include "edge/late_gifts.h"

namespace duelcast {
namespace {

void answer_all(size_t count, Verdict verdict, const VoteRouter::Answered& answered) {
  answered(std::vector<VoteAnswer>(count, {verdict}));
}

Verdict verdict_for(Code code) {
  if (code == Code::forbidden) return Verdict::forbidden;
  return code == Code::unknown_battle ? Verdict::unknown_battle : Verdict::retry;
}

bool all_hosts_below(size_t hosts, std::span<const Vote> votes) {
  return std::ranges::all_of(votes, [hosts](const Vote& vote) { return vote.host < hosts; });
}

// Puts together answers that come in pieces.
class Gathering {
 public:
  Gathering(size_t votes, VoteRouter::Answered answered)
      : answers_(votes), unanswered_(votes), answered_(std::move(answered)) {}

  void put(size_t place, std::span<const VoteAnswer> answers) {
    std::ranges::copy(answers, &answers_[place]);
    unanswered_ -= answers.size();
    if (unanswered_ == 0) answered_(answers_);
  }

 private:
  std::vector<VoteAnswer> answers_;
  size_t unanswered_;
  VoteRouter::Answered answered_;
};

}  // namespace

void Voting::cast(const BattleId& id, const Grant* grant, std::span<const Vote> votes,
                  VoteRouter::Answered answered, VoteRouter::Asker asker) {
  const Battle* battle = battles_.find(id);
  if (battle != nullptr && (grant == nullptr || grant->opens(*battle)) &&
      all_hosts_below(battle->hosts.size(), votes))
    return cast_in(*battle, votes, std::move(answered), asker);
  if (!router_.reserve(votes.size())) return answer_all(votes.size(), Verdict::retry, answered);
  const auto kept = std::make_shared<const std::vector<Vote>>(votes.begin(), votes.end());
  battles_.get(
      id, grant, [kept](const Battle& copy) { return all_hosts_below(copy.hosts.size(), *kept); },
      [this, kept, asker, answered = std::move(answered)](const Result<Battles::Held>& copy) {
        router_.release(kept->size());
        if (copy) return cast_in(*(*copy)->battle, *kept, answered, asker);
        answer_all(kept->size(), verdict_for(copy.error().code), answered);
      });
}

// If all groups have a route they make one call to the router. Otherwise each goes by itself.
void Voting::cast(std::span<const Group> groups, std::span<const Vote> votes, VoteRouter::Answered answered) {
  LateGifts late;
  for (const Group& group : groups) late.note(group.battle, votes.subspan(late.votes(), group.votes));
  answered = std::move(late).before(battles_.stage(), std::move(answered));
  // So that no route moves meanwhile.
  routes_.reserve(routes_.size() + groups.size());
  if (!forget_routes_.pending()) forget_routes_.set_in(Battles::kKeep / 4);
  std::vector<VoteRouter::Stretch> runs;
  runs.reserve(groups.size());
  size_t place = 0;
  for (const Group& group : groups) {
    const Route* route = route_for(group.battle, votes.subspan(place, group.votes));
    if (route == nullptr) break;
    __builtin_prefetch(route->ballot.lanes.data());
    runs.push_back({&route->ballot, group.votes});
    place += group.votes;
  }
  if (runs.size() == groups.size()) return router_.cast(runs, votes, std::move(answered));

  // Its answers take an eighth of a vote's room each.
  const size_t room = votes.size() / 8;
  if (!router_.reserve(room)) return answer_all(votes.size(), Verdict::retry, answered);
  const auto gathering = std::make_shared<Gathering>(
      votes.size(), [this, room, answered = std::move(answered)](std::span<const VoteAnswer> answers) {
        router_.release(room);
        answered(answers);
      });
  place = 0;
  for (const Group& group : groups) {
    cast(group.battle, nullptr, votes.subspan(place, group.votes),
         [gathering, place](std::span<const VoteAnswer> answers) { gathering->put(place, answers); });
    place += group.votes;
  }
}

VoteRouter::Progress Voting::progress(const BattleId& id) {
  const Battle* battle = battles_.find(id);
  return battle != nullptr ? router_.progress(battle->ballot) : VoteRouter::Progress();
}

// A battle with a backlog here stays watched, so that its close waits for this edge.
void Voting::forget_routes() {
  const Time old = node_.now() - deadline::kVoteRetry;
  for (auto route = routes_.begin(); route != routes_.end();) {
    const bool backlog = router_.progress(route->second.ballot).oldest <= old;
    const Battle* battle = backlog ? battles_.find(route->first) : nullptr;
    if (battle == nullptr) {
      routes_.erase(route++);
    } else {
      (route++)->second.ballot = battle->ballot;
    }
  }
  if (routes_.empty()) return void(routes_ = {});
  forget_routes_.set_in(Battles::kKeep / 4);
}

// A cell that the fleet file lacks may also be new, so the battle must be too old to have its IDs.
bool Voting::outlived_its_tally(const Battle& battle) const {
  return battle.outcome != Outcome::pending &&
         std::ranges::any_of(
             battle.ballot.lanes,
             [this](const LogId& lane) { return node_.fleet().find_cell(lane.cell) == nullptr; }) &&
         node_.world().wall_ms() >
             battle.closed_ms + std::max<uint64_t>(battle.keep_ids_ms, node_.settings().keep_vote_ids / 1ms);
}

// Null unless the battle is here, with its tally, and has all these hosts.
const Voting::Route* Voting::route_for(const BattleId& id, std::span<const Vote> votes) {
  const auto found = routes_.find(id);
  if (found != routes_.end() && all_hosts_below(found->second.hosts, votes)) return &found->second;
  const Battle* battle = battles_.find(id);
  if (battle == nullptr || outlived_its_tally(*battle) || !all_hosts_below(battle->hosts.size(), votes))
    return nullptr;
  return &(routes_[id] = {battle->ballot, battle->hosts.size()});
}

// If a vote names a host that `battle` lacks, the stage has confirmed that.
void Voting::cast_in(const Battle& battle, std::span<const Vote> votes, VoteRouter::Answered answered,
                     VoteRouter::Asker asker) {
  if (outlived_its_tally(battle)) return answer_all(votes.size(), Verdict::expired, answered);
  if (!votes.empty() && all_hosts_below(battle.hosts.size(), votes))
    return router_.cast(battle.ballot, votes, std::move(answered), asker);

  std::vector<Vote> valid;
  std::vector<size_t> places;
  for (size_t place = 0; place < votes.size(); ++place) {
    if (votes[place].host >= battle.hosts.size()) continue;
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
