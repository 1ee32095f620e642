// What lanes answer around a close that the stage has decided alone.
#include "vote_rig.h"

namespace duelcast::test {
namespace {

TEST(Close, AnIdBeyondThePositionGetsRetryUntilTheLaneHearsAndThenClosed) {
  VoteRig rig({.logs = 1});
  EXPECT_EQ(rig.vote(1, 0).verdict, Verdict::counted);
  rig.crash_stage();
  const auto vote_again = [&](size_t edge) {
    return rig.await(rig.cast(std::array{Vote{{2, 0}, 0}}, edge), deadline::kLatestHandBack + 200ms).verdict;
  };
  EXPECT_EQ(vote_again(0), Verdict::retry);
  EXPECT_EQ(vote_again(1), Verdict::retry);
  rig.sim.crash(rig.lane_leader());
  rig.sim.run_for(1s);
  EXPECT_EQ(vote_again(0), Verdict::retry);

  rig.close(false);
  rig.start_stage(1);
  rig.sim.run_for(1s);
  EXPECT_EQ(rig.vote(2, 0).verdict, Verdict::closed);
  EXPECT_EQ(rig.vote(1, 0).verdict, Verdict::already_counted);
  EXPECT_EQ(rig.metric(rig.lane_leader(), "tally_vote_ids"), 1);
}

TEST(Close, ALaneThatWasNotToldAnswersALateVoteClosedAtTheFirstTry) {
  VoteRig rig({.logs = 1});
  rig.vote(1, 0);
  rig.close(false);
  const Time asked = rig.sim.now();
  const auto answers = rig.cast(std::array{Vote{{2, 0}, 0, 500}, Vote{{1, 0}, 0}});
  rig.await(answers);
  EXPECT_THAT(*answers,
              testing::ElementsAre(VoteAnswer{Verdict::closed}, VoteAnswer{Verdict::already_counted, 0}));
  EXPECT_LT(rig.sim.now() - asked, 100ms);
}

TEST(Close, ASealedLaneAnswersWithoutAStageAlsoUnderANewLeader) {
  VoteRig rig({.logs = 1});
  rig.vote(1, 0);
  rig.close();
  rig.sim.run_for(100ms);
  rig.crash_stage();
  rig.sim.crash(rig.lane_leader());
  rig.sim.run_for(1s);
  EXPECT_EQ(rig.vote(1, 0).verdict, Verdict::already_counted);
  EXPECT_EQ(rig.vote(2, 0).verdict, Verdict::closed);
}

// Later counts of the shard's other battle are confirmed in the next session, and must not cover the late
// vote.
TEST(Close, ALostSealLeavesTheConfirmationsAfterItVoid) {
  for (Duration delay = 0ms; delay < 100ms; delay += 2ms) {
    VoteRig rig({.logs = 1});
    rig.stage_commit = 50ms;
    rig.sim.latency = [](NodeId from, NodeId) { return from == nth(Role::stage, 0) ? 20ms : 1ms; };
    rig.close(false);
    const auto late = rig.cast(std::array{Vote{{1, 0}, 0}});
    rig.sim.after(delay, [&] { rig.sim.break_session(nth(Role::stage, 0), rig.lane_leader()); });
    rig.sim.run_for(10ms);
    ++rig.ballot.poll.serial;
    rig.cast(std::array{Vote{{2, 0}, 0}}, 1);
    EXPECT_EQ(rig.await(late).verdict, Verdict::closed) << delay.count();
  }
}

TEST(Close, AmidVotesWithAnyLeaderLostTheFinalIsJustTheAcknowledgedOnes) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    VoteRig rig({}, seed);
    rig.keep_voting(20);
    rig.sim.run_for(rig.sim.between(100ms, 150ms));
    rig.close(seed % 4 < 2);
    rig.sim.run_for(rig.sim.between(0ms, 40ms));
    if (seed % 2 == 0) {
      rig.sim.crash(rig.lane_leader(), true);
    } else {
      rig.crash_stage();
      rig.start_stage(1);
    }
    rig.sim.run_for(100ms);
    rig.stop_voting();
    ASSERT_TRUE(rig.sim.run_until([&] { return rig.unanswered == 0; }));
    EXPECT_EQ(rig.acknowledged, rig.bar());
    EXPECT_LT(rig.acknowledged, rig.sent);
  }
}

}  // namespace
}  // namespace duelcast::test
