// A fleet file or a data folder from earlier decides nothing for good.
#include "stage/rig.h"
#include "support/fleet_draft.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;

class OldFiles : public StageTest {
 protected:
  static constexpr Settings kCurrent{.cut_window = 2s, .keep_vote_ids = 20s, .keep_results = 60s};

  OldFiles() : StageTest(kCurrent) {}

  void give(NodeId node, const Settings& settings) {
    sim.node(node).change_fleet(
        make_fleet({.edges = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1, .settings = settings}));
    sim.run_for(100ms);
  }
  void restart_stage(const std::function<void(NodeId)>& while_down) {
    for (const NodeId id : sim.fleet().with_role(Role::stage)) sim.crash(id);
    for (const NodeId id : sim.fleet().with_role(Role::stage)) {
      while_down(id);
      start_stage(id);
    }
  }
  // The stage is founded anew on empty folders, and after that long it gets its own back.
  void lose_mounts(Duration span) {
    SimDisks mounts;
    const auto swap = [&](NodeId id) { std::swap(disks[id], mounts[id]); };
    restart_stage(swap);
    found_cell(sim, kStageCell);
    sim.run_for(span);
    restart_stage(swap);
    wait_for([&] { return settled(sim, kStageCell); });
    sim.run_for(1s);
  }
  Battle final_of(const BattleId& id) {
    must(id, command::Close{});
    sim.run_for(1s);
    return must(id, command::Read{});
  }
};

TEST_F(OldFiles, AStageThatSoonGetsItsMountsBackGoesOnWithItsBattles) {
  const BattleId id = create();
  vote(id, 0, 30);
  lose_mounts(10s);
  vote(id, 1, 7);
  EXPECT_THAT(final_of(id).points, ElementsAre(Points{30, 0}, Points{7, 0}));
}

TEST_F(OldFiles, AStageThatGetsItsMountsBackLateCountsNewBattlesAndCallsNoOldOneExact) {
  const BattleId old = create();
  vote(old, 0, 30);
  lose_mounts(30s);
  EXPECT_EQ(final_of(old).outcome, Outcome::lost);
  for (int battle = 0; battle < 4; ++battle) {
    const BattleId id{old.shard, sim.rng()()};
    must(id, command::Create{small_spec()});
    vote(id, 1, 7);
    EXPECT_THAT(final_of(id).points, ElementsAre(Points{}, Points{7, 0}));
  }
}

TEST_F(OldFiles, ABattleThatOldFoldersReopenAfterItsIdsHaveExpiredIsNotExact) {
  for (const size_t before : {0, 30}) {
    const BattleId id = create();
    if (before > 0) vote(id, 0, before);
    const SimDisks old = disks;
    vote(id, 0, 50);
    final_of(id);
    mixers[0]->source.unfollow(id);
    sim.run_for(30s);
    restart_stage([&](NodeId member) {
      disks[member] = old.at(member);
      stores.erase(member);
    });
    wait_for([&] { return settled(sim, kStageCell); });
    sim.run_for(1s);
    EXPECT_EQ(final_of(id).outcome, Outcome::lost) << before;
  }
}

class Restored : public OldFiles {
 protected:
  // The stage goes back to before 50 of 80 votes, which may have expired. The platform closes the battle at
  // once, and the tally is back a while later.
  Battle final_with_tally_after(Duration outage, bool expired) {
    const BattleId id = create();
    vote(id, 0, 30);
    const SimDisks old = disks;
    vote(id, 0, 50);
    if (expired) final_of(id);
    mixers[0]->source.unfollow(id);
    sim.run_for(expired ? 30s : 0s);
    const auto pause_tally = [this](bool paused) {
      for (const NodeId member : sim.fleet().with_role(Role::tally)) sim.pause(member, paused);
    };
    pause_tally(true);
    restart_stage([&](NodeId member) {
      disks[member] = old.at(member);
      stores.erase(member);
    });
    sim.after(outage, [=] { pause_tally(false); });
    while (!run(id, command::Close{})) sim.run_for(10ms);
    sim.run_for(outage + 2s);
    return must(id, command::Read{});
  }
};

TEST_F(Restored, ACloseWaitsForTheLanesOfABattleThatMayHaveBeenReopened) {
  EXPECT_EQ(final_with_tally_after(3s, false).points.at(0).total(), 80);
  EXPECT_EQ(final_with_tally_after(3s, true).outcome, Outcome::lost);
}

// It looks like any restart of the stage, after which a close needs no tally.
TEST_F(Restored, ACloseInALongOutageOfTheTallyGivesNoOldCountAsExact) {
  const Battle final = final_with_tally_after(15s, false);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(final.outcome != Outcome::exact || final.points.at(0).total() == 80),
                   "outcome");
}

TEST_F(OldFiles, ALeaderWithoutTheWebhookLeavesItsFinalsToAMemberThatHasIt) {
  const BattleId id = create();
  const NodeId stale = leader(id);
  sim.crash(stale);
  const Notifier none = [](const Battle& /*battle*/, auto done) { done(false); };
  sim.start<Stage>(stale, disks[stale], stores[stale], none).announce(false, false);
  std::vector<Battle> posted;
  webhook = [&](const Battle& battle, auto done) {
    posted.push_back(battle);
    done(true);
  };
  // So that it has nobody to hand the shard to.
  const auto drain_others = [&](bool draining) {
    sim.change_fleet(edited(sim.fleet(), [&](Draft& draft) {
      for (Member& member : draft.members)
        member.draining = draining && member.role == Role::stage && member.id() != stale;
    }));
  };
  drain_others(true);
  wait_for([&] { return leader(id) == stale; });
  sim.run_for(5s);
  final_of(id);
  EXPECT_THAT(posted, testing::IsEmpty());
  drain_others(false);
  wait_for([&] { return !posted.empty(); });
  sim.run_for(10s);
  EXPECT_NE(leader(id), stale);
}

TEST_F(OldFiles, AFinalWaitsWhileTheOnlyMemberWithTheWebhookIsDown) {
  const auto members = sim.fleet().with_role(Role::stage);
  const Notifier none = [](const Battle& /*battle*/, auto done) { done(false); };
  for (const NodeId member : {members[0], members[1]}) {
    sim.crash(member);
    sim.start<Stage>(member, disks[member], stores[member], none).announce(false, false);
    wait_for([&] { return settled(sim, kStageCell); });
    sim.run_for(3s);
  }
  std::vector<BattleId> posted;
  webhook = [&](const Battle& battle, auto done) {
    posted.push_back(battle.id);
    done(true);
  };
  sim.crash(members[2]);
  sim.run_for(5s);
  const BattleId id = create();
  final_of(id);
  start_stage(members[2]);
  sim.run_for(20s);
  EXPECT_THAT(posted, testing::Contains(id));
}

// Releases before format 5 dropped results that were still to be posted.
TEST_F(OldFiles, AFinalWhoseResultIsGoneIsCountedAsGivenUp) {
  webhook = [](const Battle& /*battle*/, auto done) { done(false); };
  const BattleId id = create();
  must(id, command::End{});
  sim.run_for(40s);
  const Metrics& metrics = sim.node(leader(id)).metrics();
  EXPECT_EQ(metrics.value("stage_webhooks_given_up_total"), 0);
  for (auto& [member, store] : stores) store.prune(INT64_MAX, 10);
  sim.run_for(60s);
  EXPECT_EQ(metrics.value("stage_webhooks_given_up_total"), 1);
  EXPECT_EQ(metrics.value("stage_webhooks_waiting"), 0);
}

TEST_F(OldFiles, NoFinalWaitsIfNoMemberHasAWebhook) {
  const Notifier none = [](const Battle& /*battle*/, auto done) { done(false); };
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    sim.crash(member);
    sim.start<Stage>(member, disks[member], stores[member], none).announce(false, false);
  }
  wait_for([&] { return settled(sim, kStageCell); });
  const BattleId id = create();
  final_of(id);
  EXPECT_EQ(sim.node(leader(id)).metrics().value("stage_webhooks_waiting"), 0);
}

TEST_F(OldFiles, VoteIdsAreKeptAsTheCellAgreedAtTheCreation) {
  const Settings brief{.cut_window = 2s, .keep_vote_ids = 1s};
  const BattleId id = mint();
  give(leader(id), brief);
  must(id, command::Create{small_spec()});
  for (const NodeId member : sim.fleet().with_role(Role::stage)) give(member, brief);
  vote(id, 0, 5);
  must(id, command::End{});
  const Metrics& tally = sim.node(node_id("tally0")).metrics();
  sim.run_for(19s);
  EXPECT_EQ(tally.value("tally_vote_ids"), 5);
  wait_for([&] { return tally.value("tally_vote_ids") == 0; });
}

TEST_F(OldFiles, OneFileDropsNoResultAndAllFilesDo) {
  const Settings brief{.cut_window = 2s, .keep_vote_ids = 20s, .keep_results = 1s};
  const BattleId id = create();
  for (const LogNumber log : {0, 1}) give(leader_of(sim, kStageCell, log), brief);
  must(id, command::End{});
  sim.run_for(40s);
  for (const auto& [member, store] : stores) EXPECT_TRUE(store.find(id));
  for (const NodeId member : sim.fleet().with_role(Role::stage)) give(member, brief);
  sim.run_for(3s);
  for (const auto& [member, store] : stores) EXPECT_FALSE(store.find(id));
}

TEST_F(OldFiles, ALanesLeaderWithLittleRoomInItsFileCapsNoBattle) {
  const BattleId id = create();
  give(leader_of(sim, kTallyCell, 0), {.tally_vote_ids = 100});
  vote(id, 0, 500);
  EXPECT_EQ(final_of(id).outcome, Outcome::exact);
}

}  // namespace
}  // namespace duelcast::test
