// A battle's clock through long outages of its stage, and outages of the tally that the stage did not see
// begin.
#include "sim/contest.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

constexpr Duration kLength = 40s;

BattlePtr read(Cluster& cluster, const BattleId& battle) { return *cluster.command(battle, command::Read{}); }

TEST(VotingClock, CountsAllOfAnOutageAfterWhichNoRunningMemberLeads) {
  for (const size_t down : {2, 3}) {
    for (const Duration outage : {90s, 125s, 600s}) {
      SCOPED_TRACE(testing::Message() << down << " members for " << outage / 1s << " s");
      Cluster cluster;
      const BattleId battle = cluster.create(thin_battle(2, kLength));
      const Time created = cluster.now();
      cluster.run_for(3s);
      std::vector<NodeId> members = cluster.with_role(Role::stage);
      std::ranges::partition(members, [&](NodeId id) { return id == cluster.stage_leader(battle); });
      members.resize(down);
      for (const NodeId id : members) cluster.crash(id);
      cluster.run_for(outage);
      for (const NodeId id : members) cluster.restart(id);
      cluster.await("a leader", [&] { return cluster.stage_leader(battle) != NodeId::none; });
      const Time latest = std::max(cluster.now() + 1s, created + kLength + deadline::kGrace + 65s);
      cluster.run_for(latest - cluster.now());
      EXPECT_NE(read(cluster, battle)->outcome, Outcome::pending);
    }
  }
}

TEST(VotingClock, CountsAnOutageOfAllThoughOneMemberDiesAgainAtOnce) {
  for (const bool leads : {true, false}) {
    SCOPED_TRACE(leads ? "the leader dies" : "a follower dies");
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, kLength));
    cluster.run_for(3s);
    const std::vector<NodeId> members = cluster.with_role(Role::stage);
    for (const NodeId id : members) cluster.crash(id);
    cluster.run_for(200s);
    for (const NodeId id : members) cluster.restart(id);
    const auto status = [&](NodeId id) { return replica_of(cluster.sim(), id).status()[battle.shard.log]; };
    const auto votes = [&](NodeId id) { return status(id).voter; };
    ASSERT_TRUE(cluster.sim().run_until([&] { return std::ranges::all_of(members, votes); }));
    const NodeId leader = status(members[0]).leader;
    cluster.crash(*std::ranges::find_if(members, [&](NodeId id) { return (id == leader) == leads; }));
    cluster.run_for(3s);
    EXPECT_NE(read(cluster, battle)->outcome, Outcome::pending);
  }
}

TEST(VotingClock, BelievesNoSingleWallClockAfterARestart) {
  for (const std::chrono::milliseconds error : {-1h, 1h}) {
    for (const bool before : {true, false}) {
      Cluster cluster;
      const BattleId battle = cluster.create(thin_battle(2, kLength));
      const NodeId leader = cluster.stage_leader(battle);
      if (before) cluster.sim().step_wall_clock(leader, error);
      cluster.run_for(3s);
      for (const NodeId id : cluster.with_role(Role::stage)) cluster.crash(id);
      cluster.run_for(5s);
      cluster.sim().step_wall_clock(leader, before ? -error : error);
      for (const NodeId id : cluster.with_role(Role::stage)) cluster.restart(id);
      cluster.run_for(30s);
      EXPECT_EQ(read(cluster, battle)->phase, Phase::voting);
    }
  }
}

TEST(VotingClock, RunsOnAfterARestartOfAllWithMostClocksAhead) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, kLength));
  cluster.run_for(3s);
  const std::vector<NodeId> members = cluster.with_role(Role::stage);
  for (const NodeId id : members) cluster.crash(id);
  cluster.run_for(5s);
  for (const NodeId id : members) cluster.sim().step_wall_clock(id, 10min);
  for (const NodeId id : members) cluster.restart(id);
  cluster.run_for(15s);
  EXPECT_EQ(read(cluster, battle)->phase, Phase::voting);
}

TEST(VotingClock, RunsOnAfterTheTallyHasRestartedTooWithMostClocksAhead) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, kLength));
  cluster.run_for(3s);
  std::vector<NodeId> members = cluster.with_role(Role::stage);
  std::ranges::copy(cluster.with_role(Role::tally), std::back_inserter(members));
  for (const NodeId id : members) cluster.crash(id);
  cluster.run_for(5s);
  for (const NodeId id : members) cluster.sim().step_wall_clock(id, 10min);
  for (const NodeId id : members) cluster.restart(id);
  cluster.run_for(15s);
  EXPECT_EQ(read(cluster, battle)->phase, Phase::voting);
}

// The machines of those roles start anew after 5 s, with clocks that are 10 minutes ahead.
Phase phase_after_a_reboot(std::initializer_list<Role> roles) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, kLength));
  cluster.run_for(3s);
  std::vector<NodeId> nodes;
  for (const Role role : roles) std::ranges::copy(cluster.with_role(role), std::back_inserter(nodes));
  for (const NodeId id : nodes) cluster.crash(id);
  cluster.run_for(5s);
  for (const NodeId id : nodes) {
    cluster.sim().reboot(id);
    cluster.sim().step_wall_clock(id, 10min);
    cluster.restart(id);
  }
  cluster.run_for(15s);
  return read(cluster, battle)->phase;
}

TEST(VotingClock, RunsOnByAnotherMachinesBootClockAfterItsCellsHaveRebooted) {
  EXPECT_EQ(phase_after_a_reboot({Role::stage, Role::tally}), Phase::voting);
}

TEST(VotingClock, RunsOnThoughAllMachinesHaveRebootedWithTheirClocksAhead) {
  EXPECT_KNOWN_BUG(EXPECT_EQ(phase_after_a_reboot({Role::stage, Role::tally, Role::edge}), Phase::voting),
                   "Phase::voting");
}

TEST(VotingClock, HasRunOutAfterStageAndTallyWereDownForThatLong) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, kLength, 3600s));
  cluster.run_for(3s);
  std::vector<NodeId> members = cluster.with_role(Role::stage);
  std::ranges::copy(cluster.with_role(Role::tally), std::back_inserter(members));
  for (const NodeId id : members) cluster.crash(id);
  cluster.run_for(10min + 5s);
  for (const NodeId id : members) cluster.restart(id);
  cluster.run_for(5s);
  EXPECT_NE(read(cluster, battle)->phase, Phase::voting);
}

// Stage and tally are down for so long, and come back with clocks that are so far ahead.
void restart_beside_a_viewer(Cluster& cluster, const BattleId& battle, Duration outage,
                             std::chrono::minutes ahead, bool tally_returns) {
  cluster.join(battle);
  cluster.run_for(3s);
  std::vector<NodeId> members = cluster.with_role(Role::stage);
  const size_t stages = members.size();
  std::ranges::copy(cluster.with_role(Role::tally), std::back_inserter(members));
  for (const NodeId id : members) cluster.crash(id);
  cluster.run_for(outage);
  if (!tally_returns) members.resize(stages);
  for (const NodeId id : members) cluster.sim().step_wall_clock(id, ahead);
  for (const NodeId id : members) cluster.restart(id);
}

TEST(VotingClock, RunsOnByTheClockOfAViewersEdgeIfNoLaneKnowsTheGap) {
  for (const bool tally_returns : {true, false}) {
    SCOPED_TRACE(tally_returns ? "the tally restarts" : "the tally is silent");
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, kLength));
    restart_beside_a_viewer(cluster, battle, 5s, 10min, tally_returns);
    cluster.run_for(15s);
    const BattlePtr running = read(cluster, battle);
    EXPECT_EQ(running->phase, Phase::voting);
    EXPECT_GT(running->on_air.countdown, 0);
  }
}

TEST(VotingClock, RunsOutAsSoonAsAViewersEdgeConfirmsTheGapOrFailsToAnswer) {
  for (const bool edges_restart : {false, true}) {
    SCOPED_TRACE(edges_restart ? "the edges restart" : "the edges run on");
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, kLength, 3600s));
    restart_beside_a_viewer(cluster, battle, 120s, 0min, true);
    for (const NodeId id : edges_restart ? cluster.with_role(Role::edge) : std::vector<NodeId>()) {
      cluster.crash(id);
      cluster.restart(id);
    }
    cluster.await("a leader", [&] { return cluster.stage_leader(battle) != NodeId::none; });
    cluster.run_for(1s);
    EXPECT_NE(read(cluster, battle)->phase, Phase::voting);
  }
}

TEST(VotingClock, OneClockThatIsAheadAfterARestartUsesUpNoTimeForWaiting) {
  for (size_t wrong = 0; wrong < 3; ++wrong) {
    for (const size_t restarted : {2, 3}) {
      SCOPED_TRACE(testing::Message() << "member " << wrong << ", with " << restarted << " back");
      Cluster cluster;
      const BattleId battle = cluster.create(thin_battle(2, 10s));
      cluster.run_for(7s);
      const std::vector<NodeId> members = cluster.with_role(Role::stage);
      for (const NodeId id : members) cluster.crash(id);
      for (const NodeId id : cluster.with_role(Role::tally)) cluster.crash(id);
      cluster.run_for(5s);
      cluster.sim().step_wall_clock(members[wrong], 90s);
      for (size_t next = 0; next < restarted; ++next) cluster.restart(members[(wrong + next) % 3]);
      cluster.run_for(20s);
      if (restarted < 3) cluster.restart(members[(wrong + 2) % 3]);
      cluster.run_for(5s);
      const BattlePtr waiting = read(cluster, battle);
      EXPECT_EQ(waiting->phase, Phase::voting);
      EXPECT_GT(waiting->on_air.countdown, 0);
    }
  }
}

// One member keeps running, and misses the last cuts. The other two restart. Gives the time from the creation
// to the close.
Duration close_after_steps(size_t running, std::initializer_list<size_t> stepped,
                           std::chrono::milliseconds step, Duration outage) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, kLength));
  const Time created = cluster.now();
  const std::vector<NodeId> members = cluster.with_role(Role::stage);
  cluster.run_for(3s);
  cluster.cut(members[running]);
  cluster.run_for(3s);
  for (const size_t next : {1, 2}) cluster.crash(members[(running + next) % 3]);
  cluster.cut(members[running], false);
  for (const size_t next : stepped) cluster.sim().step_wall_clock(members[(running + next) % 3], step);
  cluster.run_for(outage);
  for (const size_t next : {1, 2}) cluster.restart(members[(running + next) % 3]);
  cluster.await("a leader", [&] { return cluster.stage_leader(battle) != NodeId::none; });
  do cluster.run_for(500ms);
  while (read(cluster, battle)->phase == Phase::voting);
  return cluster.now() - created;
}

TEST(VotingClock, TakesNoStepOfMostClocksForAGapWhileAMemberKeepsRunning) {
  for (size_t running = 0; running < 3; ++running) {
    for (const std::chrono::milliseconds step : {-3600s, 100s, 3600s}) {
      SCOPED_TRACE(testing::Message()
                   << "member " << running << " runs, with steps of " << step / 1s << " s");
      const Duration usual = close_after_steps(running, {}, 0s, 2s);
      for (const Duration length :
           {close_after_steps(running, {0, 1}, step, 2s), close_after_steps(running, {1, 2}, step, 2s)})
        EXPECT_NEAR(to_seconds(length), to_seconds(usual), 1);
      EXPECT_LE(close_after_steps(running, {0, 1, 2}, step, 200s), 209s);
    }
  }
}

// The leader's clock is `ahead` of the others' when `down` members fail for 12 s. It stays away if the others
// can go on without it.
void expect_true_countdown_after_outage(std::chrono::milliseconds ahead, size_t down) {
  SCOPED_TRACE(testing::Message() << ahead / 1s << " s ahead, with " << down << " down");
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, kLength));
  std::vector<NodeId> members = cluster.with_role(Role::stage);
  std::ranges::partition(members, [&](NodeId id) { return id == cluster.stage_leader(battle); });
  cluster.sim().step_wall_clock(members[0], ahead);
  SimViewer& viewer = cluster.add_viewer();
  viewer.after_segment = [&] {
    EXPECT_LE(viewer.segments.back().header.cut_ms, cluster.sim().wall_ms() + std::max(ahead, 0ms) / 1ms);
  };
  viewer.join(battle, {});
  cluster.run_for(3s);
  cluster.crash(members[0]);
  for (size_t next = 1; next < down; ++next)
    down == 3 ? cluster.crash(members[next]) : cluster.pause(members[next]);
  cluster.run_for(12s);
  cluster.sim().step_wall_clock(members[0], -ahead);
  for (size_t next = 0; next < down; ++next) {
    if (down == 3) cluster.restart(members[next]);
    if (down == 2 && next == 1) cluster.pause(members[next], false);
  }
  cluster.run_for(10s);
  ASSERT_TRUE(viewer.run_ends.empty());
  const CutHeader& last = viewer.segments.back().header;
  EXPECT_NEAR(to_seconds(viewer.client().countdown(cluster.now())), 0.5 * last.countdown, 1);
  EXPECT_NEAR(last.cut_ms, cluster.sim().wall_ms(), 1000);
}

TEST(VotingClock, ShowsViewersAnOutageThatALeaderWithAnEarlierClockEnds) {
  for (const std::chrono::milliseconds ahead : {-20s, 0s, 5s, 20s, 3600s}) {
    for (const size_t down : {2, 3}) expect_true_countdown_after_outage(ahead, down);
  }
}

// How much less time a viewer's countdown shows than the newest cut, once a leader whose clock was `ahead`
// has died.
Duration shortfall_after_a_leader(std::chrono::milliseconds ahead) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, kLength));
  const NodeId leader = cluster.stage_leader(battle);
  cluster.sim().step_wall_clock(leader, ahead);
  SimViewer& viewer = cluster.join(battle);
  cluster.run_for(3s);
  cluster.crash(leader);
  for (const bool paused : {true, false}) {
    for (const NodeId id : cluster.with_role(Role::stage)) {
      if (id != leader) cluster.sim().pause(id, paused);
    }
    cluster.run_for(4s);
  }
  const size_t seen = viewer.segments.size();
  cluster.await("a segment", [&] { return viewer.segments.size() > seen; });
  return 500ms * static_cast<int64_t>(viewer.segments.back().header.countdown) -
         viewer.client().countdown(cluster.now());
}

TEST(VotingClock, ShowsViewersNoLessTimeUnderALeaderWhoseClockIsALittleEarlier) {
  const Duration early = shortfall_after_a_leader(700ms) - shortfall_after_a_leader(0ms);
  EXPECT_LE(early / 1ms, 100);
}

TEST(VotingClock, OfABattleCreatedWithoutATallyStandsStillFromItsFirstCut) {
  Cluster cluster;
  cluster.run_for(1s);
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.pause(id);
  cluster.run_for(3s);
  const BattleId battle = cluster.create(thin_battle(2, kVoting));
  for (int look = 0; look < 30; ++look, cluster.run_for(100ms)) {
    const auto on_air = read(cluster, battle)->on_air;
    ASSERT_TRUE(on_air.clock_stopped) << look;
    ASSERT_EQ(on_air.countdown, kVoting / 500ms);
  }
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.pause(id, false);
  cluster.run_for(2s);
  EXPECT_FALSE(read(cluster, battle)->on_air.clock_stopped);
}

TEST(VotingClock, StopsASecondIntoATallyOutageThoughTheStageChangesItsLeader) {
  Duration longest = 0s;
  for (const Duration after : {500ms, 700ms, 900ms}) {
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, kLength));
    SimViewer& viewer = cluster.add_viewer();
    viewer.join(battle, {});
    cluster.run_for(3s);
    const WallMs failed = cluster.sim().wall_ms();
    for (const NodeId id : cluster.with_role(Role::tally)) cluster.pause(id);
    cluster.run_for(after);
    cluster.crash(cluster.stage_leader(battle));
    cluster.run_for(6s);
    for (const Segment& segment : viewer.segments) {
      if (!segment.header.has(CutHeader::kClockStopped))
        longest = std::max<Duration>(longest, 1ms * static_cast<int64_t>(segment.header.cut_ms - failed));
    }
    ASSERT_TRUE(viewer.segments.back().header.has(CutHeader::kClockStopped));
  }
  EXPECT_LE(longest / 1ms, 1200);
}

TEST(VotingClock, TakesNoHeartbeatFromBeforeTheStagesPauseForNew) {
  Contest contest(1, 0s, kSmallCluster, kLength);
  Cluster& cluster = contest.cluster;
  contest.run_to(2s);
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.pause(id);
  cluster.run_for(300ms);
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.pause(id);
  cluster.run_for(4s);
  const WallMs thawed = cluster.sim().wall_ms();
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.pause(id, false);
  cluster.run_for(5s);
  size_t cuts = 0;
  for (const Segment& segment : contest.viewers[0]->segments) {
    if (segment.header.cut_ms < thawed) continue;
    ++cuts;
    EXPECT_TRUE(segment.header.has(CutHeader::kClockStopped)) << segment.header.cut_ms - thawed;
    EXPECT_TRUE(segment.header.has(CutHeader::kStale)) << segment.header.cut_ms - thawed;
  }
  EXPECT_GT(cuts, 4);
}

// Its clock makes up for the pause only later, which moves the slots that it has learnt meanwhile.
TEST(VotingClock, ClosesNoSoonerUnderALeaderWhoseVmWasPaused) {
  for (const auto pause : {700ms, 860ms, 1200ms}) {
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, 5s));
    const NodeId leader = cluster.stage_leader(battle);
    cluster.run_for(5200ms);
    cluster.pause_vm(leader);
    cluster.run_for(pause);
    cluster.sim().step_wall_clock(leader, -pause);
    cluster.pause_vm(leader, false);
    cluster.run_for(600ms);
    cluster.sim().step_wall_clock(leader, pause);
    World& world = cluster.sim().node(leader).world();
    world.missed.confirm(world.now(), world.wall_ms());
    cluster.run_for(10s);
    const BattlePtr closed = read(cluster, battle);
    EXPECT_GE(closed->closed_ms - closed->created_ms, 10'000) << pause / 1ms;
  }
}

}  // namespace
}  // namespace duelcast::test
