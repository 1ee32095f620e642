// Disks that take long, or for ever, and report no error.
#include "log/rig.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

class SlowDisk : public testing::Test {
 protected:
  SlowDisk() {
    rig_.sim.work_time = [this](NodeId id, Workers /*workers*/) {
      return std::max<Duration>(syncs_[id], 1ms);
    };
  }

  // Keeps the log busy, and gives the handovers meanwhile.
  double handovers_in(Duration span) {
    const auto so_far = [this] {
      double sum = 0;
      for (const NodeId id : rig_.members) sum += rig_.metric(id, "log_handovers_total");
      return sum;
    };
    const double before = so_far();
    for (const Time end = rig_.sim.now() + span; rig_.sim.now() < end; rig_.sim.run_for(50ms)) {
      for (const NodeId id : rig_.members) rig_.propose(id, "load");
    }
    return so_far() - before;
  }
  void pause_once(NodeId id) {
    rig_.sim.pause(id, true);
    rig_.sim.run_for(1s);
    rig_.sim.pause(id, false);
  }

  Rig rig_;
  const NodeId preferred_ = rig_.leader();
  std::map<NodeId, Duration> syncs_;
};

TEST_F(SlowDisk, ALeaderWhoseDiskHangsHandsOverOnceAndSaysSoUntilItIsQuickAgain) {
  syncs_[preferred_] = 40s;
  EXPECT_EQ(handovers_in(30s), 1);
  EXPECT_NE(rig_.leader(), preferred_);
  EXPECT_EQ(rig_.metric(preferred_, "log_disk_failing"), 1);
  EXPECT_THAT(rig_.replica(preferred_).waiting_for(), HasSubstr("the disk"));
  syncs_.clear();
  rig_.sim.run_for(20s);
  EXPECT_EQ(rig_.leader(), preferred_);
  EXPECT_EQ(rig_.replica(preferred_).waiting_for(), "");
}

TEST_F(SlowDisk, AMemberWhoseDiskHangsIsNotHandedALogAgainAndAgain) {
  syncs_[preferred_] = 1h;
  pause_once(preferred_);
  EXPECT_LE(handovers_in(60s), 1);
}

TEST_F(SlowDisk, AMemberThatIsTooSlowToTakeOverCountsAsFlapping) {
  syncs_[preferred_] = 900ms;
  pause_once(preferred_);
  EXPECT_LE(handovers_in(60s), 2);
}

TEST_F(SlowDisk, ACellWhoseDisksAreAllSlowKeepsItsLeaderAndCommits) {
  for (const NodeId id : rig_.members) syncs_[id] = 2500ms;
  EXPECT_EQ(handovers_in(60s), 0);
  EXPECT_TRUE(rig_.commit("late", 0, 6s));
}

TEST_F(SlowDisk, AnUnfitMemberLeadsOnlyWhileNoOtherIsFit) {
  for (const NodeId id : rig_.members) rig_.replica(id).set_unfit(id == preferred_ ? "" : "its store");
  rig_.sim.run_for(1s);
  rig_.replica(preferred_).set_unfit("its store");
  EXPECT_EQ(handovers_in(5s), 0);
  EXPECT_EQ(rig_.replica(preferred_).waiting_for(), "its store");
  const NodeId other = rig_.by_role()[1];
  rig_.replica(other).set_unfit("");
  EXPECT_EQ(handovers_in(5s), 1);
  EXPECT_EQ(rig_.leader(), other);
}

}  // namespace
}  // namespace duelcast::test
