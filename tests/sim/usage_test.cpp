#include "sim/live_battle.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

TEST(Usage, CountsEveryPictureAndEachViewerOnceThoughSomeMove) {
  Cluster cluster;
  const BattleId battle = cluster.create();
  std::vector<SimViewer*> viewers;
  while (viewers.size() < 12) viewers.push_back(&cluster.join(battle, {}, viewers.size() % 3));
  cluster.run_for(12s);
  for (size_t mover = 0; mover < 12; mover += 3) {
    viewers[mover]->close();
    viewers.push_back(&cluster.join(battle, {}, 1));
  }
  cluster.run_for(12s);
  cluster.end(battle);
  cluster.run_for(3min);

  const BattlePtr result = *cluster.command(battle, command::Read{});
  uint64_t segments = 0;
  uint64_t bytes = 0;
  for (const SimViewer* viewer : viewers) {
    segments += viewer->segments.size();
    for (const Segment& segment : viewer->segments) bytes += wire::encode(segment).size();
  }
  EXPECT_EQ(result->usage.peak_viewers, 12);
  // Each of the four may have closed with a segment on its way.
  EXPECT_THAT(result->usage.viewer_ms / result->spec.media.segment_ms - segments, testing::Le(4));
  EXPECT_GE(result->usage.bytes, bytes);
  EXPECT_LE(result->usage.bytes, (segments + 4) * result->spec.media.segment_budget(0));
}

class UsageUnderFaults : public testing::Test {
 protected:
  UsageUnderFaults() {
    while (viewers_.size() < kAudience) viewers_.push_back(&cluster.join(battle, {}, viewers_.size() % 3));
    cluster.run_for(12s);
  }

  static Shape shape() {
    Shape shape = kSmallCluster;
    shape.settings.cut_window = Settings::kShortestCutWindow;
    return shape;
  }
  // A picture may have been on its way to a connection that failed.
  void expect_all_after_the_end(uint64_t most_undelivered = 0) {
    cluster.run_for(1min);
    const BattlePtr result = *cluster.command(battle, command::Read{});
    uint64_t pictures = 0;
    for (const SimViewer* viewer : viewers_)
      pictures += std::ranges::count_if(viewer->segments,
                                        [](const Segment& each) { return !each.layout.is_bridge(); });
    EXPECT_EQ(result->usage.peak_viewers, kAudience);
    EXPECT_THAT(result->usage.viewer_ms / result->spec.media.segment_ms,
                testing::AllOf(testing::Ge(pictures), testing::Le(pictures + most_undelivered)));
  }
  void close_viewers() {
    for (SimViewer* viewer : viewers_) viewer->close();
  }
  void crash_and_restart_edges() {
    for (const NodeId edge : cluster.with_role(Role::edge)) {
      cluster.crash(edge);
      cluster.restart(edge);
    }
  }

  void move_viewers_to(client::EdgeNumber edge) {
    close_viewers();
    for (size_t viewer = 0; viewer < kAudience; ++viewer)
      viewers_.emplace_back(&cluster.add_viewer(edge))->join(battle, {});
  }

  static constexpr size_t kAudience = 20;
  Cluster cluster{shape()};
  const BattleId battle = cluster.create();

 private:
  std::vector<SimViewer*> viewers_;
};

TEST_F(UsageUnderFaults, LateReportsSwellNoPeak) {
  for (int hiccup = 0; hiccup < 12; ++hiccup) {
    cluster.lag(250ms);
    cluster.run_for(5s);
    cluster.lag(0ms);
    cluster.run_for(5100ms);
  }
  for (const NodeId edge : cluster.with_role(Role::edge)) {
    cluster.pause(edge);
    cluster.run_for(1500ms);
    cluster.pause(edge, false);
    cluster.run_for(7700ms);
  }
  cluster.end(battle);
  expect_all_after_the_end(200);
}

// Restarts put the edges' reports out of step.
TEST_F(UsageUnderFaults, AnAudienceThatMovesSwellsNoPeak) {
  for (client::EdgeNumber move = 0; move < 9; ++move) {
    move_viewers_to(move % 3);
    cluster.run_for(7700ms);
    const NodeId idle = cluster.with_role(Role::edge)[(move + 1) % 3];
    cluster.crash(idle);
    cluster.restart(idle);
    cluster.run_for(3600ms);
  }
  cluster.end(battle);
  expect_all_after_the_end(9 * kAudience);
}

TEST_F(UsageUnderFaults, LeadersThatFailLoseNoneAndCountNoneTwice) {
  for (int failure = 0; failure < 12; ++failure) {
    const NodeId leader = cluster.stage_leader(battle);
    cluster.crash(leader, Crash::power);
    cluster.run_for(2s);
    cluster.restart(leader);
    cluster.run_for(8400ms);
  }
  cluster.end(battle);
  expect_all_after_the_end();
}

TEST_F(UsageUnderFaults, TheLastReportsOutlastAnOutageOfTheStage) {
  cluster.end(battle);
  cluster.run_for(600ms);
  for (const NodeId member : cluster.with_role(Role::stage)) cluster.pause(member);
  cluster.run_for(40s);
  for (const NodeId member : cluster.with_role(Role::stage)) cluster.pause(member, false);
  expect_all_after_the_end();
}

// With the seconds by which the end is put off, since edges report every 5 s.
class UsageAtTheEnd : public UsageUnderFaults, public testing::WithParamInterface<int> {};

TEST_P(UsageAtTheEnd, ComesBeforeTheResultIsStored) {
  cluster.run_for(1s * GetParam());
  cluster.end(battle);
  expect_all_after_the_end();
}

TEST_P(UsageAtTheEnd, ReachesALeaderThatIsElectedAfterTheWindow) {
  cluster.end(battle);
  while ((*cluster.command(battle, command::Read{}))->phase != Phase::ended) cluster.run_for(10ms);
  for (const NodeId member : cluster.with_role(Role::stage)) cluster.cut(member);
  cluster.run_for(10s + 200ms * GetParam());
  for (const NodeId member : cluster.with_role(Role::stage)) cluster.cut(member, false);
  expect_all_after_the_end();
}

INSTANTIATE_TEST_SUITE_P(Usage, UsageAtTheEnd, testing::Range(0, 5));

// With the length of the outage, which sets how long ago the edges last repeated their reports.
class UsageAfterAnOutage : public UsageUnderFaults, public testing::WithParamInterface<int> {};

TEST_P(UsageAfterAnOutage, EdgesThatStopAtOnceLoseNone) {
  for (const NodeId member : cluster.with_role(Role::stage)) cluster.crash(member);
  cluster.run_for(1ms * GetParam());
  close_viewers();
  for (const NodeId member : cluster.with_role(Role::stage)) cluster.restart(member);
  ASSERT_TRUE(cluster.command(battle, command::Read{}));
  std::vector<Part*> parts;
  for (const NodeId edge : cluster.with_role(Role::edge))
    std::ranges::copy(cluster.sim().node(edge).parts(), std::back_inserter(parts));
  std::ranges::for_each(parts, &Part::on_drain);
  std::ranges::for_each(parts, &Part::on_leave);
  cluster.await("the edges are done", [&] { return std::ranges::all_of(parts, &Part::drained); });
  crash_and_restart_edges();
  cluster.end(battle);
  expect_all_after_the_end();
}

INSTANTIATE_TEST_SUITE_P(Usage, UsageAfterAnOutage, testing::Values(6000, 6300, 6600));

TEST_F(UsageUnderFaults, EdgesThatCrashLoseNone) {
  close_viewers();
  crash_and_restart_edges();
  cluster.end(battle);
  EXPECT_KNOWN_BUG(expect_all_after_the_end(20), "viewer_ms");
}

}  // namespace
}  // namespace duelcast::test
