#include "load/schedule.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "contracts/placement/homes.h"
#include "fleet/fleet_plan.h"
#include "load/agenda.h"
#include "load/roster.h"
#include "load/tastes.h"
#include "scenarios.h"

namespace duelcast::load {
namespace {

using Kind = Action::Kind;

// Nothing happens in it but what a test adds.
const std::string kQuiet = R"(
  duration_s = 10
  battles = {count = 2, top_hosts = 6, length_s = 80000}
  viewers = {count = 1000, stay_s = 1e12, switches_per_s = 0}
)";
const std::string kNoVotes = "votes = {per_s = 0}\n";

// A scenario on machines of two edges each.
struct Setting {
  Setting(const Scenario& scenario, size_t edges, uint32_t parts)
      : plan(plan_battles(scenario)),
        fleet(fleet_of(edges)),
        ids(*fleet.fleet(), plan, 1, {{1, 1}}),
        territory(scenario, plan, fleet, ids, parts) {}

  static FleetFile fleet_of(size_t edges) {
    const size_t count = (edges + 1) / 2;
    FleetFile fleet;
    grow(fleet, {.edges = edges, .relays = count, .mixers = count, .cell_size = 1});
    std::map<Role, size_t> dealt;
    for (NodeEntry& node : fleet.nodes) node.machine = std::to_string(dealt[node.member.role]++ % count);
    return fleet;
  }

  std::vector<PlannedBattle> plan;
  FleetFile fleet;
  BattleIds ids;
  Territory territory;
};

std::vector<Action> actions_of(const Scenario& scenario, std::optional<Kind> kind = {}, Duration step = 100s,
                               uint32_t part = 0, uint32_t parts = 1) {
  const Setting setting(scenario, 1, parts);
  Schedule schedule(scenario, {setting.territory, part});
  std::vector<Action> actions;
  for (Duration until{}; until < scenario.duration + step; until += step) {
    while (const auto action = schedule.next(until)) {
      if (action->kind == kind.value_or(action->kind)) actions.push_back(*action);
    }
  }
  return actions;
}

TEST(Plan, TimedBattlesAreCreatedAWholeNumberOfSegmentsAndAGraceBeforeTheirClose) {
  const Scenario scenario = scenario_of("battles = {count = 2000, length_s = 20.1, timed_share = 0.25}");
  const std::vector<PlannedBattle> plan = plan_battles(scenario);
  EXPECT_NEAR(1.0 * std::ranges::count(plan, true, &PlannedBattle::timed) / plan.size(), 0.25, 0.02);
  EXPECT_EQ(creation_of({.start = 10s, .close = 30s}, 500ms), 10s);
  EXPECT_EQ(creation_of({.start = 10s, .close = 30100ms}, 500ms), 9600ms);
  EXPECT_EQ(creation_of({.start = 0s, .close = 1s}, 500ms), -4500ms);
}

TEST(Schedule, ItIsTheSameHoweverSlowlyItIsRead) {
  const Scenario scenario = read_scenario(DUELCAST_SOURCE_DIR "/scenarios/peak.toml", 0.0005);
  const std::vector<Action> actions = actions_of(scenario);
  EXPECT_EQ(actions, actions_of(scenario, {}, 7ms));
  EXPECT_TRUE(std::ranges::is_sorted(actions, {}, &Action::at));
  EXPECT_EQ(std::ranges::count(actions, Kind::vote_burst, &Action::kind), 15'000);
  EXPECT_NEAR(std::ranges::count(actions, Kind::vote_background, &Action::kind), 3000, 200);
  EXPECT_NEAR(std::ranges::count(actions, Kind::switch_background, &Action::kind), 1000, 120);
  EXPECT_NEAR(std::ranges::count(actions, Kind::arrive, &Action::kind), 1333, 140);
}

TEST(Schedule, ThePartsOfAnEdgeShareItEvenlyAndLeaveNothingOut) {
  constexpr uint32_t kParts = 7;
  const Scenario scenario = read_scenario(DUELCAST_SOURCE_DIR "/scenarios/peak.toml", 0.004);
  std::vector<Action> whole = actions_of(scenario);
  const Setting setting(scenario, 1, kParts);
  std::vector<Action> shared;
  for (uint32_t part = 0; part < kParts; ++part) {
    const std::vector<Action> own = actions_of(scenario, {}, 3ms, part, kParts);
    EXPECT_NEAR(std::ranges::count(own, Kind::vote_burst, &Action::kind), 120'000.0 / kParts, 2500);
    std::set<Slot> present;
    for (const Action& arrival : Schedule(scenario, {setting.territory, part}).starting_viewers())
      present.insert(arrival.slot);
    EXPECT_NEAR(present.size(), 32'000.0 / kParts, 300);
    for (const Action& action : own) {
      if (action.kind == Kind::arrive) present.insert(action.slot);
      ASSERT_TRUE(action.kind == Kind::close || present.contains(action.slot));
      action.kind == Kind::leave ? void(present.erase(action.slot)) : shared.push_back(action);
    }
  }
  std::ranges::sort(whole, {}, &Action::draw);
  std::ranges::sort(shared, {}, &Action::draw);
  EXPECT_TRUE(shared == whole);
}

TEST(Territory, MostBattlesBelongToOnePartAtTheirHomeAndSoDoThoseThatFollow) {
  const Scenario scenario = read_scenario(DUELCAST_SOURCE_DIR "/scenarios/peak.toml", 0.02);
  const Setting setting(scenario, 20, 20);
  const FleetPtr fleet = setting.fleet.fleet();
  const std::vector<std::string> roster = plan_roster(scenario, setting.fleet, setting.ids, {});
  size_t unshared = 0;
  for (BattleNumber battle = 0; battle < setting.plan.size(); ++battle) {
    const Rank rank = setting.plan[battle].rank;
    const uint32_t owner = setting.territory.owner_of(rank);
    ASSERT_EQ(roster[owner],
              fleet->homes().machines()[fleet->homes().home_of(setting.ids.of(battle).nonce)].name);
    if (!setting.territory.unshared(rank)) continue;
    ++unshared;
    for (uint64_t draw = 0; draw < 100; ++draw)
      ASSERT_EQ(setting.territory.seat_of(battle, draw).part, owner);
  }
  EXPECT_FALSE(setting.territory.unshared(1));
  EXPECT_GE(unshared, setting.plan.size() / 2);
}

// The edges' own directions do as well: see EvenMachines in tests/edge.
TEST(Territory, TheFullestMachineHasLittleMoreThanTheMean) {
  const Scenario scenario = read_scenario(DUELCAST_SOURCE_DIR "/scenarios/peak.toml", 0.08);
  const Setting setting(scenario, 128, 128);
  const Odds odds = Odds::skewed(scenario.battles.count, scenario.viewers.battle_skew);
  Random random(1);
  std::vector<double> viewers(64);
  for (size_t viewer = 0; viewer < scenario.viewers.count; ++viewer)
    ++viewers[setting.territory.seat_of(odds.draw(random), random.next()).edge % viewers.size()];
  EXPECT_LT(std::ranges::max(viewers), 1.2 * scenario.viewers.count / 64);
}

TEST(Roster, AMachineThatWillFailPlaysNothingAndAcrossNoMachinePlaysItsOwn) {
  const Scenario scenario = read_scenario(DUELCAST_SOURCE_DIR "/scenarios/peak-machines.toml", 0.002);
  const Setting setting(scenario, 20, 20);
  const std::vector<std::string> own = plan_roster(scenario_of(""), setting.fleet, setting.ids, {});
  const std::vector<std::string> usual = plan_roster(scenario, setting.fleet, setting.ids, {});
  const std::vector<std::string> across = plan_roster(scenario, setting.fleet, setting.ids, {.across = true});
  const std::set doomed = {own[setting.territory.owner_of(1)], own[setting.territory.owner_of(2)]};
  for (size_t part = 0; part < own.size(); ++part) {
    EXPECT_FALSE(doomed.contains(usual[part]) || doomed.contains(across[part]));
    EXPECT_EQ(usual[part] == own[part], !doomed.contains(own[part]));
    EXPECT_NE(across[part], own[part]);
    EXPECT_LE(std::ranges::count(across, across[part]), 3);
  }
}

TEST(Schedule, InAStormNobodyTapsTwiceUntilEverybodyHas) {
  const auto taps = actions_of(
      scenario_of(kQuiet + kNoVotes + "event = [{kind = 'storm', at_s = 1, count = 1500, over_s = 3}]"),
      Kind::switch_to_leader);
  ASSERT_EQ(taps.size(), 1500);
  std::set<Slot> tapped;
  for (const Action& tap : std::span(taps).first(1000)) tapped.insert(tap.slot);
  EXPECT_EQ(tapped.size(), 1000);
  EXPECT_EQ(taps[500].at, 2s);
}

TEST(Schedule, AfterAFlipTheNewLeaderGetsEveryVoteUntilItIsAhead) {
  const auto votes = actions_of(scenario_of(kQuiet + kNoVotes + R"(event = [
    {kind = 'burst', at_s = 0, battles = [1, 1], count = 100_000, over_s = 10}, {kind = 'flip', at_s = 5}])"),
                                Kind::vote_burst);
  std::array<int, 2> sent{};
  auto vote = votes.begin();
  for (; vote->at <= 5s; ++vote) ++sent.at(vote->host);
  EXPECT_NEAR(sent[0], 25'500, 400);
  for (; sent[1] <= sent[0]; ++vote, ++sent[1]) ASSERT_EQ(vote->host, 1);
  EXPECT_NEAR(std::count_if(vote, votes.end(), [](auto& later) { return later.host == 1; }),
              0.51 * (votes.end() - vote), 400);
}

TEST(Schedule, OneBackgroundVoteInFiveNamesAnOutsiderAndSomeAreGifts) {
  const auto votes =
      actions_of(scenario_of(kQuiet + "votes = {per_s = 1000, gift_share = 0.1}"), Kind::vote_background);
  EXPECT_NEAR(std::ranges::count_if(votes, [](auto& vote) { return vote.host >= 2; }), 2000, 150);
  EXPECT_NEAR(std::ranges::count_if(votes, [](auto& vote) { return vote.gift >= 2; }), 1000, 120);
  EXPECT_LE(std::ranges::max(votes, {}, &Action::gift).gift, 1000);
}

TEST(Schedule, ABurstStaysWithItsBattlePastTheClose) {
  const Scenario scenario = scenario_of(kQuiet + kNoVotes + R"(event = [
    {kind = 'burst', at_s = 1, battles = [1, 1], count = 100, over_s = 8}, {kind = 'end', at_s = 4, battles = [1, 1]}])");
  EXPECT_THAT(actions_of(scenario, Kind::vote_burst),
              testing::AllOf(testing::SizeIs(100), testing::Each(testing::Field(&Action::battle, 0))));
  const auto plan = plan_battles(scenario);
  EXPECT_EQ(plan[0].close, 4s);
  EXPECT_EQ(battle_at(plan, 1, 4s), plan[0].next);
  EXPECT_EQ(plan[*plan[0].next].close, 10s);
}

TEST(Schedule, BattlesAgeUnlessAnEventListsTheirRank) {
  const auto plan = plan_battles(scenario_of(R"(duration_s = 30
    battles = {count = 1000, length_s = 20}
    event = [{kind = 'flip', at_s = 1, battles = [1, 100]}])"));
  for (const PlannedBattle& battle : plan) {
    EXPECT_GT(battle.close, battle.start);
    EXPECT_TRUE(battle.rank > 100 || battle.close == 30s);
  }
  EXPECT_NEAR(plan.size() - 1000, 900 * 1.5, 60);
}

TEST(Schedule, ExtraViewersAreNotReplaced) {
  const auto actions = actions_of(scenario_of(kNoVotes + R"(duration_s = 30
    battles = {count = 5}
    viewers = {count = 20, stay_s = 1, switches_per_s = 0}
    event = [{kind = 'join', at_s = 1, battles = [3, 3], count = 200}])"));
  std::map<Slot, std::vector<Kind>> extras;
  for (const Action& action : actions) {
    if (action.slot >= 20) extras[action.slot].push_back(action.kind);
  }
  EXPECT_EQ(extras.size(), 200);
  EXPECT_THAT(extras,
              testing::Each(testing::Pair(testing::_, testing::ElementsAre(Kind::arrive, Kind::leave))));
}

TEST(Schedule, ViewersDropAtOnceAndComeBackSpreadOut) {
  const auto drops = actions_of(
      scenario_of(kQuiet + kNoVotes +
                  "event = [{kind = 'drop_viewers', at_s = 1, count = 2000, for_s = 2, over_s = 4}]"),
      Kind::drop_viewer);
  ASSERT_EQ(drops.size(), 1000);
  EXPECT_EQ(drops.back().at, 1s);
  EXPECT_EQ(drops.front().until, 3s);
  EXPECT_EQ(drops[500].until, 4s);
}

TEST(Schedule, DipsAreSpreadOutAndEachLastsItsTime) {
  const auto dips = actions_of(
      scenario_of(kQuiet + kNoVotes +
                  "event = [{kind = 'dip', at_s = 1, count = 4, for_s = 2, over_s = 4, ratio = 0.5}]"),
      Kind::dip);
  ASSERT_EQ(dips.size(), 4);
  EXPECT_EQ(dips.back().at, 4s);
  EXPECT_EQ(dips.back().until, 6s);
  EXPECT_EQ(dips.back().ratio, 0.5);
}

TEST(Tastes, ASwitchAlwaysChangesTheLayoutAndReachesAllOfThem) {
  const Tastes tastes({});
  const Layout current{seat_focus(0), 2};
  std::set<Layout> scattered;
  int resized = 0;
  for (uint64_t draw = 0; draw < 10'000; ++draw) {
    scattered.insert(tastes.for_switch({.kind = Kind::switch_to_any, .draw = draw}, current, 6));
    const Layout layout = tastes.for_switch({.kind = Kind::switch_background, .draw = draw}, current, 2);
    ASSERT_NE(layout.focus == current.focus, layout.size == current.size);
    resized += layout.size != current.size;
  }
  EXPECT_EQ(scattered.size(), 295);
  EXPECT_NEAR(resized, 1000, 120);
  EXPECT_EQ(tastes.for_switch({.kind = Kind::switch_to_leader}, current, 2), (Layout{pair_focus(0, 1), 2}));
}

// Viewers go back and forth between two parts, while others take their slots.
TEST(Agenda, AViewersActionsGoWithIt) {
  const Scenario scenario = scenario_of(R"(
    duration_s = 10
    battles = {count = 20}
    viewers = {count = 300, stay_s = 5, switches_per_s = 100}
    votes = {per_s = 300})");
  const Setting setting(scenario, 4, 2);
  // What each viewer did, both by their draws. A leave is told by its time.
  const auto play = [&](double travel_share) {
    std::map<uint64_t, std::vector<uint64_t>> done;
    std::array schedules{Schedule(scenario, {setting.territory, 0}),
                         Schedule(scenario, {setting.territory, 1})};
    std::array agendas{Agenda(schedules[0]), Agenda(schedules[1])};
    std::array<std::map<Slot, uint64_t>, 2> seated;
    for (const int part : {0, 1}) {
      for (const Action& arrival : schedules[part].starting_viewers())
        seated[part][arrival.slot] = arrival.draw;
      agendas[part].read_ahead(true);
    }
    Random random(1);
    for (Duration now{}; now <= scenario.duration; now += 100ms) {
      for (const int part : {0, 1}) {
        while (const std::optional<Action> action = agendas[part].next(now)) {
          EXPECT_GT(action->at, now - 100ms);
          if (action->kind == Kind::arrive || action->kind == Kind::leave) {
            if (const auto left = seated[part].extract(action->slot))
              done[left.mapped()].push_back(action->at.count());
            if (action->kind == Kind::arrive) seated[part][action->slot] = action->draw;
          } else if (action->kind != Kind::close) {
            done[seated[part].at(action->slot)].push_back(action->draw);
          }
        }
      }
      for (const int part : {0, 1}) {
        std::erase_if(seated[part], [&](const auto& viewer) {
          if (!random.chance(travel_share)) return false;
          seated[1 - part][agendas[1 - part].adopt(agendas[part].withdraw(viewer.first))] = viewer.second;
          return true;
        });
      }
    }
    return done;
  };
  EXPECT_GT(play(0).size(), 600);
  EXPECT_EQ(play(0.1), play(0));
}

}  // namespace
}  // namespace duelcast::load
