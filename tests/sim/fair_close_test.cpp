// The timed close, as viewers meet it.
#include <fmt/format.h>

#include "sim/contest.h"

namespace duelcast::test {
namespace {

// Begins an outage, and gives what ends it.
using Outage = std::function<std::function<void()>(Contest&)>;

std::function<void()> cut_power(Cluster& cluster, const std::vector<NodeId>& nodes) {
  for (const NodeId id : nodes) cluster.crash(id, Crash::power);
  return [&cluster, nodes] {
    for (const NodeId id : nodes) cluster.restart(id);
  };
}

Outage without_all(Role role) {
  return [role](Contest& contest) { return cut_power(contest.cluster, contest.cluster.with_role(role)); };
}

// The leader is left, and takes a while to notice.
Outage without_followers(Role role) {
  return [role](Contest& contest) {
    std::vector<NodeId> members = contest.cluster.with_role(role);
    std::erase(members, contest.cluster.busiest(role, contest.battle));
    return cut_power(contest.cluster, members);
  };
}

Outage frozen(Role role) {
  return [role](Contest& contest) -> std::function<void()> {
    const auto pause = [role, &cluster = contest.cluster](bool paused) {
      for (const NodeId id : cluster.with_role(role)) cluster.pause(id, paused);
    };
    pause(true);
    return [pause] { pause(false); };
  };
}

// The members keep their links and their leaders, but commit nothing.
Outage with_stuck_disks(Role role, Duration span) {
  return [role, span](Contest& contest) -> std::function<void()> {
    Cluster& cluster = contest.cluster;
    cluster.sim().work_time = [&cluster, role, usual = cluster.sim().work_time, end = cluster.now() + span](
                                  NodeId id, Workers workers) {
      const bool stuck = cluster.member(id).role == role && workers == Workers::log;
      return std::max(usual(id, workers), stuck ? end - cluster.now() : 0s);
    };
    return [] {};
  };
}

class FairClose : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr Duration kOutage = 10s;

  // The outage begins before the countdown ends, early in the grace, and too late to be noticed by the close.
  static void expect_fair_through(const Outage& outage, Duration span = kOutage) {
    for (const auto& [before_close, lag] :
         {std::pair<Duration, Duration>{6s, 0s}, {4s, 2s}, {1300ms, 4s}, {1100ms, 4500ms}}) {
      SCOPED_TRACE(fmt::format("{} ms before the close", before_close / 1ms));
      Contest contest(GetParam(), lag);
      contest.run_to(kClose - before_close + contest.cluster.sim().between(0ms, 200ms));
      const auto end = outage(contest);
      contest.cluster.run_for(span);
      end();
      const Duration ended = contest.cluster.now() - contest.created;
      const Duration closed = contest.judge();
      EXPECT_GE(closed, ended + (span < kOutage ? 1500ms : 4500ms));
      EXPECT_LE(closed, ended + deadline::kGrace + 5s);
      EXPECT_LE(closed, kClose + 1s + allowed_for(span));
    }
  }
};

TEST_P(FairClose, AViewerWhoIsBehindStillVotesAndTheCloseIsOnTime) {
  for (const Duration lag : {0s, 2s, 4s}) {
    Contest contest(GetParam(), lag);
    const Duration closed = contest.judge();
    EXPECT_GE(closed, kClose);
    EXPECT_LE(closed, kClose + 150ms);
    for (const Segment& segment : contest.viewers[0]->segments) {
      EXPECT_FALSE(segment.header.has(CutHeader::kClockStopped));
      EXPECT_EQ(segment.header.countdown, 8 - std::min<Index>(8, segment.header.index));
    }
  }
}

TEST_P(FairClose, ThroughTheLossOfAViewersEdgeWhichStopsNoClock) {
  for (const Duration lag : {0s, 2s}) {
    Contest contest(GetParam(), lag);
    contest.run_to(kVoting + lag - contest.cluster.sim().between(100ms, 600ms));
    contest.cluster.crash(node_id("edge0"), Crash::power);
    const Duration lost = contest.cluster.now() - contest.created + 1500ms;
    EXPECT_LE(contest.judge(), std::max(kClose + 150ms, lost + deadline::kQuietAfterLoss));
    EXPECT_EQ(contest.stopped_cuts(), 0);
  }
}

TEST_P(FairClose, ThroughTheLossOfEveryEdge) { expect_fair_through(without_all(Role::edge)); }
TEST_P(FairClose, ThroughTheLossOfTheStage) { expect_fair_through(without_all(Role::stage)); }
TEST_P(FairClose, ThroughTheLossOfTheStagesMajority) { expect_fair_through(without_followers(Role::stage)); }
TEST_P(FairClose, ThroughTheLossOfTheTallysMajority) { expect_fair_through(without_followers(Role::tally)); }

TEST_P(FairClose, WhileLeadersCannotCommit) {
  expect_fair_through(with_stuck_disks(Role::tally, 3s), 3s);
  expect_fair_through(with_stuck_disks(Role::stage, 3s), 3s);
}

TEST_P(FairClose, ThroughAFrozenStageAndFrozenEdges) {
  expect_fair_through(frozen(Role::stage));
  expect_fair_through(frozen(Role::edge));
}

// They are far more than a viewer may cast in one grace.
TEST_P(FairClose, ForAllTheVotesThatWereTappedDuringALongStop) {
  Contest contest(GetParam(), 0s);
  contest.run_to(kVoting - 2s);
  const auto end = without_all(Role::tally)(contest);
  contest.cluster.run_for(55s);
  end();
  EXPECT_GT(contest.viewers[0]->client().open_votes(), 250);
  contest.judge();
}

TEST_P(FairClose, AlsoIfTheirViewerChangesItsEdgeAsTheStopEnds) {
  for (const Duration loss : {47s, 48s, 49s, 50s, 51s}) {
    SCOPED_TRACE(fmt::format("its edge is lost after {} s", loss / 1s));
    Contest contest(GetParam(), 0s);
    Cluster& cluster = contest.cluster;
    contest.run_to(kVoting - 2s);
    const auto end = without_all(Role::tally)(contest);
    cluster.sim().after(50s, end);
    cluster.run_for(loss + cluster.sim().between(0ms, 1s));
    const SimViewer& viewer = *contest.viewers[0];
    EXPECT_GT(viewer.client().open_votes(), loss < 50s ? 200 : 0);
    cluster.crash(node_id(fmt::format("edge{}", viewer.client().edge())), Crash::power);
    contest.judge();
    EXPECT_GT(viewer.lost_connections, 0);
  }
}

TEST_P(FairClose, ThroughARestartOfTheWholeCluster) {
  expect_fair_through([](Contest& contest) {
    std::vector<NodeId> all;
    for (const auto& [id, member] : contest.cluster.sim().fleet().members()) all.push_back(id);
    return cut_power(contest.cluster, all);
  });
}

TEST_P(FairClose, TheClockStandsStillForAMinuteInAllAndThenRunsOut) {
  Contest contest(GetParam(), 0s);
  contest.run_to(1s);
  const Duration left = kVoting - (contest.cluster.now() - contest.created);
  const auto end = without_all(Role::tally)(contest);
  contest.run_to(25s);
  EXPECT_TRUE(contest.viewers[0]->client().clock_stopped());
  EXPECT_GE(contest.viewers[0]->client().countdown(contest.cluster.now()), left - 1500ms);
  contest.run_to(kClose + deadline::kLongestStop + 1s);
  EXPECT_NE(contest.on_screen().phase, Phase::voting);
  EXPECT_EQ(contest.stopped_cuts(), 120);
}

TEST_P(FairClose, ACloseCallDoesNotWaitForAStoppedClock) {
  Contest contest(GetParam(), 0s);
  const auto end = without_all(Role::tally)(contest);
  contest.run_to(3s);
  ASSERT_TRUE(contest.on_screen().has(CutHeader::kClockStopped));
  EXPECT_NE((*contest.cluster.command(contest.battle, command::Close{}))->closed_ms, 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, FairClose, story_seeds(), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
