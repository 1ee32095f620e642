// How battles share the tally cells' room for vote IDs and spill from one to others, on the whole cluster.
#include "sim/vote_room.h"

#include <numeric>

#include "contracts/messages/tally.h"
#include "contracts/messages/vote_batch.h"
#include "support/fleet_draft.h"

namespace duelcast::test {
namespace {

// At the scale of kRoom.
constexpr uint64_t kTopBattle = 3040;

INSTANTIATE_TEST_SUITE_P(Seed, VoteRoom, testing::Values(1, 2));

TEST_P(VoteRoom, OneBattleLeavesRoomForTheTopBattleAndForSmallOnes) {
  Voted& greedy = create();
  flood({&greedy}, kRoom + 1000);
  EXPECT_GE(greedy.count(Verdict::counted), 10'000);
  EXPECT_LT(greedy.count(Verdict::counted), kRoom * 3 / 4);
  Voted& top = create();
  flood({&top}, kTopBattle);
  std::vector<Voted*> small;
  while (small.size() < 20) small.push_back(&create());
  flood(small, 20);

  expect_final(greedy, "capped");
  expect_final(top, "exact");
  for (const Voted* battle : small) expect_final(*battle, "exact");
}

TEST_P(VoteRoom, OneCellHoldsFourFinales) {
  const std::vector finales{&create(), &create(), &create(), &create()};
  flood(finales, kTopBattle);
  for (const Voted* battle : finales) expect_final(*battle, "exact");
}

TEST_P(VoteRoom, TheOutcomeAndTheAnswersAgreeIfABattleIsCappedAsItCloses) {
  for (Duration gap = 0ms; gap <= 200ms; gap += 20ms) {
    Voted& battle = create();
    flood({&battle}, kRoom * 6 / 10);
    for (uint64_t id = kRoom; id < kRoom + kRoom / 5; ++id, ++open) cast(battle, id);
    cluster.run_for(gap);
    cluster.command(battle.id, command::Close{});
    cluster.await("the answers", [&] { return open == 0; });
    expect_final(battle, battle.count(Verdict::full) > 0 ? "capped" : "exact");
    cluster.run_for(25s);
  }
}

TEST_P(VoteRoom, ACapInTheGraceDelaysNoClose) {
  Voted& battle = create(10s);
  const Time created = cluster.now();
  flood({&battle}, kRoom * 6 / 10);
  cluster.run_for(created + 13s - cluster.now());
  for (uint64_t id = kRoom; id < kRoom + kRoom * 3 / 10; ++id, ++open) cast(battle, id);
  cluster.run_for(10s);
  const BattlePtr final = *cluster.command(battle.id, command::Read{});
  EXPECT_LE(final->closed_ms - final->created_ms, 15'300);
  expect_final(battle, "capped");
}

// One lane gets all the votes, so that the other has no report with which to learn of the cap.
TEST_P(VoteRoom, NoLaneTakesANewIdOnceAnotherHasAnsweredFull) {
  Voted& battle = create();
  const Ballot ballot = ballot_of(battle);
  uint64_t id = 0;
  const auto cast_in = [&](size_t lane, int votes) {
    for (; votes > 0; ++id) {
      if (lane_of({id, 1}, ballot.key, ballot.lanes.size()) != lane) continue;
      --votes;
      ++open;
      cast(battle, id);
    }
    cluster.await("the answers", [&] { return open == 0; });
  };
  while (battle.count(Verdict::full) == 0) cast_in(0, 200);
  const uint64_t counted = battle.count(Verdict::counted);
  cast_in(1, 10);
  EXPECT_EQ(battle.count(Verdict::counted), counted);
  expect_final(battle, "capped");
}

TEST_P(VoteRoom, BattlesThatGrowTogetherGetEqualShares) {
  const std::vector huge{&create(), &create(), &create(), &create()};
  flood(huge, kRoom / 2);
  for (const Voted* battle : huge)
    EXPECT_NEAR(battle->count(Verdict::counted), kRoom * 8.0 / 33, kRoom * 0.02);
  cluster.end(huge[0]->id);
  cluster.run_for(25s);
  Voted& late = create();
  flood({&late}, kRoom / 20);
  expect_final(late, "exact");
}

TEST_P(VoteRoom, ARefusalLastsThroughNewLeadersAndNewRoom) {
  Voted& first = create();
  flood({&first}, kRoom / 2);
  cluster.end(first.id);
  Voted& second = create();
  const NodeId member = cluster.with_role(Role::tally)[GetParam()];
  cluster.sim().after(1300ms, [&] { cluster.crash(member, Crash::power); });
  flood({&second}, kRoom / 2);
  const uint64_t counted = second.count(Verdict::counted);
  EXPECT_LT(counted, kRoom / 2);

  cluster.restart(member);
  cluster.run_for(25s);
  for (const NodeId id : cluster.with_role(Role::tally))
    EXPECT_EQ(cluster.sim().node(id).metrics().value("tally_vote_ids"), counted);
  flood({&second}, kRoom / 2);
  expect_final(second, "capped");
}

TEST_P(VoteRoom, AFullBattleClosesOnTime) {
  Voted& greedy = create(10s);
  flood({&greedy}, kRoom);
  for (uint64_t id = kRoom; greedy.count(Verdict::closed) == 0 && id < kRoom + 200; ++id) {
    ++open;
    cast(greedy, id);
    cluster.run_for(100ms);
  }
  const BattlePtr read = *cluster.command(greedy.id, command::Read{});
  EXPECT_NEAR(read->closed_ms - read->created_ms, 15'000, 1000);
  expect_final(greedy, "capped");
}

// One of its lanes loses its votes. The other one is shared with a calm battle.
TEST_P(VoteRoom, ALostBattleThatIsCappedHoldsUpNoOthersVotes) {
  Voted& lost = create();
  Voted* calm = &create();
  while (calm->id.shard != lost.id.shard) calm = &create();
  const Ballot ballot = ballot_of(lost);
  uint64_t id = 0;
  const auto cast_in = [&](size_t lane, int votes) {
    for (; votes > 0; ++id) {
      if (lane_of({id, 1}, ballot.key, ballot.lanes.size()) != lane) continue;
      --votes;
      ++open;
      cast(lost, id);
    }
  };
  const std::vector<NodeId> members = members_of(ballot.lanes[0].cell);
  for (const NodeId member : members) cluster.back_up(member);
  cast_in(0, 5);
  cluster.await("the answers", [&] { return open == 0; });
  for (const NodeId member : members) cluster.crash(member);
  for (const NodeId member : members) cluster.restart(member, DiskState::old);
  cluster.run_for(5s);
  cast_in(0, 1);
  cluster.await("the loss", [&] { return lost.count(Verdict::expired) == 1; });

  for (uint64_t turn = 0; turn < kRoom / 100; ++turn, cluster.run_for(50ms)) {
    cast_in(1, 100);
    ++open;
    cast(*calm, turn);
  }
  cluster.run_for(2s);
  EXPECT_EQ(calm->count(Verdict::counted), kRoom / 100);
  EXPECT_GT(lost.count(Verdict::full), 0);
  EXPECT_EQ(cluster.end(lost.id), std::nullopt);
}

class Spill : public VoteRoom {
 protected:
  static constexpr size_t kCells = 5;

  Spill() : VoteRoom(kCells, 1500) {}

  // By cell, in the order of their numbers.
  std::vector<double> ids_held() {
    std::vector<double> ids;
    for (const auto& [number, cell] : cluster.sim().fleet().cells()) {
      if (cell.role == Role::tally)
        ids.push_back(cluster.sim().node(cell.members[0]).metrics().value("tally_vote_ids"));
    }
    return ids;
  }
};
INSTANTIATE_TEST_SUITE_P(Seed, Spill, testing::Values(1, 2));

TEST_P(Spill, AHotBattleSpreadsOverFourFurtherCellsAndEachVoteCountsOnce) {
  Voted& hot = create();
  flood({&hot}, 8000);
  flood({&hot}, 8000);
  cluster.run_for(1s);
  std::vector<double> ids = ids_held();
  std::ranges::sort(ids);
  EXPECT_EQ(std::accumulate(ids.begin(), ids.end(), 0.0), 8000);
  EXPECT_LT(ids.back(), 8000 / 4);
  expect_final(hot, "exact");
  flood({&hot}, 8100);
  EXPECT_EQ(hot.count(Verdict::counted), 8000);
  EXPECT_EQ(hot.count(Verdict::closed), 100);
}

TEST_P(Spill, AHotBattleSpreadsThoughNoLeaderOfItsLanesReachesItsShards) {
  Voted& hot = create();
  const NodeId leader = cluster.stage_leader(hot.id);
  // One member leads every lane, and the others still speak for them.
  const CellNumber cell = ballot_of(hot).lanes[0].cell;
  const NodeId cut = members_of(cell)[0];
  cluster.sim().change_fleet(edited(cluster.sim().fleet(), [&](Draft& draft) {
    for (Member& member : draft.members) member.draining = member.cell == cell && member.id() != cut;
  }));
  cluster.run_for(3s);
  cluster.sim().block(leader, cut, true);
  cluster.sim().block(cut, leader, true);
  cluster.run_for(1s);
  flood({&hot}, 8000);
  EXPECT_GT(ballot_of(hot).added, 0);
  expect_final(hot, "exact");
}

// The first cell's leader reaches only edges and its own cell, and the others there speak for it.
TEST_P(Spill, TheClockStopsWhileALaneHasNoWayToForward) {
  Voted& hot = create();
  const CellNumber cell = ballot_of(hot).lanes[0].cell;
  const NodeId cut = members_of(cell)[0];
  cluster.sim().change_fleet(edited(cluster.sim().fleet(), [&](Draft& draft) {
    for (Member& member : draft.members) member.draining = member.cell == cell && member.id() != cut;
  }));
  cluster.run_for(3s);
  flood({&hot}, 4000);
  ASSERT_GT(ballot_of(hot).added, 0);
  const auto block = [&](bool blocked) {
    for (const Role role : {Role::stage, Role::relay, Role::tally}) {
      for (const NodeId id : cluster.with_role(role)) {
        if (cluster.sim().fleet().find(id)->cell == cell) continue;
        cluster.sim().block(id, cut, blocked);
        cluster.sim().block(cut, id, blocked);
      }
    }
  };
  const auto stopped = [&] { return (*cluster.command(hot.id, command::Read{}))->on_air.clock_stopped; };
  block(true);
  for (uint64_t id = kRoom; id < kRoom + 50; ++id, cluster.run_for(100ms)) {
    ++open;
    cast(hot, id);
  }
  ASSERT_EQ(open, 50);
  EXPECT_TRUE(stopped());
  block(false);
  cluster.await("the answers", [&] { return open == 0; });
  cluster.run_for(1500ms);
  EXPECT_FALSE(stopped());
  expect_final(hot, "exact");
}

TEST_P(Spill, NoneGoesToACellThatHasJustLostPower) {
  for (Duration idle = 0s; idle < 3s; idle += 700ms) {
    Voted& hot = create();
    const CellNumber dark = 101 + (ballot_of(hot).lanes[0].cell - 100) % kCells;
    cluster.run_for(5s + idle);
    for (const NodeId id : members_of(dark)) cluster.crash(id, Crash::power);
    flood({&hot}, 3000);
    EXPECT_GT(ballot_of(hot).added, 0);
    expect_final(hot, "exact");
    for (const NodeId id : members_of(dark)) cluster.restart(id);
    cluster.run_for(5s);
  }
}

TEST_P(Spill, NoNewBattleGoesToACellThatHasJustLostPower) {
  for (CellNumber dark = 101; dark < 101 + kCells; ++dark) {
    cluster.run_for(5s);
    for (const NodeId id : members_of(dark)) cluster.crash(id, Crash::power);
    std::vector<BattleId> ids;
    for (int battle = 0; battle < 12; ++battle)
      cluster.begin_create(thin_battle(), [&](const BattleId& id) { ids.push_back(id); });
    cluster.await("the battles", [&] { return ids.size() == 12; });
    for (const BattleId& id : ids) EXPECT_NE(ballot_of({id}).lanes[0].cell, dark);
    for (const NodeId id : members_of(dark)) cluster.restart(id);
    for (const BattleId& id : ids) cluster.end(id);
    cluster.run_for(30s);
  }
}

// It leaves its first cell at once, for its rate.
TEST_P(Spill, NoBattleIsCappedUntilItHasFilledItsShareOfEveryCell) {
  Voted& greedy = create();
  flood({&greedy}, kRoom * 4);
  EXPECT_EQ(std::ranges::count_if(ids_held(), [](double ids) { return ids > kRoom * 0.65; }), kCells);
  expect_final(greedy, "capped");
}

TEST_P(Spill, ItOutlivesCrashesOfEveryCellsMembersAndOfTheStagesLeader) {
  Voted& hot = create();
  const std::vector<NodeId> members = cluster.with_role(Role::tally);
  for (Duration at = 300ms; at < 6s; at += 700ms) {
    const bool stage = cluster.draw(3) == 0;
    cluster.sim().after(at, [&, stage] {
      const NodeId id = stage ? cluster.stage_leader(hot.id) : members[cluster.draw(members.size())];
      if (id == NodeId::none || !cluster.sim().running(id)) return;
      cluster.crash(id, Crash::power);
      cluster.sim().after(500ms, [this, id] { cluster.restart(id); });
    });
  }
  flood({&hot}, 16'000);
  cluster.await("the cells to settle", [&] { return cluster.cells_settled(); });
  flood({&hot}, 16'000);
  EXPECT_EQ(hot.count(Verdict::counted), 16'000);
  EXPECT_GT((*cluster.command(hot.id, command::Read{}))->ballot.added, 0);
  expect_final(hot, "exact");
}

TEST_P(Spill, TheLossOfAFurtherCellHoldsUpNoOtherBattleOfItsShardAndFirstCell) {
  Voted& hot = create();
  Voted* calm = &create();
  while (calm->id.shard != hot.id.shard || ballot_of(*calm).lanes[0].cell != ballot_of(hot).lanes[0].cell)
    calm = &create();
  flood({&hot}, 4000);
  for (const NodeId id : members_of(ballot_of(hot).lanes.back().cell)) cluster.pause(id);
  for (uint64_t id = 0; id < 400; ++id, cluster.run_for(20ms)) {
    open += 2;
    cast(hot, kRoom + id);
    cast(*calm, id);
  }
  cluster.run_for(200ms);
  EXPECT_EQ(calm->count(Verdict::counted), 400);
  EXPECT_GT(open, 0);
}

TEST_P(Spill, ItsNewLanesRefuseARemovedHostAndTheirGiftsAreListed) {
  Voted& hot = create();
  cluster.command(hot.id, command::UnseatHost{"host1", true});
  flood({&hot}, 4000);
  ASSERT_GT((*cluster.command(hot.id, command::Read{}))->ballot.added, 0);
  std::vector<VoteId> refused;
  for (int i = 0; i < 20; ++i) {
    cluster.gift(hot.id, 0, 5);
    refused.push_back(cluster.gift(hot.id, 1, 5));
  }
  cluster.await("the gifts", [&] { return cluster.gift_answers.size() == 40; });
  for (const VoteId& id : refused) EXPECT_EQ(cluster.gift_answers.at(id).verdict, Verdict::unknown_host);
  cluster.end(hot.id);
  cluster.run_for(3s);
  std::optional<size_t> listed;
  cluster.edge(node_id("edge0"))->edge.stage().read_gifts(hot.id, {.limit = 100}, [&](const auto& gifts) {
    listed = gifts ? gifts->page.gifts.size() : 0;
  });
  cluster.await("the list", [&] { return listed.has_value(); });
  EXPECT_EQ(listed, 20);
}

class RewoundRoom : public VoteRoom {
 protected:
  RewoundRoom() : VoteRoom(3) {}
};
INSTANTIATE_TEST_SUITE_P(Seed, RewoundRoom, testing::Values(1, 2));

// The stage goes back with its clocks, while the one tally cell that knows of later serials is silent.
TEST_P(RewoundRoom, ABattleDoesNotSpillToACellThatHasForgottenItsSerial) {
  const std::vector<NodeId> stages = cluster.with_role(Role::stage);
  for (const NodeId id : stages) cluster.back_up(id);
  Voted& forgotten = create();
  const std::vector<NodeId> silent = members_of(ballot_of(forgotten).lanes[0].cell);
  flood({&forgotten}, 20);
  cluster.end(forgotten.id);
  cluster.run_for(60s);

  for (const NodeId id : silent) cluster.pause(id);
  for (const NodeId id : stages) cluster.crash(id);
  for (const NodeId id : stages) cluster.sim().step_wall_clock(id, -1h);
  for (const NodeId id : stages) cluster.restart(id, DiskState::old);
  cluster.run_for(5s);
  Voted& battle = battles.emplace_back(BattleId{forgotten.id.shard, 1});
  ASSERT_TRUE(cluster.command(battle.id, command::Create{thin_battle(2, 300s)}));
  for (const NodeId id : silent) cluster.pause(id, false);
  cluster.run_for(5s);

  flood({&battle}, 2 * kRoom);
  EXPECT_EQ(battle.count(Verdict::expired), 0);
  EXPECT_GT(battle.count(Verdict::counted), kRoom);
  expect_final(battle, "capped");
}

class TwoRooms : public VoteRoom {
 protected:
  TwoRooms() : VoteRoom(2) {}
};
INSTANTIATE_TEST_SUITE_P(Seed, TwoRooms, testing::Values(1, 2));

// The first cell's other lanes have no report with which to learn of the spill.
TEST_P(TwoRooms, NoLaneTakesANewIdOnceAFurtherCellHasAnsweredFull) {
  Voted& battle = create();
  const Ballot ballot = ballot_of(battle);
  uint64_t id = 0;
  while (battle.count(Verdict::full) == 0) {
    for (; open < 200; ++id) {
      if (lane_of({id, 1}, ballot.key, ballot.lanes.size()) != 0) continue;
      ++open;
      cast(battle, id);
    }
    cluster.await("the answers", [&] { return open == 0; });
  }
  ASSERT_GT(ballot_of(battle).added, 0);
  const uint64_t counted = battle.count(Verdict::counted);
  for (; open < 20; ++id, ++open) cast(battle, id);
  cluster.await("the answers", [&] { return open == 0; });
  EXPECT_EQ(battle.count(Verdict::counted), counted);
  expect_final(battle, "capped");
}

// Four viewers are a large audience here, so a battle spills before its first vote.
class EarlySpill : public VoteRoom {
 protected:
  EarlySpill() : VoteRoom(3, 8) {
    cluster.sim().change_fleet(
        edited(cluster.sim().fleet(), [](Draft& draft) { draft.settings.edge_viewers = 3; }));
  }

  void restart_cell(CellNumber cell, DiskState disk) {
    for (const NodeId id : members_of(cell)) cluster.crash(id);
    for (const NodeId id : members_of(cell)) cluster.restart(id, disk);
    cluster.run_for(5s);
  }

  // Its one vote has counted in a further cell. The first cell's backup lacks the spill, but no count.
  Voted& spilled_after_a_backup() {
    Voted& battle = create();
    first = ballot_of(battle).lanes[0].cell;
    for (const NodeId id : members_of(first)) cluster.back_up(id);
    for (const client::EdgeNumber edge : {0, 0, 1, 1}) cluster.join(battle.id, {}, edge);
    cluster.await("the spill", [&] { return cluster.total(Role::stage, "stage_spills_total") > 0; });
    // The lanes then have the spill before they take the vote.
    restart_cell(first, DiskState::intact);
    flood({&battle}, 1);
    return battle;
  }

  CellNumber first = 0;
};
INSTANTIATE_TEST_SUITE_P(Seed, EarlySpill, testing::Values(1, 2));

// The spill is withheld from the restored lanes until the silent cell has logged the removal.
TEST_P(EarlySpill, AResentVoteCountsOnceAfterARestoreWithARemovalAndASilentCell) {
  Voted& battle = spilled_after_a_backup();
  const std::vector<NodeId> silent = members_of(ballot_of(battle).lanes.back().cell);
  for (const NodeId id : silent) cluster.pause(id);
  cluster.begin_command(battle.id, command::UnseatHost{"host1", true});
  cluster.run_for(3s);
  restart_cell(first, DiskState::old);
  ++open;
  cast(battle, 0);
  cluster.run_for(3s);
  for (const NodeId id : silent) cluster.pause(id, false);
  cluster.await("the answer", [&] { return open == 0; });
  cluster.run_for(3s);

  const uint64_t points = cluster.end(battle.id).value().at(0);
  EXPECT_EQ((*cluster.command(battle.id, command::Read{}))->outcome, Outcome::exact);
  EXPECT_EQ(points, 1);
}

// The further cells miss the removal, so the first gets its spill only with its seal. After the stage's
// restart they count on until it has heard them.
TEST_P(EarlySpill, AGiftThatWasRefusedForARemovedHostDoesNotCountAfterATakeDown) {
  Voted& battle = create();
  cluster.command(battle.id, command::UnseatHost{"host1", true});
  const Ballot ballot = ballot_of(battle);
  const std::vector<NodeId> stages = cluster.with_role(Role::stage);
  const auto cut_further_cells = [&](bool cut) {
    for (const NodeId tally : cluster.with_role(Role::tally)) {
      if (cluster.member(tally).cell == ballot.lanes[0].cell) continue;
      for (const NodeId stage : stages) cluster.sim().block(stage, tally, cut);
    }
  };
  for (const client::EdgeNumber edge : {0, 0, 1, 1}) cluster.add_viewer(edge).join(battle.id, {});
  ASSERT_TRUE(cluster.sim().run_until([&] { return cluster.total(Role::stage, "stage_spills_total") > 0; }));
  cut_further_cells(true);
  const VoteId gift = cluster.gift(battle.id, 1, 500);
  cluster.await("the refusal", [&] { return cluster.gift_answers.contains(gift); });
  ASSERT_EQ(cluster.gift_answers.at(gift).verdict, Verdict::unknown_host);

  for (const NodeId id : stages) cluster.crash(id);
  for (const NodeId id : stages) cluster.restart(id);
  cluster.run_for(3s);
  cluster.begin_command(battle.id, command::TakeDown{});
  cluster.run_for(3s);
  // A copy that was held up on its way. The lane's report of it brings the seal.
  const LogId lane = ballot.lanes[lane_of(gift, ballot.key, ballot.lanes.size())];
  const NodeId leader = leader_of(cluster.sim(), lane.cell, lane.log);
  for (const Vote& vote : {Vote{{1, 1}}, Vote{gift, 1, 500}}) {
    BatchWriter copy;
    copy.add(ballot.poll, vote);
    cluster.sim().node(leader).receive(node_id("edge0"), pack(tally::Votes{0, lane, copy.take()}));
    cluster.run_for(1s);
  }
  cut_further_cells(false);
  EXPECT_EQ(cluster.end(battle.id).value().at(1), 0);
}

TEST_P(EarlySpill, ALateVoteNeedsNoFurtherCellIfNoneWasForwarded) {
  Voted& battle = create();
  for (const client::EdgeNumber edge : {0, 0, 1, 1}) cluster.join(battle.id, {}, edge);
  cluster.await("the spill", [&] { return cluster.total(Role::stage, "stage_spills_total") > 0; });
  cluster.run_for(1s);
  for (const NodeId id : members_of(ballot_of(battle).lanes.back().cell)) cluster.pause(id);
  cluster.end(battle.id);
  for (; open < 20; ++open) cast(battle, open);
  cluster.run_for(3s);
  EXPECT_EQ(battle.count(Verdict::closed), 20);
}

TEST_P(EarlySpill, AResentVoteIsNotCalledClosedIfItsBattleClosedBeforeTheRestore) {
  Voted& battle = spilled_after_a_backup();
  EXPECT_EQ(cluster.end(battle.id).value().at(0), 1);
  restart_cell(first, DiskState::old);
  battle.verdicts.clear();
  flood({&battle}, 1);
  EXPECT_EQ(battle.verdicts.at(0), Verdict::counted);
}

}  // namespace
}  // namespace duelcast::test
