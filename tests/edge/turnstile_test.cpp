#include "edge/load/turnstile.h"

#include <gtest/gtest.h>

namespace duelcast::test {
namespace {

// Whether a full edge's door is rationed after a second with so many of each in every 25 ms.
bool rationed_with(int refusals, int resumes) {
  Turnstile turnstile;
  for (Time now{1h}; now < Time(1h + 1s); now += 25ms) {
    for (int i = 0; i < refusals; ++i) turnstile.note_refusal(now);
    for (int i = 0; i < resumes; ++i) turnstile.note_resume();
    turnstile.adjust(now, /*loop_is_full=*/true, 50);
  }
  return turnstile.connections_per_s().has_value();
}

TEST(Turnstile, RationsOnlyWhileMoreAreRefusedThanResume) {
  EXPECT_FALSE(rationed_with(0, 0));
  EXPECT_TRUE(rationed_with(1, 0));
  EXPECT_TRUE(rationed_with(30, 10));
  EXPECT_FALSE(rationed_with(10, 30));
}

}  // namespace
}  // namespace duelcast::test
