#include "load/schedule.h"

#include <numeric>

namespace duelcast::load {
namespace {

// The sources of actions. At equal times they act in this order.
enum Source : uint32_t { kChurn, kSwitches, kVotes, kFirstEvent, kCloses = 0xffffffff };

constexpr uint64_t kScheduleStream = 2;
constexpr uint64_t kStartingStream = 3;
constexpr uint64_t kLookAhead = 8;
constexpr double kHalfMicrosecond = 0.5e-6;
constexpr double kLeaderShare = 0.51;
constexpr double kOutsiderShare = 0.2;
constexpr uint32_t kSmallestGift = 2;
constexpr uint32_t kLargestGift = 1000;

}  // namespace

Schedule::Schedule(const Scenario& scenario, Share share)
    : scenario_(scenario),
      share_(share),
      plan_(plan_battles(scenario)),
      by_close_(plan_.size()),
      battle_odds_(Odds::skewed(scenario.battles.count, scenario.viewers.battle_skew)),
      random_(scenario.seed, kScheduleStream),
      key_(random_.next()),
      audiences_(scenario.battles.count + 1),
      live_(scenario.battles.count + 1),
      races_(plan_.size()),
      crowds_(scenario.events.size()) {
  std::iota(by_close_.begin(), by_close_.end(), 0);
  std::ranges::stable_sort(by_close_, {}, [this](BattleNumber battle) { return plan_[battle].close; });
  std::iota(live_.begin() + 1, live_.end(), 0);

  size_t slots = scenario.viewers.count;
  for (const Event& event : scenario.events) slots += event.kind == Event::Kind::join ? event.count : 0;
  ranks_.resize(slots);
  own_.resize(slots);
  edges_.resize(slots);
  while (slots_used_ < scenario.viewers.count) arrive(slots_used_++, {1, scenario.battles.count});

  for (uint32_t source = 0; source < kFirstEvent + scenario.events.size(); ++source) {
    follow({.source = source});
  }
  follow({.source = kCloses});
}

std::vector<Action> Schedule::starting_viewers() const {
  std::vector<Action> arrivals;
  const uint64_t key = mix64(scenario_.seed, kStartingStream);
  for (Slot slot = 0; slot < scenario_.viewers.count; ++slot) {
    if (own_[slot])
      arrivals.push_back(
          {.edge = edges_[slot], .slot = slot, .battle = battle_of(slot), .draw = mix64(key, slot)});
  }
  return arrivals;
}

std::optional<Action> Schedule::next(Duration until) {
  while (!cursors_.empty()) {
    Cursor cursor = cursors_.top();
    const Duration at(static_cast<int64_t>((cursor.at_s + kHalfMicrosecond) * 1e6));
    if (at > until) break;
    cursors_.pop();
    const uint64_t draw = draw_of(cursor);
    std::optional<Action> action = step(cursor, draw);
    ++cursor.done;
    skip_votes_of_others(cursor, cursors_.empty() ? 0 : cursors_.top().at_s);
    follow(cursor);
    if (!action || !is_own(*action)) continue;
    action->at = at;
    action->draw = draw;
    return action;
  }
  return std::nullopt;
}

bool Schedule::is_own(const Action& action) const {
  const bool of_battle = action.kind == Action::Kind::close || action.kind == Action::Kind::drop_host;
  if (of_battle) return share_.owns(plan_[action.battle].rank);
  return action.kind == Action::Kind::leave || own_[action.slot];
}

// Nearly all of a large run's actions are other parts' votes in a burst. This only counts them, up to the
// next vote that needs more or the next action of another source.
void Schedule::skip_votes_of_others(Cursor& cursor, double until_s) {
  const size_t number = cursor.source - kFirstEvent;
  if (number >= crowds_.size() || scenario_.events[number].kind != Event::Kind::burst) return;
  const Event& event = scenario_.events[number];
  const Crowd& crowd = crowds_[number];
  if (crowd.deck.empty() || until_s <= to_seconds(event.at)) return;
  const double due = std::min((until_s - to_seconds(event.at)) / to_seconds(event.over), 1.0) * event.count;
  const Ranks ranks = scenario_.ranks_of(event);
  // It stops one short, so that rounding cannot put a vote after a later action.
  for (; cursor.done + 1 < due; ++cursor.done, ++picks_) {
    const Slot slot = crowd.deck[card_of(crowd, picks_)];
    if (own_[slot] || !ranks.holds(ranks_[slot])) return;
    __builtin_prefetch(&crowd.deck[card_of(crowd, picks_ + 2 * kLookAhead)]);
    __builtin_prefetch(&ranks_[crowd.deck[card_of(crowd, picks_ + kLookAhead)]]);
    races_[crowd.battles[ranks_[slot]]].duel(draw_of(cursor));
  }
}

// Queues the source's next action, if the run has one.
void Schedule::follow(Cursor cursor) {
  if (cursor.source == kCloses) {
    if (cursor.done == by_close_.size()) return;
    cursor.at_s = to_seconds(plan_[by_close_[cursor.done]].close);
    cursors_.push(cursor);
    return;
  }
  if (cursor.source >= kFirstEvent) {
    const Event& event = scenario_.events[cursor.source - kFirstEvent];
    const uint64_t steps = steps_of(event);
    if (cursor.done >= steps) return;
    const double spread_s = event.kind == Event::Kind::drop_viewers ? 0 : to_seconds(event.over);
    cursor.at_s = to_seconds(event.at) + spread_s * cursor.done / steps;
  } else {
    // An exponential stay has no memory, so leaving is a Poisson process too.
    const std::array rates = {ranks_.size() / to_seconds(scenario_.viewers.stay),
                              scenario_.viewers.switches_per_s, scenario_.votes.per_s};
    if (rates[cursor.source] == 0) return;
    cursor.at_s += random_.exponential(1 / rates[cursor.source]);
  }
  if (cursor.at_s < to_seconds(scenario_.duration)) cursors_.push(cursor);
}

uint64_t Schedule::steps_of(const Event& event) const {
  if (event.is_fault() || event.is_hiccup()) return 0;
  if (event.kind == Event::Kind::end) return 0;
  if (event.kind != Event::Kind::flip && event.kind != Event::Kind::drop_hosts) return event.count;
  const Ranks ranks = scenario_.ranks_of(event);
  return ranks.last - ranks.first + 1;
}

std::optional<Action> Schedule::step(const Cursor& cursor, uint64_t draw) {
  switch (cursor.source) {
    case kChurn:
      return churn();
    case kSwitches:
      return tap(Action::Kind::switch_background, anybody());
    case kVotes: {
      const Slot slot = anybody();
      return vote(Action::Kind::vote_background, slot, battle_of(slot), draw);
    }
    case kCloses: {
      const BattleNumber battle = by_close_[cursor.done];
      live_[plan_[battle].rank] = plan_[battle].next.value_or(battle);
      return Action{.kind = Action::Kind::close, .battle = battle};
    }
    default: {
      const size_t event = cursor.source - kFirstEvent;
      return play(scenario_.events[event], cursor.done, draw, crowds_[event]);
    }
  }
}

std::optional<Action> Schedule::play(const Event& event, uint64_t done, uint64_t draw, Crowd& crowd) {
  const Ranks ranks = scenario_.ranks_of(event);
  if (event.kind == Event::Kind::join) return arrive(slots_used_++, ranks);
  if (event.kind == Event::Kind::flip || event.kind == Event::Kind::drop_hosts) {
    const BattleNumber battle = live_[ranks.first + done];
    Race& race = races_[battle];
    if (event.kind == Event::Kind::drop_hosts) {
      return Action{.kind = Action::Kind::drop_host,
                    .host = race.leader,
                    .battle = battle,
                    .until = event.at + event.outage};
    }
    std::swap(race.leader, race.rival);
    race.catching_up = true;
    return std::nullopt;
  }

  if (event.kind == Event::Kind::drop_viewers && done > 0 && crowd.deck.empty()) return std::nullopt;
  const std::optional<Slot> slot = pick(ranks, crowd, event.kind != Event::Kind::burst);
  if (done == 0) crowd.battles = live_;
  if (!slot) return std::nullopt;
  if (event.kind == Event::Kind::burst) {
    return vote(Action::Kind::vote_burst, *slot, crowd.battles[ranks_[*slot]], draw);
  }
  if (event.kind == Event::Kind::storm) {
    const bool any = event.to == Event::Target::any;
    return tap(any ? Action::Kind::switch_to_any : Action::Kind::switch_to_leader, *slot);
  }
  const Duration spread = from_seconds(to_seconds(event.over) * done / event.count);
  return Action{.kind = event.kind == Event::Kind::dip    ? Action::Kind::dip
                        : event.kind == Event::Kind::hold ? Action::Kind::hold
                                                          : Action::Kind::drop_viewer,
                .slot = *slot,
                .battle = battle_of(*slot),
                .ratio = static_cast<float>(event.ratio),
                .until = event.at + event.outage + spread};
}

std::optional<Action> Schedule::churn() {
  const Slot slot = random_.below(ranks_.size());
  if (ranks_[slot] == 0) return std::nullopt;
  --audiences_[std::exchange(ranks_[slot], 0)];
  const bool was_own = own_[slot];
  if (slot < scenario_.viewers.count) {
    const Action arrival = arrive(slot, {1, scenario_.battles.count});
    if (own_[slot]) return arrival;
  }
  if (!was_own) return std::nullopt;
  return Action{.kind = Action::Kind::leave, .slot = slot};
}

Action Schedule::arrive(Slot slot, Ranks ranks) {
  ranks_[slot] = 1 + battle_odds_.draw(random_, ranks.first - 1, ranks.last);
  ++audiences_[ranks_[slot]];
  const auto [edge, part] = share_.territory.seat_of(battle_of(slot), random_.next());
  own_[slot] = part == share_.part;
  edges_[slot] = edge;
  return {.kind = Action::Kind::arrive, .edge = edge, .slot = slot, .battle = battle_of(slot)};
}

Action Schedule::tap(Action::Kind kind, Slot slot) const {
  const Race& race = races_[battle_of(slot)];
  return {.kind = kind,
          .host = race.leader,
          .rival = race.rival,
          .slot = slot,
          .battle = battle_of(slot),
          .audience = audiences_[ranks_[slot]]};
}

HostNumber Schedule::Race::duel(uint64_t draw) {
  catching_up = catching_up && votes[leader] <= votes[rival];
  const HostNumber host = catching_up || static_cast<uint32_t>(draw) < kLeaderShare * 0x1p32 ? leader : rival;
  ++votes[host];
  return host;
}

Action Schedule::vote(Action::Kind kind, Slot slot, BattleNumber battle, uint64_t draw) {
  Race& race = races_[battle];
  Random random(draw);
  Action action{.kind = kind, .slot = slot, .battle = battle};
  const uint32_t outsiders = plan_[battle].hosts - 2;
  const bool free = !race.catching_up || race.votes[race.leader] > race.votes[race.rival];
  if (kind == Action::Kind::vote_background && free && outsiders > 0 && random.chance(kOutsiderShare)) {
    action.host = 2 + random.below(outsiders);
  } else {
    action.host = race.duel(draw);
  }
  if (random.chance(scenario_.votes.gift_share)) {
    action.gift = kSmallestGift + random.below(kLargestGift - kSmallestGift + 1);
  }
  return action;
}

Slot Schedule::anybody() {
  Slot slot = random_.below(slots_used_);
  while (ranks_[slot] == 0) slot = random_.below(slots_used_);
  return slot;
}

// A random viewer of those ranks. With `once`, nobody comes up again until everybody has.
std::optional<Slot> Schedule::pick(Ranks ranks, Crowd& crowd, bool once) {
  std::vector<Slot>& deck = crowd.deck;
  while (true) {
    if (deck.empty()) {
      const auto audiences = audiences_.begin();
      if (std::accumulate(audiences + ranks.first, audiences + ranks.last + 1, 0ULL) == 0)
        return std::nullopt;
      for (Slot slot = 0; slot < slots_used_; ++slot) {
        if (ranks.holds(ranks_[slot])) deck.push_back(slot);
      }
    }
    Slot& card = deck[card_of(crowd, picks_++)];
    const Slot slot = card;
    const bool still_there = ranks.holds(ranks_[slot]);
    if (once || !still_there) {
      card = deck.back();
      deck.pop_back();
    }
    if (still_there) return slot;
  }
}

}  // namespace duelcast::load
