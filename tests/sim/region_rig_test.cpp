// What the simulator itself does between regions.
#include "sim/live_battle.h"

namespace duelcast::test {
namespace {

TEST(RegionRig, AVoteFromAbroadCrossesTwiceAndWaitsOutAnIsolation) {
  Shape shape = kSmallCluster;
  shape.regions = 2;
  shape.between_regions = 100ms;
  Cluster cluster(shape);
  const BattleId battle = cluster.create();
  SimViewer& near = cluster.join(battle, {}, 0);
  SimViewer& far = cluster.join(battle, {}, shape.edges);
  const Time sent = cluster.now();
  EXPECT_TRUE(cluster.vote(far, 0).saved());
  EXPECT_GE(cluster.now() - sent, shape.between_regions);

  cluster.isolate_region(1);
  const VoteId held = far.vote(0);
  EXPECT_TRUE(cluster.vote(near, 0).saved());
  cluster.run_for(3s);
  EXPECT_FALSE(far.answers.contains(held));
  cluster.isolate_region(1, false);
  cluster.await("the vote's answer", [&] { return far.answers.contains(held); });

  const check::Findings findings = cluster.finish();
  EXPECT_EQ(findings.votes_counted, 3);
  EXPECT_EQ(findings.at_home.vote_ack.count(), 1);
  EXPECT_EQ(findings.abroad.at(1).vote_ack.count(), 1);
}

}  // namespace
}  // namespace duelcast::test
