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

Schedule::Schedule(const Scenario& scenario)
    : scenario_(scenario),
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
  while (slots_used_ < scenario.viewers.count) arrive(slots_used_++, {1, scenario.battles.count});

  for (uint32_t source = 0; source < kFirstEvent + scenario.events.size(); ++source) {
    follow({.source = source});
  }
  follow({.source = kCloses});
}

Action Schedule::starting_viewer(Slot slot) const {
  return {
      .slot = slot, .battle = battle_of(slot), .draw = mix64(mix64(scenario_.seed, kStartingStream), slot)};
}

std::optional<Action> Schedule::next(Duration until) {
  while (!cursors_.empty()) {
    Cursor cursor = cursors_.top();
    const Duration at(static_cast<int64_t>((cursor.at_s + kHalfMicrosecond) * 1e6));
    if (at > until) break;
    cursors_.pop();
    std::optional<Action> action = step(cursor);
    ++cursor.done;
    follow(cursor);
    if (!action) continue;
    action->at = at;
    action->draw = random_.next();
    return action;
  }
  return std::nullopt;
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
    const std::array rates = {slots() / to_seconds(scenario_.viewers.stay), scenario_.viewers.switches_per_s,
                              scenario_.votes.per_s};
    if (rates[cursor.source] == 0) return;
    cursor.at_s += random_.exponential(1 / rates[cursor.source]);
  }
  if (cursor.at_s < to_seconds(scenario_.duration)) cursors_.push(cursor);
}

uint64_t Schedule::steps_of(const Event& event) const {
  if (event.is_fault()) return 0;
  if (event.kind == Event::Kind::end) return 0;
  if (event.kind != Event::Kind::flip && event.kind != Event::Kind::drop_hosts) return event.count;
  const Ranks ranks = scenario_.ranks_of(event);
  return ranks.last - ranks.first + 1;
}

std::optional<Action> Schedule::step(const Cursor& cursor) {
  switch (cursor.source) {
    case kChurn:
      return churn();
    case kSwitches:
      return tap(Action::Kind::switch_background, anybody());
    case kVotes: {
      const Slot slot = anybody();
      return vote(Action::Kind::vote_background, slot, battle_of(slot));
    }
    case kCloses: {
      const BattleNumber battle = by_close_[cursor.done];
      live_[plan_[battle].rank] = plan_[battle].next.value_or(battle);
      return Action{.kind = Action::Kind::close, .battle = battle};
    }
    default: {
      const size_t event = cursor.source - kFirstEvent;
      return play(scenario_.events[event], cursor.done, crowds_[event]);
    }
  }
}

std::optional<Action> Schedule::play(const Event& event, uint64_t done, Crowd& crowd) {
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
    return vote(Action::Kind::vote_burst, *slot, crowd.battles[ranks_[*slot]]);
  }
  if (event.kind == Event::Kind::storm) {
    const bool any = event.to == Event::Target::any;
    return tap(any ? Action::Kind::switch_to_any : Action::Kind::switch_to_leader, *slot);
  }
  return Action{.kind = Action::Kind::drop_viewer,
                .slot = *slot,
                .battle = battle_of(*slot),
                .until = event.at + event.outage + from_seconds(to_seconds(event.over) * done / event.count)};
}

std::optional<Action> Schedule::churn() {
  const Slot slot = random_.below(slots());
  if (ranks_[slot] == 0) return std::nullopt;
  --audiences_[std::exchange(ranks_[slot], 0)];
  if (slot < scenario_.viewers.count) return arrive(slot, {1, scenario_.battles.count});
  return Action{.kind = Action::Kind::leave, .slot = slot};
}

Action Schedule::arrive(Slot slot, Ranks ranks) {
  ranks_[slot] = 1 + battle_odds_.draw(random_, ranks.first - 1, ranks.last);
  ++audiences_[ranks_[slot]];
  return {.kind = Action::Kind::arrive, .slot = slot, .battle = battle_of(slot)};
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

Action Schedule::vote(Action::Kind kind, Slot slot, BattleNumber battle) {
  Race& race = races_[battle];
  Action action{.kind = kind, .host = race.leader, .slot = slot, .battle = battle};
  race.catching_up = race.catching_up && race.votes[race.leader] <= race.votes[race.rival];
  if (!race.catching_up) {
    const uint32_t outsiders = plan_[battle].hosts - 2;
    if (kind == Action::Kind::vote_background && outsiders > 0 && random_.chance(kOutsiderShare)) {
      action.host = 2 + random_.below(outsiders);
    } else if (!random_.chance(kLeaderShare)) {
      action.host = race.rival;
    }
  }
  ++race.votes[action.host];
  if (random_.chance(scenario_.votes.gift_share)) {
    action.gift = kSmallestGift + random_.below(kLargestGift - kSmallestGift + 1);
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
    // A big crowd is not in the cache, and every part goes through all of its millions of votes.
    const auto card_of = [&](uint64_t pick) -> Slot& {
      return deck[Random::below(deck.size(), mix64(key_, pick))];
    };
    __builtin_prefetch(&card_of(picks_ + 2 * kLookAhead));
    __builtin_prefetch(&ranks_[card_of(picks_ + kLookAhead)]);
    Slot& card = card_of(picks_++);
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
