// Times here are simulated, so they check the protocol's timers and not the machine's speed.
#include <ranges>

#include "log/rig.h"

namespace duelcast::test {
namespace {

using testing::Each;
using testing::Eq;

std::vector<double> logs_led(Rig& rig) {
  std::vector<double> counts;
  for (const NodeId id : rig.members) {
    if (rig.sim.running(id)) counts.push_back(rig.metric(id, "log_leading"));
  }
  return counts;
}

// Keeps proposing to every log, and returns the longest time that any went without a commit.
Duration longest_stall(Rig& rig, Duration span) {
  std::vector<std::pair<size_t, Time>> last(rig.options.logs, {0, rig.sim.now()});
  Duration longest = 0s;
  for (const Time end = rig.sim.now() + span; rig.sim.now() < end; rig.sim.run_for(2ms)) {
    for (LogNumber log = 0; log < rig.options.logs; ++log) {
      for (const NodeId id : rig.members) rig.propose(id, "load", log);
      auto& [count, when] = last[log];
      longest = std::max(longest, rig.sim.now() - when);
      if (std::exchange(count, rig.histories[log].commands.size()) != count) when = rig.sim.now();
    }
  }
  return longest;
}

class Leadership : public testing::TestWithParam<size_t> {
 protected:
  Rig rig_{{.members = GetParam(), .logs = static_cast<LogNumber>(GetParam() * (GetParam() - 1))}};
  const NodeId first_ = rig_.members[0];
  const double share_ = static_cast<double>(GetParam() - 1);
};

TEST_P(Leadership, ACrashedLeadersLogsAreSharedOutAtOnceAndReturnWithoutAStall) {
  EXPECT_THAT(logs_led(rig_), Each(Eq(share_)));
  rig_.sim.crash(first_);
  EXPECT_LT(longest_stall(rig_, 1s), 50ms);
  EXPECT_THAT(logs_led(rig_), Each(Eq(share_ + 1)));

  rig_.start(first_);
  EXPECT_LT(longest_stall(rig_, 6s), 30ms);
  EXPECT_THAT(logs_led(rig_), Each(Eq(share_)));
}

TEST_P(Leadership, AMemberThatFlapsGetsNoLogsBackUntilItHasBeenSteadyForAMinute) {
  for (const bool dies : {false, true}) {
    for (int flap = 0; flap < 5; ++flap) {
      dies ? rig_.sim.crash(first_) : rig_.sim.pause(first_, true);
      rig_.sim.run_for(700ms);
      dies ? rig_.start(first_) : rig_.sim.pause(first_, false);
      rig_.sim.run_for(3300ms);
      if (flap == 0) continue;
      EXPECT_EQ(rig_.metric(first_, "log_leading"), 0) << dies << flap;
    }
    rig_.sim.run_for(61s);
    EXPECT_THAT(logs_led(rig_), Each(Eq(share_)));
  }
}

TEST_P(Leadership, AMemberThatFlapsIsTheLastChoiceOfOneThatDrains) {
  for (int flap = 0; flap < 2; ++flap) {
    rig_.sim.isolate(first_, true);
    rig_.sim.run_for(700ms);
    rig_.sim.isolate(first_, false);
    rig_.sim.run_for(3300ms);
  }
  for (const NodeId id : rig_.members | std::views::drop(1)) {
    EXPECT_EQ(rig_.metric(first_, "log_leading"), 0);
    rig_.replica(id).on_drain();
    EXPECT_LT(longest_stall(rig_, 300ms), 30ms);
  }
  EXPECT_EQ(rig_.metric(first_, "log_leading"), rig_.options.logs);
}

TEST_P(Leadership, ASilentLeaderIsReplacedAfterOneElectionTimeoutAndStepsDown) {
  longest_stall(rig_, 100ms);
  rig_.sim.isolate(first_, true);
  EXPECT_LT(longest_stall(rig_, 400ms), 350ms);
  rig_.sim.run_for(300ms);
  EXPECT_EQ(rig_.metric(first_, "log_leading"), 0);
}

TEST_P(Leadership, APathThatSlowsDownDeposesNobody) {
  longest_stall(rig_, 100ms);
  rig_.sim.network().lag = 200ms;
  EXPECT_FALSE(rig_.sim.run_until([&] { return rig_.metric(first_, "log_leading") == 0; }, 2s));
}

// The last beat's way, the silence, and a round trip each for the pre-vote, the vote, the opening and a
// proposal.
TEST_P(Leadership, AnElectionOnASlowPathTakesOneRound) {
  for (const Duration lag : {50ms, 150ms, 400ms}) {
    for (uint64_t seed = 1; seed <= 10; ++seed) {
      Rig rig({.members = GetParam(), .seed = seed});
      for (; rig.sim.network().lag < lag; rig.sim.run_for(300ms)) rig.sim.network().lag += 50ms;
      rig.sim.run_for(1s + seed * 7ms);
      const Time crashed = rig.sim.now();
      rig.sim.crash(rig.leader(), true);
      ASSERT_TRUE(rig.commit("afterwards", 0, 5s));
      EXPECT_LT(rig.sim.now() - crashed, 500ms + 9 * lag) << seed;
    }
  }
}

TEST_P(Leadership, ADrainingMemberHandsOverEverythingAndTakesNothingBack) {
  rig_.sim.run_for(200ms);
  rig_.replica(first_).on_drain();
  EXPECT_FALSE(rig_.replica(first_).drained());
  EXPECT_LT(longest_stall(rig_, 4s), 30ms);
  EXPECT_TRUE(rig_.replica(first_).drained());
  EXPECT_EQ(rig_.metric(first_, "log_leading"), 0);
}

TEST_P(Leadership, AFollowerThatLosesItsLinksDeposesNobody) {
  const NodeId leader = rig_.leader();
  const NodeId follower = rig_.by_role().back();
  const uint64_t term = rig_.replica(leader).status()[0].term;
  rig_.sim.break_session(follower, leader);
  rig_.sim.run_for(1s);
  rig_.sim.isolate(follower, true);
  rig_.sim.run_for(3s);
  rig_.sim.isolate(follower, false);
  rig_.sim.run_for(1s);
  EXPECT_EQ(rig_.replica(follower).status()[0].leader, leader);
  EXPECT_EQ(rig_.replica(follower).status()[0].term, term);
}

TEST_P(Leadership, AnIdleCellSendsOnePulseATickOnEachLinkAndWritesNothing) {
  // Members that reach no edge ask each other about it.
  rig_.sim.start<Leaders>(node_id("edge0"));
  rig_.sim.run_for(1s);
  const size_t stored = rig_.disks[first_].bytes();
  size_t messages = 0;
  rig_.sim.tap = [&](NodeId from, NodeId to, const Bytes&) {
    messages += from == first_ && to == rig_.members[1];
  };
  rig_.sim.run_for(6s);
  EXPECT_EQ(messages, 100U);
  EXPECT_EQ(rig_.disks[first_].bytes(), stored);
}

TEST_P(Leadership, ElectionsSucceedOnDisksThatTakeHalfASecondToSync) {
  rig_.sim.work_time = [this](NodeId, Workers) { return rig_.sim.between(400ms, 500ms); };
  rig_.sim.crash(first_);
  EXPECT_TRUE(rig_.converges());
}

TEST_P(Leadership, AWatcherHearsOfEachNewLeaderWithoutAsking) {
  auto& leaders = rig_.sim.start<Leaders>(rig_.edge);
  const LogId log = rig_.replica(first_).id(0);
  NodeId told = leaders.leader(log);
  leaders.listen([&](CellNumber) { told = leaders.leader(log); });
  const auto knows_leader = [&] { return told != NodeId::none && told == rig_.leader(); };
  ASSERT_TRUE(rig_.sim.run_until(knows_leader, 10ms));
  EXPECT_EQ(leaders.epoch(log.cell), log.epoch);

  const NodeId preferred = told;
  rig_.sim.crash(preferred);
  ASSERT_TRUE(rig_.sim.run_until(knows_leader, 50ms));
  rig_.start(preferred);
  EXPECT_TRUE(rig_.sim.run_until([&] { return told == preferred; }));
  EXPECT_EQ(leaders.leader({log.epoch, 999, 0}), NodeId::none);
}

INSTANTIATE_TEST_SUITE_P(Cells, Leadership, testing::Values(3, 5), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
