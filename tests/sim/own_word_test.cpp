// Only a voter's own word clears it, and a result says what its close could not know.
#include "sim/contest.h"

namespace duelcast::test {
namespace {

class OwnWord : public testing::Test {
 protected:
  static constexpr Duration kZero = 20s;

  std::vector<SimViewer*> join(
      size_t count, const std::function<void(Line&)>& prepare = [](Line&) {}) {
    std::vector<SimViewer*> viewers;
    while (viewers.size() < count) {
      SimViewer* viewer = viewers.emplace_back(&cluster.add_viewer());
      prepare(viewer->line());
      viewer->join(battle, {});
    }
    cluster.run_for(1s);
    return viewers;
  }
  // In a new battle of 5 s.
  void allow_overtime() {
    BattleSpec spec = thin_battle(2, 5s, 600s);
    spec.overtime_ms = 5000;
    battle = cluster.create(spec);
  }
  BattlePtr final() {
    for (int second = 0; second < 120; ++second, cluster.run_for(1s)) {
      BattlePtr read = *cluster.command(battle, command::Read{});
      if (read->outcome != Outcome::pending) return read;
    }
    throw NoProgress("the battle has no final");
  }

  Contest contest{1, 0s, kSmallCluster, kZero, 0};
  Cluster& cluster = contest.cluster;
  BattleId battle = contest.battle;
};

TEST_F(OwnWord, IsNotAProxysCloseCode) {
  for (SimViewer* viewer : join(3)) {
    viewer->line().offline = true;
    viewer->line().reset_at_edges(Socket::Ending::going_away);
  }
  EXPECT_EQ(final()->voter_count, (VoterCount{3, 3, 3}));
}

TEST_F(OwnWord, IsNotAGatewaysPong) {
  const auto viewers = join(6, [](Line& line) { line.gateway = line.proxied = true; });
  contest.run_to(kZero - 500ms);
  for (SimViewer* viewer : viewers) {
    viewer->line().offline = true;
    viewer->vote(0);
  }
  cluster.run_for(12s);
  for (SimViewer* viewer : viewers) viewer->go_offline(false);
  EXPECT_EQ(final()->points.at(0).total(), 6);
}

TEST_F(OwnWord, OfAClientWithoutAVisitHoldsOnlyForItsConnection) {
  const auto viewers = join(5, [](Line& line) { line.shows_visit = false; });
  viewers[0]->close();
  viewers[1]->line().lose_address();
  const BattlePtr result = final();
  EXPECT_EQ(result->voter_count, (VoterCount{5, 1, 1}));
  EXPECT_LE(result->closed_ms - result->created_ms, (kZero + deadline::kGrace + 1s) / 1ms);
}

TEST_F(OwnWord, IsNotNeededFromABannedViewer) {
  cluster.add_viewer(0, {.battle = battle, .person = 7}).join(battle, {});
  join(1);
  ASSERT_TRUE(cluster.command(battle, command::Ban{{7}}));
  EXPECT_EQ(final()->voter_count, (VoterCount{2, 0, 0}));
}

TEST_F(OwnWord, IsMissingFromASpectatorWhoMayHaveSignedInAtASilentEdge) {
  join(3);
  SimViewer& spectator = cluster.add_viewer(2, {.battle = battle, .only_watches = true});
  spectator.join(battle, {});
  cluster.add_viewer(1, {.battle = battle, .only_watches = true}).join(battle, {});
  contest.run_to(kZero - 4s);
  spectator.line().offline = true;
  cluster.cut(node_id("edge2"));
  EXPECT_EQ(final()->voter_count, (VoterCount{3, 1, 1}));
}

TEST_F(OwnWord, IsMissedAsRecentAfterALongOutage) {
  const auto viewers = join(6);
  contest.run_to(kZero - 8s);
  viewers[0]->line().offline = true;
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.pause(id);
  cluster.run_for(55s);
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.pause(id, false);
  EXPECT_EQ(final()->voter_count, (VoterCount{6, 1, 1}));
}

TEST_F(OwnWord, IsAskedForThoughTheStageWasOutForOverAMinute) {
  battle = cluster.create(thin_battle(2, 50s, 600s));
  join(5);
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.pause(id);
  cluster.run_for(70s);
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.pause(id, false);
  EXPECT_EQ(final()->outcome, Outcome::exact);
  EXPECT_EQ(final()->voter_count, (VoterCount{5, 0, 0}));
}

TEST_F(OwnWord, ThatItLeavesOutlastsOvertimeThoughItComesAfterTheLastPing) {
  allow_overtime();
  const auto viewers = join(3);
  cluster.run_for(8500ms);
  viewers[0]->close();
  EXPECT_TRUE(final()->overtime);
  EXPECT_EQ(final()->voter_count, (VoterCount{3, 0, 0}));
}

TEST_F(OwnWord, IsNotNeededFromThoseWhoJoinAtACloseThatBringsNoOvertime) {
  allow_overtime();
  join(1)[0]->vote(0);
  cluster.run_for(8s);
  for (int more = 0; more < 100; ++more, cluster.run_for(30ms)) {
    SimViewer& viewer = cluster.add_viewer();
    viewer.line().latency = 50ms;
    viewer.join(battle, {});
  }
  EXPECT_EQ(final()->voter_count.value().unheard, 0);
}

TEST_F(OwnWord, ComesFromASocketThatHasNotVotedForMinutes) {
  battle = cluster.create(thin_battle(2, 140s, 600s));
  cluster.add_viewer(0, {.battle = battle}).resend({.battle = battle, .vote = {{1, 1}, 0}});
  cluster.run_for(130s);
  EXPECT_EQ(final()->voter_count, (VoterCount{1, 0, 0}));
}

TEST_F(OwnWord, OfTheLanesIsAwaitedBeforeATieIsJudged) {
  allow_overtime();
  cluster.gift(battle, 0, 100);
  cluster.gift(battle, 1, 100);
  cluster.run_for(2s);
  for (const Role role : {Role::stage, Role::tally}) {
    for (const NodeId id : cluster.with_role(role)) cluster.crash(id);
  }
  cluster.run_for(80s);
  for (const Role role : {Role::stage, Role::tally}) {
    for (const NodeId id : cluster.with_role(role)) cluster.restart(id);
    cluster.run_for(5s);
  }
  EXPECT_TRUE(final()->overtime);
}

}  // namespace
}  // namespace duelcast::test
