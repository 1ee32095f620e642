// Real H.264, whose encoders, sizes and feeds follow the audience.
#include <gmock/gmock.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

using testing::Pair;

class Efforts : public testing::Test {
 protected:
  void start(Settings settings) {
    cluster.emplace(Shape{.edges = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1, .settings = settings},
                    1);
    BattleSpec spec = thin_battle(3);
    spec.media = {.codec = CodecKind::h264, .segment_ms = 250, .fps = 8};
    battle = cluster->create(spec);
  }

  // The segments of the next 2 s, at the lean and at the high effort.
  std::pair<double, double> made() {
    const auto so_far = [&] {
      return std::pair(cluster->total(Role::mixer, "lean_mixed_total"),
                       cluster->total(Role::mixer, "high_effort_mixed_total"));
    };
    const auto [lean, high] = so_far();
    cluster->run_for(2s);
    return {so_far().first - lean, so_far().second - high};
  }

  int asked_of(const std::string& host) {
    const auto& sizes = cluster->host(battle, host).sizes;
    return sizes.empty() ? 720 : sizes.back().short_side;
  }

  void TearDown() override { EXPECT_EQ(cluster->finish().scores.examples(), ""); }

  std::optional<Cluster> cluster;
  BattleId battle;
};

TEST_F(Efforts, ACrowdGetsTheHighOneWithTheSameBytesFromEveryMixer) {
  start({.mixer_threads = 2, .crowd_viewers = 4});
  std::vector<SimViewer*> crowd = {&cluster->join(battle)};
  cluster->join(battle, {seat_focus(1), 0});
  cluster->run_for(3s);
  EXPECT_THAT(made(), Pair(16, 0));
  for (int more = 0; more < 7; ++more) crowd.push_back(&cluster->join(battle));
  cluster->run_for(6s);
  EXPECT_THAT(made(), Pair(8, 8));
  cluster->compare_mixers({battle, Layout().chain()}, crowd[0]->segments.back().header.index);
  cluster->run_for(1s);

  cluster->crash(cluster->busiest(Role::mixer, battle));
  cluster->crash(cluster->stage_leader(battle));
  cluster->run_for(8s);
  EXPECT_THAT(made(), Pair(8, 8));
  for (SimViewer* viewer : std::span(crowd).subspan(1)) viewer->close();
  cluster->run_for(4s);
  EXPECT_THAT(made(), Pair(16, 0));
}

TEST_F(Efforts, OneSettingGivesX264ToAll) {
  start({.lean_encoder = 0});
  cluster->join(battle);
  cluster->run_for(3s);
  EXPECT_EQ(cluster->total(Role::mixer, "lean_mixed_total"), 0);
}

TEST_F(Efforts, HostsAreAskedForNoMoreThanAnybodySees) {
  start({.mixer_threads = 2});
  SimViewer& viewer = cluster->join(battle);
  cluster->run_for(1s);
  EXPECT_EQ(asked_of("host0"), 360);
  EXPECT_EQ(cluster->switch_to(viewer, {seat_focus(1), 3}), Code::ok);
  cluster->run_for(500ms);
  EXPECT_EQ(asked_of("host0"), 360);
  EXPECT_EQ(asked_of("host1"), 720);
  EXPECT_EQ(cluster->switch_to(viewer, {seat_focus(0), 2}), Code::ok);
  cluster->await("smaller feeds", [&] { return asked_of("host0") == 540 && asked_of("host1") == 360; });
}

TEST_F(Efforts, TheOperatorsLimitsHoldOnlyAutomaticSizesOfSmallAudiences) {
  constexpr Layout kAutomatic{kGridFocus, protocol::kAutoSize | 3};
  start({.mixer_threads = 4, .viewers_for_540p = 4, .viewers_for_720p = 100});
  const SimViewer& automatic = cluster->join(battle, kAutomatic);
  const SimViewer& fixed = cluster->join(battle, {seat_focus(0), 2});
  cluster->run_for(8s);
  EXPECT_EQ(automatic.segments.back().layout.rung(), 1);
  EXPECT_EQ(fixed.segments.back().layout.rung(), 2);
  for (int more = 0; more < 6; ++more) cluster->join(battle, kAutomatic);
  cluster->await("a larger size", [&] { return automatic.segments.back().layout.rung() == 2; });
}

}  // namespace
}  // namespace duelcast::test
