// Snapshots, trimming, flow control and disk trouble.
#include "base/hash.h"
#include "log/rig.h"
#include "runtime/log/inspect.h"
#include "runtime/log/messages.h"
#include "runtime/log/records.h"
#include "runtime/log/recovery.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr size_t kMiB = 1U << 20U;

void fill(Rig& rig, size_t entries, size_t bytes) {
  for (size_t i = 0; i < entries; ++i) ASSERT_TRUE(rig.commit(std::string(bytes, 'x')));
}

TEST(Snapshots, DiskAndMemoryLevelOffEvenBesideANearlyIdleLog) {
  Rig rig({.logs = 2, .snapshot_bytes = 64 * 1024});
  for (int round = 0; round < 40; ++round) {
    ASSERT_TRUE(rig.commit("rare", 1));
    fill(rig, 25, 4000);
  }
  for (const NodeId id : rig.members) {
    EXPECT_GT(rig.metric(id, "log_written_bytes_total"), 4'000'000);
    EXPECT_LT(rig.disks[id].bytes(), 600'000U);
    EXPECT_LT(rig.metric(id, "log_memory_bytes"), 150'000);
  }
  for (const NodeId id : rig.members) rig.restart(id);
  EXPECT_TRUE(rig.converges());
}

TEST(Snapshots, ALargeStateIsSavedOnlyAfterTheLogHasOutgrownIt) {
  Rig rig({.members = 1, .snapshot_bytes = 4096});
  rig.recorder(rig.leader()).ballast = Bytes(std::string(kMiB, 'b'));
  fill(rig, 100, 100'000);
  rig.sim.run_for(1s);
  EXPECT_EQ(rig.metric(rig.leader(), "log_snapshots_saved_total"), 4);
}

TEST(Snapshots, ALateFollowerGetsOneInBoundedPartsWhileTheLogMovesOn) {
  Rig rig;
  const NodeId leader = rig.leader();
  const NodeId late = rig.by_role().back();
  const Bytes ballast(std::string(40 * kMiB + 7, 'b'));
  rig.recorder(leader).ballast = ballast;
  rig.sim.crash(late);
  fill(rig, 100, 100'000);

  size_t largest = 0;
  rig.sim.tap = [&](NodeId, NodeId, const Bytes& message) { largest = std::max(largest, message.size()); };
  rig.sim.latency = [&](NodeId from, NodeId) { return from == late ? 100ms : 1ms; };
  rig.start(late);
  fill(rig, 200, 100'000);
  ASSERT_TRUE(rig.converges());
  EXPECT_TRUE(rig.recorder(late).ballast == ballast);
  EXPECT_EQ(rig.metric(leader, "log_snapshots_sent_total"), 1);
  EXPECT_LT(largest, 1.2 * kMiB);
}

TEST(Snapshots, AMemberLeadsNothingWhileItRestoresALargeOne) {
  Rig rig({.logs = 3});
  const NodeId leader = rig.leader(0);
  const NodeId late = rig.leader(1);
  rig.recorder(leader).ballast = Bytes(std::string(80 * kMiB, 'b'));
  rig.sim.crash(late);
  fill(rig, 100, 100'000);

  // The transfer outlasts the time after which a member that has returned gets its logs back.
  // One that is much further away would get none at all.
  rig.sim.latency = [&](NodeId from, NodeId) { return from == late ? 50ms : 1ms; };
  rig.sim.work_time = [&](NodeId id, Workers kind) { return id == late && kind == Workers::bulk ? 3s : 1ms; };
  rig.start(late);
  ASSERT_TRUE(rig.sim.run_until([&] { return !rig.recorder(late).ballast.empty(); }));
  EXPECT_EQ(rig.metric(late, "log_leading"), 0);
  EXPECT_TRUE(rig.sim.run_until([&] { return rig.leader(1) == late; }));
}

// A member this far away is given logs only by leaders that cannot keep them.
TEST(Snapshots, AFarMemberLeadsNothingWhileItRestoresALargeOneThoughNoOtherIsFit) {
  Rig rig({.logs = 3});
  const std::array others{rig.leader(0), rig.leader(2)};
  const NodeId late = rig.leader(1);
  rig.recorder(others[0]).ballast = Bytes(std::string(40 * kMiB, 'b'));
  rig.sim.crash(late);
  fill(rig, 100, 100'000);

  rig.sim.latency = [&](NodeId from, NodeId) { return from == late ? 100ms : 1ms; };
  Time transferred = kNever;
  rig.sim.work_time = [&](NodeId id, Workers kind) {
    if (id != late || kind != Workers::bulk) return 1ms;
    transferred = std::min(transferred, rig.sim.now());
    return 3000ms;
  };
  rig.start(late);
  double most_led = 0;
  ASSERT_TRUE(rig.sim.run_until([&] {
    // By then they have heard that it is restoring.
    const bool unfit = rig.sim.now() - 200ms > transferred;
    for (const NodeId id : others) rig.replica(id).set_unfit(unfit ? "it is told so" : "");
    most_led = std::max(most_led, rig.metric(late, "log_leading"));
    return !rig.recorder(late).ballast.empty();
  }));
  EXPECT_EQ(most_led, 0);
  EXPECT_TRUE(rig.sim.run_until([&] { return rig.leader(1) == late; }));
}

TEST(Replication, ProposalsShareASyncAndTheLeaderDoesNotWaitForItsOwn) {
  Rig rig({.logs = 3});
  rig.sim.run_for(100ms);
  const NodeId leader = rig.leader();
  rig.sim.work_time = [&](NodeId id, Workers) { return id == leader ? 200ms : 1ms; };
  const double syncs = rig.metric(leader, "log_syncs_total");
  for (int i = 0; i < 99; ++i) rig.propose(rig.leader(i % 3), std::to_string(i), i % 3);
  EXPECT_TRUE(rig.commit("last", 0, 20ms));
  EXPECT_EQ(rig.replica(leader).backlog(0), 0U);
  rig.sim.run_for(1s);
  EXPECT_LE(rig.metric(leader, "log_syncs_total") - syncs, 2);
}

TEST(Replication, AFollowerWithASlowDiskIsSentOneWindowAndHoldsUpNobody) {
  Rig rig;
  const NodeId slow = rig.by_role().back();
  size_t sent = 0;
  rig.sim.work_time = [&](NodeId id, Workers) { return id == slow ? 2s : 1ms; };
  rig.sim.tap = [&](NodeId, NodeId to, const Bytes& message) { sent += to == slow ? message.size() : 0; };
  fill(rig, 200, 100'000);
  EXPECT_LT(sent, 10 * kMiB);
  EXPECT_TRUE(rig.converges(30s));
}

TEST(Replication, AnEntryOfAnEarlierTermIsNotCommittedByCopiesAlone) {
  Rig rig;
  const std::vector<NodeId> members = rig.by_role();
  rig.partition({});
  // So large that the next leader's first entry travels in a message of its own.
  rig.propose(members[0], std::string(2 * kMiB, 'x'));
  rig.sim.run_for(3s);

  bool copied = false;
  bool hold_up = false;
  rig.sim.tap = [&](NodeId from, NodeId, const Bytes& message) {
    hold_up = copied && from == members[0] && type_in(message) == raft::Append::kType;
    copied = copied || message.size() > kMiB;
  };
  rig.sim.latency = [&](NodeId, NodeId) { return hold_up ? 150ms : 1ms; };
  rig.partition({{members[0], members[1]}});
  ASSERT_TRUE(rig.sim.run_until([&] { return rig.disks[members[1]].bytes() > kMiB; }));
  rig.sim.run_for(100ms);
  EXPECT_TRUE(rig.histories[0].commands.empty());
  EXPECT_TRUE(rig.sim.run_until([&] { return rig.histories[0].commands.size() == 1; }));
}

struct Failure {
  int SimDisk::*call;
  int error;
};

class DiskTrouble : public testing::TestWithParam<Failure> {
 protected:
  void fail(NodeId id, bool failing) { rig_.disks[id].*GetParam().call = failing ? GetParam().error : 0; }

  void expect_all_to_survive_a_power_loss() {
    ASSERT_TRUE(rig_.converges());
    rig_.sim.run_for(500ms);
    for (const NodeId id : rig_.members) rig_.lose_power(id);
    for (const NodeId id : rig_.members) rig_.start(id);
    EXPECT_TRUE(rig_.converges());
    for (const NodeId id : rig_.members) EXPECT_EQ(rig_.metric(id, "log_damaged_files_total"), 0);
  }

  Rig rig_;
  const std::vector<NodeId> members_ = rig_.by_role();
};

TEST_P(DiskTrouble, OnTheLeaderPassesTheLeadOnAndIsRepaired) {
  fail(members_[0], true);
  rig_.propose(members_[0], "meets the error");
  rig_.sim.run_for(500ms);
  EXPECT_NE(rig_.leader(), members_[0]);
  EXPECT_TRUE(rig_.commit("meanwhile"));
  EXPECT_THAT(rig_.replica(members_[0]).waiting_for(), HasSubstr(std::strerror(GetParam().error)));
  fail(members_[0], false);
  expect_all_to_survive_a_power_loss();
}

TEST_P(DiskTrouble, OnAMajorityCommitsNothingUntilItEnds) {
  fail(members_[1], true);
  fail(members_[2], true);
  EXPECT_FALSE(rig_.commit("on one disk only"));
  EXPECT_TRUE(rig_.histories[0].commands.empty());
  EXPECT_THAT(rig_.replica(members_[0]).waiting_for(), HasSubstr("has a failing disk"));
  fail(members_[1], false);
  EXPECT_TRUE(rig_.commit("on two again"));
  fail(members_[2], false);
  expect_all_to_survive_a_power_loss();
}

INSTANTIATE_TEST_SUITE_P(Errors, DiskTrouble,
                         testing::Values(Failure{&SimDisk::append_error, ENOSPC},
                                         Failure{&SimDisk::append_error, EIO},
                                         Failure{&SimDisk::sync_error, ENOSPC},
                                         Failure{&SimDisk::sync_error, EIO}),
                         [](const auto& info) {
                           return std::string(info.param.call == &SimDisk::sync_error ? "Sync" : "Write") +
                                  (info.param.error == EIO ? "Fails" : "FindsNoSpace");
                         });

TEST(Damage, AFlippedBitInTheLogOrASnapshotIsReportedAndRepaired) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Rig rig({.seed = seed, .snapshot_bytes = 4096});
    fill(rig, 70, 100);
    const NodeId damaged = rig.members[seed % 3];
    rig.sim.crash(damaged);
    ASSERT_TRUE(rig.disks[damaged].flip_bit(rig.sim.rng(), seed % 2 == 0 ? "wal-" : "snapshot-"));
    // The last mark is never synced, so a flip there looks like a torn write. It costs no entry.
    const std::string text = describe_logs(rig.disks[damaged]);
    const bool in_last_mark = text.find("torn write") != std::string::npos;
    EXPECT_THAT(text, HasSubstr(in_last_mark ? "up to index 71" : "is damaged"));
    rig.start(damaged);
    EXPECT_EQ(rig.metric(damaged, "log_damaged_files_total"), in_last_mark ? 0 : 1);
    ASSERT_TRUE(rig.converges());
    EXPECT_EQ(rig.recorder(damaged).count(), 70U);
  }
}

TEST(Damage, ATornTailIsDroppedAndLaterEntriesAreStillFound) {
  Rig rig({.members = 1});
  const NodeId only = rig.leader();
  ASSERT_TRUE(rig.commit("before"));
  rig.disks[only].append(rig.disks[only].list().back(),
                         std::array{Bytes("half of a record that was never synced")});
  rig.restart(only);
  ASSERT_TRUE(rig.commit("after"));
  rig.restart(only);
  EXPECT_TRUE(rig.converges());
}

TEST(Damage, EntriesThatAKilledProcessNeverSyncedSurviveAFailedSyncOfItsSuccessor) {
  Rig rig({.members = 1});
  const NodeId only = rig.leader();
  SimDisk& disk = rig.disks[only];
  const uint64_t term = rig.replica(only).status()[0].term;
  rig.sim.crash(only);
  const raft::Record unsynced{raft::EntryHead{.previous = {term, 1}, .term = term}, Bytes("unsynced")};
  disk.append(disk.list().back(), raft::frame({&unsynced, 1}));
  disk.sync_error = EIO;
  rig.start(only);
  rig.sim.run_for(1s);
  disk.sync_error = 0;
  ASSERT_TRUE(rig.commit("after"));
  ASSERT_TRUE(rig.recorder(only).has("unsynced"));
  rig.restart(only);
  EXPECT_TRUE(rig.converges());
}

TEST(Formats, AFolderOfAnotherVersionOrShapeIsRefusedWithTheReason) {
  Rig rig({.members = 1});
  const NodeId only = rig.leader();
  const Rig wider({.members = 1, .logs = 2});
  EXPECT_THAT([&] { rig.restart_with(only, wider.disks.at(only)); },
              ThrowsMessage<Refusal>(HasSubstr("with 2 logs")));

  const std::string head = wire::encode(uint8_t{0}, uint16_t{raft::kStorageVersion + 1});
  const auto checksum = std::bit_cast<std::array<uint32_t, 2>>(hash64("", hash64(head)));
  SimDisk future;
  future.append("wal-000000000001",
                std::array{Bytes(wire::encode(checksum, uint32_t{3}, uint32_t{0}) + head)});
  EXPECT_THAT([&] { rig.restart_with(only, future); },
              ThrowsMessage<Refusal>(HasSubstr("storage version " + std::to_string(kFormat + 1))));
}

TEST(Formats, EarlierReleasesRefuseTheFolder) {
  constexpr uint16_t kLatestTheyRead = 4;
  Rig rig({.members = 1});
  ASSERT_TRUE(rig.commit("first"));
  EXPECT_GT(raft::recover(rig.disks[rig.leader()]).head.version, kLatestTheyRead);
}

TEST(Formats, InspectingListsTheEntries) {
  Rig rig({.members = 1});
  ASSERT_TRUE(rig.commit("seven b"));
  const std::string text = describe_logs(rig.disks[rig.leader()], true);
  const std::string term = "term " + std::to_string(rig.replica(rig.leader()).status()[0].term);
  EXPECT_THAT(text, HasSubstr("log 0: " + term + ", no snapshot, then 2 entries up to index 2 of " + term));
  EXPECT_THAT(text, HasSubstr("2 " + term + ": command of 7 bytes"));
}

}  // namespace
}  // namespace duelcast::test
