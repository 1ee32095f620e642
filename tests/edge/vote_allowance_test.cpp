#include "edge/votes/vote_allowance.h"

#include <gtest/gtest.h>

#include "support/sim.h"

namespace duelcast::test {
namespace {

struct AllowancePart : Part {
  using Part::Part;
  VoteAllowance allowance{node_};
};

// At the default of 30 votes a second.
class VoteAllowances : public testing::Test {
 protected:
  static constexpr uint64_t kDepth = 2100;

  // How many of the IDs from `first` on are admitted.
  uint64_t send(uint64_t token, uint64_t first, uint64_t count, uint64_t battle = 1) {
    uint64_t admitted = 0;
    for (uint64_t id = first; id < first + count; ++id)
      admitted += edge.allowance.admit(token, {{}, battle}, {id, 0}) ? 1 : 0;
    return admitted;
  }
  double tokens() { return sim.node(node_id("edge0")).metrics().value("voting_tokens"); }

  Sim sim{make_fleet({.edges = 1})};
  AllowancePart& edge = sim.start<AllowancePart>(node_id("edge0"));
};

TEST_F(VoteAllowances, ABacklogPassesAtOnceAndThenTheRateHolds) {
  EXPECT_EQ(send(1, 0, 10'000), kDepth);
  uint64_t admitted = 0;
  for (uint64_t second = 1; second <= 100; ++second) {
    sim.run_for(1s);
    admitted += send(1, second * 10'000, 2048);
  }
  EXPECT_EQ(admitted, 100 * 30);
  EXPECT_EQ(send(2, 0, 10'000), kDepth);
}

TEST_F(VoteAllowances, AViewerAtTheFullRateResendsEveryOpenVoteThroughTheLongestStop) {
  for (uint64_t second = 1; second <= 65; ++second) {
    ASSERT_EQ(send(1, 0, second * 30), second * 30);
    sim.run_for(1s);
  }
  EXPECT_EQ(send(1, 10'000, 10'000), kDepth);
}

TEST_F(VoteAllowances, ResendsPassWhenNoNewIdDoesButNotWithoutBound) {
  ASSERT_EQ(send(1, 0, 10'000), kDepth);
  EXPECT_EQ(send(1, 0, kDepth), kDepth);
  uint64_t admitted = 0;
  for (int round = 0; round < 10; ++round) admitted += send(1, 0, kDepth);
  EXPECT_NEAR(admitted, kDepth, 5);
  sim.run_for(1s);
  EXPECT_EQ(send(1, 0, kDepth), kDepth);
}

TEST_F(VoteAllowances, AnIdIsPaidOnlyForItsOwnTokenAndBattle) {
  ASSERT_EQ(send(1, 0, kDepth), kDepth);
  ASSERT_EQ(send(2, kDepth, kDepth), kDepth);
  EXPECT_EQ(send(1, 0, kDepth, 2), 0);
  EXPECT_EQ(send(2, 0, kDepth), 0);
}

TEST_F(VoteAllowances, ATokenIsForgottenOnceItsBucketIsFull) {
  send(1, 0, 1);
  send(2, 0, kDepth);
  sim.run_for(6s);
  EXPECT_EQ(tokens(), 1);
  sim.run_for(VoteAllowance::kDepth);
  EXPECT_EQ(tokens(), 0);
}

TEST_F(VoteAllowances, AFullTableTakesNewTokensAndKeepsTheLargestDebts) {
  ASSERT_EQ(send(0, 0, kDepth), kDepth);
  uint64_t admitted = 1;
  for (uint64_t token = 1; token < VoteAllowance::kMostEntries + 10; ++token) admitted += send(token, 0, 1);
  EXPECT_EQ(admitted, VoteAllowance::kMostEntries + 10);
  EXPECT_LE(tokens(), VoteAllowance::kMostEntries);
  EXPECT_EQ(send(0, 0, 2 * kDepth), kDepth);
  sim.run_for(6s);
  EXPECT_EQ(tokens(), 1);
}

}  // namespace
}  // namespace duelcast::test
