// A battle and the one that follows it.
#include "stage/rig.h"
#include "stage/state/early_bans.h"

namespace duelcast::test {
namespace {

using Chain = StageTest;

TEST_F(Chain, ANextThatIsNamedJustAfterTheEndCallLeavesTheResultItsTime) {
  BattleSpec spec = small_spec();
  spec.result_ms = 5000;
  const BattleId id = create(spec);
  const BattleId next = mint();
  must(id, command::End{});
  must(id, command::NameNext{next});
  sim.run_for(3s);
  EXPECT_EQ(must(id, command::Read{}).phase, Phase::result);
  sim.run_for(3s);
  EXPECT_EQ(must(id, command::Read{}).phase, Phase::ended);
}

TEST_F(Chain, OneFastClockLiftsNoEarlyBanThoughTheShardHasNoRoomForMore) {
  const BattleId id = create();
  const auto ban = [&](uint64_t nonce) {
    return run({id.shard, nonce}, command::Ban{{nonce}, true}).error().code;
  };
  for (uint64_t nonce = 1; nonce <= stage::EarlyBans::kMostBattles; ++nonce)
    ASSERT_EQ(ban(nonce), Code::unknown_battle);
  const auto members = sim.fleet().with_role(Role::stage);
  const NodeId fast = leader(id);
  sim.step_wall_clock(fast, 72h);
  sim.run_for(2s);
  ASSERT_EQ(leader(id), fast);
  EXPECT_EQ(ban(9000), Code::overloaded);
  EXPECT_THAT(must({id.shard, 1}, command::Create{small_spec()}).banned, testing::ElementsAre(1));

  ASSERT_EQ(ban(9000), Code::unknown_battle);
  for (const NodeId member : members) {
    if (member != fast) sim.step_wall_clock(member, 72h);
  }
  sim.run_for(2s);
  EXPECT_EQ(ban(9001), Code::unknown_battle);
}

}  // namespace
}  // namespace duelcast::test
