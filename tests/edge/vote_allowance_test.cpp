#include "edge/vote_allowance.h"

#include <gtest/gtest.h>

namespace duelcast {
namespace {

// How many of these new votes a connection that has just resumed is allowed, at a limit of 30 a second.
size_t admitted_after_resuming(uint64_t votes, Duration first, Duration apart) {
  VoteAllowance allowance;
  Time now{1h};
  allowance.resume(now);
  now += first;
  size_t admitted = 0;
  for (uint64_t id = 0; id < votes; ++id, now += apart)
    admitted += allowance.admit(now, {{}, {id, 0}}, 30) ? 0 : 1;
  return admitted;
}

TEST(VoteAllowance, AMinutesVotesPassAfterAResumeEvenOverASlowUplink) {
  EXPECT_EQ(admitted_after_resuming(1800, 0ms, 0ms), 1800);
  EXPECT_EQ(admitted_after_resuming(1800, 600ms, 1ms), 1800);
}

TEST(VoteAllowance, AResumeAllowsNoMoreThanThatAndOnlyForTheGrace) {
  EXPECT_EQ(admitted_after_resuming(10'000, 0ms, 0ms), 2048 + 60);
  EXPECT_EQ(admitted_after_resuming(1800, deadline::kGrace, 0ms), 60);
}

}  // namespace
}  // namespace duelcast
