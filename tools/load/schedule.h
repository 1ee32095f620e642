// What hosts and viewers do, in time order. It depends on the scenario alone. Every part of a run follows
// all of it and is given its own share, so the parts agree on audiences and leads without talking.
#pragma once

#include <queue>

#include "load/plan.h"
#include "load/territory.h"

namespace duelcast::load {

// A place in the audience. Those below viewers.count are refilled when their viewer leaves, and the rest
// belong to `join` events.
using Slot = uint32_t;

struct Action {
  enum class Kind : uint8_t {
    // A fresh viewer takes the slot, and the one who had it leaves.
    arrive,
    leave,
    switch_background,
    switch_to_leader,
    switch_to_any,
    vote_background,
    vote_burst,
    drop_viewer,
    dip,
    hold,
    drop_host,
    close,
  };

  Duration at{};
  Kind kind = Kind::arrive;
  // A vote's choice, or the leader.
  HostNumber host = 0;
  HostNumber rival = 1;
  // The edge that an arriving viewer asks.
  uint16_t edge = 0;
  Slot slot = 0;
  BattleNumber battle = 0;
  // The points of a vote that the platform sends as a gift, or 0.
  uint32_t gift = 0;
  // The viewers of the battle, for a switch.
  uint32_t audience = 0;
  // Of a dip.
  float ratio = 0;
  // When a drop, a dip or a hold ends.
  Duration until{};
  // Seeds the action's own random choices, and differs for every action.
  uint64_t draw = 0;

  bool operator==(const Action&) const = default;
};

class Schedule {
 public:
  Schedule(const Scenario& scenario, Share share);

  const std::vector<PlannedBattle>& battles() const { return plan_; }
  // The arrivals of the part's viewers who are there at time 0. Call it before `next`.
  std::vector<Action> starting_viewers() const;
  // The part's next action, if it is due by `until`.
  std::optional<Action> next(Duration until);

 private:
  // Where a source of actions is: one of the background kinds, or an event.
  struct Cursor {
    double at_s = 0;
    uint32_t source = 0;
    uint64_t done = 0;

    bool operator<(const Cursor& other) const {
      return std::tie(other.at_s, other.source) < std::tie(at_s, source);
    }
  };
  struct Race {
    HostNumber leader = 0;
    HostNumber rival = 1;
    bool catching_up = false;
    std::array<uint64_t, kSeats> votes{};

    // Counts a vote for the leader or the rival, and gives its host.
    HostNumber duel(uint64_t draw);
  };
  struct Crowd {
    // The viewers who have yet to be picked.
    std::vector<Slot> deck;
    // The battles that the event began on, by rank.
    std::vector<BattleNumber> battles;
  };

  void follow(Cursor cursor);
  std::optional<Action> step(const Cursor& cursor, uint64_t draw);
  std::optional<Action> play(const Event& event, uint64_t done, uint64_t draw, Crowd& crowd);
  void skip_votes_of_others(Cursor& cursor, double until_s);
  std::optional<Action> churn();
  Action arrive(Slot slot, Ranks ranks);
  Action tap(Action::Kind kind, Slot slot) const;
  Action vote(Action::Kind kind, Slot slot, BattleNumber battle, uint64_t draw);
  bool is_own(const Action& action) const;
  Slot anybody();
  std::optional<Slot> pick(Ranks ranks, Crowd& crowd, bool once);
  uint64_t steps_of(const Event& event) const;
  uint64_t draw_of(const Cursor& cursor) const {
    return mix64(mix64(key_, cursor.source + 1ULL), cursor.done);
  }
  size_t card_of(const Crowd& crowd, uint64_t pick) const {
    return Random::below(crowd.deck.size(), mix64(key_, pick));
  }
  BattleNumber battle_of(Slot slot) const { return live_[ranks_[slot]]; }

  const Scenario& scenario_;
  Share share_;
  std::vector<PlannedBattle> plan_;
  std::vector<BattleNumber> by_close_;
  Odds battle_odds_;
  Random random_;
  // Picks from crowds and the actions' own draws have streams that can be read ahead.
  uint64_t key_;
  uint64_t picks_ = 0;
  std::priority_queue<Cursor> cursors_;
  // By slot, and 0 for an empty one.
  std::vector<Rank> ranks_;
  // By slot: whether this part plays its latest viewer, and that viewer's edge.
  std::vector<bool> own_;
  std::vector<uint16_t> edges_;
  Slot slots_used_ = 0;
  // By rank.
  std::vector<uint32_t> audiences_;
  std::vector<BattleNumber> live_;
  // By battle.
  std::vector<Race> races_;
  // By event.
  std::vector<Crowd> crowds_;
};

}  // namespace duelcast::load
