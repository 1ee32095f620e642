#include "stage/state/early_bans.h"

#include <gmock/gmock.h>

namespace duelcast::stage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BansAhead : public testing::Test {
 protected:
  static constexpr WallMs kDay = 24h / 1ms;
  static constexpr WallMs kToday = 20'000 * kDay;

  static BattleId battle(uint64_t number) { return {{1, 0}, number}; }
  // The battle of that number bans the viewer of that number.
  void ban(uint64_t number, WallMs now, Format format = kFormat) {
    bans_.add(battle(number), std::array{number}, now, format);
  }
  void fill(WallMs from, WallMs over) {
    for (uint64_t number = 0; number < EarlyBans::kMostBattles; ++number)
      ban(1000 + number, from + over * number / EarlyBans::kMostBattles);
  }

  EarlyBans bans_;
};

TEST_F(BansAhead, OutlastALeaderWhoseClockIsDaysOff) {
  for (const bool full : {false, true}) {
    for (const WallMs wrong : {WallMs{1}, kToday - 3 * kDay, kToday + 3 * kDay, 2 * kToday}) {
      bans_ = {};
      if (full) fill(kToday - 30 * kDay, 30 * kDay);
      ban(1, kToday);
      ban(2, wrong);
      ban(3, kToday);
      ban(4, kToday);
      for (const uint64_t number : {1, 2, 3, 4})
        EXPECT_THAT(bans_.take(battle(number)), ElementsAre(number)) << wrong << (full ? " when full" : "");
    }
  }
}

TEST_F(BansAhead, MakeRoomOnlyOnceTheOldestIsTwoDaysOld) {
  fill(kToday, kDay / 2);
  EXPECT_THROW(ban(1, kToday + kDay), Refusal);
  ban(1, kToday + 3 * kDay);
  EXPECT_THAT(bans_.take(battle(1000)), IsEmpty());
  EXPECT_THAT(bans_.take(battle(1001)), ElementsAre(1001));
}

TEST_F(BansAhead, StillMakeRoomAfterOneFromFarAhead) {
  ban(1, 2 * kToday);
  for (uint64_t number = 2; number < 2 * EarlyBans::kMostBattles; ++number)
    ASSERT_NO_THROW(ban(number, kToday + number * kDay / 100));
}

// Members of 0.9.0 apply the same entries.
TEST_F(BansAhead, LapseAsBeforeUntilAnUpgradeIsFinalized) {
  ban(1, kToday, 9);
  ban(2, kToday + 3 * kDay, 9);
  EXPECT_THAT(bans_.take(battle(1)), IsEmpty());
}

}  // namespace
}  // namespace duelcast::stage
