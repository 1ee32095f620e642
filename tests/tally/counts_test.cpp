#include "tally/held_answers.h"
#include "vote_rig.h"

namespace duelcast::test {
namespace {

Ballot first_lane_of(Ballot ballot) {
  ballot.lanes.resize(1);
  return ballot;
}

TEST(Counts, ReachTheStageBeforeAnyVoterHearsOfThemEvenOverASlowerLink) {
  VoteRig rig;
  rig.sim.latency = [](NodeId, NodeId to) { return to == nth(Role::stage, 0) ? 60ms : 1ms; };
  rig.keep_voting(5);
  EXPECT_FALSE(rig.sim.run_until([&] { return rig.acknowledged > rig.bar(); }, 2s));
  EXPECT_GT(rig.acknowledged, 500);
}

TEST(Counts, WithAnyFourOfNineNodesCutOffTheBarHasEveryAcknowledgedVote) {
  for (uint64_t seed = 0; seed < 25; ++seed) {
    SCOPED_TRACE(seed);
    VoteRig rig({.tally_cells = 3}, seed);
    rig.keep_voting(10);
    rig.sim.run_for(rig.sim.between(100ms, 200ms));
    std::vector<NodeId> cut;
    std::ranges::sample(rig.sim.fleet().with_role(Role::tally), std::back_inserter(cut), 4, rig.sim.rng());
    for (const NodeId id : cut) rig.sim.isolate(id, true);
    EXPECT_FALSE(rig.sim.run_until([&] { return rig.acknowledged > rig.bar(); }, 3s));
    for (const NodeId id : cut) rig.sim.isolate(id, false);
    rig.expect_exact_final();
  }
}

TEST(Counts, NoVoteIsAcknowledgedWhileTheStageIsFrozenAndNoneWaitsLong) {
  VoteRig rig;
  rig.keep_voting(5);
  rig.sim.run_for(100ms);
  rig.sim.pause(nth(Role::stage, 0), true);
  EXPECT_FALSE(
      rig.sim.run_until([&] { return rig.acknowledged > rig.bar(); }, HeldAnswers::kLongestHold + 1s));
  const Time asked = rig.sim.now();
  EXPECT_EQ(rig.vote(1, 0).verdict, Verdict::retry);
  EXPECT_LT(rig.sim.now() - asked, 50ms);
  rig.sim.pause(nth(Role::stage, 0), false);
  EXPECT_FALSE(rig.sim.run_until([&] { return rig.acknowledged > rig.bar(); }, 1s));
  // Four ticks of votes, as many as wait at times without any fault.
  EXPECT_FALSE(rig.sim.run_until([&] { return rig.unanswered > 20; }, 3s));
  // The lane has logged no vote while the stage was out of touch.
  EXPECT_EQ(rig.vote(1, 0), (VoteAnswer{Verdict::counted, 0}));
  EXPECT_EQ(rig.vote(1, 1), (VoteAnswer{Verdict::already_counted, 0}));
}

TEST(Counts, AShardWithoutALeaderHoldsUpNoVoteOfAnother) {
  VoteRig rig({.logs = 1});
  const auto vote_in_a_dead_shard = [&](uint64_t id) {
    const LogId shard = std::exchange(rig.ballot.poll.shard, {7, 1, 1});
    auto answers = rig.cast(std::array{Vote{{id, 0}, 0}});
    rig.ballot.poll.shard = shard;
    return answers;
  };
  for (uint64_t id = 0; id < 10; ++id) {
    const Time asked = rig.sim.now();
    const auto unsaved = vote_in_a_dead_shard(id);
    EXPECT_EQ(rig.vote(id, 0).verdict, Verdict::counted);
    EXPECT_LT(rig.sim.now() - asked, 50ms);
    EXPECT_EQ(rig.await(unsaved, 10s).verdict, Verdict::retry);
    EXPECT_LT(rig.sim.now() - asked, 50ms + (id == 0 ? HeldAnswers::kLongestHold : 0s));
  }
}

TEST(Counts, ANewStageLeaderGetsThemFromALoneFollower) {
  VoteRig rig({.logs = 1});
  for (uint64_t id = 0; id < 5; ++id) rig.vote(id, 0);
  rig.sim.run_for(200ms);
  const NodeId leader = rig.lane_leader();
  rig.sim.crash(leader);
  rig.sim.crash(rig.members()[rig.members()[0] == leader ? 1 : 0]);
  rig.crash_stage();
  rig.forget_counts();
  rig.sim.run_for(2s);
  rig.start_stage(1);
  rig.sim.run_for(100ms);
  EXPECT_EQ(rig.bar(), 5);
  EXPECT_FALSE(rig.all_fresh());
}

TEST(Counts, ComeFromFollowersWhenOnlyTheStageCannotReachTheLeader) {
  VoteRig rig({.logs = 1});
  rig.sim.block(rig.lane_leader(), nth(Role::stage, 0), true);
  rig.sim.block(nth(Role::stage, 0), rig.lane_leader(), true);
  for (uint64_t votes = 1; votes < 10; ++votes) {
    EXPECT_TRUE(rig.vote(votes, 0).saved());
    EXPECT_TRUE(rig.sim.run_until([&] { return rig.bar() == votes; }, 1500ms));
  }
}

TEST(Counts, AnIdleLaneStaysFreshAndOneWithoutAMajorityDoesNot) {
  VoteRig rig;
  EXPECT_FALSE(rig.sim.run_until([&] { return !rig.all_fresh(); }, 5s));
  const NodeId leader = rig.lane_leader();
  for (const NodeId id : rig.members()) rig.sim.isolate(id, id != leader);
  EXPECT_TRUE(rig.sim.run_until([&] { return !rig.watcher->fresh(first_lane_of(rig.ballot)); }, 1200ms));
  rig.sim.run_for(3s);
  for (const NodeId id : rig.members()) rig.sim.isolate(id, false);
  EXPECT_TRUE(rig.sim.run_until([&] { return rig.all_fresh(); }, 1s));
}

TEST(Lanes, ALeaderCarriesMoreOfABattlesLoadThanAFollower) {
  VoteRig rig({.logs = 1});
  rig.vote(1, 0);
  rig.sim.run_for(1s);
  for (const NodeId id : rig.members()) {
    uint64_t load = 0;
    for (const Part* part : rig.sim.node(id).parts()) load += part->load_of({VoteRig::kShard, 1});
    EXPECT_EQ(load, id == rig.lane_leader() ? 2 : 1);
  }
}

TEST(Lanes, ForgetAnExpiredBattleAndStillRefuseIt) {
  VoteRig rig;
  rig.vote(1, 0);
  EXPECT_EQ(rig.final_points(), 1);
  rig.expire();
  EXPECT_EQ(rig.vote(1, 0).verdict, Verdict::expired);
  rig.expire(true);
  EXPECT_EQ(rig.vote(2, 0).verdict, Verdict::expired);
  rig.sim.run_for(1s);
  for (const NodeId id : rig.members()) EXPECT_EQ(rig.metric(id, "tally_polls"), 0);
}

TEST(Lanes, OfARefoundedCellAreLostAndTakeNoVotes) {
  VoteRig rig;
  rig.vote(1, 0);
  for (const NodeId id : rig.members()) {
    rig.sim.crash(id);
    rig.disks[id].wipe();
  }
  boot_cell<Tally>(rig.sim, VoteRig::kCell, rig.disks);
  rig.sim.run_for(1s);
  EXPECT_EQ(rig.vote(1, 0).verdict, Verdict::expired);
  EXPECT_FALSE(rig.watcher->fresh(first_lane_of(rig.ballot)));
  EXPECT_THAT(rig.lost_lanes, testing::UnorderedElementsAreArray(rig.ballot.lanes));
}

}  // namespace
}  // namespace duelcast::test
