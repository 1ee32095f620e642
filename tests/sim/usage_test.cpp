#include "sim/live_battle.h"

namespace duelcast::test {
namespace {

TEST(Usage, CountsEveryPictureAndEachViewerOnceThoughSomeMove) {
  Cluster cluster;
  const BattleId battle = cluster.create();
  std::vector<SimViewer*> viewers;
  while (viewers.size() < 12) viewers.push_back(&cluster.join(battle, {}, viewers.size() % 3));
  cluster.run_for(12s);
  for (size_t mover = 0; mover < 12; mover += 3) {
    viewers[mover]->close();
    viewers.push_back(&cluster.join(battle, {}, 1));
  }
  cluster.run_for(12s);
  cluster.end(battle);
  cluster.run_for(3min);

  const BattlePtr result = *cluster.command(battle, command::Read{});
  uint64_t segments = 0;
  uint64_t bytes = 0;
  for (const SimViewer* viewer : viewers) {
    segments += viewer->segments.size();
    for (const Segment& segment : viewer->segments) bytes += wire::encode(segment).size();
  }
  EXPECT_EQ(result->usage.peak_viewers, 12);
  // Each of the four may have closed with a segment on its way.
  EXPECT_THAT(result->usage.viewer_ms / result->spec.media.segment_ms - segments, testing::Le(4));
  EXPECT_GE(result->usage.bytes, bytes);
  EXPECT_LE(result->usage.bytes, (segments + 4) * result->spec.media.segment_budget(0));
}

}  // namespace
}  // namespace duelcast::test
