// A battle spans a restore of its stage, its tally or both. A snapshot of a file system is an `old` disk, and
// an archive an `unpacked` one. Whatever happened after the backup is in the result, or the result says that
// it may not be.
#include <gmock/gmock.h>

#include "edge/votes/vote_rules.h"
#include "sim/contest.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

class Restore : public testing::Test {
 protected:
  explicit Restore(Format format = kFormat) : contest(1, 0s, kSmallCluster, 30s, 0, format) { join(); }

  SimViewer& join() {
    SimViewer& viewer = cluster.add_viewer();
    viewer.join(battle, {});
    cluster.run_for(2s);
    return viewer;
  }
  void back_up() {
    for (const Role role : {Role::stage, Role::tally})
      for (const NodeId id : cluster.with_role(role)) cluster.back_up(id);
  }
  // The edges restart too, so no memory is left.
  void restore(DiskState stage, DiskState tally) {
    const std::map<Role, DiskState> disks{
        {Role::edge, DiskState::intact}, {Role::stage, stage}, {Role::tally, tally}};
    for (const auto& [role, disk] : disks)
      for (const NodeId id : cluster.with_role(role)) cluster.crash(id);
    for (const auto& [role, disk] : disks)
      for (const NodeId id : cluster.with_role(role)) cluster.restart(id, disk);
    cluster.run_for(3s);
  }
  Verdict send(const Vote& vote) {
    const auto verdict = std::make_shared<Verdict>(Verdict::retry);
    cluster.await("a verdict", [&] {
      cluster.edge(node_id("edge0"))->edge.vote(battle, vote, [verdict](VoteAnswer answer) {
        if (*verdict == Verdict::retry) *verdict = answer.verdict;
      });
      cluster.run_for(300ms);
      return *verdict != Verdict::retry;
    });
    return *verdict;
  }
  BattlePtr final() {
    for (int second = 0; second < 120; ++second, cluster.run_for(1s)) {
      BattlePtr read = *cluster.command(battle, command::Read{});
      if (read->outcome != Outcome::pending) return read;
    }
    throw NoProgress("the battle has no final");
  }

  const Vote gift{{1, 1}, 0, 1000};
  Contest contest;
  Cluster& cluster = contest.cluster;
  BattleId battle = contest.battle;
};

// Of the stage, and of the tally.
using BothDisks = std::pair<DiskState, DiskState>;
class EachRestore : public Restore, public testing::WithParamInterface<BothDisks> {
 protected:
  void restore() { Restore::restore(GetParam().first, GetParam().second); }
  static bool keeps_tally() { return GetParam().second == DiskState::intact; }
};
INSTANTIATE_TEST_SUITE_P(, EachRestore,
                         testing::Values(BothDisks{DiskState::intact, DiskState::intact},
                                         BothDisks{DiskState::old, DiskState::intact},
                                         BothDisks{DiskState::unpacked, DiskState::intact},
                                         BothDisks{DiskState::intact, DiskState::old},
                                         BothDisks{DiskState::intact, DiskState::unpacked},
                                         BothDisks{DiskState::unpacked, DiskState::unpacked}));

TEST_P(EachRestore, LetsNoWithdrawnGiftCountInAnExactResult) {
  back_up();
  ASSERT_EQ(send(withdrawal_of(gift.id)), Verdict::forbidden);
  restore();
  const Verdict copy = send(gift);
  EXPECT_EQ(final()->outcome == Outcome::exact, keeps_tally());
  if (keeps_tally()) {
    EXPECT_EQ(copy, Verdict::forbidden);
  }
}

TEST_P(EachRestore, TakesNoLaterWithdrawalForAForgottenOne) {
  back_up();
  ASSERT_EQ(send(withdrawal_of(gift.id)), Verdict::forbidden);
  restore();
  send(withdrawal_of({2, 2}));
  send(gift);
  EXPECT_EQ(final()->outcome == Outcome::exact, keeps_tally());
}

TEST_P(EachRestore, LeavesNoGiftOutOfAnExactResult) {
  back_up();
  ASSERT_EQ(send(gift), Verdict::counted);
  restore();
  const BattlePtr result = final();
  if (keeps_tally() || result->outcome == Outcome::exact) {
    EXPECT_EQ(result->outcome, Outcome::exact);
    EXPECT_EQ(result->points.at(0).gift, gift.gift);
  }
}

TEST_P(EachRestore, StatesNoCountThatLacksAVoter) {
  back_up();
  join().go_offline(true);
  restore();
  const bool keeps_stage = GetParam().first == DiskState::intact;
  EXPECT_EQ(final()->voter_count, keeps_stage ? std::optional(VoterCount{2, 1, 1}) : std::nullopt);
}

// Every disk is then as after an earlier loss of power.
TEST_F(Restore, OfBothCellsToSnapshotsLeavesNoGiftOutOfAnExactResult) {
  back_up();
  ASSERT_EQ(send(gift), Verdict::counted);
  restore(DiskState::old, DiskState::old);
  EXPECT_KNOWN_BUG(EXPECT_NE(final()->outcome, Outcome::exact) << "nothing shows it", "nothing shows it");
}

// So is a fleet that has been restored from backups of that time.
class RestoreInAnUpgrade : public Restore {
 protected:
  RestoreInAnUpgrade() : Restore(11) {}
};

TEST_F(RestoreInAnUpgrade, OfBothCellsLeavesNoGiftOutOfAnExactResult) {
  back_up();
  ASSERT_EQ(send(gift), Verdict::counted);
  restore(DiskState::unpacked, DiskState::unpacked);
  EXPECT_KNOWN_BUG(EXPECT_NE(final()->outcome, Outcome::exact) << "format 11 has no sign", "has no sign");
}

TEST_F(Restore, OfBothCellsShowsThoughTheTallyRestartsBeforeTheStageIsUp) {
  back_up();
  ASSERT_EQ(send(gift), Verdict::counted);
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.crash(id);
  for (const DiskState disk : {DiskState::unpacked, DiskState::intact}) {
    for (const NodeId id : cluster.with_role(Role::tally)) cluster.crash(id);
    for (const NodeId id : cluster.with_role(Role::tally)) {
      // A folder that has served is no copy any more.
      cluster.disk(id).unreleased_copy = false;
      cluster.restart(id, disk);
    }
    cluster.run_for(3s);
  }
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.restart(id, DiskState::unpacked);
  EXPECT_EQ(final()->outcome, Outcome::forced);
}

// The third member of each cell has no backup, or has been down since just after the others' backups.
class RestoreOfMost : public Restore, public testing::WithParamInterface<std::tuple<DiskState, size_t>> {};
INSTANTIATE_TEST_SUITE_P(, RestoreOfMost,
                         testing::Combine(testing::Values(DiskState::empty, DiskState::intact),
                                          testing::Range<size_t>(0, 3)));

TEST_P(RestoreOfMost, ShowsWhicheverMemberLeads) {
  const auto [disk, place] = GetParam();
  back_up();
  ASSERT_EQ(send({{2, 2}, 1, 5}), Verdict::counted);
  cluster.run_for(1s);
  for (const Role role : {Role::stage, Role::tally}) cluster.crash(cluster.with_role(role)[place]);
  ASSERT_EQ(send(gift), Verdict::counted);
  for (const Role role : {Role::stage, Role::tally}) {
    for (const NodeId id : cluster.with_role(role))
      if (cluster.sim().running(id)) cluster.crash(id);
  }
  for (const Role role : {Role::tally, Role::stage}) {
    const std::vector<NodeId> members = cluster.with_role(role);
    for (const NodeId id : members) cluster.restart(id, id == members[place] ? disk : DiskState::unpacked);
    cluster.run_for(6s);
  }
  EXPECT_EQ(final()->outcome, Outcome::forced);
  EXPECT_EQ(final()->voter_count, std::nullopt);
}

TEST_F(Restore, OfBothCellsShowsThoughTheStageIsRestoredOnceMore) {
  back_up();
  ASSERT_EQ(send(gift), Verdict::counted);
  restore(DiskState::unpacked, DiskState::unpacked);
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.crash(id);
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.restart(id, DiskState::unpacked);
  EXPECT_EQ(final()->outcome, Outcome::forced);
}

TEST_F(Restore, OfTheStageCostsNoVoteThoughTheTallyWasRestoredEarlier) {
  back_up();
  restore(DiskState::intact, DiskState::unpacked);
  battle = cluster.create(thin_battle(2, 10s, 600s));
  // Its shard may be new to the lanes, which log a lease within a second.
  cluster.run_for(2s);
  back_up();
  ASSERT_EQ(send(gift), Verdict::counted);
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.crash(id);
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.restart(id, DiskState::unpacked);
  EXPECT_EQ(final()->outcome, Outcome::exact);
  EXPECT_EQ(final()->points.at(0).gift, gift.gift);
}

TEST_F(Restore, OfTheTallyCostsNothingIfItsBackupHasTheWithdrawal) {
  ASSERT_EQ(send(withdrawal_of(gift.id)), Verdict::forbidden);
  back_up();
  restore(DiskState::intact, DiskState::unpacked);
  EXPECT_EQ(send(gift), Verdict::forbidden);
  EXPECT_EQ(send({{2, 2}, 0, 7}), Verdict::counted);
  EXPECT_EQ(final()->outcome, Outcome::exact);
}

TEST_F(Restore, OfOneMemberCostsNoCountWhenTheOthersCrashLater) {
  const std::vector<NodeId> stage = cluster.with_role(Role::stage);
  for (const NodeId id : stage) {
    cluster.back_up(id);
    cluster.crash(id);
    cluster.restart(id, DiskState::unpacked);
    cluster.run_for(2s);
    // It has served.
    cluster.disk(id).unreleased_copy = false;
  }
  const NodeId leader = cluster.stage_leader(battle);
  for (const NodeId id : stage)
    if (id != leader) cluster.crash(id);
  cluster.run_for(1s);
  for (const NodeId id : stage)
    if (id != leader) cluster.restart(id);
  EXPECT_EQ(final()->voter_count, (VoterCount{1, 0, 0}));
}

}  // namespace
}  // namespace duelcast::test
