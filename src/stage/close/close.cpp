#include "stage/close/close.h"

#include <ranges>

#include "contracts/model/deadlines.h"
#include "contracts/placement/homes.h"

namespace duelcast::stage {
namespace {

// Just after the deadline, the last votes under way are worth a closer look.
constexpr Duration kEagerCallEvery = 50ms;
constexpr Duration kEagerFor = 1s;
// On a slow way, which may be a full link, they are spaced so that no more are under way than in this time.
constexpr Duration kEagerAhead = 3 * kEagerCallEvery;
constexpr Duration kWatchersReturn = 3s;
// The grace covers a screen that is behind by all of it but this.
constexpr Duration kLastTap = 1s;
constexpr size_t kMostMissed = 32 * calls::kTracedVoters;

using calls::stamp_of;

Time time_of(calls::Stamp stamp) { return kLongAgo + Duration(std::min<uint64_t>(stamp, INT64_MAX / 2)); }

// Every chain of its lanes ends in a cap, so no vote that is still on its way can count.
bool is_full(const Staged& staged) {
  const auto open = [&](const LogId& lane) {
    const uint32_t round = staged.round_of(lane);
    return round == 0 || std::ranges::any_of(staged.outlets, [&](const Outlet& outlet) {
             return outlet.to_round == round && std::ranges::count(outlet.to, lane) > 0;
           });
  };
  return staged.capped && std::ranges::none_of(staged.battle.ballot.lanes, open);
}

// Strangers who are left over stand for those whose sockets have ended, as at an edge that drains.
std::vector<uint32_t> match_dropped(Census::Strangers& strangers, std::span<const calls::Voter> sample) {
  std::vector<std::pair<calls::Stamp, uint32_t>> dropped;
  for (const calls::Voter& voter : sample) {
    if (!voter.connected && !voter.left && voter.rank <= strangers.last_rank)
      dropped.emplace_back(voter.heard, voter.rank);
  }
  std::ranges::sort(dropped, std::greater());
  std::vector<uint32_t> ranks;
  for (const auto& [heard, rank] : dropped) {
    if (strangers.match(time_of(heard))) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace

Close::Close(Term& term, const Staged& staged, const Watchers& watchers)
    : term_(term), staged_(staged), watchers_(watchers) {}

std::vector<NodeId> Close::fallbacks() const {
  const Homes& homes = term_.node.fleet().homes();
  const uint64_t nonce = staged_.battle.id.nonce;
  return homes.apart(homes.home_of(nonce), Role::edge, nonce, 1 + Homes::kNeighbours);
}

// An edge that the battle's clients were not told of cannot vouch for them.
std::vector<NodeId> Close::witnesses() const {
  std::vector<NodeId> edges = fallbacks();
  std::ranges::stable_partition(edges, [this](NodeId id) { return !term_.node.fleet().find(id)->draining; });
  edges.resize(std::min(edges.size(), Homes::kNamedEdges));
  return edges;
}

// Once calls have begun, they find out what has become of a watcher.
std::vector<NodeId> Close::watchers() {
  std::vector<NodeId> all = watchers_.of(staged_.battle.id);
  std::erase_if(inherited_, [&](NodeId id) { return std::ranges::count(all, id) > 0 || roll_.calls(id); });
  if (!inherited_.empty() && term_.node.now() > began_ + kWatchersReturn) {
    inherited_.clear();
    lose(term_.node.now());
  }
  all.insert(all.end(), inherited_.begin(), inherited_.end());
  return all;
}

std::vector<NodeId> Close::staked() {
  std::vector<NodeId> nodes = watchers();
  roll_.add_stakes(nodes);
  return nodes;
}

Time Close::lost() {
  if (roll_.called() == kLongAgo) lose(watchers_.lost(staged_.battle.id));
  return lost_;
}

Time Close::unsettled() { return std::max(lost(), time_of(attendance_.stirred())); }

void Close::note_voters(Time created) {
  turnout_.note(created, roll_.called() != kLongAgo,
                time_of(attendance_.stirred()) > term_.node.now() - deadline::kQuietAfterLoss);
}

void Close::inherit(std::vector<NodeId> watchers, Time unsettled) {
  inherited_ = std::move(watchers);
  lose(unsettled);
  attendance_.inherit(stamp_of(unsettled));
}

void Close::take(const CallPost::Address& from, const calls::Mark& mark) {
  if (mark.leader != term_.caller) return;
  roll_.take(from, mark);
  if (sought_.contains(from.node) && roll_.calls(from.node))
    term_.services.census.answered(staged_.battle.id, from.node, mark.life);
  if (!mark.well || std::ranges::count(witnesses(), from.node) == 0) return void(streaks_.erase(from.node));
  const Time echo = time_of(mark.echo);
  const Time now = term_.node.now();
  const Time since = takes_over() ? now - mark.well_for_ms * 1ms : now;
  Streak& streak = streaks_.try_emplace(from.node, Streak{since, echo, now}).first->second;
  streak = {now > streak.heard + deadline::kWatcherLost ? now : streak.from, echo, now};
}

// Witnesses may yet tell how long they have been well under the last leader.
bool Close::takes_over() const { return term_.node.now() < began_ + deadline::kWatcherLost; }

Time Close::step(const Schedule& schedule) {
  if (proposed_) return kNever;
  const Time now = term_.node.now();
  if (now >= next_call()) call(schedule);
  const bool witnessed = move_deadline(schedule.due);
  hear_voters(schedule.due);
  const bool settled = time_of(roll_.sum().settled) >= std::max(deadline_, attended_);
  const bool ripe = schedule.fixed && ((witnessed && settled) || (now >= schedule.due && is_full(staged_)));
  // It waits beyond the longest stop only for a deadline that can still be met.
  const Time latest = schedule.on_time + deadline::kLatestClose;
  const Time forced = deadline_ > latest ? schedule.on_time + deadline::kLongestStop : latest;
  if (!ripe && now < forced) return std::min(next_call(), forced);
  proposed_ = true;
  term_.propose(step::CloseVoting{.serial = staged_.serial(), .forced = !ripe});
  return kNever;
}

// A node's battles call together, so that they share messages.
Time Close::next_call() const {
  const Time last = roll_.called();
  const bool eager = last >= deadline_ && last < deadline_ + kEagerFor;
  const Duration slowness = term_.node.hearing().most_slowness(term_.node.now());
  const Duration gap = std::min(kEagerCallEvery * (1 + slowness / kEagerAhead), deadline::kCallEvery);
  const Time next = Term::tick_from(last + 1us, eager ? gap : deadline::kCallEvery);
  return last < deadline_ ? std::min(next, deadline_) : next;
}

void Close::call(const Schedule& schedule) {
  const Time now = term_.node.now();
  const BattleId& id = staged_.battle.id;
  if (roll_.called() == kLongAgo) term_.services.census.recall(id, staged_.age());
  const calls::Stamp first = roll_.called() == kLongAgo ? stamp_of(now) : roll_.last_call().first;
  const calls::Call call{.battle = id,
                         .leader = term_.caller,
                         .stamp = stamp_of(now),
                         .first = first,
                         .overdue = now >= schedule.due,
                         .hear_from = stamp_of(std::max(deadline_, schedule.due) - kLastTap),
                         .missed = missed_};
  for (const uint32_t rank : missed_) asked_.try_emplace(rank, now);
  const std::vector<NodeId> watching = watchers();
  std::vector<NodeId> sought;
  std::ranges::copy_if(sought_, std::back_inserter(sought),
                       [this](NodeId edge) { return term_.node.fleet().find(edge) != nullptr; });
  roll_.call(call, watching, lost(), sought);
  move_deadline(schedule.due);
  if (!troubled_) return;
  for (const NodeId edge : witnesses()) {
    if (!roll_.calls(edge) && term_.node.healthy(edge)) term_.services.calls.send({edge}, call);
  }
}

// A voter who renews its token as it moves has another rank, so each stranger stands for one who is missed.
// Both are counted within the ranks that every sample covers. Above those, a stranger may be a lost edge's
// voter under its own token.
Census::Strangers Close::match_strangers(std::vector<Census::Stranded>& stranded,
                                         std::span<const calls::Voter> sample) const {
  uint32_t last_rank = calls::is_whole(sample) ? UINT32_MAX : sample.back().rank;
  for (const Census::Stranded& voter : stranded) last_rank = std::min(last_rank, voter.last_rank);
  std::vector<Census::Stranded*> missed;
  for (Census::Stranded& voter : stranded) {
    if (voter.was_answering && !voter.moved && voter.rank <= last_rank) missed.push_back(&voter);
  }
  std::ranges::sort(missed, std::greater(),
                    [](const auto* voter) { return std::pair(voter->heard, voter->rank); });
  Census::Strangers strangers = term_.services.census.strangers(staged_.battle.id, last_rank);
  for (Census::Stranded* voter : missed) voter->moved = voter->renewed = strangers.match(voter->heard);
  return strangers;
}

// The census dates a pong by a message that may have been slow, so it vouches for no timely vote.
std::vector<Attendance::Displaced> Close::add_stranded(std::vector<calls::Voter>& sample,
                                                       std::span<const Census::Stranded> stranded) {
  if (stranded.empty()) return {};
  const Time settled = time_of(roll_.sum().settled);
  const bool sampled = !calls::is_whole(sample) || std::ranges::any_of(stranded, [](const auto& voter) {
    return voter.last_rank != UINT32_MAX;
  });
  std::vector<calls::Voter> missed;
  for (const Census::Stranded& voter : stranded) {
    if (!voter.moved)
      missed.push_back({voter.rank, stamp_of(std::min(voter.heard, deadline_ - kLastTap - 1us))});
  }
  calls::merge(sample, missed);
  std::vector<Attendance::Displaced> displaced;
  for (const Census::Stranded& voter : stranded) {
    const bool listed = term_.node.fleet().find(voter.edge) != nullptr;
    if (!voter.moved && voter.rank <= sample.back().rank) sought_.insert(voter.edge);
    // Once it has had the time to return to its own edge, it is as any other voter who is silent.
    if (voter.was_answering && !(voter.edge_back && voter.edge_back->sufficed(term_.node.now())))
      displaced.push_back({voter.rank, voter.moved, listed && !voter.edge_back, voter.traceable, voter.edge,
                           sampled && voter.renewed,
                           sampled ? trace(voter, settled) : Attendance::Trace::none});
  }
  return displaced;
}

// In a large battle the sample has few of any one edge's voters, or none.
Attendance::Trace Close::trace(const Census::Stranded& voter, Time settled) {
  if (!voter.traced || voter.moved) return Attendance::Trace::none;
  sought_.insert(voter.edge);
  const auto asked = asked_.find(voter.rank);
  return asked != asked_.end() && asked->second <= settled ? Attendance::Trace::missing
                                                           : Attendance::Trace::asked;
}

Attendance::Audience Close::audience(Time zero) {
  Census& census = term_.services.census;
  const BattleId& id = staged_.battle.id;
  Attendance::Audience audience{roll_.voters()};
  for (const auto& [rank, came] : roll_.arrivals()) census.arrived(id, rank, time_of(came));
  const uint32_t connected = calls::Headcount::of_connected(audience.sample).likely();
  audience.forgotten = turnout_.misses_most(connected, time_of(roll_.sum().polled) >= began_);
  audience.absent = turnout_.absent(connected);
  std::vector<Census::Stranded> stranded = census.stranded(id, zero);
  missed_.clear();
  for (const Census::Stranded& voter : stranded) {
    if (!voter.moved && missed_.size() < kMostMissed) missed_.push_back(voter.rank);
  }
  Census::Strangers strangers = match_strangers(stranded, audience.sample);
  audience.displaced = add_stranded(audience.sample, stranded);
  for (calls::Voter& voter : audience.sample) {
    const Time goodbye = census.goodbye_of(id, voter.rank);
    if (voter.left || goodbye <= calls::recency(time_of(voter.heard), voter.connected)) continue;
    const int64_t stayed_ms = voter.stayed_ms + (goodbye - time_of(voter.heard)) / 1ms;
    voter = {.rank = voter.rank,
             .heard = stamp_of(goodbye),
             .left = true,
             .stayed_ms = static_cast<uint32_t>(std::min<int64_t>(stayed_ms, UINT32_MAX))};
  }
  audience.renewed = match_dropped(strangers, audience.sample);
  const OverHttp& http = census.over_http(id);
  audience.polled = std::max(stamp_of(http.polled), roll_.sum().polled);
  for (const auto& [rank, voted] : http.votes) audience.http_voters.push_back({rank, stamp_of(voted)});
  audience.players.assign(http.players.begin(), http.players.end());
  audience.players_in_doubt = !census.remembers(id, staged_.age());
  return audience;
}

// The votes that came with a late pong must be settled too.
void Close::hear_voters(Time due) {
  const calls::Mark sum = roll_.sum();
  const Attendance::Moment moment{.now = stamp_of(term_.node.now()),
                                  .first_call = roll_.last_call().first,
                                  .zero = stamp_of(due - deadline::kGrace),
                                  .hear_from = stamp_of(deadline_ - kLastTap),
                                  .due = time_of(sum.settled) >= deadline_,
                                  .deaf = sum.deaf,
                                  .fed = staged_.battle.on_air.feeding != 0,
                                  .last_fed = stamp_of(last_fed_)};
  const bool heard = attendance_.heard(audience(due - deadline::kGrace), moment);
  attended_ = heard ? std::min(attended_, roll_.called()) : kNever;
}

bool Close::move_deadline(Time due) {
  const Time now = term_.node.now();
  const calls::Mark sum = roll_.sum();
  lose(time_of(sum.lost));
  troubled_ |= lost_ > now - deadline::kLossRemembered;
  deadline_ = std::max({deadline_, due, lost_ + deadline::kQuietAfterLoss});
  if (!troubled_) return true;
  if (const Time full = time_of(sum.full); full <= deadline_)
    deadline_ = std::max(deadline_, full + deadline::kQuietAfterLoss);
  if (witnessed_ >= deadline_) return true;

  absl::erase_if(streaks_,
                 [&](const auto& entry) { return now > entry.second.heard + deadline::kWatcherLost; });
  Time from = now;
  for (const Streak& streak : std::views::values(streaks_)) from = std::min(from, streak.from);
  if (!takes_over()) deadline_ = std::max(deadline_, from + deadline::kQuietAfterLoss);
  for (const Streak& streak : std::views::values(streaks_)) {
    if (streak.from + deadline::kQuietAfterLoss <= deadline_ && streak.to >= deadline_)
      witnessed_ = deadline_;
  }
  return witnessed_ >= deadline_;
}

}  // namespace duelcast::stage
