// A viewer keeps its connection through an outage of every edge. TCP then brings each direction back by
// itself.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

// The parameter is the number of edges.
class KeptConnection : public testing::TestWithParam<size_t> {
 protected:
  void start(uint64_t seed) {
    spdlog::set_level(spdlog::level::critical);
    cluster.emplace(Shape{.edges = GetParam(), .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1},
                    seed);
    battle = cluster->create();
    viewer = &cluster->join(battle);
    cluster->run_for(cluster->sim().between(2s, 3s));
  }

  void darken(bool dark) {
    for (const NodeId edge : cluster->with_role(Role::edge)) cluster->black_out_machine(edge, dark);
    cluster->set_outage(check::Fault::Kind::role, dark);
  }

  void await_picture() {
    const Time since = cluster->now();
    cluster->await("a picture", [&] { return viewer->last_picture > since; });
  }

  std::optional<Cluster> cluster;
  BattleId battle;
  SimViewer* viewer = nullptr;
};

TEST_P(KeptConnection, TheEdgeAnswersATapThatIsStuckBehindAVoteFromTheOutage) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    start(seed);
    // The vote's fourth resend just misses the repair, so the next is 3.2 s later.
    darken(true);
    viewer->vote(0);
    cluster->run_for(3010ms);
    darken(false);
    cluster->run_for(500ms);
    const Time tapped = cluster->now();
    EXPECT_THAT(cluster->switch_to(*viewer, {seat_focus(1), 0}), testing::AnyOf(Code::ok, Code::timeout))
        << seed;
    EXPECT_LT(cluster->now() - tapped, deadline::kTapAtClient) << seed;
    EXPECT_EQ(cluster->switch_to(*viewer, {seat_focus(0), 0}), Code::ok) << seed;
    EXPECT_EQ(viewer->client().open_votes(), 0) << seed;
    EXPECT_EQ(cluster->finish().scores.examples(), "") << seed;
  }
}

TEST_P(KeptConnection, AFirstPictureThatWaitedAtTheEdgeIsNotShown) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    start(seed);
    viewer->join(battle, {seat_focus(1), 0});
    cluster->run_for(viewer->line().latency * 2);
    viewer->line().offline = true;
    cluster->run_for(4s);
    viewer->segments.clear();
    viewer->line().offline = false;
    await_picture();
    EXPECT_LT(cluster->sim().wall_ms() - viewer->segments.front().header.cut_ms, 1500) << seed;
  }
}

TEST_P(KeptConnection, NoOldPictureIsShownWhenASecondOutageFollowsTheFirst) {
  uint64_t seed = 0;
  for (const Duration second : {1800ms, 2500ms, 4000ms}) {
    for (Duration between = 0ms; between < 1500ms; between += 100ms) {
      start(++seed);
      viewer->line().latency = 150ms;
      viewer->witness().set_path(nullptr, 300ms);
      viewer->line().offline = true;
      cluster->run_for(3s);
      viewer->line().offline = false;
      cluster->await("a bridge", [&] { return viewer->segments.back().layout.is_bridge(); });
      cluster->run_for(between);
      viewer->after_segment = [&] {
        const Segment& shown = viewer->segments.back();
        if (shown.layout.is_bridge()) return;
        EXPECT_LE(cluster->sim().wall_ms() - shown.header.cut_ms, 3000) << "seed " << seed;
      };
      viewer->line().offline = true;
      cluster->run_for(second);
      viewer->line().offline = false;
      await_picture();
      cluster->run_for(1s);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Edges, KeptConnection, testing::Values(1, 3), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
