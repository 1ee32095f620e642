#include "runtime/log/rest.h"

#include <gtest/gtest.h>

namespace duelcast::raft {
namespace {

TEST(ASlowMembersRest, EndsWithinAMinuteAlsoAfterARelapse) {
  Rest rest;
  for (Time now{1h}; now < Time(1h + 5min); now += 1min) {
    EXPECT_FALSE(rest.lasts(now));
    rest.begin(now);
    EXPECT_TRUE(rest.lasts(now + 20s));
  }
}

}  // namespace
}  // namespace duelcast::raft
