// Nodes find far cells when they need them, and let go of them afterwards.
#include <gtest/gtest.h>

#include "contracts/placement/homes.h"
#include "sim/cluster.h"

namespace duelcast::test {
namespace {

class Neighbours : public testing::Test {
 protected:
  static constexpr size_t kMachines = 12;

  BattleId mint(const std::optional<BattleId>& after) {
    std::optional<Result<BattleId>> id;
    cluster.edge(asked)->edge.mint(after, [&](Result<BattleId> minted) { id = std::move(minted); });
    cluster.await("an ID", [&] { return id.has_value(); });
    if (!*id) throw std::runtime_error(id->error().message);
    return **id;
  }
  const Homes& homes() { return cluster.sim().fleet().homes(); }
  std::vector<CellNumber> cells_of(const BattleId& battle) {
    return homes().cells_near(homes().home_of(battle.nonce), Role::stage);
  }
  double starved(NodeId id) { return cluster.sim().node(id).metrics().value("starved"); }

  Cluster cluster{{.edges = 2 * kMachines,
                   .relays = kMachines,
                   .mixers = kMachines,
                   .stage_cells = 4,
                   .tally_cells = 1,
                   .machines = kMachines}};
  const NodeId asked = node_id("edge0");
};

TEST_F(Neighbours, AnIdNamesTheStageCellOfItsHomeAndAFollowerKeepsBoth) {
  std::set<LogId> shards;
  for (int i = 0; i < 100; ++i) {
    const BattleId first = mint({});
    EXPECT_EQ(first.shard.cell, cells_of(first)[0]);
    const BattleId next = mint(first);
    EXPECT_EQ(homes().home_of(next.nonce), homes().home_of(first.nonce));
    shards.insert(first.shard);
  }
  EXPECT_EQ(shards.size(), 8);
}

TEST_F(Neighbours, MintingPassesOverACellThatFellSilentWhileNobodyWatched) {
  const BattleId first = mint({});
  cluster.run_for(20s);
  for (const NodeId id : cluster.sim().fleet().find_cell(first.shard.cell)->members)
    cluster.crash(id, Crash::power);
  const Time start = cluster.now();
  EXPECT_EQ(mint(first).shard.cell, cells_of(first)[1]);
  EXPECT_LT(cluster.now() - start, 500ms);
}

TEST_F(Neighbours, AnEdgeLetsGoOfCellsThatItNoLongerNeeds) {
  cluster.run_for(15s);
  const size_t idle = cluster.sim().open_links(asked);
  for (int i = 0; i < 30; ++i) mint({});
  EXPECT_GT(cluster.sim().open_links(asked), idle + 6);
  cluster.run_for(15s);
  EXPECT_EQ(cluster.sim().open_links(asked), idle);
}

TEST_F(Neighbours, AQuietWatchOfABattleOutlastsIdlenessAndItsCellsPowerLoss) {
  const BattleId battle = cluster.create();
  const auto phase = [&] {
    std::optional<Phase> seen;
    cluster.edge(asked)->edge.battle(battle, nullptr, {}, [&](const Result<BattlePtr>& copy) {
      if (copy) seen = (*copy)->phase;
    });
    cluster.await("the edge's copy", [&] { return seen.has_value(); });
    return *seen;
  };
  for (int i = 0; i < 3; ++i, cluster.run_for(10s)) EXPECT_EQ(phase(), Phase::voting);
  const auto& members = cluster.sim().fleet().find_cell(battle.shard.cell)->members;
  for (const NodeId id : members) cluster.crash(id, Crash::power);
  for (const NodeId id : members) cluster.restart(id);
  cluster.command(battle, command::Close{});
  cluster.await(
      "the news", [&] { return phase() != Phase::voting; }, 4s);
}

TEST_F(Neighbours, AnEdgeThatReachesOnlyItsOwnMachineIsStarved) {
  cluster.run_for(2s);
  for (const auto& [inside, one] : cluster.sim().fleet().members()) {
    for (const auto& [outside, other] : cluster.sim().fleet().members()) {
      if (one.machine != cluster.member(asked).machine || other.machine == one.machine) continue;
      cluster.sim().block(inside, outside, true);
      cluster.sim().block(outside, inside, true);
    }
  }
  cluster.run_for(2s);
  EXPECT_EQ(starved(asked), 1);
  EXPECT_EQ(starved(node_id("edge2")), 0);
}

}  // namespace
}  // namespace duelcast::test
