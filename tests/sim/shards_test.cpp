// What passes between shards and lanes, on the whole cluster: whom trouble reaches, and when vote IDs go.
#include <gmock/gmock.h>

#include "contracts/messages/tally.h"
#include "sim/cluster.h"

namespace duelcast::test {
namespace {

BattleId create_in(Cluster& cluster, CellNumber cell) {
  for (;;) {
    const BattleId battle = cluster.create();
    if (battle.shard.cell == cell) return battle;
  }
}

std::vector<NodeId> members_of(Cluster& cluster, CellNumber cell) {
  return cluster.sim().fleet().find_cell(cell)->members;
}

// The parameter is the number of edges. From 16 on, votes go through relays.
class TwoStageCells : public testing::TestWithParam<size_t> {
 protected:
  // Votes in both battles through one edge for 2 s, and gives the longest wait in the healthy one.
  Duration longest_wait() {
    Duration longest{};
    size_t open = 0;
    for (int round = 0; round < 200; ++round) {
      ++open;
      cluster.sim().after(1ms, node_id("edge0"), [&] {
        Edge& edge = cluster.edge(node_id("edge0"))->edge;
        edge.vote(troubled, {{++votes, 1}, 0}, [](VoteAnswer /*any*/) {});
        edge.vote(healthy, {{++votes, 1}, 0}, [&, asked = cluster.now()](VoteAnswer answer) {
          EXPECT_EQ(answer.verdict, Verdict::counted);
          longest = std::max(longest, cluster.now() - asked);
          --open;
        });
      });
      cluster.run_for(10ms);
    }
    cluster.await("the answers", [&] { return open == 0; });
    return longest;
  }

  Cluster cluster{{.edges = GetParam(), .relays = 2, .mixers = 2, .stage_cells = 2, .tally_cells = 1}};
  BattleId healthy = create_in(cluster, 1);
  BattleId troubled = create_in(cluster, 2);
  uint64_t votes = 0;
};
INSTANTIATE_TEST_SUITE_P(, TwoStageCells, testing::Values(2, 16));

TEST_P(TwoStageCells, OneThatIsSlowOrLeaderlessDelaysNoAnswerOfTheOther) {
  // Answers wait for ticks, so two runs can differ by one.
  const Duration limit = longest_wait() + 25ms;
  const auto usual = cluster.sim().work_time;
  cluster.sim().work_time = [&](NodeId id, Workers workers) {
    return cluster.member(id).cell == 2 && workers == Workers::log ? 200ms : usual(id, workers);
  };
  EXPECT_LT(longest_wait(), limit);
  cluster.sim().work_time = usual;
  cluster.run_for(2s);
  cluster.crash(cluster.stage_leader(troubled), Crash::power);
  EXPECT_LT(longest_wait(), limit);
  for (const NodeId id : members_of(cluster, 2)) {
    if (!cluster.silent(id)) cluster.crash(id, Crash::power);
  }
  EXPECT_LT(longest_wait(), limit);
}

TEST(Shards, TalkOnlyToTheLanesOfTheirOwnBattles) {
  Cluster cluster({.edges = 2,
                   .relays = 1,
                   .mixers = 1,
                   .stage_cells = 2,
                   .tally_cells = 3,
                   .settings = {.lanes_per_battle = 1}});
  const BattleId battle = cluster.create();
  const CellNumber lanes = (*cluster.command(battle, command::Read{}))->ballot.lanes[0].cell;
  std::set<CellNumber> talkers;
  cluster.sim().tap = [&](NodeId from, NodeId to, const Bytes& message) {
    const auto type = type_in(message);
    if (type != tally::Holdings::kType && (type < tally::Watch::kType || type > tally::Orders::kType)) return;
    talkers.insert({cluster.member(from).cell, cluster.member(to).cell});
  };
  cluster.gift(battle, 0, 5);
  cluster.run_for(6s);
  EXPECT_THAT(cluster.end(battle), testing::Optional(testing::ElementsAre(5, 0)));
  cluster.sim().tap = {};
  EXPECT_THAT(talkers, testing::ElementsAre(battle.shard.cell, lanes));
}

class Expiry : public testing::Test {
 protected:
  // Gives a battle whose IDs expire in 3 s.
  BattleId play() {
    const BattleId battle = cluster.create();
    for (int gift = 0; gift < 20; ++gift) cluster.gift(battle, 0, 1);
    cluster.run_for(2s);
    cluster.end(battle);
    cluster.run_for(2s);
    EXPECT_EQ(held("tally_vote_ids"), 20);
    return battle;
  }
  double held(const std::string& what) { return cluster.sim().node(node_id("tally0")).metrics().value(what); }
  void restart(Role role, Duration after, DiskState disk = DiskState::intact) {
    for (const NodeId id : cluster.with_role(role)) cluster.crash(id);
    cluster.run_for(after);
    for (const NodeId id : cluster.with_role(role)) cluster.restart(id, disk);
  }

  Cluster cluster{{.edges = 2,
                   .relays = 1,
                   .mixers = 1,
                   .stage_cells = 1,
                   .tally_cells = 1,
                   .logs = 1,
                   .settings = {.keep_vote_ids = 5s}}};
};

TEST_F(Expiry, ReachesATallyThatWasDownWhileAnOlderBattleRuns) {
  cluster.create(thin_battle(2, 3600s));
  play();
  restart(Role::tally, 6s);
  cluster.run_for(6s);
  EXPECT_EQ(held("tally_vote_ids"), 0);
}

TEST_F(Expiry, ReachesATallyThatWasDownUntilTheStageHadForgottenTheBattleAndRestarted) {
  const BattleId battle = play();
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.crash(id);
  const NodeId leader = cluster.stage_leader(battle);
  cluster.await(
      "the battle to retire",
      [&] { return cluster.sim().node(leader).metrics().value("stage_battles") == 0; }, 60s);
  restart(Role::stage, 1s);
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.restart(id);
  cluster.run_for(6s);
  EXPECT_EQ(held("tally_polls"), 0);
}

TEST_F(Expiry, DropsTheIdsOfAStageCellThatWasFoundedAnew) {
  play();
  restart(Role::stage, 1s, DiskState::empty);
  cluster.run_for(6s);
  EXPECT_EQ(held("tally_vote_ids"), 20);
  found_cell(cluster.sim(), 1);
  cluster.run_for(4s);
  EXPECT_EQ(held("tally_vote_ids"), 20) << "the old disks may yet return";
  cluster.run_for(5s);
  EXPECT_EQ(held("tally_vote_ids"), 0);
}

}  // namespace
}  // namespace duelcast::test
