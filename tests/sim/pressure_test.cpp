// An edge whose loop runs late or whose network is full in a finale, on the whole simulated cluster.
#include <gmock/gmock.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

class UnderPressure : public testing::Test {
 protected:
  static constexpr size_t kViewers = 300;

  explicit UnderPressure(size_t edges = 1)
      : cluster({.edges = edges, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1}) {}

  void SetUp() override {
    for (size_t i = 0; i < kViewers; ++i, cluster.run_for(Duration(500ms) / kViewers)) {
      people.push_back(&cluster.add_viewer());
      people.back()->join(battle, {});
    }
    cluster.run_for(1s);
    for (SimViewer* viewer : people) viewer->line().on_written = [this](size_t /*bytes*/) { ++writes; };
  }

  void TearDown() override {
    for (const SimViewer* viewer : people) EXPECT_EQ(viewer->lost_connections, 0);
    const check::Findings findings = cluster.finish();
    EXPECT_EQ(findings.scores.examples(), "");
    EXPECT_EQ(findings.votes_unanswered, 0);
  }

  void lose_packets_of(size_t viewers, Duration then = 900ms) {
    for (const bool lost : {true, false}) {
      for (SimViewer* viewer : std::span(people).first(viewers)) viewer->line().offline = lost;
      finale(lost ? 150ms : then);
    }
  }
  // Each viewer votes five times a second.
  void finale(Duration span) {
    for (const Time end = cluster.now() + span; cluster.now() < end;
         cluster.run_for(Duration(1s) / (5 * kViewers)))
      people[cluster.draw(kViewers)]->vote(0);
  }
  // The edge's writes for each viewer and second, while it is stopped so long in every 150 ms.
  double writes_while_late_by(Duration late) {
    writes = 0;
    for (int turn = 0; turn < 10; ++turn) {
      cluster.sim().pause(edge, late > 0ms);
      finale(late);
      cluster.sim().pause(edge, false);
      finale(150ms - late);
    }
    return writes / 1.5 / kViewers;
  }

  Cluster cluster;
  NodeId edge = node_id("edge0");
  BattleId battle = cluster.create(thin_battle(2));
  std::vector<SimViewer*> people;
  double writes = 0;
  // One for each segment, and a few besides.
  const double pooled_writes = 1.0s / thin_battle().media.segment() + 0.7;
};

TEST_F(UnderPressure, ViewersPoolTheirVotesAndStayUntilItHasPassed) {
  EXPECT_GT(writes_while_late_by(0ms), 6);
  writes_while_late_by(130ms);
  writes_while_late_by(130ms);
  EXPECT_LT(writes_while_late_by(130ms), pooled_writes);
  finale(11s);
  EXPECT_GT(writes_while_late_by(0ms), 6);
}

TEST_F(UnderPressure, PacketsLostOnAllConnectionsPoolTheVotesButAFewBadLinksDoNot) {
  lose_packets_of(kViewers / 30);
  EXPECT_GT(writes_while_late_by(0ms), 6);
  // At each phase of a segment, so that every viewer loses one.
  for (int turn = 0; turn < 4; ++turn) lose_packets_of(kViewers, 475ms);
  finale(500ms);
  EXPECT_LT(writes_while_late_by(0ms), pooled_writes);
  finale(11s);
  EXPECT_GT(writes_while_late_by(0ms), 6);
}

TEST_F(UnderPressure, NoNumberOfBadLinksPoolsTheVotesOfAGoodOne) {
  SimViewer& healthy = *people.back();
  for (int turn = 0; turn < 5; ++turn) {
    lose_packets_of(kViewers - 1);
    const VoteId id = healthy.vote(0);
    cluster.run_for(100ms);
    EXPECT_TRUE(healthy.answers.contains(id));
  }
}

TEST_F(UnderPressure, OnlyABusyEdgeLetsAnswersWaitInARush) {
  const auto answer_in_rush = [&] {
    for (SimViewer* viewer : people) viewer->vote(0);
    const Time cast = cluster.now();
    for (SimViewer* viewer : people) viewer->vote(0);
    while (std::ranges::any_of(people,
                               [](const SimViewer* viewer) { return viewer->client().open_votes() > 0; }) &&
           cluster.now() < cast + 1s)
      cluster.run_for(1ms);
    return (cluster.now() - cast) / 1ms;
  };
  Hardware& hardware = cluster.sim().hardware(edge);
  const double work_before_s = hardware.work_s;
  finale(1s);
  const double work_s = hardware.work_s - work_before_s;
  EXPECT_LE(answer_in_rush(), 120);
  hardware.slowness = 0.4 / work_s;
  finale(3s);
  hardware.slowness = 0;
  EXPECT_THAT(answer_in_rush(), testing::AllOf(testing::Gt(130), testing::Le(190)));
}

class AmongNeighbours : public UnderPressure {
 protected:
  AmongNeighbours() : UnderPressure(7) {}
};

TEST_F(AmongNeighbours, OneMomentOfLossOnItsOwnLinkPoolsTheVotesButNoneOnAPeersDoes) {
  const auto lose_packets_at = [&](NodeId node) {
    for (const bool dark : {true, false}) {
      cluster.sim().network().machine_of(node)->dark = dark;
      finale(dark ? 40ms : 300ms);
    }
  };
  finale(6s);
  for (int turn = 0; turn < 3; ++turn) lose_packets_at(node_id("tally0"));
  EXPECT_GT(writes_while_late_by(0ms), 6);
  finale(5s);
  lose_packets_at(edge);
  EXPECT_LT(writes_while_late_by(0ms), pooled_writes);
}

TEST_F(AmongNeighbours, ALastingLagOnLinksWithRoomPoolsNoVotes) {
  cluster.lag(65ms);
  cluster.run_for(1min);
  // Slow commits bunch the answers, so fewer writes would not show a pool.
  const auto pools = [](const SimViewer* viewer) { return viewer->client().terms().vote_gap_ms > 0; };
  for (int look = 0; look < 15; ++look) {
    finale(500ms);
    EXPECT_EQ(std::ranges::count_if(people, pools), 0);
  }
  cluster.lag(0ms);
  finale(13s);
  EXPECT_GT(writes_while_late_by(0ms), 6);
}

TEST(AStoppedEdge, RefusesATapThatLayUnreadBeforeItsClientGivesUp) {
  Cluster cluster{{.edges = 1, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1}};
  const BattleId battle = cluster.create();
  for (int i = 0; i < 300; ++i) cluster.add_viewer().join(battle, {});
  SimViewer& viewer = cluster.join(battle);
  cluster.run_for(2s);

  cluster.sim().pause(node_id("edge0"), true);
  viewer.switch_to({seat_focus(1), 1});
  const Time tapped = cluster.now();
  cluster.run_for(400ms);
  for (const NodeId mixer : cluster.with_role(Role::mixer)) cluster.pause(mixer);
  cluster.sim().pause(node_id("edge0"), false);

  cluster.await("the refusal", [&] { return !viewer.switches.empty(); });
  EXPECT_EQ(viewer.switches[0], Code::timeout);
  EXPECT_LT(cluster.now() - tapped, 1700ms);
}

}  // namespace
}  // namespace duelcast::test
