#include "edge/sending/beat.h"

#include <gtest/gtest.h>

#include <map>

namespace duelcast {
namespace {

constexpr Time kStart = Time(1000s);

TEST(Beat, AWakeUpIsNeverEarlyAndKeepsOneAddressTogether) {
  for (Time due = kStart + 1us; due <= kStart + 1ms; due += 37us) {
    EXPECT_GE(Beat(5).wake_at(due), due);
    EXPECT_EQ(Beat(5).wake_at(due), Beat(5).wake_at(kStart + 1ms));
    EXPECT_LT(Beat(5).wake_at(due), Beat(6).wake_at(due));
    EXPECT_LT(Beat(255).wake_at(due, Beat::kTick), kStart + Beat::kTick + 100us);
  }
}

TEST(Beat, SlotsStayNearTheJoinAndManyAddressesFillEveryTickEvenly) {
  std::map<Duration, int> viewers;
  for (int hash = 0; hash < 256; ++hash) {
    for (Time joined = kStart; joined < kStart + 500ms; joined += 1ms) {
      const Time slot = Beat(hash).slot_near(joined);
      ASSERT_LE(std::chrono::abs(slot - joined), 25ms);
      ++viewers[slot.time_since_epoch() % 500ms];
    }
  }
  EXPECT_EQ(viewers.size(), 50);
  for (const auto& [slot, count] : viewers) EXPECT_NEAR(count, 256 * 10, 50);
}

}  // namespace
}  // namespace duelcast
