#include "runtime/net/naps.h"

#include <gtest/gtest.h>

namespace duelcast::net {
namespace {

constexpr Duration kGap = 5ms;

// A loop that gets input every so often, and works for a share of the time.
class NapsTest : public testing::Test {
 protected:
  // Returns the wake-ups in that second.
  int play_second(Duration input_every, double busy_share) {
    int wakes = 0;
    for (const Time end = now + 1s; now < end; ++wakes) {
      const Duration nap = naps.next_look(now, worked) - now;
      longest = std::max(longest, nap);
      const Duration asleep = std::max(nap, input_every);
      now += asleep;
      worked += std::chrono::duration_cast<Duration>(asleep * busy_share);
    }
    return wakes;
  }

  Naps naps{kGap, kGap};
  Time now = Time(1h);
  Duration worked{};
  Duration longest{};
};

TEST_F(NapsTest, ABusyNodeWakesOnceInEachGap) {
  play_second(100us, 0.3);
  EXPECT_NEAR(play_second(100us, 0.3), 200, Naps::kBurst + 1);
  EXPECT_EQ(longest, kGap);
}

TEST_F(NapsTest, TheGapShrinksUntilAWakeUpBringsJustEnoughWork) {
  naps = Naps(kGap, 500us);
  for (const auto& [busy_share, wakes] : {std::pair(0.05, 200), {0.5, 1000}}) {
    for (int second = 0; second < 2; ++second) play_second(100us, busy_share);
    EXPECT_NEAR(play_second(100us, busy_share), wakes, Naps::kBurst + 1);
  }
}

TEST_F(NapsTest, ANodeWithLittleWorkNeverNaps) {
  for (int second = 0; second < 3; ++second) play_second(100us, 0.005);
  EXPECT_EQ(longest, 0us);
}

TEST_F(NapsTest, ABusyNodeThatIsSeldomWokenAnswersAShortExchangeAtOnce) {
  for (int second = 0; second < 3; ++second) play_second(20ms, 0.3);
  EXPECT_EQ(longest, 0us);
  for (int wake = 0; wake < Naps::kBurst; ++wake) EXPECT_LE(naps.next_look(now, worked), now);
  EXPECT_EQ(naps.next_look(now, worked), now + kGap);
}

TEST_F(NapsTest, NapsEndWithTheLoad) {
  play_second(100us, 0.3);
  play_second(100us, 0);
  play_second(100us, 0);
  EXPECT_EQ(play_second(100us, 0), 10'000);
}

}  // namespace
}  // namespace duelcast::net
