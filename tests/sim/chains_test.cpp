// Viewers on their way into and out of chains. The witnesses check that each chained segment can be played.
#include <gmock/gmock.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

using testing::MatchesRegex;

// The parameter is the place in its group at which the story's event comes.
class Chains : public testing::TestWithParam<Index> {
 protected:
  static constexpr Layout kLayout{seat_focus(0), 1};

  static BattleSpec spec(uint32_t mix_cpu_us = 0) {
    BattleSpec spec = thin_battle();
    spec.media = {.segment_ms = 250, .mix_cpu_us = mix_cpu_us};
    return spec;
  }

  void TearDown() override { EXPECT_EQ(cluster.finish().scores.examples(), "") << cluster.story(); }

  void await_place(const SimViewer& viewer) {
    cluster.run_for(3s);
    const size_t had = viewer.segments.size();
    cluster.await("its place", [&] {
      return viewer.segments.size() > had && viewer.segments.back().header.index % 8 == GetParam();
    });
  }

  // What comes in that time: b for a bridge, p for a plain segment, and c for a chained one.
  std::string watch(const SimViewer& viewer, Duration span) {
    const size_t from = viewer.segments.size();
    cluster.run_for(span);
    std::string forms;
    for (size_t i = from; i < viewer.segments.size(); ++i)
      forms += viewer.segments[i].layout.is_bridge() ? 'b' : viewer.chained[i] ? 'c' : 'p';
    return forms;
  }

  double mixed() { return cluster.total(Role::mixer, R"(segments_mixed_total{for="viewers"})"); }
  int64_t stalled_us() { return cluster.recorder().record().timings.stalled_us; }

  Cluster cluster{kSmallCluster, GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Place, Chains, testing::Range<Index>(0, 8));

TEST_P(Chains, ASwitchLandsOnPlainSegmentsAndNoneIsMixedInVain) {
  SimViewer& viewer = cluster.join(cluster.create(spec()));
  await_place(viewer);
  const Time tapped = cluster.now();
  ASSERT_EQ(cluster.switch_to(viewer, kLayout), Code::ok);
  EXPECT_LT(cluster.now() - tapped, 300ms);
  EXPECT_FALSE(viewer.chained.back());
  const double before = mixed();
  const std::string forms = watch(viewer, 5010ms);
  EXPECT_THAT(forms, MatchesRegex("p{0,8}c+"));
  EXPECT_LE(mixed() - before, forms.size());
  EXPECT_EQ(stalled_us(), 0);
}

TEST_P(Chains, ANewcomerAndAnOldClientLeaveTheChainAlone) {
  const BattleId battle = cluster.create(spec());
  SimViewer& viewer = cluster.join(battle, kLayout);
  await_place(viewer);
  SimViewer& old = cluster.add_viewer();
  old.refuse_chains();
  old.join(battle, kLayout);
  const SimViewer& newcomer = cluster.join(battle, kLayout, 1);
  EXPECT_THAT(watch(viewer, 5s), MatchesRegex("c{19,}"));
  EXPECT_THAT(watch(newcomer, 2s), MatchesRegex("c{7,}"));
  EXPECT_THAT(watch(old, 5s), MatchesRegex("p{19,}"));
  EXPECT_EQ(stalled_us(), 0);
}

TEST_P(Chains, AnotherMixerGoesOnPlainAndMakesTheSameChain) {
  const BattleId battle = cluster.create(spec());
  SimViewer& viewer = cluster.join(battle, kLayout);
  await_place(viewer);
  const Index last = viewer.segments.back().header.index;
  const NodeId mixer = cluster.busiest(Role::mixer, battle);
  cluster.crash(mixer, Crash::kill);
  EXPECT_THAT(watch(viewer, 4s), MatchesRegex("c?p{0,7}c{7,}"));
  EXPECT_LE(mixed(), 17);
  cluster.restart(mixer);
  EXPECT_THAT(watch(viewer, 7s), MatchesRegex("c*p{0,7}c{8,}"));
  cluster.compare_mixers({battle, kLayout.chain()}, last);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.recorder().record().battles[battle].samples, testing::SizeIs(2));
  EXPECT_EQ(stalled_us(), 0);
}

TEST_P(Chains, AViewerComesBackThroughPlainSegments) {
  const BattleId battle = cluster.create(spec());
  SimViewer& viewer = cluster.join(battle, kLayout);
  cluster.join(battle, kLayout, 1);
  await_place(viewer);
  viewer.stall(true);
  cluster.run_for(4s);
  viewer.stall(false);
  EXPECT_THAT(watch(viewer, 8s), MatchesRegex("c*b[bp]*c{8,}"));
}

// Otherwise an edge's death would double the mixing of all that it served.
TEST_P(Chains, AViewerWhoResumesStaysOnItsChain) {
  const BattleId battle = cluster.create(spec());
  SimViewer& viewer = cluster.join(battle, kLayout);
  cluster.join(battle, kLayout, 1);
  await_place(viewer);
  const double before = mixed();
  cluster.crash(cluster.with_role(Role::edge)[viewer.client().edge()],
                GetParam() % 2 == 0 ? Crash::kill : Crash::power);
  EXPECT_THAT(watch(viewer, 5s), MatchesRegex("c{16,}"));
  EXPECT_LE(mixed() - before, 21);
}

class CostlyChains : public Chains {};
INSTANTIATE_TEST_SUITE_P(Place, CostlyChains, testing::Values(2));

// One form of the layout takes over half of a mixer.
TEST_P(CostlyChains, AMixerWithoutRoomForBothFormsMixesThePlainOneOnce) {
  const Layout top{kGridFocus, kRungs - 1};
  const BattleId battle = cluster.create(spec(550'000));
  cluster.sim().work_time = [](NodeId, Workers workers) { return workers == Workers::mixing ? 137ms : 1ms; };
  SimViewer& viewer = cluster.join(battle, top);
  await_place(viewer);
  EXPECT_TRUE(viewer.chained.back());
  SimViewer& old = cluster.add_viewer();
  old.refuse_chains();
  old.join(battle, top);
  const double before = mixed();
  EXPECT_THAT(watch(viewer, 5s), MatchesRegex("c{0,2}p{17,}"));
  EXPECT_LE(mixed() - before, 22);
  old.close();
  EXPECT_THAT(watch(viewer, 5s), MatchesRegex("p*c{8,}"));
}

}  // namespace
}  // namespace duelcast::test
