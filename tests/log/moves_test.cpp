// Folders from before most of a cell got new addresses.
#include "log/rig.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

class Moves : public testing::Test {
 protected:
  Moves() {
    EXPECT_TRUE(rig_.commit("first"));
    EXPECT_TRUE(rig_.converges());
    for (const NodeId id : rig_.members) {
      copies_[id] = rig_.disks[id];
      copies_[id].unreleased_copy = true;
    }
  }

  void move_one_by_one() {
    for (const NodeId id : rig_.members) {
      rig_.replace(id);
      ASSERT_TRUE(rig_.converges());
    }
    ASSERT_TRUE(rig_.commit("after the move") || rig_.commit("after the move"));
    ASSERT_TRUE(rig_.converges());
  }

  Rig rig_;
  const NodeId a_ = rig_.members[0];
  const NodeId b_ = rig_.members[1];
  const NodeId c_ = rig_.members[2];
  std::map<NodeId, SimDisk> copies_;
};

TEST_F(Moves, AnEarlierBackupFollowsTheLeaderAndThenVotes) {
  move_one_by_one();
  rig_.restart_with(a_, copies_[a_]);
  ASSERT_TRUE(rig_.converges());
  EXPECT_TRUE(rig_.recorder(a_).has("after the move"));
  rig_.sim.crash(b_);
  rig_.sim.run_for(2s);
  EXPECT_TRUE(rig_.commit("with its vote"));
}

TEST_F(Moves, CopiesElectNobodyUntilEachIsReleased) {
  for (const NodeId id : rig_.members) rig_.sim.crash(id);
  for (const NodeId id : {a_, b_}) rig_.replace(id);
  copies_[c_].unreleased_copy = false;
  for (const NodeId id : rig_.members) rig_.restart_with(id, copies_[id]);
  for (const NodeId id : {a_, b_}) {
    EXPECT_TRUE(rig_.stays_leaderless());
    EXPECT_THAT(rig_.replica(id).waiting_for(), testing::HasSubstr("is a copy that was not released"));
    copies_[id].unreleased_copy = false;
    rig_.restart_with(id, copies_[id]);
  }
  ASSERT_TRUE(rig_.converges());
  EXPECT_TRUE(rig_.recorder(a_).has("first"));
}

TEST_F(Moves, ACellThatRestartsWholeGoesOnWithAnEarlierBackup) {
  move_one_by_one();
  for (const NodeId id : rig_.members) rig_.sim.crash(id);
  rig_.restart_with(a_, copies_[a_]);
  for (const NodeId id : {b_, c_}) rig_.restart(id);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(rig_.converges()), "converges");

  rig_.restart_with(a_, SimDisk());
  ASSERT_TRUE(rig_.converges());
  EXPECT_TRUE(rig_.recorder(a_).has("after the move"));
}

// The log is far longer than what is sent at once, and its first part ends before the move.
TEST_F(Moves, ADiskThatBeganEmptyIsNoCopyHalfwayThroughTheLog) {
  for (int entry = 0; entry < 40; ++entry)
    ASSERT_TRUE(rig_.commit(std::to_string(entry) + std::string(50'000, 'x')));
  move_one_by_one();
  SimDisk empty;
  empty.unreleased_copy = true;
  rig_.restart_with(a_, empty);
  ASSERT_TRUE(rig_.sim.run_until([&] { return rig_.disks[a_].written > 200'000; }, 5s));
  ASSERT_FALSE(rig_.voter(a_));
  for (const NodeId id : rig_.members) rig_.sim.crash(id);
  for (const NodeId id : rig_.members) rig_.restart(id);
  ASSERT_TRUE(rig_.converges());
  EXPECT_TRUE(rig_.recorder(a_).has("after the move"));
}

}  // namespace
}  // namespace duelcast::test
