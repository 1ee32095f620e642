// No client shows a picture whose bar is over 3 s old, whatever has held it up.
#include "sim/delivery.h"

namespace duelcast::test {
namespace {

class StaleBars : public Delivery, public testing::WithParamInterface<uint16_t> {};

// Each link keeps changing its speed and its delay, and some are behind a proxy that hides their queues.
TEST_P(StaleBars, AreNotShownOnLinksThatStayBad) {
  BattleSpec spec = thin_battle();
  spec.media.segment_ms = GetParam();
  spec.media.rung_bits_per_s = {100'000, 200'000, 300'000, 400'000};
  start(kSmallCluster, spec);
  const auto people = crowd(60);
  std::vector<int64_t> ages_ms;
  for (SimViewer* viewer : people) {
    viewer->line().proxied = cluster->draw(2) == 0;
    viewer->witness().set_stalled(cluster->now(), true);
    viewer->after_run = [this, viewer](Code code) {
      if (code == Code::out_of_window) viewer->join(battle, {});
    };
    viewer->after_segment = [&, viewer] {
      const WallMs cut_ms = viewer->segments.back().header.cut_ms;
      if (viewer->last_picture == cluster->now())
        ages_ms.push_back(check::between(cut_ms, cluster->sim().wall_ms()) / 1ms);
    };
  }
  for (const Time end = cluster->now() + 60s; cluster->now() < end; cluster->run_for(50ms)) {
    Line& line = people[cluster->draw(people.size())]->line();
    line.bits_per_s = 20'000 + cluster->draw(150'000);
    line.latency = cluster->sim().between(5ms, cluster->draw(4) == 0 ? 1s : 100ms);
  }
  EXPECT_GT(ages_ms.size(), 300);
  EXPECT_LE(std::ranges::max(ages_ms), deadline::kFreshBar / 1ms);

  for (SimViewer* viewer : people)
    std::tie(viewer->line().bits_per_s, viewer->line().latency) = std::pair(0, 5ms);
  cluster->run_for(20s);
  for (SimViewer* viewer : people) {
    EXPECT_GT(viewer->last_picture, cluster->now() - 2s);
    viewer->after_segment = {};
  }
}

INSTANTIATE_TEST_SUITE_P(SegmentMs, StaleBars, testing::Values(250, 500, 1000),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
