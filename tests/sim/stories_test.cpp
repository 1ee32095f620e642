#include <gmock/gmock.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;
using testing::Optional;

constexpr Layout kBig{seat_focus(1), 2};

class Story : public testing::Test, protected Cluster {
  void TearDown() override { EXPECT_EQ(finish().scores.examples(), "") << story(); }
};

TEST_F(Story, AViewerWatchesSwitchesVotesAndSeesTheExactResult) {
  const BattleId battle = create();
  SimViewer& viewer = join(battle);

  EXPECT_EQ(switch_to(viewer, kBig), Code::ok);
  EXPECT_EQ(vote(viewer, 1).verdict, Verdict::counted);
  gift(battle, 0, 50);
  run_for(1s);

  EXPECT_THAT(end(battle), Optional(ElementsAre(50, 1)));
  await("the end of the run", [&] { return !viewer.run_ends.empty(); });
  EXPECT_EQ(viewer.segments.back().layout, kBig);
  EXPECT_THAT(viewer.segments.back().header.counts, ElementsAre(50, 1));
  EXPECT_EQ(viewer.lost_connections, 0);
}

TEST_F(Story, ATapAndAVoteOutliveTheViewersEdge) {
  SimViewer& viewer = join(create());

  cut(node_id("edge0"));
  const VoteId id = viewer.vote(0);
  EXPECT_EQ(switch_to(viewer, kBig), Code::ok);

  await("the vote's answer", [&] { return viewer.answers.contains(id); });
  EXPECT_TRUE(viewer.answers.at(id).saved());
  EXPECT_EQ(viewer.lost_connections, 1);
}

TEST_F(Story, TheRunGoesOnWhenTheStageLeaderAndTheMixerDie) {
  const BattleId battle = create();
  SimViewer& viewer = join(battle);

  crash(stage_leader(battle), Crash::power);
  crash(busiest(Role::mixer, battle), Crash::power);
  run_for(5s);

  EXPECT_GE(viewer.segments.size(), 9);
  EXPECT_EQ(viewer.lost_connections, 0);
}

}  // namespace
}  // namespace duelcast::test
