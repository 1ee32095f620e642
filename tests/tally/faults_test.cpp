#include <cerrno>

#include "vote_rig.h"

namespace duelcast::test {
namespace {

const Shape kSnapshotsOften{.logs = 1, .settings = {.log_snapshot_bytes = 200'000}};

bool has_snapshot(SimDisk& disk) {
  return std::ranges::any_of(disk.list(),
                             [](const std::string& name) { return name.starts_with("snapshot-"); });
}

void vote_until_snapshots(VoteRig& rig, std::span<const NodeId> members) {
  rig.keep_voting(200);
  const auto saved = [&](NodeId id) { return has_snapshot(rig.disks[id]); };
  for (int round = 0; round < 600 && !std::ranges::all_of(members, saved); ++round) rig.sim.run_for(100ms);
  ASSERT_TRUE(std::ranges::all_of(members, saved));
}

void expect_all_hold_every_id(VoteRig& rig) {
  rig.sim.run_for(1s);
  for (const NodeId id : rig.members()) EXPECT_EQ(rig.metric(id, "tally_vote_ids"), rig.acknowledged);
}

void await_settled(VoteRig& rig) {
  ASSERT_TRUE(rig.sim.run_until([&] { return settled(rig.sim, VoteRig::kCell); }, 30s));
}

TEST(Snapshots, WaitWhileTheyWouldBeAsLargeAsTheLog) {
  VoteRig rig(kSnapshotsOften);
  rig.keep_voting(200);
  rig.sim.run_for(3s);
  EXPECT_GT(rig.acknowledged * sizeof(VoteId), 4 * kSnapshotsOften.settings.log_snapshot_bytes);
  EXPECT_FALSE(has_snapshot(rig.disks[rig.lane_leader()]));
  rig.expect_exact_final();
  rig.expire();
  EXPECT_TRUE(rig.sim.run_until([&] { return has_snapshot(rig.disks[rig.lane_leader()]); }, 1s));
}

TEST(Faults, ALateRetryCountsOnceForTheFirstChoice) {
  VoteRig rig(kSnapshotsOften);
  const VoteAnswer first_choice{Verdict::already_counted, 1};
  EXPECT_EQ(rig.vote(1, 1), (VoteAnswer{Verdict::counted, 1}));
  vote_until_snapshots(rig, rig.members());
  rig.stop_voting();
  for (const NodeId id : rig.members()) rig.sim.crash(id);
  for (const NodeId id : rig.members()) rig.start_tally(id);
  await_settled(rig);
  ASSERT_TRUE(rig.sim.run_until([&] { return rig.unanswered == 0; }));

  EXPECT_EQ(rig.vote(1, 1), first_choice);
  EXPECT_EQ(rig.vote(1, 0, 1), first_choice);
  EXPECT_EQ(rig.final_points(), rig.acknowledged + 1);
  EXPECT_EQ(rig.vote(1, 0, 1), first_choice);
  EXPECT_EQ(rig.vote(2, 0).verdict, Verdict::closed);
}

TEST(Faults, AVoteTakenByALeaderThatIsThenCutOffAgreesWithTheFinal) {
  std::set<Verdict> verdicts;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    VoteRig rig({.logs = 1}, seed);
    const NodeId leader = rig.lane_leader();
    for (const NodeId id : rig.members()) rig.sim.block(leader, id, true);
    const auto first = rig.cast(std::array{Vote{{1, 0}, 0}});
    const auto second = rig.cast(std::array{Vote{{1, 0}, 0}}, 1);
    rig.sim.run_for(100ms);
    EXPECT_TRUE(first->empty() && second->empty());
    rig.sim.after(rig.sim.between(0ms, 600ms), [&] { rig.close(); });
    rig.sim.run_for(2s);
    for (const NodeId id : rig.members()) rig.sim.block(leader, id, false);
    await_settled(rig);

    const VoteAnswer last = rig.vote(1, 0);
    verdicts.insert(last.verdict);
    EXPECT_EQ(rig.final_points(), last.saved() ? 1 : 0);
    for (const VoteAnswer answer : {first->at(0), second->at(0)}) {
      EXPECT_TRUE(answer.verdict == Verdict::retry || answer.saved() == last.saved());
    }
  }
  EXPECT_THAT(verdicts, testing::ElementsAre(Verdict::already_counted, Verdict::closed));
}

TEST(Faults, PowerFailsEverywhere) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    VoteRig rig({}, seed);
    rig.keep_voting(50);
    rig.sim.run_for(rig.sim.between(100ms, 300ms));
    for (const NodeId id : rig.members()) {
      rig.sim.crash(id, true);
      rig.disks[id].lose_power(rig.sim.rng());
    }
    rig.sim.run_for(1s);
    for (const NodeId id : rig.members()) rig.start_tally(id);
    rig.expect_exact_final();
  }
}

struct DiskFault {
  int SimDisk::*call;
  int error;
};
constexpr std::array kDiskFaults = {
    DiskFault{&SimDisk::append_error, ENOSPC}, DiskFault{&SimDisk::append_error, EIO},
    DiskFault{&SimDisk::sync_error, ENOSPC}, DiskFault{&SimDisk::sync_error, EIO}};

TEST(Faults, VotingGoesOnPastOneFailingDiskWhichThenRepairsItself) {
  for (const auto [call, error] : kDiskFaults) {
    VoteRig rig;
    rig.keep_voting(10);
    rig.sim.run_for(200ms);
    SimDisk& disk = rig.disks[rig.lane_leader()];
    disk.*call = error;
    rig.sim.run_for(2s);
    EXPECT_LT(rig.unanswered, 50);
    disk.*call = 0;
    await_settled(rig);
    rig.expect_exact_final();
    expect_all_hold_every_id(rig);
  }
}

TEST(Faults, AMajorityOfFailingDisksAnswersNothingAndLosesNothing) {
  for (const auto [call, error] : kDiskFaults) {
    VoteRig rig;
    rig.keep_voting(10);
    rig.sim.run_for(200ms);
    const uint64_t sent_before = rig.sent;
    for (const NodeId id : rig.members().first(2)) rig.disks[id].*call = error;
    rig.sim.run_for(3s);
    EXPECT_LE(rig.acknowledged, sent_before);
    EXPECT_LE(rig.bar(), sent_before);
    EXPECT_FALSE(rig.all_fresh());
    for (const NodeId id : rig.members()) rig.disks[id].*call = 0;
    await_settled(rig);
    rig.expect_exact_final();
  }
}

TEST(Faults, AReplicaWithAFlippedBitRepairsItself) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    VoteRig rig({}, seed);
    rig.keep_voting(10);
    rig.sim.run_for(1s);
    const NodeId damaged = rig.lane_leader();
    rig.sim.crash(damaged);
    ASSERT_TRUE(rig.disks[damaged].flip_bit(rig.sim.rng(), "wal-"));
    rig.start_tally(damaged);
    await_settled(rig);
    rig.expect_exact_final();
    expect_all_hold_every_id(rig);
  }
}

TEST(Faults, WithNoMajorityTheBarFreezesAndIsCurrentSoonAfterTheHeal) {
  VoteRig rig({.cell_size = 5});
  rig.keep_voting(10);
  rig.sim.run_for(500ms);
  const uint64_t sent_before = rig.sent;
  for (const NodeId id : rig.members().first(3)) rig.sim.isolate(id, true);
  rig.sim.run_for(10s);
  EXPECT_LE(rig.bar(), sent_before);
  EXPECT_LE(rig.acknowledged, rig.bar());
  EXPECT_FALSE(rig.all_fresh());

  const uint64_t sent_by_heal = rig.sent;
  for (const NodeId id : rig.members()) rig.sim.isolate(id, false);
  rig.sim.run_for(3s);
  EXPECT_TRUE(rig.all_fresh());
  EXPECT_GE(rig.bar(), sent_by_heal);
  rig.expect_exact_final();
}

TEST(Faults, AStaleLeaderThatWakesAfterTheCloseCountsNothing) {
  VoteRig rig({.logs = 1});
  rig.keep_voting(10);
  rig.sim.run_for(500ms);
  const NodeId stale = rig.lane_leader();
  rig.sim.pause(stale, true);
  rig.sim.run_for(100ms);
  const uint64_t points = rig.final_points();
  rig.sim.pause(stale, false);
  rig.sim.run_for(1s);
  rig.expect_exact_final();
  EXPECT_EQ(rig.acknowledged, points);
  expect_all_hold_every_id(rig);
}

TEST(Faults, AnEmptyFollowerCatchesUpFromASnapshotUnderLoad) {
  VoteRig rig(kSnapshotsOften);
  vote_until_snapshots(rig, rig.members());
  rig.sim.run_for(200ms);
  const NodeId late = rig.members()[rig.members()[0] == rig.lane_leader() ? 1 : 0];
  rig.sim.crash(late);
  rig.disks[late].wipe();
  rig.start_tally(late);
  await_settled(rig);
  EXPECT_TRUE(has_snapshot(rig.disks[late]));
  rig.sim.crash(rig.lane_leader());
  rig.expect_exact_final();
  rig.sim.run_for(1s);
  EXPECT_EQ(rig.metric(late, "tally_vote_ids"), rig.acknowledged);
}

TEST(Faults, RandomCutsAndPausesOfEveryRoleLeaveTheFinalExact) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    // With so many relays, votes also pass hubs.
    const size_t relays = seed < 10 ? 2 : 41;
    VoteRig rig({.edges = 16, .relays = relays, .tally_cells = 2, .settings = {.log_snapshot_bytes = 5000}},
                seed);
    Sim& sim = rig.sim;
    const auto any_node = [&] {
      const auto nodes = sim.fleet().with_role(
          std::array{Role::tally, Role::tally, Role::relay, Role::stage}[sim.rng()() % 4]);
      return nodes[sim.rng()() % nodes.size()];
    };
    rig.keep_voting(5);
    for (int fault = 0; fault < 10; ++fault) {
      const auto harm = fault % 2 == 0 ? &Sim::isolate : &Sim::pause;
      const NodeId victim = any_node();
      (sim.*harm)(victim, true);
      sim.after(sim.between(50ms, 2s), [&sim, harm, victim] { (sim.*harm)(victim, false); });
      sim.break_session(any_node(), nth(Role::edge, sim.rng()() % 16));
      sim.run_for(sim.between(0ms, 600ms));
    }
    // The faults may have left no moment in which a vote could count.
    ASSERT_TRUE(sim.run_until([&] { return rig.bar() > 0; }, 3s));
    rig.expect_exact_final();
  }
}

}  // namespace
}  // namespace duelcast::test
