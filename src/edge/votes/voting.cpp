#include "edge/votes/voting.h"

#include <algorithm>
#include <ranges>

#include "common/battles/rules.h"
#include "common/battles/unlisted.h"
#include "common/votes/vote_names.h"
#include "contracts/model/deadlines.h"
#include "edge/votes/late_gifts.h"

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

// Mostly for a moment. It lasts if the stage has restarted and has yet to hear the lanes, and then takes all
// that they have. So a new vote must not reach them.
bool awaits_final(const Battle& battle) {
  return battle.phase != Phase::voting && battle.outcome == Outcome::pending;
}

bool all_gifts(std::span<const Vote> votes) { return std::ranges::count(votes, 0, &Vote::gift) == 0; }

bool can_route(const Battle& battle, std::span<const Vote> votes) {
  return !awaits_final(battle) && !battle.in_lobby() && all_hosts_below(battle.hosts.size(), votes);
}

// An earlier attempt at a gift may count after the start, so nothing may invite a refund.
std::vector<VoteAnswer> answers_in_lobby(std::span<const Vote> votes) {
  std::vector<VoteAnswer> answers;
  answers.reserve(votes.size());
  for (const Vote& vote : votes) answers.push_back({vote.gift != 0 ? Verdict::retry : Verdict::forbidden});
  return answers;
}

bool hears_tally(Node& node, const Battle& battle) {
  return std::ranges::any_of(battle.ballot.first_lanes(), [&](const LogId& lane) {
    const Cell* cell = node.fleet().find_cell(lane.cell);
    return cell != nullptr && std::ranges::any_of(cell->members, [&](NodeId id) { return node.healthy(id); });
  });
}

// In a battle that limits free votes, each person has IDs of her own.
VoteId key_of(const Vote& vote, const Grant& grant) { return {vote.id.low ^ grant.person, vote.id.high}; }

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

std::optional<Vote> Voting::Unchecked::vote_in(const Battle& battle) const {
  if (!host_id) return vote.host < battle.hosts.size() ? std::optional(vote) : std::nullopt;
  const Host* host = stage::find_host(battle, *host_id);
  if (host == nullptr) return std::nullopt;
  return Vote{vote.id, static_cast<HostNumber>(host - battle.hosts.data())};
}

Voting::Voting(Node& node, Leaders& leaders, Battles& battles)
    : node_(node), battles_(battles), router_(node, leaders) {
  battles.hear_changes([this](const Battle& battle) {
    if (awaits_final(battle)) routes_.erase(battle.id);
    // From now on they hold up its close.
    if (unchecked_.contains(battle.id)) review_kept_.set_soon();
  });
}

void Voting::cast(const BattleId& id, const Grant* grant, std::span<const Vote> votes,
                  VoteRouter::Answered answered, VoteRouter::Asker asker, Enrol enrol) {
  const Battle* battle = battles_.find(id);
  const uint64_t person = grant != nullptr ? grant->person : 0;
  const Duration unread = asker != VoteRouter::Asker::other ? stalls_.unread() : 0us;
  if (battle != nullptr && (grant == nullptr || grant->opens(*battle)) && can_route(*battle, votes)) {
    if (may_predate(*battle, unread)) return answer_all(1, Verdict::retry, answered);
    if (asker == VoteRouter::Asker::other || !may_lack_ban(*battle, *grant))
      return cast_in(*battle, person, votes, std::move(answered), asker);
    const bool waits = keep_unchecked(id, {votes.front(), *grant, node_.now(), {}});
    return waits ? answer_all(1, Verdict::retry, answered)
                 : cast_in(*battle, person, votes, std::move(answered), asker);
  }
  std::optional<Unchecked> viewers;
  if (asker != VoteRouter::Asker::other)
    viewers = Unchecked{.vote = votes.front(),
                        .grant = *grant,
                        .arrived = node_.now(),
                        .enrol = std::move(enrol),
                        .unread = unread};
  if (!router_.reserve(votes.size())) {
    if (viewers) keep_unchecked(id, *viewers);
    look_up(id, grant);
    return answer_all(votes.size(), Verdict::retry, answered);
  }
  const auto kept = std::make_shared<const std::vector<Vote>>(votes.begin(), votes.end());
  battles_.get(
      id, grant, [kept](const Battle& copy) { return can_route(copy, *kept); },
      [this, id, person, kept, asker, viewers,
       answered = std::move(answered)](const Result<Battles::Held>& copy) {
        router_.release(kept->size());
        if (copy && viewers && viewers->enrol) viewers->enrol();
        if (copy && viewers && may_predate(*(*copy)->battle, viewers->waited(node_.now())))
          return answer_all(1, Verdict::retry, answered);
        if (copy) return cast_in(*(*copy)->battle, person, *kept, answered, asker);
        if (viewers && copy.error().code == Code::unavailable) keep_unchecked(id, *viewers);
        answer_all(kept->size(), verdict_for(copy.error().code), answered);
      });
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

// If all groups have a route they make one call to the router. Otherwise each goes by itself.
void Voting::cast(std::span<const Group> groups, std::span<const Vote> votes, VoteRouter::Answered answered) {
  renew_routes();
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
  const bool routed = runs.size() == groups.size();
  LateGifts late;
  for (const Group& group : groups)
    late.note(group.battle, votes.subspan(late.votes(), group.votes), routed || is_current(group.battle));
  answered = std::move(late).before(battles_.stage(), std::move(answered));
  if (routed) return router_.cast(runs, votes, std::move(answered));

  // Its answers take an eighth of a vote's room each.
  const size_t room = votes.size() / 8;
  if (!router_.reserve(room)) {
    for (const Group& group : groups) look_up(group.battle, nullptr);
    return answer_all(votes.size(), Verdict::retry, answered);
  }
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
  if (battle == nullptr) return {};
  VoteRouter::Progress progress = router_.progress(battle->ballot);
  if (const auto found = unchecked_.find(id); found != unchecked_.end()) {
    for (const Unchecked& each : std::views::values(found->second)) {
      if (each.grant.opens(*battle)) progress.oldest = std::min(progress.oldest, each.arrived);
    }
  }
  return progress;
}

void Voting::keep(const Battle& battle) {
  if (battle.phase != Phase::voting || !kept_.emplace(battle.id, battle.ballot.poll).second) return;
  router_.keep(battle.ballot);
  if (!review_kept_.pending()) review_kept_.set_in(deadline::kVoteRetry);
}

// Nothing can call a vote back once it is on its way. So while no vote gets through anyway, or news may lie
// unread, one whose voter can be banned waits for the stage's word.
bool Voting::may_lack_ban(const Battle& battle, const Grant& grant) const {
  return grant.person != 0 && battle.phase == Phase::voting &&
         (node_.hearing().deaf() || stalls_.unread() > 0us || router_.stalled(battle.ballot) ||
          (battles_.cut_off(battle.id) && !hears_tally(node_, battle)));
}

// Another edge may have refused the retry of a vote that came before the start, or before the creation. The
// countdown tells without any wall clock, but it leaves out the time in which it stood still.
bool Voting::came_after_start(const Battle& battle, Duration waited, bool in_lobby) const {
  const Duration left = battle.spec.media.segment() * static_cast<int64_t>(battle.on_air.countdown);
  if (waited <= 1ms * (battle.spec.voting_ms + battle.added_ms()) - left) return true;
  return !in_lobby &&
         node_.world().wall_ms() - waited / 1ms >= std::max(battle.created_ms, battle.started_ms);
}

// Such a vote is told to retry, and so counts only if its client still has it open.
bool Voting::may_predate(const Battle& battle, Duration waited) const {
  return waited > 0us && battle.phase == Phase::voting && !battle.in_lobby() &&
         !came_after_start(battle, waited, false);
}

// Another edge may have refused a vote that needs a guest, as its host or for her room, before she was
// seated. That was no later than the battle's last change.
bool Voting::may_predate_guest(const Battle& battle, const Unchecked& unchecked) const {
  if (unchecked.fitted || battle.hosts.size() <= battle.spec.hosts.size() ||
      node_.world().wall_ms() - unchecked.waited(node_.now()) / 1ms >= battle.changed_ms)
    return false;
  Battle without_guests;
  without_guests.id = battle.id;
  without_guests.spec.rooms = battle.spec.rooms;
  without_guests.hosts.assign(battle.hosts.begin(), battle.hosts.begin() + std::ssize(battle.spec.hosts));
  return !unchecked.grant.opens(without_guests) || !unchecked.vote_in(without_guests);
}

// No answer ever comes from a shard that the fleet lacks.
bool Voting::keep_unchecked(const BattleId& id, Unchecked unchecked) {
  const Battle* battle = battles_.find(id);
  // Its retry may be answered `unknown_host`, and nothing would tell whether she was seated only afterwards.
  if (battle != nullptr && !unchecked.vote_in(*battle)) return false;
  unchecked.in_lobby = battle != nullptr && battle->in_lobby();
  unchecked.fitted = battle != nullptr && unchecked.grant.opens(*battle);
  if (!stage::is_listed(node_.fleet(), id.shard) || unchecked_votes_ == kMostUnchecked) return false;
  size_t& own = unchecked_by_viewer_[viewer_of(unchecked.grant)];
  if (own > (kMostUnchecked - unchecked_votes_) / kShares) return false;
  if (unchecked_[id].emplace(key_of(unchecked.vote, unchecked.grant), unchecked).second) {
    ++own;
    ++unchecked_votes_;
  }
  if (!review_kept_.pending()) review_kept_.set_in(deadline::kVoteRetry);
  return true;
}

void Voting::release(const Unchecked& unchecked) {
  const auto own = unchecked_by_viewer_.find(viewer_of(unchecked.grant));
  --unchecked_votes_;
  --own->second;
  if (own->second == 0) unchecked_by_viewer_.erase(own);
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
  const auto [first, asking] = *unchecked_.at(id).begin();
  battles_.get(
      id, battles_.find(id) == nullptr ? &asking.grant : nullptr,
      [](const Battle& /*copy*/) { return false; },
      [this, id, first = first, asked = node_.now()](const Result<Battles::Held>& copy) {
        const bool listed = stage::is_listed(node_.fleet(), id.shard);
        if (!copy && verdict_for(copy.error().code) == Verdict::retry && listed) return;
        const bool only_first = !copy && copy.error().code == Code::forbidden;
        std::vector<Unchecked> due;
        absl::erase_if(unchecked_[id], [&](const auto& each) {
          const bool judged = only_first ? each.first == first : each.second.arrived <= asked;
          if (judged) due.push_back(each.second);
          return judged;
        });
        if (unchecked_[id].empty()) unchecked_.erase(id);
        for (const Unchecked& unchecked : due) {
          release(unchecked);
          if (!copy || !unchecked.grant.opens(*(*copy)->battle)) continue;
          const Battle& battle = *(*copy)->battle;
          if (unchecked.enrol) unchecked.enrol();
          if (const auto vote = unchecked.vote_in(battle);
              vote && came_after_start(battle, unchecked.waited(node_.now()), unchecked.in_lobby) &&
              !may_predate_guest(battle, unchecked))
            cast_in(
                battle, unchecked.grant.person, {&*vote, 1}, [](auto /*answers*/) {}, new_asker());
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
  return battle.outcome != Outcome::pending && node_.world().wall_ms() > battle.closed_ms + kept_ms;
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

// If a vote names a host that `battle` lacks, the stage has confirmed that.
void Voting::cast_in(const Battle& battle, uint64_t person, std::span<const Vote> votes,
                     VoteRouter::Answered answered, VoteRouter::Asker asker) {
  // A cell that the fleet file lacks may also be new, and still have the IDs. Gifts are in the ledger anyway.
  if (is_final_without_tally(battle) && (outlived_its_ids(battle) || all_gifts(votes)))
    return answer_all(votes.size(), Verdict::expired, answered);
  if (awaits_final(battle)) return answer_all(votes.size(), Verdict::retry, answered);
  if (battle.in_lobby()) return answered(answers_in_lobby(votes));
  if (asker != VoteRouter::Asker::other) keep(battle);
  const std::optional<uint16_t> quota = battle.spec.free_votes_per_viewer;
  if (!votes.empty() && all_hosts_below(battle.hosts.size(), votes) && (!quota || all_gifts(votes)))
    return router_.cast(battle.ballot, votes, std::move(answered), asker);

  std::vector<VoteAnswer> answers(votes.size(), {Verdict::unknown_host});
  std::vector<Vote> valid;
  std::vector<size_t> places;
  for (size_t place = 0; place < votes.size(); ++place) {
    const Vote& vote = votes[place];
    if (vote.host >= battle.hosts.size()) {
      // She may yet be seated, and an earlier attempt then count. So nothing may invite a refund.
      if (vote.gift != 0 && vote.host < kMaxHosts && battle.phase == Phase::voting)
        answers[place] = {Verdict::retry};
      continue;
    }
    const bool limited = quota && vote.gift == 0;
    answers[place] = {Verdict::forbidden};
    if (limited && (person == 0 || quota == 0)) continue;
    valid.push_back(limited ? limited_vote(battle.ballot, vote, person, *quota) : vote);
    places.push_back(place);
  }
  if (valid.empty()) return answered(answers);
  router_.cast(
      battle.ballot, valid,
      [places = std::move(places), answers = std::move(answers),
       answered = std::move(answered)](std::span<const VoteAnswer> given) mutable {
        for (size_t i = 0; i < given.size(); ++i) answers[places[i]] = given[i];
        answered(answers);
      },
      asker);
}

}  // namespace duelcast
