// An edge that is lost in the grace. journal/late-finals.md says why the close must wait.
#include <gtest/gtest.h>

#include "sim/contest.h"

namespace duelcast::test {
namespace {

// No node has heard of this voter or back end, so no roster can tell that a vote is still to come.
TEST(LateLoss, AFirstVoteOverHttpThatMetTheLostEdgeCountsAtAnother) {
  for (const Duration after_zero : {3900ms, 4800ms}) {
    Contest contest(1, 0s);
    Cluster& cluster = contest.cluster;
    const std::vector<NodeId> edges = cluster.with_role(Role::edge);
    contest.run_to(kVoting + after_zero);
    cluster.cut(edges[0]);
    contest.run_to(kVoting + 7400ms);
    std::optional<Verdict> verdict;
    cluster.edge(edges[1])->edge.vote(contest.battle, {{1, 1}, 0},
                                      [&](VoteAnswer answer) { verdict = answer.verdict; });
    contest.run_to(kClose + 10s);
    const BattlePtr final = *cluster.command(contest.battle, command::Read{});
    ASSERT_EQ(final->outcome, Outcome::exact);
    const Duration length = 1ms * static_cast<int64_t>(final->closed_ms - final->created_ms);
    EXPECT_EQ(verdict, Verdict::counted) << "the close came " << (length - kClose) / 1ms << " ms late";
    EXPECT_LE(length, kClose + allowed_for(1500ms));
  }
}

}  // namespace
}  // namespace duelcast::test
