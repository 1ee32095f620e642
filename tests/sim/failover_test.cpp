// Delivery while mixers and relays die, freeze or only seem to.
#include "contracts/placement/placement.h"
#include "sim/delivery.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;

// The longest that any of them goes without a segment, while the cluster runs for that span.
Duration longest_wait(Cluster& cluster, const std::vector<SimViewer*>& people, Duration span) {
  Duration longest{};
  std::vector<std::pair<size_t, Time>> last(people.size(), {0, cluster.now()});
  for (const Time end = cluster.now() + span; cluster.now() < end; cluster.run_for(10ms)) {
    for (size_t i = 0; i < people.size(); ++i) {
      if (people[i]->segments.size() != last[i].first) last[i] = {people[i]->segments.size(), cluster.now()};
      longest = std::max(longest, cluster.now() - last[i].second);
    }
  }
  return longest;
}

TEST_F(Delivery, ViewersDoNotNoticeAMixerOrARelayThatDiesOrFreezes) {
  start({.edges = 5, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  const auto people = crowd(50);
  for (const Role role : {Role::mixer, Role::relay}) {
    for (const Crash how : {Crash::kill, Crash::power}) {
      const NodeId victim = cluster->busiest(role, battle);
      cluster->crash(victim, how);
      cluster->run_for(3s);
      cluster->restart(victim);
      cluster->run_for(7s + cluster->sim().between(0ms, 500ms));
    }
  }
  EXPECT_EQ(stalls(), 0);
  for (const SimViewer* viewer : people) EXPECT_EQ(viewer->lost_connections, 0);
  // Everything has gone back to one mixer.
  EXPECT_NEAR(growth(Role::mixer, kMixed, [&] { cluster->run_for(10s); }), 20, 1);
}

TEST_F(Delivery, AnEdgeWhoseOwnNetworkStallsKeepsItsUpstreams) {
  start({.edges = 3, .relays = 0, .mixers = 12, .stage_cells = 1, .tally_cells = 1});
  for (int i = 0; i < 20; ++i) cluster->join(cluster->create(thin_battle(2)), {}, 0);
  cluster->run_for(3s);
  const NodeId edge = node_id("edge0");
  const Metrics& metrics = cluster->sim().node(edge).metrics();
  cluster->sim().isolate(edge, true);
  cluster->run_for(500ms);
  cluster->sim().isolate(edge, false);
  cluster->run_for(3s);
  // Only the first few go, before enough pings are out.
  EXPECT_LE(metrics.value("upstream_moves_total"), 4);
  // Those whose players ran dry may have raced to an edge that was not stalled.
  EXPECT_EQ(cluster->total(Role::edge, "viewers"), 20);
  EXPECT_GE(metrics.value("viewers"), 15);
}

TEST_F(Delivery, AfterSuchAStallTheEdgeStillLeavesADeadMixerInTime) {
  start({.edges = 1, .relays = 0, .mixers = 6, .stage_cells = 1, .tally_cells = 1});
  for (int i = 0; i < 30; ++i) cluster->join(cluster->create(thin_battle(2)), {}, 0);
  cluster->sim().isolate(node_id("edge0"), true);
  cluster->run_for(400ms);
  cluster->sim().isolate(node_id("edge0"), false);
  cluster->run_for(15s);
  const auto before = stalls();
  cluster->crash(node_id("mixer1"), Crash::power);
  EXPECT_GT(growth(Role::edge, "upstream_moves_total", [&] { cluster->run_for(3s); }), 0);
  EXPECT_EQ(stalls(), before);
}

TEST(DeliveryOnTheLastMixer, PicturesGoOnWhenAllOthersFallSilent) {
  for (const size_t mixers : {8, 16, 40}) {
    for (int seed = 1; seed <= 5; ++seed) {
      Cluster cluster({.edges = 4, .relays = 2, .mixers = mixers, .stage_cells = 1, .tally_cells = 1}, seed);
      std::vector<SimViewer*> people;
      for (int i = 0; i < 3; ++i) {
        const BattleId battle = cluster.create(thin_battle(2));
        for (int edge = 0; edge < 4; ++edge) people.push_back(&cluster.join(battle, {}, edge));
      }
      cluster.run_for(3s + seed * 100ms);
      for (const NodeId mixer : cluster.with_role(Role::mixer)) {
        if (mixer != node_id("mixer0")) cluster.cut(mixer);
      }
      EXPECT_LE(longest_wait(cluster, people, 6s) / 1ms, 2000) << mixers << " mixers, seed " << seed;
      EXPECT_EQ(cluster.finish().scores.examples(), "");
    }
  }
}

// The other cell's streams are all late, and their mixers answer every ping.
TEST(DeliveryBesideAStageOutage, AnEdgeStillLeavesADeadMixerInTime) {
  for (int seed = 1; seed <= 10; ++seed) {
    Cluster cluster({.edges = 1, .relays = 0, .mixers = 8, .stage_cells = 2, .tally_cells = 1}, seed);
    std::vector<SimViewer*> people;
    std::optional<BattleId> first;
    for (int i = 0; i < 80; ++i) {
      const BattleId battle = cluster.create(thin_battle(2));
      if (!first) first = battle;
      SimViewer& viewer = cluster.join(battle, {}, 0);
      if (battle.shard.cell != first->shard.cell) people.push_back(&viewer);
    }
    cluster.run_for(3s + seed * 25ms);
    for (const NodeId id : cluster.sim().fleet().cells().at(first->shard.cell).members)
      cluster.sim().pause(id, true);
    cluster.sim().after(600ms, [&] { cluster.crash(node_id("mixer1"), Crash::power); });
    // A period, and a player's buffer.
    EXPECT_LE(longest_wait(cluster, people, 4600ms) / 1ms, 800) << "seed " << seed;
  }
}

// The living relay's segments all come at one moment of each period, and the pings to the dead ones after it.
TEST_F(Delivery, AnEdgeThatStillHearsOneRelayLeavesThreeDeadOnes) {
  start({.edges = 3, .relays = 4, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  std::vector<SimViewer*> people;
  for (size_t i = 0; i < 3 * kFocuses * kRungs; ++i, cluster->run_for(7ms)) {
    people.push_back(&cluster->add_viewer(i % 3));
    people.back()->join(battle, {static_cast<Focus>(i / 3 % kFocuses), static_cast<Size>(i / 3 / kFocuses)});
  }
  cluster->run_for(3150ms);
  for (const char* relay : {"relay0", "relay1", "relay2"}) cluster->crash(node_id(relay), Crash::power);
  // A period, and the time that links take to notice.
  EXPECT_LE(longest_wait(*cluster, people, 5s) / 1ms, 1200);
}

TEST_F(Delivery, ARenditionStaysWithAMixerThatIsSlowButAlive) {
  start();
  crowd(3);
  const double moves = growth(Role::edge, "upstream_moves_total", [&] {
    cluster->sim().work_time = [](NodeId, Workers workers) {
      return workers == Workers::mixing ? 200ms : 1ms;
    };
    cluster->run_for(3s);
  });
  EXPECT_EQ(moves, 0);
  EXPECT_EQ(cluster->total(Role::mixer, "renditions"), 1);
}

TEST_F(Delivery, FieldCaseAStormMeetsAFrozenMixer) {
  start({.edges = 20, .relays = 2, .mixers = 3, .stage_cells = 1, .tally_cells = 1});
  const auto people = crowd(100);
  const NodeId first_choice = cluster->busiest(Role::mixer, battle);
  cluster->pause(first_choice);
  for (SimViewer* viewer : people) viewer->switch_to({seat_focus(4), 1});
  cluster->run_for(2s);
  for (const SimViewer* viewer : people) EXPECT_THAT(viewer->switches, ElementsAre(Code::ok));
  EXPECT_NEAR(growth(Role::mixer, kMixed, [&] { cluster->run_for(5s); }), 10, 1);

  cluster->recorder().begin_outage(check::Fault::Kind::role, cluster->now());
  for (const NodeId id : cluster->with_role(Role::mixer)) cluster->pause(id);
  size_t messages = 0;
  cluster->sim().tap = [&](NodeId, NodeId to, const Bytes&) {
    messages += cluster->member(to).role == Role::mixer;
  };
  for (SimViewer* viewer : people) viewer->switch_to({seat_focus(5), 1});
  cluster->run_for(2s);
  for (const SimViewer* viewer : people) {
    EXPECT_THAT(viewer->switches, ElementsAre(Code::ok, testing::Ne(Code::ok)));
    EXPECT_EQ(viewer->lost_connections, 0);
  }
  // Once the mixers are known to be silent, nobody asks them again.
  cluster->run_for(2s);
  messages = 0;
  cluster->run_for(2s);
  cluster->sim().tap = {};
  EXPECT_EQ(messages, 0);

  for (const NodeId id : cluster->with_role(Role::mixer)) cluster->pause(id, false);
  const size_t had = people[0]->segments.size();
  cluster->run_for(2s);
  EXPECT_GE(people[0]->segments.size(), had + 3);
}

}  // namespace
}  // namespace duelcast::test
