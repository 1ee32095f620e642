// Machines that keep coming and going, and lags that repeat, leave the healthy ones out of doubt.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/cluster.h"
#include "sim/level.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

constexpr size_t kServing = 3;

// So many idle edges flap, and are paused for so many ms at a time.
class Flapping : public testing::TestWithParam<std::tuple<size_t, int>> {
 protected:
  void start(uint64_t seed) {
    spdlog::set_level(spdlog::level::critical);
    const size_t edges = kServing + std::get<0>(GetParam());
    cluster.emplace(Shape{.edges = edges, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1},
                    seed);
    const BattleId battle = cluster->create();
    std::vector<std::string> urls(kServing);
    for (size_t i = 0; i < kServing; ++i) urls[i] = cluster->member(edge(i)).url;
    for (size_t i = kServing; i-- > 0;) {
      viewer = &cluster->join(battle, {}, i);
      viewer->use_edges(urls);
    }
    for (size_t i = kServing; i < edges; ++i) flap(edge(i));
  }

  static NodeId edge(size_t number) { return node_id("edge" + std::to_string(number)); }

  void flap(NodeId id) {
    const Duration paused = std::get<1>(GetParam()) * 1ms;
    cluster->sim().pause(id, true);
    cluster->sim().after(paused, [this, id] { cluster->sim().pause(id, false); });
    cluster->sim().after(paused + 100ms, [this, id] { flap(id); });
  }

  std::optional<Cluster> cluster;
  SimViewer* viewer = nullptr;
};

TEST_P(Flapping, AViewerLeavesAFrozenEdgeAsQuicklyAsEver) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    start(seed);
    cluster->run_for(6s);
    for (int look = 0; look < 60; ++look) {
      cluster->run_for(100ms);
      ASSERT_FALSE(cluster->sim().node(edge(1)).in_doubt()) << seed;
    }
    cluster->sim().pause(edge(0), true);
    cluster->run_for(50ms);
    const Time frozen = cluster->now();
    cluster->await("a picture", [&] { return viewer->last_picture > frozen; });
    EXPECT_LT(cluster->now() - frozen, 1500ms) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Edges, Flapping,
                         testing::Combine(testing::Values(3, 7), testing::Values(600, 1300)));

bool gives_way(Cluster& cluster, const std::string& edge) {
  return std::ranges::any_of(cluster.sim().node(node_id(edge)).parts(), [](const Part* part) {
    return part->waiting_for().ends_with("to stop failing");
  });
}

// Links that lose many packets are silent and heard by turns.
struct FailingFleet {
  explicit FailingFleet(uint64_t seed = 1) : cluster(kSmallCluster, seed) {
    spdlog::set_level(spdlog::level::critical);
    for (client::EdgeNumber edge = 0; edge < 3; ++edge) cluster.join(battle, {}, edge);
    cluster.run_for(3s);
  }

  void flap(NodeId id, const std::function<void()>& after_silence = nullptr) {
    for (int turn = 0; turn < 5; ++turn) {
      cluster.sim().isolate(id, true);
      cluster.run_for(700ms);
      cluster.sim().isolate(id, false);
      if (after_silence) after_silence();
      cluster.run_for(800ms);
    }
  }

  Cluster cluster;
  BattleId battle = cluster.create();
};

class FailingLinks : public testing::Test, protected FailingFleet {};

// Its viewer leaves in the first silence. It then sends only a post a second, and those can all miss the
// others.
TEST(IdleEdges, GiveWayUntilTheirLinksHold) {
  spdlog::set_level(spdlog::level::critical);
  constexpr uint64_t kPlays = 60;
  uint64_t unaware = 0;
  for (uint64_t seed = 1; seed <= kPlays || (unaware == 0 && seed <= plays_to_show(400, kPlays)); ++seed) {
    FailingFleet fleet(seed);
    fleet.flap(node_id("edge0"));
    fleet.cluster.run_for(1s);
    unaware += gives_way(fleet.cluster, "edge0") ? 0 : 1;
    EXPECT_FALSE(gives_way(fleet.cluster, "edge1")) << seed;
    fleet.cluster.run_for(10s);
    EXPECT_FALSE(gives_way(fleet.cluster, "edge0")) << seed;
  }
  ASSERT_LE(unaware, kPlays / 20);
  EXPECT_KNOWN_BUG(EXPECT_EQ(unaware, 0), "unaware");
}

TEST(LateAnswers, AreExcusedByALagButNotByResends) {
  const FleetPtr fleet = make_fleet({.edges = 4, .relays = 4, .mixers = 4, .machines = 4});
  const std::span<const NodeId> edges = fleet->with_role(Role::edge);
  for (const bool lossy : {false, true}) {
    Hearing hearing;
    hearing.set_fleet(*fleet, edges.front());
    Time now{1h};
    for (int second = 0; second < 3; ++second) {
      now += 1s;
      for (const NodeId peer : edges.subspan(1)) {
        hearing.note_round_trip(now, peer, 600ms, lossy);
        hearing.heard(now, peer, 600ms);
      }
    }
    EXPECT_EQ(hearing.footing(now), lossy ? Hearing::Footing::shaky : Hearing::Footing::firm);
    EXPECT_EQ(hearing.most_lag(now), lossy ? 0ms : 500ms);
  }
}

TEST_F(FailingLinks, MakeTheirEdgeGiveWayUntilTheyHold) {
  flap(node_id("edge0"), [this] { cluster.add_viewer(0).join(battle, {}); });
  cluster.run_for(1s);
  EXPECT_TRUE(gives_way(cluster, "edge0"));
  EXPECT_FALSE(gives_way(cluster, "edge1"));
  cluster.run_for(10s);
  EXPECT_FALSE(gives_way(cluster, "edge0"));
}

TEST_F(FailingLinks, MakeNoEdgeGiveWayIfAllHaveThem) {
  for (int turn = 0; turn < 8; ++turn) {
    cluster.blackout();
    cluster.run_for(700ms);
    cluster.blackout(false);
    for (int look = 0; look < 12; ++look) {
      cluster.run_for(100ms);
      for (const char* edge : {"edge0", "edge1", "edge2"})
        ASSERT_FALSE(gives_way(cluster, edge)) << edge << turn;
    }
  }
}

TEST_F(FailingLinks, MakeNoEdgeGiveWayToEdgesThatHaveSinceHung) {
  for (int round = 0; round < 5 && !gives_way(cluster, "edge0"); ++round) {
    for (int viewer = 0; viewer < 3; ++viewer) cluster.join(battle, {}, 0);
    flap(node_id("edge0"));
    cluster.run_for(1s);
  }
  ASSERT_TRUE(gives_way(cluster, "edge0"));
  for (const char* edge : {"edge1", "edge2"}) cluster.pause(node_id(edge));
  cluster.run_for(3500ms);
  EXPECT_FALSE(gives_way(cluster, "edge0"));
}

// An idle edge cannot tell that it was stopped, unless a timer was due meanwhile.
TEST(StutteringEdges, MakeNoSoundEdgeGiveWay) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster({.edges = 3, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  for (int turn = 0; turn < 100; ++turn) {
    // Now and then the stops shift against the edges' posts.
    const Duration awake = turn % 20 == 19 ? 500ms : 301ms;
    for (const bool stopped : {true, false}) {
      for (const char* edge : {"edge1", "edge2"}) cluster.pause(node_id(edge), stopped);
      cluster.run_for(stopped ? 700ms : awake);
    }
    ASSERT_FALSE(gives_way(cluster, "edge0")) << turn;
  }
}

// They have then missed it too, as they would on links that lose packets.
TEST(StutteringEdges, MakeNoEdgeGiveWayThatHasJustStarted) {
  spdlog::set_level(spdlog::level::critical);
  for (Duration phase = 0ms; phase < 1s; phase += 100ms) {
    Cluster cluster(
        {.edges = 3, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1, .machines = 3});
    cluster.crash(node_id("edge0"));
    cluster.run_for(2s);
    cluster.restart(node_id("edge0"));
    cluster.run_for(1s + phase);
    for (int turn = 0; turn < 8; ++turn) {
      for (const bool stopped : {true, false}) {
        for (const char* edge : {"edge1", "edge2"}) cluster.pause(node_id(edge), stopped);
        cluster.run_for(stopped ? 700ms : 300ms);
      }
      ASSERT_FALSE(gives_way(cluster, "edge0")) << phase / 1ms << " " << turn;
    }
  }
}

TEST_F(FailingLinks, KeepWorkFromTheirMixerUntilTheyHaveHeldForAMinute) {
  const NodeId mixer = cluster.busiest(Role::mixer, battle);
  const auto renditions = [&] { return cluster.sim().node(mixer).metrics().value("renditions"); };
  flap(mixer);
  cluster.run_for(20s);
  EXPECT_EQ(renditions(), 0);
  cluster.run_for(50s);
  EXPECT_GT(renditions(), 0);
}

// So many ms are added to each packet's way, for 1.5 s in every 4 s.
class RepeatedLags : public testing::TestWithParam<int> {};

TEST_P(RepeatedLags, LeaveNoMoreWorkThanBefore) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster({.edges = 6, .relays = 6, .mixers = 6, .stage_cells = 2, .tally_cells = 1, .machines = 6});
  std::vector<SimViewer*> viewers;
  for (client::EdgeNumber edge = 0; edge < 6; ++edge) {
    const BattleId battle = cluster.create();
    for (client::EdgeNumber i = 0; i < 3; ++i) viewers.push_back(&cluster.join(battle, {}, (edge + i) % 6));
  }
  cluster.run_for(3s);
  const Level before = Level::measure(cluster, 2s);
  for (int lag = 0; lag < 5; ++lag) {
    cluster.lag(GetParam() * 1ms);
    cluster.run_for(1500ms);
    cluster.lag(0ms);
    cluster.run_for(2500ms);
    for (const SimViewer* viewer : viewers) EXPECT_LT(cluster.now() - viewer->last_picture, 1s) << lag;
  }
  cluster.run_for(8s);
  EXPECT_EQ(Level::measure(cluster, 5s).risen_from(before), "");
  EXPECT_EQ(cluster.finish().scores.examples(), "");
}

INSTANTIATE_TEST_SUITE_P(Ms, RepeatedLags, testing::Values(150, 300, 500), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
