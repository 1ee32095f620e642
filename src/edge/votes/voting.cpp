#include "edge/votes/voting.h"

#include <algorithm>
#include <ranges>

#include "common/battles/unlisted.h"
#include "common/clocks/fleet_time.h"
#include "contracts/model/deadlines.h"
#include "edge/votes/late_gifts.h"
#include "edge/votes/vote_rules.h"

namespace duelcast {
namespace {

// A batch waits for its slowest part, so all batches for several shards together get one way's share.
Holder batch_holder(std::span<const Voting::Group> groups) {
  const LogId& shard = groups[0].battle.shard;
  const auto in_shard = [&shard](const Voting::Group& group) { return group.battle.shard == shard; };
  return {.way = std::ranges::all_of(groups, in_shard) ? Holder::way_of(shard) : 1};
}

void answer_all(size_t count, Verdict verdict, const VoteRouter::Answered& answered) {
  answered(std::vector<VoteAnswer>(count, {verdict}));
}

Verdict verdict_for(Code code) {
  if (code == Code::forbidden) return Verdict::forbidden;
  if (code == Code::rate_limited) return Verdict::rate_limited;
  return code == Code::unknown_battle ? Verdict::unknown_battle : Verdict::retry;
}

bool all_hosts_below(size_t hosts, std::span<const Vote> votes) {
  return std::ranges::all_of(votes, [hosts](const Vote& vote) { return vote.host < hosts; });
}

// Mostly for a moment. It lasts if the stage has restarted and has yet to hear the lanes, and then takes all
// that they have. So a new vote must not reach them.
bool awaits_final(const Battle& battle) {
  return battle.phase != Phase::voting && battle.outcome == Outcome::pending;
}

bool all_gifts(std::span<const Vote> votes) { return std::ranges::count(votes, 0, &Vote::gift) == 0; }

bool can_route(const Battle& battle, std::span<const Vote> votes) {
  return !awaits_final(battle) && !battle.in_lobby() && all_hosts_below(battle.hosts.size(), votes);
}

bool admits(const Battle& battle, const Grant* grant, std::span<const Vote> votes) {
  return (grant == nullptr || grant->opens(battle)) && can_route(battle, votes);
}

bool hears_tally(Node& node, const Battle& battle) {
  return std::ranges::any_of(battle.ballot.first_lanes(), [&](const LogId& lane) {
    const Cell* cell = node.fleet().find_cell(lane.cell);
    return cell != nullptr && std::ranges::any_of(cell->members, [&](NodeId id) { return node.healthy(id); });
  });
}

uint64_t viewer_of(const Grant& grant) { return grant.person != 0 ? grant.person : grant.token; }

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

// In a battle that limits free votes, each person has IDs of her own.
Voting::Unchecked::Key Voting::Unchecked::key() const {
  const uint64_t opens = grant.battle ? BattleHash()(*grant.battle) : hash64(grant.room);
  return {{vote.id.low ^ grant.person, vote.id.high}, mix64(opens, host_id ? hash64(*host_id) : vote.host)};
}

Vote Voting::Unchecked::vote_in(const Battle& battle) const {
  return host_id ? Vote{vote.id, host_number(battle, *host_id)} : vote;
}

Voting::Voting(Node& node, Leaders& leaders, Battles& battles)
    : node_(node), leaders_(leaders), battles_(battles), router_(node, leaders) {
  battles.hear_changes([this](const Battle& battle) {
    if (awaits_final(battle)) routes_.erase(battle.id);
    // From now on they hold up its close.
    if (unchecked_.contains(battle.id)) review_kept_.set_soon();
  });
}

void Voting::cast(const BattleId& id, const Grant* grant, std::span<const Vote> votes,
                  VoteRouter::Answered answered, VoteRouter::Asker asker, Enrol enrol) {
  const Battle* battle = battles_.find(id);
  if (battle == nullptr || !admits(*battle, grant, votes) || may_lack_ban(*battle, grant))
    return await_stage(id, grant, votes, {}, std::move(answered), asker, std::move(enrol));
  cast_in(*battle, grant, votes, std::move(answered), asker);
}

void Voting::cast_for(const BattleId& id, const Grant* grant, Vote vote, const std::string& host_id,
                      VoteRouter::Answered answered, VoteRouter::Asker asker, Enrol enrol) {
  const Battle* battle = battles_.find(id);
  if (battle != nullptr) vote.host = host_number(*battle, host_id);
  if (battle != nullptr && vote.host < battle->hosts.size())
    return cast(id, grant, {&vote, 1}, std::move(answered), asker, std::move(enrol));
  await_stage(id, grant, {&vote, 1}, host_id, std::move(answered), asker, std::move(enrol));
}

// For votes that this edge's copy cannot decide, as it may be out of date.
void Voting::await_stage(const BattleId& id, const Grant* grant, std::span<const Vote> votes,
                         const std::optional<std::string>& host_id, VoteRouter::Answered answered,
                         VoteRouter::Asker asker, Enrol enrol) {
  std::optional<Unchecked> viewers;
  if (grant != nullptr)
    viewers = Unchecked{votes[0], *grant, node_.now(), std::move(enrol), host_id, ++turns_};
  // In an outage, resends would use up the room.
  if (const auto same = unchecked_.find(id);
      viewers && same != unchecked_.end() && same->second.contains(viewers->key()))
    return answer_all(1, Verdict::retry, answered);
  if (!router_.reserve(votes.size(), holder_of(id))) {
    if (viewers) keep_unchecked(id, *viewers);
    look_up(id, grant);
    return answer_all(votes.size(), Verdict::retry, answered);
  }
  const auto kept = std::make_shared<std::vector<Vote>>(votes.begin(), votes.end());
  const auto votes_in = [kept, host_id](const Battle& battle) {
    if (host_id) kept->front().host = host_number(battle, *host_id);
    return std::span<const Vote>(*kept);
  };
  const Battle* here = battles_.find(id);
  const bool doubted = here != nullptr && may_lack_ban(*here, grant);
  const auto place = awaiting_stage_.emplace(id, node_.now());
  battles_.get(
      id, grant,
      [votes_in, doubted](const Battle& copy) { return !doubted && can_route(copy, votes_in(copy)); },
      [this, id, count = votes.size(), withdraws = std::ranges::any_of(votes, is_withdrawal), votes_in, place,
       asker, viewers, answered = std::move(answered)](const Result<Battles::Held>& copy) {
        router_.release(count, holder_of(id));
        awaiting_stage_.erase(place);
        const Grant* grant = viewers ? &viewers->grant : nullptr;
        const Battle* battle = copy ? (*copy)->battle.get() : nullptr;
        // A token for another battle is refused without a look at this one.
        if (!copy && copy.error().code == Code::forbidden && viewers && grant->battle.value_or(id) == id)
          battle = battles_.find(id);
        if (battle == nullptr) {
          // Every other verdict says that the attempt was not taken.
          Verdict verdict = verdict_for(copy.error().code);
          if (viewers && verdict == Verdict::retry) keep_unchecked(id, *viewers);
          if (verdict == Verdict::unknown_battle && !withdraws && may_be_created(id))
            verdict = Verdict::retry;
          return answer_all(count, verdict, answered);
        }
        if (viewers && viewers->enrol) viewers->enrol();
        cast_in(*battle, grant, votes_in(*battle), answered, asker);
      });
}

// A copy of a vote can be held up until its battle exists, and then counts. So only an ID that no shard will
// ever take gets a lasting answer.
bool Voting::may_be_created(const BattleId& id) {
  if (id.shard.epoch == 0 || !stage::is_listed(node_.fleet(), id.shard)) return false;
  const Epoch epoch = leaders_.epoch(id.shard.cell);
  return epoch == 0 || epoch == id.shard.epoch || leaders_.doubts_epoch(id.shard.cell);
}

// A vote that finds no room to wait for its battle still fetches that, so that its retry needs none.
void Voting::look_up(const BattleId& id, const Grant* grant) {
  if (battles_.find(id) == nullptr && battles_.watched_since(id) == kNever)
    battles_.get(id, grant, {}, [](const Result<Battles::Held>& /*copy*/) {});
}

bool Voting::is_current(const BattleId& id) {
  const Battle* copy = battles_.find(id);
  return copy != nullptr && copy->phase == Phase::voting;
}

// The groups that have a route make one call to the router. Each other goes by itself, or is told to retry if
// there is no room to wait for that.
void Voting::cast(std::span<const Group> groups, std::span<const Vote> votes, VoteRouter::Answered answered) {
  renew_routes();
  // So that no route moves meanwhile.
  routes_.reserve(routes_.size() + groups.size());
  if (!forget_routes_.pending()) forget_routes_.set_in(Battles::kKeep / 4);
  std::vector<VoteRouter::Stretch> runs;
  runs.reserve(groups.size());
  const Ballot without_lanes{};
  bool routed = true;
  size_t place = 0;
  for (const Group& group : groups) {
    const Route* route = route_for(group.battle, votes.subspan(place, group.votes));
    const Ballot& ballot = route != nullptr ? route->ballot : without_lanes;
    routed &= route != nullptr;
    __builtin_prefetch(ballot.lanes.data());
    runs.push_back({&ballot, group.votes});
    place += group.votes;
  }
  LateGifts late;
  for (const Group& group : groups)
    late.note(group.battle, votes.subspan(late.votes(), group.votes), routed || is_current(group.battle));
  answered = std::move(late).before(battles_.stage(), std::move(answered));
  if (routed) return router_.cast(runs, votes, std::move(answered));

  // Its answers take an eighth of a vote's room each.
  const size_t room = votes.size() / 8;
  const Holder holder = batch_holder(groups);
  if (!router_.reserve(room, holder)) {
    router_.cast(runs, votes, std::move(answered));
    for (const Group& group : groups) look_up(group.battle, nullptr);
    return;
  }
  const auto gathering = std::make_shared<Gathering>(
      votes.size(),
      [this, room, holder, answered = std::move(answered)](std::span<const VoteAnswer> answers) {
        router_.release(room, holder);
        answered(answers);
      });
  std::vector<VoteRouter::Stretch> with_route;
  std::vector<Vote> their_votes;
  std::vector<size_t> their_places;
  std::vector<std::pair<const Group*, size_t>> strays;
  place = 0;
  for (size_t at = 0; at < groups.size(); place += groups[at++].votes) {
    if (runs[at].ballot == &without_lanes) {
      strays.emplace_back(&groups[at], place);
      continue;
    }
    with_route.push_back(runs[at]);
    for (size_t each = place; each < place + groups[at].votes; ++each) {
      their_votes.push_back(votes[each]);
      their_places.push_back(each);
    }
  }
  if (!their_votes.empty()) {
    router_.cast(with_route, their_votes,
                 [gathering, places = std::move(their_places)](std::span<const VoteAnswer> answers) {
                   for (size_t at = 0; at < places.size(); ++at)
                     gathering->put(places[at], answers.subspan(at, 1));
                 });
  }
  for (const auto& [group, first] : strays) {
    cast(group->battle, nullptr, votes.subspan(first, group->votes),
         [gathering, first = first](std::span<const VoteAnswer> answers) { gathering->put(first, answers); });
  }
}

VoteRouter::Progress Voting::progress(const BattleId& id) {
  const Battle* battle = battles_.find(id);
  if (battle == nullptr) return {};
  VoteRouter::Progress progress = router_.progress(battle->ballot);
  if (const auto found = unchecked_.find(id); found != unchecked_.end()) {
    for (const Unchecked& each : std::views::values(found->second)) {
      if (!each.grant.banned_in(*battle)) progress.oldest = std::min(progress.oldest, each.arrived);
    }
  }
  const auto first = awaiting_stage_.lower_bound({id, Time::min()});
  if (first != awaiting_stage_.end() && first->first == id)
    progress.oldest = std::min(progress.oldest, first->second);
  return progress;
}

void Voting::keep(const Battle& battle) {
  if (battle.phase != Phase::voting || !kept_.emplace(battle.id, battle.ballot.poll).second) return;
  router_.keep(battle.ballot);
  if (!review_kept_.pending()) review_kept_.set_in(deadline::kVoteRetry);
}

// Nothing can call a vote back once it is on its way. So while no vote gets through anyway, or news may lie
// unread, one whose voter can be banned waits for the stage's word.
bool Voting::may_lack_ban(const Battle& battle, const Grant* grant) const {
  return grant != nullptr && grant->person != 0 && battle.phase == Phase::voting &&
         (node_.hearing().deaf() || stalls_.just_ended() || router_.stalled(battle.ballot) ||
          (battles_.cut_off(battle.id) && !hears_tally(node_, battle)));
}

// No answer ever comes from a shard that the fleet lacks. Without room, the copy here must do.
void Voting::keep_unchecked(const BattleId& id, const Unchecked& unchecked) {
  if (!stage::is_listed(node_.fleet(), id.shard)) return;
  const Holder holder = holder_of(id, viewer_of(unchecked.grant));
  if (!unchecked_room_.admits(holder)) {
    if (const Battle* battle = battles_.find(id)) cast_kept(*battle, unchecked);
    return;
  }
  if (unchecked_[id].emplace(unchecked.key(), unchecked).second) unchecked_room_.take(holder);
  if (!review_kept_.pending()) review_kept_.set_in(deadline::kVoteRetry);
}

// Nobody waits for its answer, so one that the battle does not admit needs no refusal.
void Voting::cast_kept(const Battle& battle, const Unchecked& unchecked) {
  if (unchecked.enrol) unchecked.enrol();
  const std::array votes{unchecked.vote_in(battle)};
  if (admits(battle, &unchecked.grant, votes))
    cast_in(
        battle, &unchecked.grant, votes, [](auto /*answers*/) {}, new_asker());
}

// A battle with kept votes stays watched, so that its close waits for this edge.
void Voting::review_kept() {
  absl::erase_if(kept_, [this](const auto& entry) {
    const Battle* battle = battles_.find(entry.first);
    const bool over = battle == nullptr || battle->phase != Phase::voting ||
                      router_.progress(battle->ballot).oldest == kNever;
    over ? router_.stop_keeping(entry.second) : router_.keep(battle->ballot);
    return over;
  });
  const auto ids = std::views::keys(unchecked_);
  for (const BattleId& id : std::vector(ids.begin(), ids.end())) check(id);
  if (!kept_.empty() || !unchecked_.empty()) review_kept_.set_in(deadline::kVoteRetry);
}

// No copy passes the test, so the stage confirms it, with every ban up to the arrival of these votes.
void Voting::check(const BattleId& id) {
  // One voter who may ask is enough for all.
  const auto may_ask = [&](const Unchecked& each) { return battles_.may_look_up(id, each.grant); };
  if (std::ranges::none_of(std::views::values(unchecked_.at(id)), may_ask)) return;
  battles_.get(
      id, nullptr, [](const Battle& /*copy*/) { return false; },
      [this, id, asked = node_.now()](const Result<Battles::Held>& copy) {
        const bool listed = stage::is_listed(node_.fleet(), id.shard);
        if (!copy && is_transient(copy.error().code) && listed) return;
        std::vector<Unchecked> due;
        absl::erase_if(unchecked_[id], [&](const auto& each) {
          const bool judged = each.second.arrived <= asked;
          if (judged) due.push_back(each.second);
          return judged;
        });
        if (unchecked_[id].empty()) unchecked_.erase(id);
        // An ID counts for the first host that it named.
        std::ranges::stable_sort(due, {}, &Unchecked::turn);
        for (const Unchecked& unchecked : due) {
          unchecked_room_.give_back(holder_of(id, viewer_of(unchecked.grant)));
          if (copy) cast_kept(*(*copy)->battle, unchecked);
        }
      });
}

// A lane hands back the votes of a battle that has spilled, if they share a batch with others'.
void Voting::renew_routes() {
  const Time now = node_.now();
  if (router_.last_returned() < routes_renewed_ || now < routes_renewed_ + deadline::kVoteAnswer) return;
  routes_renewed_ = now;
  for (auto& [id, route] : routes_) {
    const Battle* battle = battles_.find(id);
    if (battle != nullptr && battle->ballot.added != route.ballot.added) route.ballot = battle->ballot;
  }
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

bool Voting::outlived_its_ids(const Battle& battle) const {
  const uint64_t kept_ms =
      battle.keep_ids_ms != 0 ? battle.keep_ids_ms : node_.settings().keep_vote_ids / 1ms;
  return battle.outcome != Outcome::pending && fleet_time(node_).earliest > battle.closed_ms + kept_ms;
}

bool Voting::is_final_without_tally(const Battle& battle) const {
  return battle.outcome != Outcome::pending &&
         std::ranges::any_of(battle.ballot.lanes, [this](const LogId& lane) {
           return node_.fleet().find_cell(lane.cell) == nullptr;
         });
}

// Null unless the battle is here and takes these votes as they are. An old one gets none, as a new one may
// take its ID.
const Voting::Route* Voting::route_for(const BattleId& id, std::span<const Vote> votes) {
  const auto found = routes_.find(id);
  const auto unless_limited = [votes](const Route& route) {
    return route.limits_free_votes && !all_gifts(votes) ? nullptr : &route;
  };
  if (found != routes_.end() && all_hosts_below(found->second.hosts, votes))
    return unless_limited(found->second);
  const Battle* battle = battles_.find(id);
  if (battle == nullptr || outlived_its_ids(*battle) || is_final_without_tally(*battle) ||
      !can_route(*battle, votes))
    return nullptr;
  return unless_limited(routes_[id] = {battle->ballot, static_cast<uint32_t>(battle->hosts.size()),
                                       battle->spec.free_votes_per_viewer.has_value()});
}

// The vote has counted under another token, of which a stranger learns nothing, unless its room has joined
// the battle meanwhile.
VoteRouter::Answered Voting::if_let_in(const BattleId& id, const Grant& grant,
                                       VoteRouter::Answered answered) {
  return [this, id, grant, answered = std::move(answered)](std::span<const VoteAnswer> answers) {
    if (!answers[0].saved()) return answered(answers);
    battles_.get(id, &grant, {}, [answered, saved = answers[0]](const Result<Battles::Held>& copy) {
      answered(std::array{copy ? saved : VoteAnswer{verdict_for(copy.error().code)}});
    });
  };
}

// If `battle` does not let a vote in, the stage has confirmed that.
void Voting::cast_in(const Battle& battle, const Grant* grant, std::span<const Vote> votes,
                     VoteRouter::Answered answered, VoteRouter::Asker asker) {
  const VoteRules rules(battle, grant);
  if (rules.shuts_out()) return answer_all(votes.size(), Verdict::forbidden, answered);
  // A cell that the fleet file lacks may also be new, and still have the IDs. Gifts are in the ledger anyway.
  if (is_final_without_tally(battle) && (outlived_its_ids(battle) || all_gifts(votes)))
    return answer_all(votes.size(), Verdict::expired, answered);
  if (awaits_final(battle)) return answer_all(votes.size(), Verdict::retry, answered);
  if (rules.is_stranger()) answered = if_let_in(battle.id, *grant, std::move(answered));
  if (asker != VoteRouter::Asker::other) keep(battle);
  if (!votes.empty() && rules.pass_unchanged(votes))
    return router_.cast(battle.ballot, votes, std::move(answered), asker);

  if (battle.phase != Phase::voting) {
    // A gift for a host who never came may have counted for another.
    LateGifts unseated;
    unseated.note(battle.id, votes, false);
    answered = std::move(unseated).before(battles_.stage(), std::move(answered), Verdict::unknown_host);
  }
  std::vector<VoteAnswer> answers(votes.size());
  std::vector<Vote> passed;
  std::vector<size_t> places;
  for (size_t place = 0; place < votes.size(); ++place) {
    const std::variant<Vote, Verdict> judged = rules.judge(votes[place]);
    if (const Verdict* verdict = std::get_if<Verdict>(&judged)) {
      answers[place] = {*verdict};
    } else {
      passed.push_back(std::get<Vote>(judged));
      places.push_back(place);
    }
  }
  if (passed.empty()) return answered(answers);
  router_.cast(
      battle.ballot, passed,
      [from_platform = grant == nullptr, places = std::move(places), answers = std::move(answers),
       answered = std::move(answered)](std::span<const VoteAnswer> given) mutable {
        for (size_t i = 0; i < given.size(); ++i) answers[places[i]] = given[i];
        // The platform has no rate limit, so it expects no such verdict.
        if (from_platform)
          std::ranges::replace(answers, VoteAnswer{Verdict::rate_limited}, VoteAnswer{Verdict::retry});
        answered(answers);
      },
      asker);
}

}  // namespace duelcast
