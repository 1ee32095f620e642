// Hosts that come and go and clocks that step, while a battle runs on the whole cluster.
#include <spdlog/spdlog.h>

#include "common/media/synthetic/frames.h"
#include "sim/live_battle.h"
#include "sim/partition.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

class Hosts : public LiveBattle {
 protected:
  SimHost& host(const std::string& id) { return cluster->host(battle, id); }
  // The states that host0's tile went through during the action: Live, Held or Placeholder.
  std::string tile_during(const std::function<void()>& action) {
    const std::vector<Segment>& segments = viewers[0]->segments;
    const size_t first = segments.size() - 1;
    action();
    std::string states;
    for (const Segment& segment : std::span(segments).subspan(first)) {
      if (segment.layout.is_bridge()) continue;
      const char state = "LHPB"[static_cast<size_t>(state_of_first_seat(segment))];
      if (!states.ends_with(state)) states += state;
    }
    return states;
  }
  void drop(const std::string& id, Duration span) {
    host(id).go_offline(true);
    cluster->sim().after(span, [this, id] { host(id).go_offline(false); });
  }

 private:
  static TileState state_of_first_seat(const Segment& segment) {
    TileState state{};
    synthetic::read_mixed_track(segment.tracks.at(0).data.view(), [&](const synthetic::MixedFrame& frame) {
      state = std::ranges::find(frame.tiles, 0, &synthetic::MixedTile::seat)->state;
    });
    return state;
  }
};

TEST_P(Hosts, TheHostInFocusLeavesBrieflyForLongAndForGoodWhileMixersAreReplaced) {
  start();
  cluster->run_for(2s);
  drop("host0", 300ms);
  EXPECT_THAT(tile_during([&] { expect_picture_for(3s); }), testing::AnyOf("L", "LHL"));

  drop("host0", 10s);
  const NodeId mixer = cluster->busiest(Role::mixer, battle);
  cluster->sim().after(1s, [=, this] { cluster->crash(mixer); });
  cluster->sim().after(2s, [=, this] { cluster->restart(mixer); });
  EXPECT_EQ(tile_during([&] { expect_picture_for(14s); }), "LHPL");

  for (const std::string id : {"host0", "host1"}) host(id).go_offline(true);
  EXPECT_EQ(tile_during([&] { expect_picture_for(6s); }), "LHP");
  ASSERT_TRUE(cluster->command(battle, command::UnseatHost{"host0"}));
  expect_exact_final();
  EXPECT_GT(saved_points()[0], 0);
  EXPECT_GT(check::judge(cluster->recorder().record()).scores[check::Promise::identical].checked, 10);
}

TEST_P(Hosts, AHostOnANewNetworkTakesOverFromItsSilentConnection) {
  start();
  SimHost& old = host("host0");
  old.go_offline(true);
  const SimHost& renewed = cluster->add_host(battle, "host0");
  cluster->await(
      "the new connection's first chunk", [&] { return renewed.chunks_saved > 0; }, 200ms);
  const size_t saved = old.chunks_saved;
  old.line().offline = false;
  cluster->run_for(2s);

  EXPECT_EQ(tile_during([&] { expect_picture_for(2s); }), "L");
  EXPECT_EQ(old.stopped.value().code, Code::displaced);
  EXPECT_LE(old.chunks_saved, saved + 1);
  EXPECT_FALSE(renewed.stopped);
}

TEST_P(Hosts, EachRolesClockStepsAnHourOnAndBackAndTheBattleClosesOnTime) {
  for (const Role role : kRoles) {
    if (cluster) TearDown();
    start();
    const Time created = cluster->now();
    const SimViewer& viewer = cluster->join(cluster->create(thin_battle(2, 3s, 5s)));
    const NodeId id = cluster->busiest(role, battle);
    for (const auto step : {1h, -1h, -1h}) {
      cluster->sim().step_wall_clock(id, step);
      expect_picture_for(2s);
      EXPECT_EQ(viewer.segments.back().header.phase, Phase::voting);
    }
    cluster->await("the result", [&] { return viewer.segments.back().header.phase == Phase::result; });
    EXPECT_NEAR(to_seconds(cluster->now() - created), 8.75, 0.75);
    for (const auto step : {1h, -1h}) {
      cluster->sim().step_wall_clock(id, step);
      expect_picture_for(1s);
      EXPECT_EQ(viewer.segments.back().header.phase, Phase::result);
    }
    expect_exact_final();
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, Hosts, story_seeds(), testing::PrintToStringParamName());

// Two members of five lose the edges, each as it leads. A host that hears nothing dials a second edge.
TEST(HostsHold, ComesWhileTheirStageChangesItsLeaderTwice) {
  spdlog::set_level(spdlog::level::critical);
  constexpr size_t kHosts = 3;
  Shape shape = kSmallCluster;
  shape.cell_size = 5;
  double connections = kHosts;
  for (uint64_t seed = 1; seed <= 12 && connections == kHosts; ++seed) {
    Cluster cluster(shape, seed);
    const BattleId battle = cluster.create(thin_battle(kHosts));
    cluster.run_for(cluster.sim().between(3s, 4s));
    ASSERT_EQ(cluster.total(Role::edge, "feeds"), kHosts);
    std::set<NodeId> cut;
    for (const Time end = cluster.now() + 3s; cluster.now() < end; cluster.run_for(5ms)) {
      connections = std::max(connections, cluster.total(Role::edge, "feeds"));
      const NodeId leader = cluster.stage_leader(battle);
      if (leader == NodeId::none || cut.size() == 2 || !cut.insert(leader).second) continue;
      Partition partition(cluster);
      partition.add({leader}, Role::edge);
      partition.set(true);
    }
  }
  EXPECT_KNOWN_BUG(EXPECT_EQ(connections, kHosts), "connections");
}

}  // namespace
}  // namespace duelcast::test
