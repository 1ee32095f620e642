// Taps and joins of viewers who have to move between edges.
#include "contracts/messages/delivery.h"
#include "contracts/model/deadlines.h"
#include "sim/delivery.h"

namespace duelcast::test {
namespace {

class Taps : public Delivery {};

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

// The other edges are slow to take that viewer in. In the lag, the new picture needs 1.45 s. By way of a
// relay it needs 1.7 s, and the edge must then refuse the tap before the client would.
TEST_F(Taps, AreAnsweredBeforeTheirViewerIsHandedOn) {
  int direct = 0;
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    if (cluster) TearDown();
    battle = cluster.emplace(kSmallCluster, seed).create(thin_battle(6));
    cluster->run_for(1s);
    SimViewer& viewer = cluster->join(battle, {}, 0);
    cluster->run_for(10s);
    std::optional<Role> asked;
    cluster->sim().tap = [&](NodeId from, NodeId to, const Bytes& message) {
      if (!asked && from == node_id("edge0") && type_in(message) == delivery::Subscribe::kType)
        asked = cluster->member(to).role;
    };
    cluster->lag(250ms);
    for (const char* other : {"edge1", "edge2"}) cluster->sim().pause(node_id(other), true);
    viewer.switch_to({seat_focus(3), 0});
    cluster->run_for(10ms);
    cluster->drain(node_id("edge0"));
    cluster->run_for(deadline::kTapAtClient - 20ms);
    cluster->sim().tap = {};
    ASSERT_THAT(viewer.switches, testing::ElementsAre(testing::AnyOf(Code::ok, Code::timeout)));
    if (asked == Role::mixer) {
      ++direct;
      EXPECT_EQ(viewer.switches.front(), Code::ok);
    }
    EXPECT_EQ(viewer.lost_connections, 1);
    for (const char* other : {"edge1", "edge2"}) cluster->sim().pause(node_id(other), false);
    cluster->lag(0ms);
    cluster->run_for(3s);
  }
  EXPECT_GE(direct, 4);
}

TEST_F(Taps, ThatAreOpenWhenTheirEdgeDiesShowInTheFirstSegmentAtTheNext) {
  BattleSpec spec = thin_battle(6);
  spec.media.segment_ms = 250;
  start(kSmallCluster, spec);
  std::vector<SimViewer*> people = crowd(90);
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

// The other edges then have a gap in their segments too, while the stage elects a leader.
TEST_F(Taps, OfViewersWhoseBattlesMachineDiesShowWithinASecond) {
  BattleSpec spec = thin_battle(6);
  spec.media.segment_ms = 250;
  start({.edges = 3, .relays = 3, .mixers = 3, .stage_cells = 1, .tally_cells = 1, .machines = 3}, spec);
  std::vector<SimViewer*> people = crowd(60);
  cluster->run_for(12s);
  const std::vector<NodeId> home = cluster->beside(cluster->stage_leader(battle));
  std::erase_if(people, [&](const SimViewer* viewer) {
    return std::ranges::count(home, cluster->with_role(Role::edge)[viewer->client().edge()]) == 0;
  });
  ASSERT_FALSE(people.empty());
  for (const NodeId id : home) cluster->crash(id, Crash::power);
  for (SimViewer* viewer : people) viewer->switch_to({seat_focus(3), 0});
  cluster->run_for(1s - deadline::kPlayerBuffer);
  for (const SimViewer* viewer : people) EXPECT_THAT(viewer->switches, testing::ElementsAre(Code::ok));
  for (const NodeId id : home) cluster->restart(id);
}

// Their edge has yet to measure their paths, so it has asked them to bear its longest silence.
TEST_F(Taps, OfPhonesThatHaveJustJoinedAreShownThoughTheirEdgeDies) {
  BattleSpec spec = thin_battle(6);
  spec.media.segment_ms = 250;
  spec.media.rung_bits_per_s = Media().rung_bits_per_s;
  start(kSmallCluster, spec);
  crowd(6);
  std::vector<SimViewer*> phones;
  for (int count = 0; count < 40; ++count, cluster->run_for(20ms)) {
    SimViewer& phone = *phones.emplace_back(&cluster->add_viewer(0));
    phone.line().latency = 60ms;
    phone.join(battle, {kGridFocus, 1});
  }
  cluster->cut(node_id("edge0"));
  for (SimViewer* phone : phones) phone->switch_to({seat_focus(3), 1});
  cluster->run_for(2s);
  for (const SimViewer* phone : phones) EXPECT_THAT(phone->switches, testing::ElementsAre(Code::ok));
  cluster->cut(node_id("edge0"), false);
}

// Taken for its round trip, that wait would leave no time for a large picture.
TEST_F(Taps, OfAViewerWhoHasWaitedForReadyAreServed) {
  BattleSpec spec = thin_battle(6);
  spec.media.segment_ms = 250;
  spec.media.rung_bits_per_s = Media().rung_bits_per_s;
  start(kSmallCluster, spec);
  const std::vector<SimViewer*> people = crowd(9, {kGridFocus, 3});
  cluster->run_for(12s);
  const auto movers = std::span(people).first(3);
  for (SimViewer* viewer : movers) {
    viewer->line().lose_address();
    viewer->switch_to({seat_focus(3), 3});
  }
  for (const bool paused : {true, false}) {
    for (const NodeId id : cluster->with_role(Role::stage)) cluster->pause(id, paused);
    cluster->run_for(paused ? 450ms : 2000ms);
  }
  for (const SimViewer* viewer : movers) EXPECT_THAT(viewer->switches, testing::ElementsAre(Code::ok));
}

}  // namespace
}  // namespace duelcast::test
