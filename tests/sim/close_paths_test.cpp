// The timed close through broken links and members that come and go.
#include <fmt/format.h>

#include "sim/contest.h"

namespace duelcast::test {
namespace {

constexpr Shape kCellsOfFive{
    .edges = 4, .relays = 3, .mixers = 2, .stage_cells = 1, .tally_cells = 1, .cell_size = 5, .logs = 5};
constexpr Duration kOnTime = kClose + 300ms;

// With 16 machines votes take relays, and with over 40 they take hubs.
Shape with_homes(size_t machines) {
  return {.edges = machines,
          .relays = machines,
          .mixers = machines,
          .stage_cells = 1 + machines / 24,
          .tally_cells = 1 + machines / 24,
          .machines = machines};
}

std::vector<NodeId> joined(std::vector<NodeId> nodes, const std::vector<NodeId>& more) {
  nodes.insert(nodes.end(), more.begin(), more.end());
  return nodes;
}

using Link = std::pair<Role, Role>;
constexpr std::array<Link, 7> kLinks{{{Role::edge, Role::relay},
                                      {Role::edge, Role::tally},
                                      {Role::relay, Role::relay},
                                      {Role::relay, Role::stage},
                                      {Role::relay, Role::tally},
                                      {Role::edge, Role::stage},
                                      {Role::stage, Role::tally}}};
// Votes go round any two of the links before this one.
constexpr size_t kFirstVitalLink = 5;

class ClosePaths : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr Duration kOutage = 10s;

  // Gives the time of the close.
  static Duration close_apart(Contest& contest, const std::vector<NodeId>& some, Role others) {
    contest.run_to(1s);
    contest.part(some, contest.cluster.with_role(others));
    contest.cluster.run_for(kOutage);
    contest.part(some, contest.cluster.with_role(others), false);
    return contest.judge();
  }

  // Breaks each kind of link, alone and with each other kind. `pick` chooses the nodes at a link's first end.
  using Pick = std::function<std::vector<NodeId>(Contest&, Role)>;
  static void try_every_pair(const Shape& shape, const Pick& pick, bool vital_links_stop) {
    uint64_t turn = GetParam();
    for (size_t second = 0; second < kLinks.size(); ++second) {
      for (size_t first = 0; first <= second; ++first) {
        const Duration begins =
            std::array<Duration, 3>{kVoting - 2s, kVoting + 1s, kClose - 400ms}[++turn % 3];
        SCOPED_TRACE(fmt::format("links {} and {} break after {} ms", first, second, begins / 1ms));
        Contest contest(GetParam(), 2s, shape);
        contest.run_to(begins);
        for (const auto& [one, other] : {kLinks[first], kLinks[second]}) {
          const auto part =
              std::bind_front(&Contest::part, &contest, pick(contest, one), contest.cluster.with_role(other));
          part(true);
          contest.cluster.sim().after(kOutage, std::bind_front(part, false));
        }
        contest.cluster.run_for(kOutage);
        // A relay that neither its edges nor the stage can reach has failed.
        const bool relays_fail = shape.machines > 0 && kLinks[first] == Link(Role::edge, Role::relay) &&
                                 kLinks[second] == Link(Role::relay, Role::stage);
        const Duration spell = second >= kFirstVitalLink ? allowed_for(vital_links_stop ? kOutage : 2s)
                               : relays_fail             ? allowed_for(0s)
                                                         : 0s;
        EXPECT_LE(contest.judge(), kClose + 1s + spell);
      }
    }
  }

  static std::vector<NodeId> whole_role(Contest& contest, Role role) {
    return contest.cluster.with_role(role);
  }
  static std::vector<NodeId> one_in_use(Contest& contest, Role role) {
    if (role == Role::stage) return {contest.cluster.stage_leader(contest.battle)};
    const NodeId edge = node_id("edge0");
    return {role == Role::edge ? edge : contest.cluster.sim().fleet().own_relays(edge).front()};
  }
};

TEST_P(ClosePaths, AnyTwoRolesApart) { try_every_pair(kCellsOfFive, whole_role, true); }

// These take too long to play with every seed.
class ClosePathsOnce : public ClosePaths {};
TEST_P(ClosePathsOnce, AnyTwoRolesApartInAFleetWithHomes) {
  try_every_pair(with_homes(16), whole_role, true);
}
TEST_P(ClosePathsOnce, SingleNodesApartFromRoles) { try_every_pair(kCellsOfFive, one_in_use, false); }

TEST_P(ClosePathsOnce, AnyTwoRolesApartInAFleetWithHubs) { try_every_pair(with_homes(48), whole_role, true); }

TEST_P(ClosePaths, EveryEdgeAndRelayLosesTheTally) {
  Contest contest(GetParam(), 0s, kCellsOfFive);
  Cluster& cluster = contest.cluster;
  EXPECT_LE(close_apart(contest, joined(cluster.with_role(Role::edge), cluster.with_role(Role::relay)),
                        Role::tally),
            kClose + 1s);
}

TEST_P(ClosePaths, OneEdgeAndEveryRelayLoseTheTally) {
  Contest contest(GetParam(), 0s, kCellsOfFive);
  const auto apart = joined({node_id("edge0")}, contest.cluster.with_role(Role::relay));
  EXPECT_LE(close_apart(contest, apart, Role::tally), kClose + 1s);
  EXPECT_EQ(contest.viewers[0]->lost_connections, 0);
}

TEST_P(ClosePaths, OnlyOneRelayReachesTheTally) {
  for (size_t working = 0; working < kCellsOfFive.relays; ++working) {
    Contest contest(GetParam(), 0s, kCellsOfFive);
    Cluster& cluster = contest.cluster;
    std::vector<NodeId> relays = cluster.with_role(Role::relay);
    relays.erase(relays.begin() + static_cast<ptrdiff_t>(working));
    EXPECT_LE(close_apart(contest, joined(cluster.with_role(Role::edge), relays), Role::tally), kOnTime);
  }
}

TEST_P(ClosePaths, TheMixersDieWhileThePictureShowsAStoppedClock) {
  Contest contest(GetParam(), 0s, kCellsOfFive);
  Cluster& cluster = contest.cluster;
  contest.run_to(500ms);
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.pause(id);
  cluster.run_for(3s);
  ASSERT_TRUE(contest.on_screen().has(CutHeader::kClockStopped));
  for (const NodeId id : cluster.with_role(Role::mixer)) cluster.crash(id);
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.pause(id, false);
  cluster.run_for(15s);
  for (const NodeId id : cluster.with_role(Role::mixer)) cluster.restart(id);
  EXPECT_LE(contest.judge(), kClose + 1s + allowed_for(3s));
}

TEST_P(ClosePaths, TheStagesLeaderCannotReachOneLanesLeader) {
  Contest contest(GetParam(), 0s, kCellsOfFive);
  Cluster& cluster = contest.cluster;
  contest.run_to(1s);
  contest.part({cluster.stage_leader(contest.battle)}, {cluster.busiest(Role::tally, contest.battle)});
  EXPECT_LE(contest.judge(), kOnTime);
  EXPECT_EQ(contest.stopped_cuts(), 0);
  EXPECT_LE(
      std::ranges::count_if(contest.viewers[0]->segments,
                            [](const Segment& segment) { return segment.header.has(CutHeader::kStale); }),
      1);
}

TEST_P(ClosePaths, AnOrderlyHandOverCostsUnderASecond) {
  for (const Duration before_close : {4000ms, 1000ms, 300ms, 20ms}) {
    Contest contest(GetParam(), 0s, kCellsOfFive);
    contest.run_to(kClose - before_close);
    contest.cluster.drain(contest.cluster.stage_leader(contest.battle));
    EXPECT_LE(contest.judge(), kClose + 1s);
  }
}

// Whoever leads the shard is paused for `pause` once in every 4 s, until the close. Gives the number of
// times.
int flap_leaders(Contest& contest, Duration pause) {
  Cluster& cluster = contest.cluster;
  int flaps = 0;
  for (; flaps < 200 && contest.on_screen().phase == Phase::voting; ++flaps) {
    const NodeId leader = cluster.stage_leader(contest.battle);
    cluster.pause(leader);
    cluster.run_for(pause);
    cluster.pause(leader, false);
    cluster.run_for(4s - pause);
  }
  return flaps;
}

TEST_P(ClosePaths, EachLeaderThatFlapsCostsLittleMoreThanItsAbsence) {
  Contest contest(GetParam(), 0s, kCellsOfFive);
  contest.run_to(500ms);
  const int flaps = flap_leaders(contest, 700ms);
  EXPECT_LE(contest.judge(), kClose + flaps * 1s);
  EXPECT_LE(flaps, 4);
}

TEST_P(ClosePaths, MissedCutsAndStopsDrawOnOneBudget) {
  constexpr Duration kLong = 80s;
  Contest contest(GetParam(), 0s, kSmallCluster, kLong);
  Cluster& cluster = contest.cluster;
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.pause(id);
  cluster.run_for(30s);
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.pause(id, false);
  for (const Crash how : {Crash::power, Crash::kill}) {
    for (const NodeId id : cluster.with_role(Role::stage)) cluster.crash(id, how);
    cluster.run_for(25s);
    for (const NodeId id : cluster.with_role(Role::stage)) cluster.restart(id);
    cluster.run_for(5s);
  }
  flap_leaders(contest, 700ms);
  const Duration late = contest.judge() - kLong - deadline::kGrace;
  EXPECT_GE(late, 60s);
  EXPECT_LE(late, 65s);
}

TEST_P(ClosePaths, TheClockStopsWithoutEdgesThoughMostWereNeverDialled) {
  for (const size_t machines : {12, 40}) {
    Contest contest(GetParam(), 0s, with_homes(machines), 20s);
    Cluster& cluster = contest.cluster;
    contest.run_to(5s);
    const uint64_t shown = contest.on_screen().countdown;
    for (const NodeId id : cluster.with_role(Role::edge)) cluster.crash(id, Crash::power);
    cluster.run_for(30s);
    for (const NodeId id : cluster.with_role(Role::edge)) cluster.restart(id);
    cluster.run_for(8s);
    EXPECT_GE(contest.on_screen().countdown + 2 * (8 + 2), shown);
    EXPECT_LE(contest.judge(), 20s + deadline::kGrace + 1s + allowed_for(30s));
  }
}

TEST_P(ClosePaths, AllButOneEdgeFallSilent) {
  for (const Duration when : {kVoting - 1s, kVoting + 1s, kVoting + 1900ms, kClose - 1s}) {
    Contest contest(GetParam(), 2s, kCellsOfFive);
    std::vector<NodeId> edges = contest.cluster.with_role(Role::edge);
    std::ranges::shuffle(edges, contest.cluster.sim().rng());
    edges.pop_back();
    contest.run_to(when);
    for (const NodeId id : edges) contest.cluster.crash(id, Crash::power);
    EXPECT_LE(contest.judge(), kClose + 1s + allowed_for(1s)) << when / 1ms;
  }
}

// Votes are counted all along, though their answers take over a second, and the close waits for those.
TEST_P(ClosePaths, ALagStopsNoClock) {
  for (const Shape& shape : {kCellsOfFive, with_homes(16)}) {
    for (const Duration when : {Duration(1s), kClose - 3s, kClose - 1s}) {
      Contest contest(GetParam(), 0s, shape);
      contest.run_to(when);
      contest.cluster.lag(150ms);
      contest.cluster.run_for(3s);
      contest.cluster.lag(0s);
      EXPECT_LE(contest.judge(), kClose + 2500ms) << shape.edges << " edges, " << when / 1ms;
      // A lag earns no time, unless a vote waited for over a second.
      EXPECT_EQ(check::judge(contest.cluster.recorder().record()).close_delay.example, "");
      EXPECT_EQ(contest.stopped_cuts(), 0) << shape.edges << " edges, " << when / 1ms;
    }
  }
}

// The second outage begins while the close waits for the clients to come back from the first.
TEST_P(ClosePaths, TwoOutagesInARow) {
  for (const Duration length : {1500ms, 5000ms}) {
    for (const Duration gap : {200ms, 700ms, 1200ms, 1700ms}) {
      Contest contest(GetParam(), 2s);
      Cluster& cluster = contest.cluster;
      contest.run_to(kVoting + 1500ms);
      for (const Role role : {Role::edge, Role::tally}) {
        for (const NodeId id : cluster.with_role(role)) cluster.crash(id, Crash::power);
        cluster.run_for(length);
        for (const NodeId id : cluster.with_role(role)) cluster.restart(id);
        cluster.run_for(gap);
      }
      EXPECT_LE(contest.judge(), kClose + 1s + 2 * allowed_for(length)) << length / 1ms << ", " << gap / 1ms;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, ClosePaths, story_seeds(), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, ClosePathsOnce, testing::Values(1), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
