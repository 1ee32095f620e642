// Disks that are old, empty, full or without power, while a battle runs on the whole cluster.
#include "sim/live_battle.h"

namespace duelcast::test {
namespace {

constexpr std::array kCells = {Role::stage, Role::tally};

Shape with_frequent_snapshots() {
  Shape shape = kSmallCluster;
  shape.settings.log_snapshot_bytes = 4096;
  return shape;
}

class Disks : public LiveBattle {
 protected:
  void await_repair(NodeId id) {
    cluster->await("a repair", [&] { return !cluster->damaged(id) && cluster->cells_settled(); });
  }
  void return_empty(Role role) {
    for (const NodeId id : cluster->with_role(role)) cluster->crash(id);
    set_outage(role, true);
    for (const NodeId id : cluster->with_role(role)) cluster->restart(id, DiskState::empty);
  }
  // For a story that loses the battle, and so cannot keep the promises about its final.
  void start_over() {
    EXPECT_EQ(check::judge(cluster->recorder().record()).scores[check::Promise::bar_monotonic].violations, 0);
    start();
  }
};

TEST_P(Disks, AFollowerReturnsSoLateThatItNeedsASnapshotAndThenCarriesTheCell) {
  vote_gap = 15ms;
  for (const Role role : kCells) {
    if (cluster) TearDown();
    start(with_frequent_snapshots());
    const std::vector<NodeId> cell = leader_first(role);
    cluster->crash(cell[2]);
    cluster->run_for(8s);
    cluster->restart(cell[2]);
    expect_picture_for(2s);
    await_repair(cell[2]);
    EXPECT_GT(metric(cell[2], "log_snapshots_installed_total"), 0);

    cluster->crash(cell[0]);
    expect_voting();
    expect_exact_final();
  }
}

TEST_P(Disks, ACellWaitsForItsOnlyUpToDateMemberAndLosesNothing) {
  for (const Role role : kCells) {
    for (const DiskState disk : {DiskState::old, DiskState::empty}) {
      if (cluster) TearDown();
      start();
      const std::vector<NodeId> cell = leader_first(role);
      cluster->back_up(cell[1]);
      cluster->cut(cell[2]);
      cluster->run_for(3s);
      for (const NodeId id : {cell[0], cell[1]}) cluster->crash(id, Crash::power);
      set_outage(role, true);
      cluster->cut(cell[2], false);
      cluster->restart(cell[1], disk);

      cluster->run_for(2s);
      const std::vector<uint64_t> saved = saved_points();
      const Index shown = on_screen().index;
      cluster->run_for(4s);
      for (const NodeId id : {cell[1], cell[2]}) EXPECT_EQ(metric(id, "log_leading"), 0);
      EXPECT_EQ(saved_points(), saved);
      EXPECT_EQ(on_screen().index == shown, role == Role::stage);

      set_outage(role, false);
      cluster->restart(cell[0]);
      expect_voting();
      expect_picture_for(4s);
      expect_exact_final();
    }
  }
}

TEST_P(Disks, ATallyCellThatReturnsEmptyWaitsAndThenGivesNoNumber) {
  start();
  const BattleId closed_meanwhile = cluster->create();
  cluster->gift(closed_meanwhile, 0, 5);
  cluster->run_for(1s);
  return_empty(Role::tally);
  cluster->run_for(1s);
  const std::vector<uint64_t> saved = saved_points();
  EXPECT_THAT(cluster->end(closed_meanwhile), testing::Optional(testing::ElementsAre(5, 0)));
  expect_picture_for(20s);
  EXPECT_EQ(saved_points(), saved);

  found_cell(cluster->sim(), 101);
  cluster->run_for(1s);
  EXPECT_EQ(cluster->end(battle), std::nullopt);
  cluster->await(
      "the loss on screen", [&] { return on_screen().has(CutHeader::kLost); }, 1s);
  for (const SimViewer* viewer : viewers) {
    for (const Segment& segment : viewer->segments)
      EXPECT_EQ(segment.header.phase == Phase::result, segment.header.has(CutHeader::kLost));
  }
  EXPECT_EQ(saved_points(), saved);
  const BattleId next = cluster->create();
  cluster->gift(next, 1, 9);
  cluster->run_for(2s);
  EXPECT_THAT(cluster->end(next), testing::Optional(testing::ElementsAre(0, 9)));
  start_over();
}

TEST_P(Disks, AStageCellThatReturnsEmptyWaitsAndNeverRestartsItsBattles) {
  start();
  return_empty(Role::stage);
  cluster->run_for(2s);
  const Index last = on_screen().index;
  cluster->run_for(10s);
  for (const NodeId id : cluster->with_role(Role::stage)) EXPECT_EQ(metric(id, "log_leading"), 0);

  found_cell(cluster->sim(), 1);
  EXPECT_EQ(cluster->command(battle, command::Create{thin_battle()}).error().code, Code::unknown_battle);
  for (const SimViewer* viewer : viewers)
    cluster->await("a run's end", [&] { return !viewer->run_ends.empty(); });
  EXPECT_EQ(on_screen().index, last);
  cluster->join(cluster->create());
  start_over();
}

TEST_P(Disks, EveryNodeLosesPowerInAFinaleAndTheSameCutsAndAnExactFinalFollow) {
  vote_gap = 15ms;
  // The host can only come back to a battle that has not ended.
  result_time = 30s;
  for (const Duration since_close : {-300ms, 2ms, 5ms, 20ms, 400ms}) {
    if (cluster) TearDown();
    // A stage saves a snapshot only once its cuts have left the window.
    const bool from_snapshots = GetParam() % 2 == 0;
    start(from_snapshots ? with_frequent_snapshots() : kSmallCluster);
    cluster->run_for(from_snapshots ? 35s : 2s);
    EXPECT_EQ(metric(leader_of(Role::stage), "log_snapshots_saved_total") > 0, from_snapshots);
    cluster->sim().after(300ms, [this] { cluster->begin_command(battle, command::Close{}); });
    cluster->run_for(300ms + since_close);
    const Segment seen = viewers[0]->segments.back();
    const size_t chunks = cluster->host(battle, "host0").chunks_saved;
    for (const auto& [id, member] : cluster->sim().fleet().members()) cluster->crash(id, Crash::power);
    for (const Role role : kCells) set_outage(role, true);
    cluster->run_for(2s);
    for (const Role role : kCells) set_outage(role, false);
    for (const auto& [id, member] : cluster->sim().fleet().members()) cluster->restart(id);

    cluster->await("the result on screen", [&] { return on_screen().phase == Phase::result; });
    // The picture is lost with the chunks, but its cut is not.
    std::optional<Segment> remade;
    const Rendition bridge{battle, {kBridgeFocus, seen.layout.size}};
    cluster->edge(node_id("edge0"))->edge.audit(bridge, seen.header.index, 0, [&](auto copy) {
      ASSERT_TRUE(copy) << copy.error().message;
      remade = wire::decode<Segment>(copy->segment.view().substr(1));
    });
    cluster->await("the bridge", [&] { return remade.has_value(); });
    EXPECT_EQ(remade->header, seen.header);
    cluster->await("the host", [&] { return cluster->host(battle, "host0").chunks_saved > chunks + 1; });
    expect_exact_final();
    EXPECT_EQ(on_screen().counts, saved_points());
  }
}

TEST_P(Disks, OneTallyDiskFailsAndThenAMajority) {
  for (const auto call : {&SimDisk::append_error, &SimDisk::sync_error}) {
    for (const int error : {ENOSPC, EIO}) {
      if (cluster) TearDown();
      start();
      const std::vector<NodeId> cell = leader_first(Role::tally);
      cluster->disk(cell[0]).*call = error;
      expect_picture_for(4s);
      expect_voting();

      cluster->disk(cell[1]).*call = error;
      set_outage(Role::tally, true);
      expect_picture_for(3s);
      const std::vector<uint64_t> saved = saved_points();
      expect_picture_for(3s);
      EXPECT_EQ(saved_points(), saved);
      EXPECT_TRUE(on_screen().has(CutHeader::kStale));

      set_outage(Role::tally, false);
      for (const NodeId id : cell) cluster->disk(id).*call = 0;
      await_repair(cell[0]);
      cluster->crash(cell[2]);
      expect_voting();
      expect_exact_final();
    }
  }
}

TEST_P(Disks, EachMemberInTurnRepairsAFlippedBit) {
  start(with_frequent_snapshots());
  for (const Role role : kCells) {
    for (const NodeId id : cluster->with_role(role)) {
      cluster->crash(id);
      cluster->restart(id, DiskState::flipped_bit);
      await_repair(id);
      expect_picture_for(3s);
    }
  }
  expect_exact_final();
}

TEST_P(Disks, ALateRetryCountsOnceForItsFirstChoice) {
  start(with_frequent_snapshots());
  const VoteId id = viewers[0]->vote(0);
  const auto expect_first_choice = [&](const std::string& edge) {
    std::optional<VoteAnswer> answer;
    cluster->edge(node_id(edge))->edge.vote(battle, {id, 1}, [&](VoteAnswer given) { answer = given; });
    cluster->await("an answer", [&] { return answer.has_value(); });
    EXPECT_EQ(answer->verdict, Verdict::already_counted);
    EXPECT_EQ(answer->host, 0);
  };
  cluster->await(
      "snapshots", [&] { return metric(lane_leader(), "log_snapshots_saved_total") >= 4; }, 60s);
  for (const NodeId member : cluster->with_role(Role::tally)) {
    cluster->crash(member);
    cluster->restart(member);
    await_repair(member);
  }
  expect_first_choice("edge1");
  expect_exact_final();
  expect_first_choice("edge2");
}

TEST_P(Disks, ARetryExpiresOnceItsTallyCellIsRemovedButNotWhileAnEdgeHasYetToLearnOfIt) {
  Shape shape = kSmallCluster;
  shape.settings.keep_vote_ids = 10s;
  start(shape);
  const VoteId id = viewers[0]->vote(0);
  const NodeId edge = node_id("edge1");
  const FleetPtr whole = make_fleet(shape);
  shape.tally_cells = 0;
  const auto retry_without_the_cell = [&] {
    std::optional<VoteAnswer> answer;
    cluster->sim().node(edge).change_fleet(make_fleet(shape));
    cluster->edge(edge)->edge.vote(battle, {id, 0}, [&](VoteAnswer given) { answer = given; });
    cluster->await("an answer", [&] { return answer.has_value(); });
    cluster->sim().node(edge).change_fleet(whole);
    return answer->verdict;
  };
  EXPECT_TRUE(VoteAnswer{retry_without_the_cell()}.saved());
  expect_exact_final();
  EXPECT_EQ(retry_without_the_cell(), Verdict::already_counted);
  cluster->run_for(10s);
  EXPECT_EQ(retry_without_the_cell(), Verdict::expired);
  shape.settings.keep_vote_ids = 24h;
  EXPECT_EQ(retry_without_the_cell(), Verdict::expired) << "a raised setting is only for new battles";
}

INSTANTIATE_TEST_SUITE_P(Seed, Disks, story_seeds(), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
