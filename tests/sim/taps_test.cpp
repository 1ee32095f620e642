// Taps and joins of viewers who have to move between edges.
#include "contracts/model/deadlines.h"
#include "sim/delivery.h"

namespace duelcast::test {
namespace {

class Taps : public Delivery {
 protected:
  std::vector<SimViewer*> start_afresh(int viewers) {
    if (cluster) TearDown();
    BattleSpec spec = thin_battle(6);
    spec.media.segment_ms = 250;
    start(kSmallCluster, spec);
    return crowd(viewers);
  }
};

TEST_F(Taps, OfAViewerWhomEveryEdgeTurnsAwayAreRefusedByOne) {
  Shape shape = kSmallCluster;
  shape.settings.edge_viewers = 1;
  start(shape);
  crowd(shape.edges);
  SimViewer& viewer = cluster->add_viewer();
  viewer.join(battle, {});
  const double refusals = growth(Role::edge, R"(joins_total{outcome="refused"})", [&] {
    for (int tap = 0; tap < 20; ++tap, cluster->run_for(cluster->sim().between(2s, 3s)))
      viewer.switch_to({seat_focus(tap % 2), 0});
  });
  EXPECT_THAT(viewer.switches, testing::AllOf(testing::SizeIs(20), testing::Each(Code::not_watching)));
  EXPECT_LE(refusals, 35);
}

TEST_F(Delivery, AFullEdgeSendsANewcomerToOneWithRoom) {
  Shape shape = kSmallCluster;
  shape.settings.edge_viewers = 1;
  start(shape);
  for (const client::EdgeNumber edge : {0, 1}) cluster->join(battle, {}, edge);
  cluster->run_for(2s);
  SimViewer& viewer = cluster->add_viewer();
  viewer.use_edges({cluster->member(node_id("edge0")).url, cluster->member(node_id("edge1")).url});
  viewer.join(battle, {});
  cluster->run_for(600ms);
  EXPECT_FALSE(viewer.segments.empty());
  EXPECT_EQ(viewer.lost_connections, 1);
}

// The other edges are slow to take that viewer in.
TEST_F(Taps, AreAnsweredBeforeTheirViewerIsHandedOn) {
  start();
  SimViewer& viewer = cluster->join(battle, {}, 0);
  cluster->run_for(10s);
  cluster->lag(250ms);
  for (const char* other : {"edge1", "edge2"}) cluster->sim().pause(node_id(other), true);
  viewer.switch_to({seat_focus(3), 0});
  cluster->run_for(10ms);
  cluster->drain(node_id("edge0"));
  cluster->run_for(deadline::kTapAtClient - 20ms);
  EXPECT_THAT(viewer.switches, testing::ElementsAre(Code::ok));
  EXPECT_EQ(viewer.lost_connections, 1);
  for (const char* other : {"edge1", "edge2"}) cluster->sim().pause(node_id(other), false);
  cluster->lag(0ms);
  cluster->run_for(3s);
}

TEST_F(Taps, ThatAreOpenWhenTheirEdgeDiesShowInTheFirstSegmentAtTheNext) {
  std::vector<SimViewer*> people = start_afresh(90);
  std::erase_if(people, [](const SimViewer* viewer) { return viewer->client().edge() != 0; });
  cluster->run_for(12s);
  cluster->cut(node_id("edge0"));
  cluster->run_for(20ms);
  for (SimViewer* viewer : people) {
    viewer->segments.clear();
    viewer->switch_to({seat_focus(3), 0});
  }
  cluster->run_for(2s);
  for (const SimViewer* viewer : people) EXPECT_EQ(viewer->segments.at(0).layout.focus, seat_focus(3));
  cluster->cut(node_id("edge0"), false);
}

// The next edge then has no segment at all for a moment. Only one that takes long to find any withholds
// Ready.
TEST_F(Taps, SeldomWaitForTheNextEdgeIfARelayAndAMixerDieWithTheirOwn) {
  int waits = 0;
  for (int round = 0; round < 12; ++round) {
    const std::vector<SimViewer*> people = start_afresh(30);
    cluster->run_for(12s + round / 4 * 83ms);
    const std::array victims{node_id("edge0"), cluster->with_role(Role::mixer)[round % 2],
                             cluster->with_role(Role::relay)[round / 2 % 2]};
    for (const NodeId victim : victims) cluster->cut(victim);
    cluster->run_for(650ms);
    waits += std::ranges::any_of(people, [](auto* viewer) { return viewer->client().edge() == 0; }) ? 1 : 0;
    for (const NodeId victim : victims) cluster->cut(victim, false);
  }
  EXPECT_LE(waits, 4);
}

TEST_F(Taps, NoViewerMovesForAShortOutageThatAllEdgesShare) {
  for (int round = 6; round < 24; ++round) {
    const std::vector<SimViewer*> people = start_afresh(30);
    cluster->run_for(12s + round * 37ms);
    for (const bool cut : {true, false}) {
      for (const NodeId mixer : cluster->with_role(Role::mixer)) cluster->cut(mixer, cut);
      cluster->run_for(cut ? 150ms + round * 35ms : 3s);
    }
    EXPECT_EQ(std::ranges::count(people, 0, &SimViewer::lost_connections), 30) << round;
  }
}

}  // namespace
}  // namespace duelcast::test
