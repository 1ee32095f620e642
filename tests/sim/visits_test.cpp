// A visit ends when its viewer is hidden, and goes on when its viewer moves.
#include "edge/close/passes.h"
#include "sim/contest.h"

namespace duelcast::test {
namespace {

class Visits : public testing::Test {
 protected:
  static constexpr Duration kZero = 20s;
  static constexpr size_t kBeyondTheSample = 300;

  explicit Visits(uint64_t seed = 1) : contest(seed, 0s, kSmallCluster, kZero, 0) {}

  std::vector<SimViewer*> join(size_t count) {
    std::vector<SimViewer*> viewers;
    while (viewers.size() < count) viewers.emplace_back(&cluster.add_viewer())->join(battle, {});
    cluster.run_for(2s);
    return viewers;
  }
  void stop_in_good_order(NodeId edge) {
    cluster.drain(edge);
    while (!std::ranges::all_of(cluster.sim().node(edge).parts(), &Part::drained)) cluster.run_for(1ms);
    cluster.crash(edge);
  }
  BattlePtr final_at(Duration age) {
    contest.run_to(age);
    return *cluster.command(battle, command::Read{});
  }
  BattlePtr final_on_time() { return final_at(kZero + deadline::kGrace + 1s); }

  Contest contest;
  Cluster& cluster = contest.cluster;
  BattleId battle = contest.battle;
};

TEST_F(Visits, OfPhonesThatAreHiddenAndFrozenAtZeroHoldNoClose) {
  const std::vector<SimViewer*> viewers = join(6);
  contest.run_to(kZero - 10ms);
  for (SimViewer* viewer : viewers) {
    viewer->vote(0);
    viewer->set_hidden(true);
  }
  cluster.run_for(20ms);
  for (SimViewer* viewer : viewers) viewer->go_offline(true);
  const BattlePtr final = final_on_time();
  EXPECT_EQ(final->outcome, Outcome::exact);
  EXPECT_EQ(final->points.at(0).total(), 6);
  EXPECT_EQ(final->voter_count, (VoterCount{6, 0, 0}));
}

TEST_F(Visits, EndAndBeginWithNoGapInThePicture) {
  SimViewer& viewer = *join(1).front();
  for (int turn = 0; turn < 20; ++turn) {
    viewer.set_hidden(turn % 2 == 0);
    cluster.run_for(cluster.sim().between(200ms, 1s));
  }
  EXPECT_EQ(final_on_time()->voter_count, (VoterCount{11, 0, 0}));
  EXPECT_EQ(viewer.lost_connections, 0);
  EXPECT_EQ(cluster.total(Role::edge, "bridges_sent_total"), 0);
  EXPECT_EQ(cluster.finish().scores.examples(), "");
}

// Its edge still gets pictures, but reaches nobody. It dies as soon as the page may offer a vote.
TEST_F(Visits, OfAViewerThatIsShownAgainAreInTheRosterBeforeItMayVote) {
  SimViewer& viewer = *join(1).front();
  viewer.set_hidden(true);
  cluster.run_for(2s);
  for (const auto& [id, member] : cluster.sim().fleet().members())
    cluster.sim().block(node_id("edge0"), id, true);
  viewer.set_hidden(false);
  while (!viewer.client().enrolled()) cluster.run_for(100us);
  viewer.go_offline(true);
  cluster.crash(node_id("edge0"));
  EXPECT_EQ(final_at(kZero + 80s)->voter_count.value().unheard, 1);
}

// The edge has listed only a sample of them.
TEST_F(Visits, GoOnByTheirPassesWhenTheirEdgeDies) {
  join(kBeyondTheSample);
  cluster.crash(node_id("edge0"));
  EXPECT_EQ(final_on_time()->voter_count, (VoterCount{kBeyondTheSample, 0, 0}));
}

TEST_F(Visits, GoOnWithoutPassesWhenTheirEdgeDies) {
  for (size_t count = 0; count < kBeyondTheSample; ++count) {
    SimViewer& viewer = cluster.add_viewer();
    viewer.line().shows_pass = false;
    viewer.join(battle, {});
  }
  cluster.run_for(2s);
  cluster.crash(node_id("edge0"));
  EXPECT_EQ(final_on_time()->voter_count, (VoterCount{kBeyondTheSample, 0, 0}));
}

TEST_F(Visits, EndThoughTheyAreHiddenWhileTheirEdgeIsDead) {
  const std::vector<SimViewer*> viewers = join(kBeyondTheSample);
  cluster.crash(node_id("edge0"), Crash::power);
  viewers.front()->vote(0);
  for (SimViewer* viewer : std::span(viewers).first(20)) viewer->set_hidden(true);
  const BattlePtr final = final_on_time();
  EXPECT_EQ(final->points.at(0).total(), 1);
  EXPECT_EQ(final->voter_count.value().unheard, 0);
}

TEST_F(Visits, AreHeardThoughAllEdgesAreStoppedJustBeforeTheLastPing) {
  join(60);
  contest.run_to(kZero + 3500ms);
  for (const NodeId edge : cluster.with_role(Role::edge)) cluster.drain(edge);
  EXPECT_EQ(final_at(kZero + 80s)->voter_count, (VoterCount{60, 0, 0}));
}

TEST_F(Visits, GoOnWithoutPassesWhenTheirEdgeStopsInGoodOrder) {
  for (SimViewer* viewer : join(kBeyondTheSample)) viewer->line().shows_pass = false;
  stop_in_good_order(node_id("edge0"));
  EXPECT_EQ(final_on_time()->voter_count, (VoterCount{kBeyondTheSample, 0, 0}));
}

TEST_F(Visits, ThatEndWithAVoteAsTheirEdgeStopsAreHeard) {
  SimViewer& viewer = *join(1).front();
  viewer.vote(0);
  viewer.close();
  cluster.run_for(10ms);
  stop_in_good_order(node_id("edge0"));
  EXPECT_EQ(final_on_time()->voter_count, (VoterCount{1, 0, 0}));
}

// No other edge takes them. Each token has a name of its own, as one with a `jti` does.
TEST_F(Visits, OfViewersWhoAreBannedAsTheirEdgeDiesHoldNoClose) {
  for (uint64_t number = 1; number <= 5; ++number) {
    const Grant grant{.battle = battle, .token = 100 + number, .person = number};
    SimViewer& viewer = cluster.add_viewer(2, grant);
    viewer.join(battle, {});
    cluster.sim().after(2s, [&viewer] { viewer.go_offline(true); });
  }
  cluster.run_for(2s);
  cluster.crash(node_id("edge2"));
  ASSERT_TRUE(cluster.command(battle, command::Ban{{1, 2, 3, 4, 5}}));
  EXPECT_EQ(final_on_time()->outcome, Outcome::exact);
}

// 200 viewers are hidden, shown and moved at random, and tap whenever their page would let them. Half know no
// passes. In an odd seed some also go offline, and edges die.
class RandomVisits : public Visits, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomVisits() : Visits(GetParam()) {}

  void act(SimViewer& viewer) {
    if (cluster.now() > contest.created + kZero + 2s) return;
    const size_t choice = cluster.draw(100);
    if (choice < 30) viewer.set_hidden(choice < 10);
    if (choice == 30) viewer.line().lose_address();
    // A Leave on the dead connection would be lost, so a calm viewer waits until it has moved.
    const Duration pause = choice == 30 && !harsh ? 3s : cluster.sim().between(0s, 2s);
    if (choice == 31 && harsh) viewer.go_offline(true);
    if (choice > 50 && viewer.client().enrolled() && viewer.client().countdown(cluster.now()) > 0s)
      taps.emplace_back(&viewer, viewer.vote(0));
    cluster.sim().after(pause, [this, &viewer] { act(viewer); });
  }

  const bool harsh = GetParam() % 2 == 1;
  std::vector<std::pair<const SimViewer*, VoteId>> taps;
};
INSTANTIATE_TEST_SUITE_P(Seed, RandomVisits, testing::Range<uint64_t>(0, 4));

TEST_P(RandomVisits, LeaveNoVoterWhoLacksAVoteUncounted) {
  const std::vector<SimViewer*> viewers = join(200);
  for (SimViewer* viewer : viewers) {
    viewer->line().shows_pass = cluster.draw(2) == 0;
    act(*viewer);
  }
  for (const Duration age : {kZero - 8s, kZero - 1s}) {
    contest.run_to(age + cluster.sim().between(0s, 3s));
    const NodeId edge = node_id("edge" + std::to_string(cluster.draw(2)));
    if (!harsh) continue;
    cluster.crash(edge);
    cluster.restart(edge);
  }
  const BattlePtr final = harsh ? final_at(kZero + 80s) : final_on_time();
  for (SimViewer* viewer : viewers) viewer->go_offline(false);
  cluster.run_for(15s);
  std::set<const SimViewer*> lacking;
  for (const auto& [viewer, vote] : taps) {
    if (!viewer->answers.at(vote).saved()) lacking.insert(viewer);
  }
  EXPECT_EQ(lacking.empty(), !harsh);
  EXPECT_GE(final->voter_count.value().unheard, lacking.size());
  if (!harsh) {
    EXPECT_EQ(final->voter_count->unheard, 0);
  }
}

TEST(Passes, HoldOnlyForTheirBattleVisitAndNumber) {
  Battle battle;
  battle.ballot.key = 5;
  const std::string pass = sign_pass(battle, 7, {.life = 11, .number = 300});
  EXPECT_EQ(check_pass(battle, 7, pass).value().number, 300);
  EXPECT_FALSE(check_pass(battle, 8, pass));
  for (size_t place = 0; place < pass.size(); ++place) {
    std::string changed = pass;
    changed[place] ^= 1;
    EXPECT_FALSE(check_pass(battle, 7, changed));
    EXPECT_FALSE(check_pass(battle, 7, pass.substr(0, place)));
  }
  ++battle.ballot.key;
  EXPECT_FALSE(check_pass(battle, 7, pass));
}

}  // namespace
}  // namespace duelcast::test
