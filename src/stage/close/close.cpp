#include "stage/close/close.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/hash.h"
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
// So long after the deadline, the close no longer waits for single voters to be cleared.
constexpr Duration kLastClearing = 400ms;
// The same if they are the last few, so that nobody may be unheard. The close is still within its second.
constexpr Duration kVeryLastClearing = 750ms;
// It waits so much longer at most for an edge that is behind, from when the marks have reached the deadline.
constexpr Duration kMostBehind = 2s;
// With the grace, this covers a playlist's 7 s, its age in a cache, and a vote that meets one hung edge.
constexpr Duration kLaggingPlayers = 7s;
// Anybody can keep doors shut by dialling. So with no loss or overload, the wait ends before the close is
// forced.
constexpr Duration kAtCalmDoors = deadline::kLongestStop - deadline::kGrace;
// The log says what held up a close that is this late.
constexpr Duration kLateClose = 1s;
constexpr size_t kLoggedWaits = 8;
// A look at a roster takes up to a microsecond for each entry, and all of a member's battles may close at
// once. So it comes once a call, with a rest between these two for each entry.
constexpr Duration kLeastRestForEntry = 5us;
constexpr Duration kMostRestForEntry = 1ms;
// Before the last ping no look can end the wait.
constexpr Duration kRestBeforeLastPing = 100us;
// Once the marks have reached the deadline, only the next look ends the wait.
constexpr Duration kLookWhenSettled = 2 * kEagerCallEvery;
constexpr int64_t kSpectatorsPerEntry = 4;

using calls::stamp_of;
using Cause = calls::Blame::Cause;
using Mover = calls::Movers::State;

std::string describe(const calls::Blame& blame, const Fleet& fleet) {
  constexpr std::array kCauses{"",
                               "voting stood still",
                               "its leader changed",
                               "a watcher's session ended",
                               "fell silent",
                               "restarted",
                               "handed votes back",
                               "lost packets",
                               "turned clients away",
                               "no edge near its home worked"};
  const auto cause = static_cast<size_t>(blame.cause);
  if (cause == 0 || cause >= kCauses.size()) return "quiet";
  const Member* member = fleet.find(blame.node);
  return fmt::format("quiet after {}{}", member != nullptr ? member->name + " " : "", kCauses[cause]);
}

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

int64_t entries_to_look_at(const Roster& roster) {
  int64_t spectators = 0;
  for (const Roster::Life& life : std::views::values(roster.lives)) spectators += std::ssize(life.spectators);
  return std::ssize(roster.entries) + spectators / kSpectatorsPerEntry;
}

bool has_few_open_runs(const Roster& roster) {
  uint64_t open = 0;
  return std::ranges::all_of(std::views::values(roster.lives), [&](const Roster::Life& life) {
    return (open += roster.open_runs(life)) < roster::kFewVoters;
  });
}

// The first that is kept of the cuts whose countdown has run out.
Index first_at_zero(const Staged& staged) {
  Index first = staged.battle.newest.value_or(0);
  for (const auto& [index, cut] : std::views::reverse(staged.timeline.cuts)) {
    if (cut.header.countdown > 0) break;
    first = index;
  }
  return first;
}

}  // namespace

Close::Close(Term& term, CallPost& calls, const Staged& staged, const Watchers& watchers, const Time& created)
    : term_(term), calls_(calls), staged_(staged), watchers_(watchers), created_(created) {}

void Close::lose(Time when, calls::Blame blame) {
  if (when > lost_) std::tie(lost_, blame_) = std::pair(when, blame);
}

roster::Stamp Close::age_at(Time time) const {
  return time == kLongAgo ? roster::kNoStamp : roster::stamp_of(time - created_);
}

std::vector<NodeId> Close::fallbacks() const {
  Node& node = term_.node;
  const Homes& homes = node.fleet().homes();
  const BattleId& id = staged_.battle.id;
  const auto edges_in = [&](RegionNumber region) {
    return homes.apart(homes.gate_of(id, region), Role::edge, id.nonce, 1 + Homes::kNeighbours);
  };
  const auto serves = [&](NodeId edge) { return !node.fleet().find(edge)->draining && node.healthy(edge); };
  std::vector<NodeId> best = edges_in(homes.region_of(id.shard.cell));
  if (homes.regions().size() == 1 || std::ranges::any_of(best, serves)) return best;
  Duration nearest = Duration::max();
  for (RegionNumber region = 0; region < homes.regions().size(); ++region) {
    const Duration distance = node.hearing().distance_of_region(region);
    if (std::vector<NodeId> edges = edges_in(region);
        distance < nearest && std::ranges::any_of(edges, serves))
      std::tie(nearest, best) = std::pair(distance, std::move(edges));
  }
  return best;
}

// An edge that the battle's clients were not told of cannot vouch for them.
std::vector<NodeId> Close::witnesses() const {
  std::vector<NodeId> edges = fallbacks();
  std::ranges::stable_partition(edges, [this](NodeId id) { return !term_.node.fleet().find(id)->draining; });
  edges.resize(std::min(edges.size(), Homes::kNamedEdges));
  if (std::ranges::any_of(edges, [this](NodeId id) { return term_.node.healthy(id); })) return edges;
  // If none of these has served the battle, or most whom they served have moved, its clients have found
  // others.
  std::vector<NodeId> serving;
  for (const auto& [id, life] : staged_.roster.lives) {
    if (std::ranges::count(edges, life.edge) > 0 && !attendance_.is_vacated(id)) return edges;
    if (age_at(term_.node.now()) <= life.lapses() && term_.node.fleet().find(life.edge) != nullptr &&
        serving.size() < Homes::kNamedEdges)
      serving.push_back(life.edge);
  }
  edges.insert(edges.end(), serving.begin(), serving.end());
  return edges;
}

// Once calls have begun, they find out what has become of a watcher.
std::vector<NodeId> Close::watchers() {
  std::vector<NodeId> all = watchers_.of(staged_.battle.id);
  std::erase_if(inherited_, [&](NodeId id) { return std::ranges::count(all, id) > 0 || roll_.calls(id); });
  if (!inherited_.empty() && term_.node.now() > began_ + kWatchersReturn) {
    inherited_.clear();
    lose(term_.node.now(), {Cause::leader});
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
  if (roll_.called() == kLongAgo) lose(watchers_.lost(staged_.battle.id), {Cause::session});
  return lost_;
}

// The movers' edge may stop together with this leader, and the next would never hear of them.
Time Close::unsettled() {
  const Time now = term_.node.now();
  if (lacks_mover(Mover::hindered) || lacks_mover(Mover::orphaned, now - deadline::kMoverAwaited)) return now;
  return std::max<Time>({lost(), missed_, created_ + attendance_.stirred()});
}

void Close::inherit(std::vector<NodeId> watchers, Time unsettled) {
  inherited_ = std::move(watchers);
  lose(unsettled, {Cause::leader});
  attendance_.inherit(age_at(unsettled));
}

void Close::take(const roster::Report& report) {
  const Time now = term_.node.now();
  const bool last = overtime_ || staged_.battle.spec.overtime_ms == 0;
  term_.propose_later(
      step::NoteRoster{staged_.roster.thinned(report), {age_at(now).count()}, last && now >= hear_from_});
}

void Close::take(const CallPost::Address& from, const calls::Mark& mark) {
  for (const roster::Report& report : mark.reports) take(report);
  if (mark.leader != term_.caller) return;
  roll_.take(from, mark);
  if (roll_.calls(from.node)) attendance_.answered(from.node, mark.life, age_at(term_.node.now()));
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
  hear_from_ = schedule.due - deadline::kLastTap;
  if (now >= next_call()) call(schedule);
  const bool witnessed = move_deadline(schedule.due);
  hear_voters(schedule.due);
  const bool settled = time_of(roll_.sum().settled) >= std::max(quiet_.deadline, attended_);
  const bool signed_off = staged_.battle.signed_off || !staged_.battle.spec.await_sign_off;
  const bool cleared = !awaits_clearings() && !awaits_players(schedule);
  const bool complete = signed_off && ((witnessed && settled && cleared) ||
                                       (all_have_spoken_ && time_of(roll_.sum().settled) >= schedule.due));
  const bool ripe = schedule.fixed && (complete || (now >= schedule.due && is_full(staged_)));
  // It waits beyond the longest stop only for a deadline that can still be met.
  const Time latest = schedule.on_time + deadline::kLatestClose;
  const Time forced = quiet_.deadline > latest ? schedule.on_time + deadline::kLongestStop : latest;
  if (!ripe && now < forced) {
    note_wait(schedule, signed_off, settled);
    return std::min(next_call(), forced);
  }
  awaited_.clear();
  if (awaits_lanes()) {
    awaited_.push_back({"lanes"});
    return next_call();
  }
  if (now > schedule.on_time + kLateClose) {
    std::string waits;
    if (began_ > schedule.on_time)
      waits = fmt::format(" This leader took over at {} ms.", (began_ - schedule.on_time) / 1ms);
    for (const auto& [what, from] : waits_)
      waits += fmt::format(" From {} ms it awaited {}.", from / 1ms, what);
    spdlog::info("{} closes {} ms late. Its clock stood still for {} ms.{}", to_string(staged_.battle.id),
                 (now - schedule.on_time) / 1ms, (schedule.due - schedule.on_time) / 1ms, waits);
  }
  proposed_ = true;
  // Voters whom an outage cut off never saw the zero that it postponed.
  const roster::Stamp zero = age_at(std::min({now, schedule.due, schedule.on_time}) - deadline::kGrace);
  term_.propose(step::CloseVoting{
      .serial = staged_.serial(), .forced = !ripe, .zero_ms = zero.count(), .may_go_on = !overtime_});
  return kNever;
}

void Close::note_wait(const Schedule& schedule, bool signed_off, bool settled) {
  const Time now = term_.node.now();
  const Fleet& fleet = term_.node.fleet();
  const auto note = [&](Awaited awaited, std::string words) {
    awaited_.push_back(std::move(awaited));
    const auto same = [&](const auto& wait) { return wait.first == words; };
    if (waits_.size() < kLoggedWaits && std::ranges::none_of(waits_, same))
      waits_.emplace_back(std::move(words), now - schedule.on_time);
  };
  awaited_.clear();
  if (now < schedule.due + deadline::kCallEvery) return;
  if (now < quiet_.deadline) {
    const Member* blamed = fleet.find(quiet_.blame.node);
    note({"quiet", blamed != nullptr ? blamed->name : ""}, describe(quiet_.blame, fleet));
  }
  if (const Member* abroad = fleet.find(attendance_.silent_abroad())) {
    note({"region", abroad->region}, "the region " + abroad->region);
  } else if (attended_ == kNever) {
    note({"voters"}, at_doors_.empty() ? "missing voters" : std::string(at_doors_));
  }
  if (attended_ != kNever && awaits_players(schedule)) note({"voters"}, "HLS players who may lag");
  if (!signed_off) note({"sign_off"}, "the platform's sign-off");
  if (!settled && now - deadline::kCallEvery > std::max(quiet_.deadline, attended_))
    note({"votes"}, "the edges' last votes");
  if (settled && now > quiet_.deadline + kLastClearing && behind_ > now - kLastClearing)
    note({"votes"}, "the voters of an edge that is short of CPU");
}

// A node's battles call together, so that they share messages.
Time Close::next_call() const {
  const Time last = roll_.called();
  const bool eager = last >= quiet_.deadline && last < quiet_.deadline + kEagerFor;
  const Duration slowness = term_.node.hearing().most_slowness(term_.node.now());
  const Duration gap = std::min(kEagerCallEvery * (1 + slowness / kEagerAhead), deadline::kCallEvery);
  const Time next = Term::tick_from(last + 1us, eager ? gap : deadline::kCallEvery);
  return last < quiet_.deadline ? std::min(next, quiet_.deadline) : next;
}

void Close::call(const Schedule& schedule) {
  const Time now = term_.node.now();
  const BattleId& id = staged_.battle.id;
  const calls::Stamp first = roll_.called() == kLongAgo ? stamp_of(now) : roll_.last_call().first;
  const calls::Call call{.battle = id,
                         .leader = term_.caller,
                         .stamp = stamp_of(now),
                         .first = first,
                         .overdue = now >= schedule.due,
                         .hear_from = stamp_of(hear_from_),
                         .zero = first_at_zero(staged_),
                         .overtime = overtime_};
  const std::vector<NodeId> watching = watchers();
  std::vector<NodeId> sought;
  std::ranges::copy_if(attendance_.sought(), std::back_inserter(sought),
                       [this](NodeId edge) { return term_.node.fleet().find(edge) != nullptr; });
  roll_.call(call, watching, lost(), sought);
  move_deadline(schedule.due);
  // Their doors matter to the movers of an edge that has stopped, too.
  if (!quiet_.troubled && !lacks_mover(Mover::orphaned) && !attendance_.has_stranded()) return;
  for (const NodeId edge : witnesses()) {
    if (!roll_.calls(edge) && term_.node.healthy(edge)) calls_.send({edge}, call);
  }
}

// The votes that came with a late pong must be settled too.
void Close::hear_voters(Time due) {
  const Time now = term_.node.now();
  const bool settled = time_of(roll_.sum().settled) >= quiet_.deadline;
  if (!heard_settled_) settled_at_ = now;
  if (std::exchange(heard_settled_, settled) == settled && now < next_hearing_) return;
  const int64_t size = entries_to_look_at(staged_.roster);
  const Duration usual = settled ? kLookWhenSettled : deadline::kCallEvery;
  next_hearing_ = std::max(now + std::clamp(usual, kLeastRestForEntry * size, kMostRestForEntry * size),
                           std::min(hear_from_, now + kRestBeforeLastPing * size));
  const bool heard = attendance_.heard(staged_.roster, term_.node.fleet(),
                                       {.now = age_at(now),
                                        .zero = age_at(due - deadline::kGrace),
                                        .deadline = age_at(quiet_.deadline),
                                        .due = settled,
                                        .fed = staged_.battle.on_air.feeding != 0,
                                        .last_fed = age_at(last_fed_),
                                        .cell = staged_.battle.id.shard.cell,
                                        .banned = &banned_names()});
  // The roster can learn of a mover before its votes have come.
  if (!at_doors_.empty()) let_in_ = now + deadline::kTransit;
  at_doors_ = heard ? awaited_at_doors(due) : "";
  attended_ = heard && at_doors_.empty() ? std::min(attended_, std::max(roll_.called(), let_in_)) : kNever;
  all_have_spoken_ = staged_.roster.numbered && now >= due && quiet_.troubled && staged_.battle.signed_off &&
                     lacks_no_voter(due);
}

bool Close::lacks_no_voter(Time due) const {
  const std::optional<VoterCount> count = staged_.roster.count(age_at(due - deadline::kGrace));
  return count && count->unheard == 0;
}

bool Close::lacks_mover(Mover state, Time since) const {
  return std::ranges::any_of(roll_.movers(), [&](const calls::Movers& movers) {
    if (movers.state != state) return false;
    const auto life = staged_.roster.lives.find(movers.life);
    return life != staged_.roster.lives.end() && *life->second.told >= age_at(since) &&
           life->second.numbers.has_open(movers.numbers);
  });
}

// A voter who has had to move may be at a door that ignores it, with its vote. If the roster knows who that
// is, any shut door counts. Any other voter is out only while most doors are shut.
std::string_view Close::awaited_at_doors(Time due) const {
  const Time now = term_.node.now();
  const calls::Mark sum = roll_.sum();
  const auto is_recent = [now](calls::Stamp when) {
    return now <= time_of(when) + deadline::kQuietAfterLoss;
  };
  std::string_view whom;
  if (is_recent(sum.full) &&
      (now < due + kAtCalmDoors || now <= time_of(sum.overloaded) + deadline::kLossRemembered ||
       lacks_mover(Mover::orphaned))) {
    whom = "voters at shut doors";
  } else if (is_recent(sum.shut) && attendance_.has_stranded()) {
    whom = "a lost edge's voters at shut doors";
  } else if (lacks_mover(Mover::hindered) ||
             (is_recent(sum.shut) && lacks_mover(Mover::orphaned, now - deadline::kMoverAwaited))) {
    whom = "voters who were sent on to shut doors";
  }
  return whom.empty() || lacks_no_voter(due) ? "" : whom;
}

// Voters who are about to be cleared would otherwise be counted as unheard.
bool Close::awaits_clearings() {
  const Time now = term_.node.now();
  bool busy = false;
  for (const Roster::Life& life : std::views::values(staged_.roster.lives)) {
    if (age_at(now) > life.lapses()) continue;
    busy |= life.summary.busy || life.summary.behind;
    if (life.summary.behind) behind_ = now;
  }
  // One who has just been sent on is at no edge.
  if (!busy && !lacks_mover(Mover::just_left) && !lacks_mover(Mover::hindered)) return false;
  const Time latest = std::max(quiet_.deadline, settled_at_) + kMostBehind;
  if (now < std::clamp(behind_, quiet_.deadline, latest) + kLastClearing) return true;
  return now < quiet_.deadline + kVeryLastClearing && has_few_open_runs(staged_.roster);
}

// An HLS player uses most of the grace, and never makes up for a stall.
bool Close::awaits_players(const Schedule& schedule) const {
  const Time until =
      std::min(schedule.due + kLaggingPlayers, schedule.on_time + deadline::kLatestClose - kLateClose);
  return attendance_.has_players() && term_.node.now() < until &&
         (attendance_.has_lost_players() || roll_.sum().players_lag);
}

const absl::flat_hash_set<roster::Name>& Close::banned_names() {
  const Battle& battle = staged_.battle;
  if (const size_t bans = battle.banned.size() + battle.banned_here.size(); bans != bans_) {
    bans_ = bans;
    for (const auto* persons : {&battle.banned, &battle.banned_here}) {
      for (const uint64_t person : *persons) banned_.insert(mix64(person, battle.ballot.key));
    }
  }
  return banned_;
}

// A tie cannot be judged while a lane may have more votes than the log. A new leader proposes that doubt
// before its first cut.
bool Close::awaits_lanes() const {
  if (overtime_ || staged_.battle.spec.overtime_ms == 0) return false;
  return !staged_.unheard.empty() || staged_.battle.newest == began_at_cut_;
}

bool Close::move_deadline(Time due) {
  const Time now = term_.node.now();
  const calls::Mark sum = roll_.sum();
  absl::erase_if(streaks_,
                 [&](const auto& entry) { return now > entry.second.heard + deadline::kWatcherLost; });
  const Time missed = time_of(sum.missed);
  lose(time_of(sum.lost), sum.blame);
  // A relay's stamps vary with each call's delay.
  const bool returned = missed + deadline::kWatcherLost < std::exchange(missed_, missed);
  extend(if_they_return_, due, lost_, blame_, sum);
  if (returned) quiet_ = if_they_return_;
  return extend(quiet_, due, std::max(lost_, missed), missed > lost_ ? sum.blame : blame_, sum);
}

bool Close::extend(Quiet& quiet, Time due, Time lost, calls::Blame blame, const calls::Mark& sum) const {
  const Time now = term_.node.now();
  const auto begin = [&](Time from, calls::Blame why) {
    if (from + deadline::kQuietAfterLoss > quiet.deadline)
      std::tie(quiet.deadline, quiet.blame) = std::pair(from + deadline::kQuietAfterLoss, why);
  };
  quiet.troubled |= lost > now - deadline::kLossRemembered;
  quiet.deadline = std::max(quiet.deadline, due);
  begin(lost, blame);
  if (!quiet.troubled) return true;
  if (time_of(sum.full) <= quiet.deadline) begin(time_of(sum.full), {Cause::door, sum.door});
  if (quiet.witnessed >= quiet.deadline) return true;

  Time from = now;
  for (const Streak& streak : std::views::values(streaks_)) from = std::min(from, streak.from);
  if (!takes_over()) begin(from, {Cause::witness});
  for (const Streak& streak : std::views::values(streaks_)) {
    if (streak.from + deadline::kQuietAfterLoss <= quiet.deadline && streak.to >= quiet.deadline)
      quiet.witnessed = quiet.deadline;
  }
  return quiet.witnessed >= quiet.deadline;
}

}  // namespace duelcast::stage
