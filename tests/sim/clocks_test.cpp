// Clocks that are slewed, or that miss a pause of their VM.
#include "common/clocks/fleet_time.h"
#include "sim/live_battle.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

class Clocks : public LiveBattle {
 protected:
  NodeId serving(Role role) {
    return role == Role::stage ? cluster->stage_leader(battle) : cluster->busiest(role, battle);
  }
  size_t bridges() const {
    size_t count = 0;
    for (const SimViewer* viewer : viewers)
      count += std::ranges::count_if(viewer->segments, &Layout::is_bridge, &Segment::layout);
    return count;
  }
};

// Of the bound that is further from the true time.
double error_ms(Cluster& cluster, NodeId edge) {
  const TimeBounds bounds = cluster.edge(edge)->edge.time().now();
  const auto truth = static_cast<double>(cluster.sim().wall_ms());
  return std::max(std::abs(static_cast<double>(bounds.earliest) - truth),
                  std::abs(static_cast<double>(bounds.latest) - truth));
}

TEST(TokenClock, TheStagesMachinesOutvoteAnEdgeThatHasFewNeighbours) {
  for (const size_t edges : {1, 2, 3}) {
    Cluster cluster({.edges = edges, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
    if (edges == 3) cluster.crash(node_id("edge2"));
    const NodeId edge = node_id("edge0");
    const auto lead_after = [&](NodeId stepped, std::chrono::hours step) {
      cluster.sim().step_wall_clock(stepped, step);
      cluster.run_for(8s);
      return error_ms(cluster, edge);
    };
    EXPECT_NEAR(lead_after(node_id("stage0"), -2h), 0, 100) << edges;
    EXPECT_NEAR(lead_after(edge, 2h), 0, 100) << edges;
  }
}

TEST(TokenClock, AnEdgeThatStartsAheadWaitsToBeOutvotedAndStaysSoWhenAMachineDies) {
  Cluster cluster({.edges = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  const NodeId edge = node_id("edge0");
  const auto lead = [&] { return error_ms(cluster, edge); };
  cluster.sim().step_wall_clock(edge, 2h);
  cluster.crash(edge);
  cluster.restart(edge);
  ASSERT_GT(lead(), 1h / 1ms);
  cluster.await(
      "other clocks", [&] { return cluster.edge(edge)->edge.time().now().sure(); }, 2s);
  EXPECT_NEAR(lead(), 0, 100);
  for (const char* member : {"stage0", "stage1"}) cluster.crash(node_id(member));
  cluster.run_for(10s);
  EXPECT_NEAR(lead(), 0, 100);
  cluster.cut(edge);
  cluster.run_for(10s);
  EXPECT_NEAR(lead(), 0, 100);
}

TEST_P(Clocks, ASlewOfTwoSecondsCostsNoPicture) {
  start();
  vote_gap = 500ms;
  for (const Role role : {Role::stage, Role::edge}) {
    const NodeId node = serving(role);
    for (const Duration by : {-2s, 2s}) {
      cluster->slew_clock(node, by);
      cluster->run_for(25s);
      EXPECT_EQ(bridges(), 0) << cluster->story();
    }
  }
  expect_picture_for(3s);
}

// The pause is too short to end the sessions.
TEST_P(Clocks, PicturesGoOnAfterAPausedVm) {
  start();
  for (const Role role : {Role::stage, Role::mixer, Role::relay, Role::edge}) {
    const NodeId node = serving(role);
    cluster->pause_vm(node);
    cluster->run_for(1300ms);
    cluster->pause_vm(node, false);
    cluster->run_for(4s);
    const size_t before = bridges();
    expect_picture_for(3s);
    EXPECT_EQ(bridges(), before) << cluster->story();
  }
}

TEST_P(Clocks, APictureFromBeforeALongPauseIsKnownToBeOld) {
  start();
  for (const Role role : {Role::edge, Role::mixer, Role::stage}) {
    for (const Duration span : {1600ms, 5000ms}) {
      set_outage(role, true);
      for (const NodeId node : cluster->with_role(role)) cluster->pause_vm(node);
      cluster->run_for(span);
      for (const NodeId node : cluster->with_role(role)) cluster->pause_vm(node, false);
      set_outage(role, false);
      cluster->run_for(6s);
    }
  }
  expect_picture_for(2s);
}

// As under QEMU and KVM. The viewers have no other edge, so they resume at this one.
TEST_P(Clocks, NoOldPictureFollowsAPauseThatStopsTheWallClockToo) {
  Shape shape = kSmallCluster;
  shape.edges = 1;
  start(shape);
  const NodeId edge = node_id("edge0");
  for (const auto span : {2000ms, 3000ms, 4000ms, 4100ms, 9000ms}) {
    set_outage(Role::edge, true);
    cluster->pause_vm(edge);
    cluster->run_for(span);
    cluster->sim().step_wall_clock(edge, -span);
    cluster->pause_vm(edge, false);
    set_outage(Role::edge, false);
    cluster->run_for(8s);
  }
  expect_picture_for(2s);
}

// The viewer's app is not running meanwhile, so it keeps its socket. Gives its oldest picture's age.
WallMs age_after_a_pause_of_both_clocks(Duration after_the_join) {
  Shape shape = kSmallCluster;
  shape.edges = 1;
  Cluster cluster(shape);
  const NodeId edge = node_id("edge0");
  SimViewer& viewer = cluster.join(cluster.create());
  cluster.run_for(after_the_join);
  cluster.pause_vm(edge);
  // What the edge has sent still arrives.
  cluster.run_for(50ms);
  viewer.stall(true);
  // The fleet's packets are lost meanwhile, so the edge's timers come before its input.
  cluster.sim().isolate(edge, true);
  cluster.sim().after(4300ms, [&] { cluster.sim().isolate(edge, false); });
  cluster.run_for(4s);
  cluster.sim().step_wall_clock(edge, -4s);
  cluster.pause_vm(edge, false);
  viewer.line().stalled = false;
  WallMs oldest_ms = 0;
  viewer.after_segment = [&] {
    const Segment& segment = viewer.segments.back();
    if (!segment.layout.is_bridge())
      oldest_ms = std::max(oldest_ms, cluster.sim().wall_ms() - segment.header.cut_ms);
  };
  cluster.run_for(3s);
  EXPECT_EQ(viewer.lost_connections, 0);
  return oldest_ms;
}

TEST(PauseOfBothClocks, BringsNoOldPictureToAViewerWhoDoesNotResume) {
  WallMs oldest_ms = 0;
  for (Duration after = 1s; after < 1500ms; after += 25ms)
    oldest_ms = std::max(oldest_ms, age_after_a_pause_of_both_clocks(after));
  EXPECT_KNOWN_BUG(EXPECT_LE(oldest_ms, 1500), "oldest_ms");
}

TEST(SteppedClock, MakesNoCloseLookLate) {
  Cluster cluster;
  cluster.create(thin_battle(2, 3s));
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.sim().step_wall_clock(id, 1h);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.finish().close_delay.example, "");
}

INSTANTIATE_TEST_SUITE_P(, Clocks, story_seeds());

}  // namespace
}  // namespace duelcast::test
