// More damage than the guarantees allow for. The cell mends it or waits, and never goes on without an entry.
#include "log/rig.h"
#include "runtime/log/inspect.h"
#include "runtime/log/recovery.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

std::string entry(int number) { return "entry " + std::to_string(100 + number); }

class Damaged : public testing::Test {
 protected:
  void fill(const RigOptions& options = {}) {
    rig_.emplace(options);
    for (int i = 0; i < 30; ++i) {
      ASSERT_TRUE(rig_->commit(entry(i)));
      rig_->sim.run_for(10ms);
    }
    rig_->sim.run_for(200ms);
    for (const NodeId id : rig_->members) rig_->sim.crash(id);
  }

  SimDisk& disk(size_t member) { return rig_->disks[rig_->members[member]]; }

  void change(size_t member, const std::string& name, const std::function<void(std::string&)>& edit) {
    std::string bytes(disk(member).read(name).view());
    edit(bytes);
    disk(member).remove(name);
    disk(member).append(name, std::array{Bytes(bytes)});
    disk(member).sync(name);
  }
  void spoil_entry(size_t member, int number) {
    change(member, raft::wal_name(1), [&](std::string& bytes) { bytes.at(bytes.find(entry(number))) ^= 1; });
  }

  void restart_all() {
    for (const NodeId id : rig_->members) rig_->restart(id);
  }
  void expect_whole() {
    restart_all();
    ASSERT_TRUE(rig_->converges());
    for (const NodeId id : rig_->members) EXPECT_EQ(rig_->recorder(id).count(), 30U);
  }
  // A restart must not make them forget why.
  void expect_wait() {
    for (int round = 0; round < 2; ++round) {
      restart_all();
      EXPECT_TRUE(rig_->stays_leaderless(2s));
    }
    std::string waits;
    for (const NodeId id : rig_->members) waits += rig_->replica(id).waiting_for();
    EXPECT_THAT(waits, HasSubstr("most members' disks have lost entries"));
  }

  std::optional<Rig> rig_;
};

TEST_F(Damaged, MembersThatEachLostAnotherEntryFillEachOthersGaps) {
  fill();
  for (size_t member = 0; member < 3; ++member) {
    spoil_entry(member, 5 + member);
    spoil_entry(member, 29 - member);
  }
  expect_whole();
  expect_whole();
}

TEST_F(Damaged, ADamagedHeadOnEveryMemberIsNotTakenForAnEmptyDisk) {
  fill();
  for (size_t member = 0; member < 3; ++member)
    change(member, raft::wal_name(1), [](std::string& bytes) { bytes[20] ^= 1; });
  expect_whole();
}

TEST_F(Damaged, TheLastEntryLostEverywhereMakesTheCellWait) {
  fill();
  for (size_t member = 0; member < 3; ++member) spoil_entry(member, 29);
  expect_wait();
}

TEST_F(Damaged, ABadSectorAtTheEndIsNotTakenForATornWrite) {
  fill();
  const auto spoil_end = [](std::string& bytes) { bytes = bytes.substr(0, bytes.size() / 2) + kBadPage; };
  change(0, raft::wal_name(1), spoil_end);
  expect_whole();
  rig_->sim.run_for(200ms);
  for (size_t member = 0; member < 3; ++member) {
    rig_->sim.crash(rig_->members[member]);
    change(member, disk(member).list().back(), spoil_end);
  }
  expect_wait();
}

TEST_F(Damaged, EndsThatAreCutOffZeroedOrGoneWithTheirMarksMakeItWait) {
  fill();
  const std::string name = raft::wal_name(1);
  change(0, name, [](std::string& bytes) { bytes.resize(bytes.find(entry(28)) + entry(28).size()); });
  change(1, name, [](std::string& bytes) { std::fill(bytes.begin() + bytes.size() / 2, bytes.end(), '\0'); });
  disk(2).remove(name);
  expect_wait();
}

TEST_F(Damaged, ANewestFileThatIsGoneIsALossThatTheOperatorCanAccept) {
  fill({.members = 1});
  expect_whole();
  ASSERT_TRUE(rig_->commit("in the second file"));
  rig_->sim.crash(rig_->members[0]);
  disk(0).remove(raft::wal_name(2));
  expect_wait();
  rig_->sim.crash(rig_->members[0]);
  EXPECT_EQ(raft::accept_loss(disk(0)), 1U);
  rig_->histories[0] = {{rig_->histories[0].commands.begin(), rig_->histories[0].commands.end() - 1}};
  expect_whole();
}

TEST_F(Damaged, TwoDamagedDisksAndAnEmptyOneMakeItWait) {
  fill();
  for (const size_t member : {0, 1}) spoil_entry(member, 12);
  disk(2).wipe();
  expect_wait();
}

TEST_F(Damaged, OneWholeDiskIsEnoughIfItReachesAsFarAsTheOthersDid) {
  fill();
  for (const size_t member : {0, 1}) spoil_entry(member, 12);
  expect_whole();
}

TEST_F(Damaged, SnapshotsThatAreDamagedCutShortOrGoneMakeItWait) {
  fill({.snapshot_bytes = 256});
  const std::string name = raft::snapshot_name(0);
  change(0, name, [](std::string& bytes) { bytes.back() ^= 1; });
  change(1, name, [](std::string& bytes) { bytes.resize(bytes.size() / 2); });
  disk(2).remove(name);
  expect_wait();
}

TEST_F(Damaged, AFileThatCannotBeReadAtAllIsDamageAndNotTheEndOfTheNode) {
  fill();
  disk(0).read_error = EIO;
  expect_whole();
  EXPECT_EQ(rig_->metric(rig_->members[0], "log_damaged_files_total"), 1);

  disk(0).read_error = EACCES;
  EXPECT_THROW(rig_->restart(rig_->members[0]), std::system_error);
}

TEST_F(Damaged, ACellOfOneWaitsUntilItsOperatorAcceptsTheLoss) {
  fill({.members = 1});
  spoil_entry(0, 20);
  expect_wait();
  rig_->sim.crash(rig_->members[0]);
  EXPECT_THAT(describe_logs(disk(0)), HasSubstr("it has lost entries, and once reached index 31"));

  EXPECT_EQ(raft::accept_loss(disk(0)), 1U);
  rig_->histories[0].commands.resize(20);
  restart_all();
  ASSERT_TRUE(rig_->commit("afterwards"));
  restart_all();
  ASSERT_TRUE(rig_->converges());
  EXPECT_EQ(rig_->recorder(rig_->members[0]).count(), 21U);
}

TEST_F(Damaged, RandomFlipsOnEveryMemberNeverShortenTheLog) {
  size_t mended = 0;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    fill({.seed = seed, .snapshot_bytes = seed % 2 == 0 ? 1024U : 1U << 20U});
    for (size_t flip = 0; flip < 6; ++flip) disk(flip % 3).flip_bit(rig_->sim.rng());
    restart_all();
    if (rig_->stays_leaderless(2s)) continue;
    ++mended;
    EXPECT_TRUE(rig_->converges()) << seed;
  }
  EXPECT_GE(mended, 80U);
}

}  // namespace
}  // namespace duelcast::test
