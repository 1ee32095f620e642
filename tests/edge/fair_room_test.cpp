#include "common/votes/fair_room.h"

#include <gtest/gtest.h>

namespace duelcast::test {
namespace {

TEST(FairRoom, HasRoomForAHealthyWayAfter150HaveTurnedGreedyInTurn) {
  constexpr size_t kBatch = 50;
  FairRoom room(1'000'000);
  uint64_t battles = 0;
  for (uint64_t way = 1; way <= 150; ++way) {
    while (room.admits({way, ++battles})) room.take({way, battles}, kBatch);
  }
  EXPECT_TRUE(room.admits({1000, ++battles}));
}

}  // namespace
}  // namespace duelcast::test
