#include "load/liveness.h"

#include <gtest/gtest.h>

namespace duelcast::load {
namespace {

// The span is from 100 s to 200 s.
class LiveViewer : public testing::Test {
 protected:
  void watch(Duration from, Duration until) {
    for (Duration at = from; at < until; at += 500ms) viewer_.take_picture(Time(at), 500ms, kSpan);
  }
  Duration live_until(Duration end) {
    viewer_.end_run(Time(end), kSpan);
    return viewer_.live();
  }

  static constexpr Liveness::Span kSpan{Time(100s), Time(200s)};
  Liveness viewer_;
};

TEST_F(LiveViewer, OnlyTheSpanCounts) {
  watch(0s, 50s);
  watch(90s, 210s);
  EXPECT_EQ(live_until(250s), 100s);
}

TEST_F(LiveViewer, OneWhoStallsForOverOneAndAHalfPercentIsNotLiveAtAll) {
  watch(90s, 150s);
  Liveness before = viewer_;
  watch(151500ms, 210s);
  EXPECT_EQ(live_until(210s), 100s);
  viewer_ = before;
  watch(152s, 210s);
  EXPECT_EQ(live_until(210s), 0s);
}

TEST_F(LiveViewer, BridgesUntilTheEndOfARunAreAStall) {
  watch(90s, 150s);
  viewer_.take_bridge();
  EXPECT_EQ(live_until(155s), 0s);
}

TEST_F(LiveViewer, TheWaitForAnotherRunIsNoStallAndNotLive) {
  watch(90s, 120s);
  EXPECT_EQ(live_until(120s), 20s);
  watch(180s, 210s);
  EXPECT_EQ(live_until(210s), 39700ms);
}

}  // namespace
}  // namespace duelcast::load
