// Segments do not sit at the edge.
#include <gtest/gtest.h>

#include "check/player.h"
#include "sim/cluster.h"

namespace duelcast::test {
namespace {

TEST(Prompt, ViewersOfEveryPhaseSoonGetSegmentsAsTheyComeWithNoMoreInTheirBuffers) {
  for (const uint16_t segment_ms : {250, 500, 1000}) {
    Cluster cluster;
    BattleSpec spec = thin_battle();
    spec.media.segment_ms = segment_ms;
    const BattleId battle = cluster.create(spec);
    std::array<check::Player, 10> players;
    std::array<Duration, 10> ages{};
    Duration most_buffered{};
    for (size_t i = 0; i < players.size(); ++i) {
      cluster.run_for(spec.media.segment() * 3 / 10);
      SimViewer& viewer = cluster.join(battle, {kGridFocus, static_cast<Size>(1 + i % 3)});
      viewer.after_segment = [&, i] {
        ages[i] = 1ms * (cluster.sim().wall_ms() - viewer.segments.back().header.cut_ms);
        if (viewer.segments.size() > 2)
          most_buffered = std::max<Duration>(
              most_buffered, players[i].play(cluster.now(), spec.media.segment()).at - cluster.now());
      };
    }
    cluster.run_for(5s + 25 * spec.media.segment());
    EXPECT_LT(std::ranges::max(ages), 110ms) << segment_ms;
    EXPECT_LE(most_buffered, check::Player::kBuffer + spec.media.segment() / 20) << segment_ms;
    EXPECT_EQ(cluster.finish().scores.examples(), "");
  }
}

}  // namespace
}  // namespace duelcast::test
