// Closes of battles whose edges have too many voters to list them all.
#include "sim/contest.h"

namespace duelcast::test {
namespace {

class SampledVoters : public testing::Test {
 protected:
  using Viewers = std::span<SimViewer* const>;
  static constexpr Duration kZero = 12s;
  static constexpr Duration kOnTime = kZero + deadline::kGrace + 1s;

  std::vector<SimViewer*> join(size_t count, client::EdgeNumber edge) {
    std::vector<SimViewer*> viewers(count);
    for (SimViewer*& viewer : viewers) (viewer = &cluster.add_viewer(edge))->join(contest.battle, {});
    cluster.run_for(1s);
    return viewers;
  }
  // Each taps once more just before zero.
  void cut_off(Viewers viewers, Duration until = kZero + 12s) {
    const Duration age = cluster.now() - contest.created;
    for (SimViewer* viewer : viewers) {
      viewer->line().offline = true;
      cluster.sim().after(kZero - 200ms - age, [viewer] { viewer->vote(0); });
      cluster.sim().after(until - age, [viewer] { viewer->go_offline(false); });
    }
  }
  BattlePtr final() {
    for (;; cluster.run_for(1s)) {
      BattlePtr read = *cluster.command(contest.battle, command::Read{});
      if (read->outcome != Outcome::pending) return read;
    }
  }
  void expect_on_time(const VoterCount& count) {
    const BattlePtr result = final();
    EXPECT_EQ(result->voter_count, count);
    EXPECT_LE(result->closed_ms - result->created_ms, kOnTime / 1ms);
  }
  void expect_all_votes(size_t votes) {
    const BattlePtr result = final();
    EXPECT_EQ(result->points.at(0).total(), votes);
    EXPECT_EQ(result->outcome, Outcome::exact);
  }

  Contest contest{1, 0s, kSmallCluster, kZero, 0};
  Cluster& cluster = contest.cluster;
};

TEST_F(SampledVoters, AreCountedExactlyAsTheyStayLeaveMoveOrVanish) {
  const auto all = join(300, 0);
  contest.run_to(5s);
  for (SimViewer* viewer : Viewers(all).first(40)) viewer->close();
  for (SimViewer* viewer : Viewers(all).subspan(40, 30)) viewer->line().lose_address();
  for (SimViewer* viewer : Viewers(all).subspan(70, 17)) viewer->line().offline = true;
  expect_on_time({300, 17, 17});
}

TEST_F(SampledVoters, CostTheStageAFewBytesEach) {
  const NodeId leader = cluster.stage_leader(contest.battle);
  size_t bytes = 0;
  cluster.sim().tap = [&](NodeId /*from*/, NodeId to, const Bytes& message) {
    if (to == leader && type_in(message) == stage::ClientRequests::kType) bytes += message.size();
  };
  join(1000, 0);
  expect_on_time({1000, 0, 0});
  EXPECT_LT(bytes, 20 * 1000);
}

TEST_F(SampledVoters, AreAwaitedIfMostAreCutOff) {
  const auto all = join(300, 0);
  contest.run_to(kZero - 2s);
  cut_off(Viewers(all).first(240));
  contest.run_to(kZero + 8s);
  EXPECT_EQ((*cluster.command(contest.battle, command::Read{}))->close_awaits,
            std::vector<Awaited>{{"voters"}});
  expect_all_votes(240);
}

// All of the minority are listed once they are missing, and only a sample of the others.
TEST_F(SampledVoters, DoNotHoldTheCloseIfAMinorityVanishes) {
  const auto all = join(400, 0);
  contest.run_to(kZero - 2s);
  for (SimViewer* viewer : Viewers(all).first(80)) viewer->line().offline = true;
  expect_on_time({400, 80, 80});
}

TEST_F(SampledVoters, WhoStayWhenTheCrowdHasLeftAreAwaited) {
  const auto stayers = join(6, 0);
  for (SimViewer* viewer : join(600, 0)) viewer->close();
  contest.run_to(kZero - 1s);
  cut_off(stayers);
  expect_all_votes(6);
}

TEST_F(SampledVoters, OfASmallEdgeThatIsLostAreAwaitedBesideACrowd) {
  join(600, 0);
  const auto few = join(8, 1);
  contest.run_to(kZero - 2s);
  cut_off(few);
  cluster.crash(node_id("edge1"));
  expect_all_votes(8);
}

TEST_F(SampledVoters, OfALostEdgeDelayNothingOnceTheyHaveMovedIntoACrowd) {
  join(300, 0);
  join(300, 2);
  join(150, 1);
  cluster.crash(node_id("edge1"));
  const BattlePtr result = final();
  EXPECT_LE(result->closed_ms - result->created_ms, kOnTime / 1ms);
}

}  // namespace
}  // namespace duelcast::test
