// An edge whose packets are late in a finale, on the whole simulated cluster.
#include <gmock/gmock.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

class Jams : public testing::Test {
 protected:
  static constexpr size_t kViewers = 300;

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

  // Each viewer votes three times a second. Returns the edge's writes for each viewer and second.
  double finale(Duration span) {
    writes = 0;
    for (const Time end = cluster.now() + span; cluster.now() < end;
         cluster.run_for(Duration(1s) / (3 * kViewers)))
      people[cluster.draw(kViewers)]->vote(0);
    return writes / to_seconds(span) / kViewers;
  }
  void set_latency(size_t viewers, Duration latency) {
    for (SimViewer* viewer : std::span(people).first(viewers)) viewer->line().latency = latency;
  }
  double level() { return cluster.sim().node(edge).metrics().value("edge_jam"); }

  Cluster cluster{{.edges = 1, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1}};
  NodeId edge = node_id("edge0");
  BattleId battle = cluster.create(thin_battle(2));
  std::vector<SimViewer*> people;
  double writes = 0;
};

TEST_F(Jams, VotesAndAnswersTravelWithTheSegmentsUntilTheJamHasFaded) {
  EXPECT_GT(finale(1s), 4);
  set_latency(kViewers / 2, 220ms);
  finale(500ms);
  set_latency(kViewers / 2, 5ms);
  finale(500ms);
  EXPECT_GT(level(), 0.8);
  EXPECT_LT(finale(500ms), 2.7);
  finale(5s);
  EXPECT_EQ(level(), 0);
  EXPECT_GT(finale(1s), 4);
}

TEST_F(Jams, AFewBadLinksSlowNobody) {
  set_latency(kViewers / 30, 220ms);
  finale(2s);
  EXPECT_EQ(level(), 0);
}

TEST_F(Jams, LateSegmentsSlowNobodyWhileVotesAreFew) {
  set_latency(kViewers, 220ms);
  for (SimViewer* viewer : std::span(people).first(10)) viewer->vote(0);
  cluster.run_for(2s);
  EXPECT_EQ(level(), 0);
}

TEST_F(Jams, ALoopThatRunsFarBehindIsAJamToo) {
  for (int stall = 0; stall < 10; ++stall) {
    finale(20ms);
    EXPECT_TRUE(stall > 2 || level() == 0);
    cluster.sim().pause(edge, true);
    finale(130ms);
    cluster.sim().pause(edge, false);
  }
  EXPECT_GT(level(), 0.9);
}

}  // namespace
}  // namespace duelcast::test
