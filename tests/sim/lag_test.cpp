// How far behind lost edges put a viewer, whose run may neither skip nor go much over its bitrate.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

// The parameter is the segment duration in ms.
class Lag : public testing::TestWithParam<uint16_t> {
 protected:
  void start(uint64_t seed) {
    spdlog::set_level(spdlog::level::critical);
    cluster.emplace(Shape{.edges = 5, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, seed);
    BattleSpec spec = thin_battle();
    spec.media.segment_ms = GetParam();
    battle = cluster->create(spec);
    cluster->run_for(cluster->sim().between(1s, 2s));
    viewer = &cluster->join(battle);
  }

  // Waits for the next segment, with votes coming in, and gives its age on arrival.
  Duration watch_one() {
    for (const size_t had = viewer->segments.size(); viewer->segments.size() == had;) {
      cluster->gift(battle, 0, 1);
      cluster->run_for(20ms);
    }
    return 1ms * static_cast<int64_t>(cluster->sim().wall_ms() - viewer->segments.back().header.cut_ms);
  }

  // The viewer's edge falls silent, and is back once the viewer has resumed elsewhere.
  void lose_edge() {
    const NodeId edge = node_id("edge" + std::to_string(viewer->client().edge()));
    cluster->run_for(cluster->sim().between(0ms, 1s));
    cluster->cut(edge);
    const size_t lost = viewer->lost_connections;
    while (viewer->lost_connections == lost) watch_one();
    cluster->cut(edge, false);
  }

  std::optional<Cluster> cluster;
  BattleId battle;
  SimViewer* viewer = nullptr;
};

TEST_P(Lag, TenSilentEdgesWithNoPictureBetweenThemBreakNothing) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    start(seed);
    for (int i = 0; i < 10; ++i) lose_edge();
    cluster->run_for(10s);
    const check::Findings findings = cluster->finish();
    EXPECT_EQ(findings.scores.examples(), "") << cluster->story();
    EXPECT_EQ(findings.timings.broken_runs, 0);
  }
}

TEST_P(Lag, TenSilentEdgesInARowLeaveTheBarFreshAndTheViewerCatchesUp) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    start(seed);
    for (int i = 0; i < 10; ++i) {
      lose_edge();
      while (viewer->segments.back().layout.is_bridge()) watch_one();
      EXPECT_LT(watch_one(), 1600ms);
    }
    cluster->run_for(60s);
    EXPECT_LT(watch_one(), 1ms * GetParam() + 100ms);
    const check::Findings findings = cluster->finish();
    EXPECT_EQ(findings.scores.examples(), "") << cluster->story();
    EXPECT_EQ(findings.timings.broken_runs, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Ms, Lag, testing::Values(250, 500, 1000), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
