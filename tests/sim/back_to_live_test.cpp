// After an interruption, a run has every index, keeps its cap, and is soon live again.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "common/delivery/subscriber.h"
#include "sim/cluster.h"

namespace duelcast::test {
namespace {

// The parameters are the segment duration in ms, and whether the size is automatic.
class BackToLive : public testing::TestWithParam<std::tuple<uint16_t, bool>> {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::critical);
    BattleSpec spec = thin_battle(6);
    spec.media.segment_ms = std::get<0>(GetParam());
    spec.media.rung_bits_per_s = Media().rung_bits_per_s;
    battle = cluster.create(spec);
    viewer = &cluster.join(battle, asked());
    cluster.run_for(3s);
  }
  void TearDown() override {
    const check::Findings findings = cluster.finish();
    EXPECT_EQ(findings.scores.examples(), "");
    EXPECT_EQ(findings.timings.broken_runs, 0);
  }

  static Layout asked() {
    return {seat_focus(1), static_cast<Size>(std::get<1>(GetParam()) ? 1 + protocol::kAutoSize : 1)};
  }
  ptrdiff_t bridges() const {
    return std::ranges::count_if(viewer->segments, [](const Segment& one) { return one.layout.is_bridge(); });
  }
  void run_with_votes(Duration span) {
    for (const Time end = cluster.now() + span; cluster.now() < end; cluster.run_for(100ms))
      cluster.gift(battle, 0, 1);
  }
  Duration age_of_last() {
    return 1ms * static_cast<int64_t>(cluster.sim().wall_ms() - viewer->segments.back().header.cut_ms);
  }
  void expect_live_after(Duration interruption) {
    const size_t had = viewer->segments.size();
    cluster.await(
        "a picture",
        [&] {
          return viewer->segments.size() > had && !viewer->segments.back().layout.is_bridge() &&
                 age_of_last() < 1600ms;
        },
        2s + 10 * viewer->line().latency + interruption / 10);
    run_with_votes(5s);
    EXPECT_EQ(viewer->segments.back().layout, (Layout{seat_focus(1), 1}));
  }

  Cluster cluster;
  BattleId battle;
  SimViewer* viewer = nullptr;
};

TEST_P(BackToLive, AfterTheViewersLinkWasDark) {
  for (const Duration dark : {2s, 5s, 12s, 20s, 60s}) {
    viewer->go_offline(true);
    run_with_votes(dark);
    viewer->go_offline(false);
    expect_live_after(dark);
  }
}

TEST_P(BackToLive, AfterAllMixersWereGone) {
  for (const Duration gone : {5s, 60s}) {
    for (const char* mixer : {"mixer0", "mixer1"}) cluster.cut(node_id(mixer));
    run_with_votes(gone);
    for (const char* mixer : {"mixer0", "mixer1"}) cluster.cut(node_id(mixer), false);
    expect_live_after(gone);
  }
}

TEST_P(BackToLive, WhileEachBridgeTakesLongerToFetchThanItLasts) {
  for (Duration lag = 50ms; lag <= 150ms; lag += 50ms) {
    cluster.lag(lag);
    run_with_votes(2s);
  }
  viewer->go_offline(true);
  run_with_votes(3s);
  viewer->go_offline(false);
  expect_live_after(3s);
  cluster.lag(0s);
}

// An automatic size resumes on a lower rung, for which the edge has no streams yet.
using ColdResume = BackToLive;
INSTANTIATE_TEST_SUITE_P(Segments, ColdResume,
                         testing::Combine(testing::Values(250, 500, 1000), testing::Values(true)));

TEST_P(ColdResume, ItsBridgesAreAskedForAlongWithItsPicture) {
  viewer->go_offline(true);
  run_with_votes(60s);
  std::map<uint16_t, std::pair<Time, NodeId>> first;
  cluster.sim().tap = [&](NodeId from, NodeId to, const Bytes& message) {
    if (cluster.member(from).role == Role::edge) first.try_emplace(type_in(message), cluster.now(), to);
  };
  viewer->go_offline(false);
  expect_live_after(60s);
  cluster.sim().tap = {};
  EXPECT_EQ(first.at(delivery::Fetch::kType), first.at(delivery::Subscribe::kType));
}

TEST_P(ColdResume, AfterAShortGapTheyAreAskedForWhileItsPictureIsSlowToCome) {
  viewer->go_offline(true);
  run_with_votes(1100ms);
  Time asked = kNever;
  cluster.sim().tap = [&](NodeId from, NodeId /*to*/, const Bytes& message) {
    if (cluster.member(from).role == Role::edge && type_in(message) == delivery::Fetch::kType)
      asked = std::min(asked, cluster.now());
  };
  constexpr Duration kLag = 400ms;
  cluster.lag(kLag);
  viewer->go_offline(false);
  cluster.run_for(2 * kLag);
  EXPECT_NE(asked, kNever);
  cluster.sim().tap = {};
  cluster.lag(0s);
  expect_live_after(1100ms);
}

TEST_P(BackToLive, ALongRoundTripNeedsNoBridges) {
  viewer = &cluster.add_viewer();
  viewer->line().latency = 270ms;
  viewer->join(battle, asked());
  run_with_votes(60s);
  EXPECT_EQ(bridges(), 0);
  expect_live_after(0s);
}

TEST_P(BackToLive, ANarrowLinkWithRoomNeedsNoBridges) {
  viewer = &cluster.add_viewer();
  viewer->line().latency = 100ms;
  viewer->line().bits_per_s = 840'000;
  viewer->join(battle, asked());
  run_with_votes(60s);
  EXPECT_EQ(bridges(), 0);
  expect_live_after(0s);
}

INSTANTIATE_TEST_SUITE_P(Segments, BackToLive,
                         testing::Combine(testing::Values(250, 500, 1000), testing::Bool()));

}  // namespace
}  // namespace duelcast::test
