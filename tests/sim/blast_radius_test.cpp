// Which battles a tally cell's trouble reaches.
#include <spdlog/spdlog.h>

#include "sim/live_battle.h"

namespace duelcast::test {
namespace {

using BlastRadius = testing::TestWithParam<uint64_t>;

TEST_P(BlastRadius, ATallyCellWithoutAMajorityTouchesAtMostTwiceItsShareOfTheBattles) {
  constexpr size_t kBattles = 20;
  constexpr size_t kCells = 4;
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster({.edges = 2, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = kCells, .logs = 6},
                  GetParam());
  std::vector<BattleId> battles;
  while (battles.size() < kBattles) battles.push_back(cluster.create());
  const auto& members = cluster.sim().fleet().find_cell(101 + GetParam() % kCells)->members;
  cluster.crash(members[0]);
  cluster.crash(members[1]);
  cluster.run_for(1500ms);
  battles.push_back(cluster.create());

  std::map<VoteId, BattleId> gifts;
  for (const BattleId& battle : battles) {
    for (int i = 0; i < 30; ++i) gifts[cluster.gift(battle, 0, 1)] = battle;
  }
  cluster.run_for(500ms);
  std::set<BattleId> touched;
  for (const auto& [id, battle] : gifts) {
    if (!cluster.gift_answers.contains(id)) touched.insert(battle);
  }
  RecordProperty("touched", static_cast<int>(touched.size()));
  EXPECT_GT(touched.size(), 0);
  EXPECT_LE(touched.size(), 2 * kBattles / kCells);
  EXPECT_FALSE(touched.contains(battles.back()));
}

INSTANTIATE_TEST_SUITE_P(Seed, BlastRadius, story_seeds(), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
