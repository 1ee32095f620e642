// Mixers that lose much of their speed after they have taken renditions on.
#include <gmock/gmock.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

// The parameter is the number of mixers.
class OverloadedMixers : public testing::TestWithParam<size_t> {
 protected:
  static constexpr Focus kLayouts = 24;

  void SetUp() override {
    BattleSpec spec = thin_battle(6);
    // Too costly to share a trip to a worker.
    spec.media.rung_bits_per_s = {40'000, 40'000, 40'000, 40'000};
    spec.media.mix_cpu_us = 4'100;
    const BattleId battle = cluster.create(spec);
    for (Focus focus = 0; focus < kLayouts; ++focus)
      viewers.push_back(&cluster.join(battle, {focus, 0}, focus % 2));
  }

  // Of the indexes that are cut in that span, the share that viewers get as pictures.
  double pictures_in(Duration span) {
    const auto pictures = [&] {
      ptrdiff_t sum = 0;
      for (const SimViewer* viewer : viewers)
        sum += std::ranges::count_if(viewer->segments,
                                     [](const Segment& one) { return !one.layout.is_bridge(); });
      return sum;
    };
    const ptrdiff_t before = pictures();
    cluster.run_for(span);
    return static_cast<double>(pictures() - before) / static_cast<double>(span / 500ms * kLayouts);
  }

  Cluster cluster{{.edges = 2, .relays = 0, .mixers = GetParam(), .stage_cells = 1, .tally_cells = 1}};
  std::vector<SimViewer*> viewers;
};

TEST_P(OverloadedMixers, StillDeliverMostOfWhatTheyCanAndRecoverAtOnce) {
  // Together they have time for three pictures in four.
  Duration work = Duration(500ms) * GetParam() * 4 / 3 / kLayouts;
  cluster.sim().work_time = [&](NodeId, Workers workers) { return workers == Workers::mixing ? work : 1ms; };
  cluster.run_for(5s);
  EXPECT_GT(pictures_in(15s), 0.5);
  work = 2ms;
  cluster.run_for(3s);
  EXPECT_GT(pictures_in(3s), 0.95);
}

INSTANTIATE_TEST_SUITE_P(Mixers, OverloadedMixers, testing::Values(1, 2, 3));

}  // namespace
}  // namespace duelcast::test
