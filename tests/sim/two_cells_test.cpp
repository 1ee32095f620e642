// A battle's ways to its lanes and to a further tally cell, through old fleet files and broken links.
#include "sim/vote_room.h"
#include "support/fleet_draft.h"

namespace duelcast::test {
namespace {

class TwoCells : public VoteRoom {
 protected:
  TwoCells() : VoteRoom(2) {}

  // These nodes get a file that lacks the cell, or that has it as draining.
  void give_old_file(const std::vector<NodeId>& nodes, CellNumber cell, bool listed = false) {
    const Fleet& fleet = cluster.sim().fleet();
    std::vector<NodeId> others;
    for (const auto& [id, member] : fleet.members()) {
      if (std::ranges::count(nodes, id) == 0) others.push_back(id);
    }
    const FleetPtr current = edited(fleet, [](Draft& /*same*/) {});
    cluster.sim().change_fleet(
        edited(fleet,
               [&](Draft& draft) {
                 for (Cell& each : draft.cells) each.draining = each.number == cell;
                 if (listed) return;
                 std::erase_if(draft.cells, std::mem_fn(&Cell::draining));
                 std::erase_if(draft.members, [&](const Member& member) { return member.cell == cell; });
               }),
        others);
    cluster.sim().change_fleet(current, nodes);
  }
  void part(NodeId node, const std::vector<NodeId>& others) {
    for (const NodeId other : others) {
      cluster.sim().block(node, other, true);
      cluster.sim().block(other, node, true);
    }
  }
  NodeId leader() { return cluster.stage_leader(battle.id); }
  bool clock_stopped() { return (*cluster.command(battle.id, command::Read{}))->on_air.clock_stopped; }
  void expect_all_counted(uint64_t votes) {
    flood({&battle}, votes);
    EXPECT_EQ(battle.count(Verdict::counted), votes);
    expect_final(battle, "exact");
  }

  Voted& battle = create();
  const CellNumber first = ballot_of(battle).lanes[0].cell;
  const CellNumber second = first == 101 ? 102 : 101;
};
INSTANTIATE_TEST_SUITE_P(Seed, TwoCells, testing::Values(1, 2));

TEST_P(TwoCells, ALeaderWhoseFileLacksTheBattlesCellHandsOverForGood) {
  const NodeId stale = leader();
  give_old_file({stale}, first);
  cluster.crash(stale);
  cluster.restart(stale);
  for (int turn = 0; turn < 100; ++turn) {
    cluster.run_for(100ms);
    ASSERT_NE(leader(), stale);
  }
  expect_all_counted(100);
}

TEST_P(TwoCells, ALeaderThatIsCutFromTheBattlesCellHandsOverForGood) {
  const NodeId cut = leader();
  part(cut, members_of(first));
  cluster.run_for(1500ms);
  for (int turn = 0; turn < 300; ++turn, cluster.run_for(100ms)) ASSERT_NE(leader(), cut);
  expect_all_counted(100);
}

TEST_P(TwoCells, ALeaderWhoseFileHasOnlyADeadCellLeavesNewBattlesToAnother) {
  const NodeId stale = leader();
  give_old_file({stale}, second);
  for (const NodeId id : members_of(first)) cluster.crash(id);
  cluster.run_for(3s);
  for (int turn = 0; turn < 10; ++turn) EXPECT_EQ(ballot_of(create()).lanes[0].cell, second);
}

TEST_P(TwoCells, ACellsOwnOutageMovesNoShard) {
  const NodeId before = leader();
  for (const NodeId id : members_of(first)) cluster.crash(id, Crash::power);
  for (int turn = 0; turn < 100; ++turn, cluster.run_for(100ms)) ASSERT_EQ(leader(), before);
}

TEST_P(TwoCells, ACellIsWatchedAsLongAsItHasABattleEvenWithoutVotes) {
  const auto watching = [&](CellNumber cell) {
    return cluster.sim().node(members_of(cell)[0]).metrics().value("tally_watching_stages");
  };
  cluster.run_for(30s);
  EXPECT_EQ(watching(first), 1);
  EXPECT_EQ(watching(second), 0);
  cluster.end(battle.id);
  cluster.run_for(30s);
  EXPECT_EQ(watching(first), 0);
}

TEST_P(TwoCells, AnEdgeWhoseFileLacksTheBattlesCellTakesAnotherWay) {
  give_old_file({node_id("edge0")}, first);
  expect_all_counted(100);
}

TEST_P(TwoCells, LanesWhoseFilesLackTheFurtherCellTakeAnotherWay) {
  give_old_file(members_of(first), second);
  expect_all_counted(kRoom);
}

TEST_P(TwoCells, ALeaderWhoseFileLacksTheFurtherCellCapsNoBattle) {
  give_old_file({leader()}, second);
  expect_all_counted(kRoom);
}

TEST_P(TwoCells, ALeaderWhoseFileStillDrainsTheFurtherCellCapsNoBattle) {
  give_old_file({leader()}, second, true);
  expect_all_counted(kRoom);
}

TEST_P(TwoCells, ALeaderThatIsCutFromTheFurtherCellHoldsUpNoSpill) {
  part(leader(), members_of(second));
  cluster.run_for(5s);
  expect_all_counted(kRoom);
}

TEST_P(TwoCells, NoBrokenLinkToALanesLeaderHoldsUpARemovalOrASpill) {
  for (const CellNumber cell : {first, second}) part(leader(), {leader_of(cluster.sim(), cell, 0)});
  part(leader(), {leader_of(cluster.sim(), first, 1)});
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.command(battle.id, command::UnseatHost{"host1", true}));
  expect_all_counted(kRoom);
}

TEST_P(TwoCells, ABattleHasItsWholeShareHoweverFewLanesItHas) {
  const auto set_lanes = [&](uint32_t lanes) {
    cluster.sim().change_fleet(
        edited(cluster.sim().fleet(), [&](Draft& draft) { draft.settings.lanes_per_battle = lanes; }));
    cluster.run_for(100ms);
  };
  set_lanes(1);
  Voted& narrow = create();
  set_lanes(2);
  flood({&narrow}, kRoom * 13 / 10);
  expect_final(narrow, "exact");
  cluster.run_for(25s);
  set_lanes(1);
  flood({&battle}, kRoom * 2);
  EXPECT_LT(battle.count(Verdict::counted), kRoom * 3 / 2);
  expect_final(battle, "capped");
}

TEST_P(TwoCells, ABattleSpillsThoughNoLeaderOfItsLanesReachesItsShards) {
  for (const LogId& lane : ballot_of(battle).lanes)
    part(leader(), {leader_of(cluster.sim(), first, lane.log)});
  expect_all_counted(kRoom);
}

TEST_P(TwoCells, TheClockStopsWhileABattleWaitsForRoom) {
  for (const NodeId id : members_of(second)) cluster.crash(id);
  flood({&battle}, kRoom * 3 / 4);
  cluster.run_for(3s);
  EXPECT_FALSE(clock_stopped());
  for (uint64_t id = kRoom; id < kRoom + kRoom / 10; ++id, ++open) cast(battle, id);
  cluster.run_for(2500ms);
  EXPECT_TRUE(clock_stopped());
  for (const NodeId id : members_of(second)) cluster.restart(id);
  cluster.await("the answers", [&] { return open == 0; });
  cluster.run_for(1500ms);
  EXPECT_FALSE(clock_stopped());
  expect_final(battle, "exact");
}

TEST_P(TwoCells, ABattleReturnsToACellThatHasRoomAgainAndEachVoteCountsOnce) {
  Voted* other = &create();
  while (ballot_of(*other).lanes[0].cell != first) other = &create();
  flood({other}, kRoom * 65 / 100);
  flood({&battle}, kRoom / 2);
  ASSERT_GT(ballot_of(battle).added, 0);
  cluster.end(other->id);
  cluster.run_for(25s);
  const std::vector<NodeId> members = cluster.with_role(Role::tally);
  for (Duration at = 3s; at < 9s; at += 900ms) {
    cluster.sim().after(at, [&] {
      const NodeId id = cluster.draw(3) == 0 ? leader() : members[cluster.draw(members.size())];
      if (id == NodeId::none || !cluster.sim().running(id)) return;
      cluster.crash(id, Crash::power);
      cluster.sim().after(500ms, [this, id] { cluster.restart(id); });
    });
  }
  flood({&battle}, kRoom * 13 / 10);
  EXPECT_EQ(battle.count(Verdict::counted), kRoom * 13 / 10);
  flood({&battle}, kRoom * 16 / 10);
  expect_final(battle, "capped");
  flood({&battle}, kRoom * 16 / 10);
}

}  // namespace
}  // namespace duelcast::test
