#include "stage/rig.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;

// The parameter is the seed.
class RandomFaults : public StageTest, public testing::WithParamInterface<int> {
 protected:
  RandomFaults() : StageTest({.cut_window = 10s, .keep_vote_ids = 5s}, GetParam()) {}

  // Hurts one stage node for a moment, and waits until the cell is whole again.
  void hurt_a_node() {
    const NodeId victim = sim.fleet().with_role(Role::stage)[sim.rng()() % 3];
    const Duration span = sim.between(10ms, 2s);
    const uint64_t kind = sim.rng()() % 5;
    if (kind == 0) sim.pause(victim, true);
    if (kind == 1) sim.isolate(victim, true);
    if (kind == 2) sim.break_session(victim, sim.rng()() % 2 == 0 ? mixers[0]->node.id() : node_id("edge0"));
    if (kind >= 3) sim.crash(victim, sim.rng()() % 2 == 0);
    if (kind == 3) disks[victim].lose_power(sim.rng());
    if (kind == 4) {
      disks[victim].wipe();
      stores[victim] = ResultStore();
    }
    sim.run_for(span);
    if (kind == 0) sim.pause(victim, false);
    if (kind == 1) sim.isolate(victim, false);
    if (kind >= 3) start_stage(victim);
    wait_for([&] { return settled(sim, kStageCell); });
    sim.run_for(sim.between(1s, 2s));
  }
};
INSTANTIATE_TEST_SUITE_P(, RandomFaults, testing::Range(0, 20));

TEST_P(RandomFaults, EveryBattleRunsToItsEndAndIsAnnouncedAndKept) {
  std::set<BattleId> announced;
  webhook = [&](const Battle& battle, auto done) {
    const bool taken = sim.rng()() % 3 != 0;
    if (taken) announced.insert(battle.id);
    done(taken);
  };
  std::vector<BattleId> ids;
  BattleSpec spec = small_spec();
  while (ids.size() < 12) {
    spec.voting_ms = sim.between(3s, 8s) / 1ms;
    ids.push_back(create(spec));
    stream(connect(ids.back(), "host0"), 80ms);
    vote(ids.back(), 1, ids.size());
    hurt_a_node();
  }
  wait_for([&] { return announced.size() == ids.size(); }, 30min);
  sim.run_for(30s);

  for (size_t i = 0; i < ids.size(); ++i) {
    const Battle battle = must(ids[i], command::Read{});
    EXPECT_THAT(battle.points, ElementsAre(Points{}, Points{i + 1, 0}));
    EXPECT_GE(battle.closed_ms, battle.created_ms + battle.spec.voting_ms + 5000);
    EXPECT_EQ(newest(ids[i]).header.index, battle.newest);
    EXPECT_EQ(hosts[i].goodbye.value().code, Code::ended);
    EXPECT_TRUE(shown_in_order(ids[i], hosts[i]));
    for (const auto& [member, store] : stores) EXPECT_TRUE(store.find(ids[i]));
  }
  for (const auto& [member, store] : stores) EXPECT_EQ(sim.node(member).metrics().value("stage_battles"), 0);
}

}  // namespace
}  // namespace duelcast::test
