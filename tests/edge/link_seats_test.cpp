#include "edge/load/link_seats.h"

#include <gtest/gtest.h>

namespace duelcast::test {
namespace {

// An edge with a crowd at its door, whose link loses the share of the segments that it is too small for.
class ALink : public testing::Test {
 protected:
  static constexpr double kCrowd = 1000;

  // Beside that, the `faulty` share of all segments is lost.
  void carry(Duration span, double fitting, double faulty = 0) {
    for (const Time end = now + span; now < end; now += 100ms) {
      const double served = std::min(runs, seats.seats());
      const double hit_share = std::max(1 - fitting / served, faulty);
      const double segments = 0.4 * served;
      for (int i = 0; i < segments; ++i) {
        seats.note_fate(now - 250ms, 1, i < hit_share * segments ? 1 : 0);
        if (i >= hit_share * segments) seats.note_picture(250ms);
      }
      seats.look(now, runs, 0us);
      ended += seats.endings_due();
      runs -= static_cast<double>(seats.endings_due());
      seats.note_endings();
      runs = std::max(runs, std::floor(std::min(kCrowd, seats.seats())));
      rested += seats.rests_runs() ? 100ms : 0ms;
    }
  }
  void SetUp() override { carry(3s, kCrowd); }

  LinkSeats seats;
  Time now = Time(1h);
  double runs = kCrowd;
  size_t ended = 0;
  Duration rested{};
};

TEST_F(ALink, ThatIsTooSmallKeepsNearlyAllRunsThatFitAndTakesTheOthersAfterwards) {
  carry(8s, 500);
  for (int second = 0; second < 30; ++second) {
    carry(1s, 500);
    EXPECT_NEAR(runs, 500, 75);
  }
  carry(12s, kCrowd);
  EXPECT_EQ(runs, kCrowd);
}

TEST_F(ALink, EndsNoRunInAShortageOfUnderThreeSeconds) {
  for (Duration span = 100ms; span < 3s; span += 200ms) {
    carry(span, 400);
    carry(10s, kCrowd);
  }
  EXPECT_EQ(ended, 0);
  EXPECT_GT(rested, 0us);
}

TEST_F(ALink, EndsNoRunForLossesThatNoRestMendsWheneverTheyStop) {
  for (Duration span = 1s; span < 20s; span += 500ms) {
    carry(span, kCrowd, 0.4);
    carry(400s, kCrowd);
  }
  EXPECT_EQ(ended, 0);
}

TEST_F(ALink, TriesEverMoreSeldomWhileSuchLossesLast) {
  carry(600s, kCrowd, 0.4);
  EXPECT_LT(rested, 25s);
}

}  // namespace
}  // namespace duelcast::test
