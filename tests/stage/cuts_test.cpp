// What a mixer gets from the stage: cuts without chunks, their ages, and from which member.
#include "contracts/model/deadlines.h"
#include "runtime/log/messages.h"
#include "stage/rig.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;
using testing::Pair;

class Cuts : public StageTest {
 protected:
  static BattleSpec long_spec() {
    BattleSpec spec = small_spec();
    spec.voting_ms = 600'000;
    return spec;
  }

  CutPtr fetch(const BattleId& id, Index index, bool chunks, size_t mixer = 0) {
    const size_t before = mixers[mixer]->fetched.size();
    mixers[mixer]->source.follow(id);
    mixers[mixer]->source.fetch(id, index, chunks);
    wait_for([&] { return mixers[mixer]->fetched.size() > before; });
    return mixers[mixer]->fetched.back();
  }

  // As it was first sent, but for the chunks.
  std::string bare(const BattleId& id, Index index, Chunks chunks) {
    Cut cut = *cuts(id).at(index).cut;
    cut.chunks = chunks;
    for (Tile& tile : cut.tiles) tile.chunk = {};
    return wire::encode(cut);
  }

  void part(NodeId a, NodeId b, bool parted = true) {
    sim.block(a, b, parted);
    sim.block(b, a, parted);
  }

  std::vector<NodeId> followers(const BattleId& id) {
    std::vector<NodeId> members = sim.fleet().find_cell(kStageCell)->members;
    std::erase(members, leader(id));
    return members;
  }

  // How much younger the cut looks than it is. The wall clocks of these tests are right.
  Duration flattered(const CutRecorder::Seen& seen) {
    const Duration age = std::chrono::milliseconds(sim.wall_ms() - seen.cut->header.cut_ms);
    return age - (sim.now() - seen.cut_at);
  }
};

TEST_F(Cuts, AreKeptForTwoMinutesWithoutTheirChunks) {
  const BattleId id = create(long_spec());
  stream(connect(id, "host0"));
  vote(id, 1, 300);
  sim.run_for(140s);
  const Index now = newest(id).header.index;
  EXPECT_EQ(wire::encode(*fetch(id, now - 20, true)), wire::encode(*cuts(id)[now - 20].cut));
  EXPECT_EQ(wire::encode(*fetch(id, now - 20, false)), bare(id, now - 20, Chunks::left_out));
  for (const bool chunks : {true, false}) {
    EXPECT_EQ(wire::encode(*fetch(id, now - 239, chunks)), bare(id, now - 239, Chunks::gone));
  }
  mixers[0]->source.fetch(id, now - 260, false);
  sim.run_for(100ms);
  EXPECT_THAT(mixers[0]->refusals, ElementsAre(Pair(now - 260, Code::out_of_window)));
}

TEST_F(Cuts, OfAnEndedBattleOutliveItsStateAndARestartOfTheCell) {
  const BattleId id = create();
  sim.run_for(30s);
  must(id, command::End{});
  // Another battle has the shard take snapshots.
  stream(connect(must({id.shard, 7}, command::Create{long_spec()}).id, "host0"));
  sim.run_for(70s);
  for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.crash(member);
  for (const NodeId member : sim.fleet().with_role(Role::stage)) start_stage(member);
  EXPECT_EQ(wire::encode(*fetch(id, 3, false, 1)), bare(id, 3, Chunks::gone));
  const CutRecorder::Seen& last = mixers[1]->live[id].at(0);
  EXPECT_TRUE(last.cut->header.has(CutHeader::kLast));
  EXPECT_LT(last.cut_at, sim.now() - deadline::kCutsKept);
}

TEST_F(Cuts, OfAnEndedBattleOutliveARestartOnAClockThatIsAhead) {
  const BattleId id = create();
  sim.run_for(5s);
  must(id, command::End{});
  sim.run_for(10s);
  const NodeId wrong = leader(id);
  sim.step_wall_clock(wrong, 1h);
  sim.crash(wrong);
  start_stage(wrong);
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    if (member != wrong) part(mixers[1]->node.id(), member);
  }
  sim.run_for(10s);
  mixers[1]->source.follow(id);
  sim.run_for(3s);
  EXPECT_THAT(mixers[1]->refusals, ElementsAre());
  EXPECT_EQ(mixers[1]->live[id].size(), 1U);
}

TEST_F(Cuts, OfAnEndedBattleOutliveARestartThoughTheirLeadersClockWasBehind) {
  const BattleId id = create();
  sim.step_wall_clock(leader(id), -5min);
  sim.run_for(5s);
  must(id, command::End{});
  sim.run_for(10s);
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    sim.crash(member);
    start_stage(member);
    sim.run_for(5s);
  }
  mixers[1]->source.follow(id);
  sim.run_for(3s);
  EXPECT_THAT(mixers[1]->refusals, ElementsAre());
  EXPECT_EQ(mixers[1]->live[id].size(), 1U);
}

TEST_F(Cuts, ATakeDownWithdrawsThemFromEveryMember) {
  const BattleId id = create();
  part(mixers[1]->node.id(), leader(id));
  sim.run_for(1s);
  fetch(id, 0, false, 1);
  must(id, command::TakeDown{});
  sim.run_for(200ms);
  mixers[1]->source.follow(id);
  sim.run_for(200ms);
  const auto taken_down = Pair(std::nullopt, Code::taken_down);
  EXPECT_THAT(mixers[1]->refusals, ElementsAre(taken_down, taken_down));
}

TEST_F(Cuts, ComeFromAnotherMemberWhileTheLeaderIsOutOfReach) {
  const BattleId id = create();
  stream(connect(id, "host0"));
  mixers[1]->source.follow(id);
  sim.run_for(2s);
  const NodeId first = leader(id);
  part(mixers[0]->node.id(), first);
  sim.run_for(10s);
  part(mixers[0]->node.id(), first, false);
  sim.run_for(2s);
  EXPECT_EQ(leader(id), first);
  ASSERT_EQ(cuts(id).size(), mixers[1]->live[id].size());
  for (size_t index = 0; index < cuts(id).size(); ++index) {
    const CutRecorder::Seen& seen = cuts(id)[index];
    EXPECT_EQ(wire::encode(*seen.cut), wire::encode(*mixers[1]->live[id][index].cut));
    EXPECT_LT(seen.when - seen.cut_at, 500ms);
    EXPECT_LT(std::chrono::abs(flattered(seen)), 10ms);
  }
}

TEST_F(Cuts, NeverLookYoungerThanTheyAre) {
  const BattleId id = create();
  const NodeId mixer = mixers[0]->node.id();
  sim.run_for(2s);
  // A frozen mixer reads old messages.
  sim.pause(mixer, true);
  sim.run_for(1200ms);
  sim.pause(mixer, false);
  sim.run_for(1s);
  // The one member that the mixer reaches has just caught up: from its socket, from the log, or from a
  // snapshot.
  const NodeId late = followers(id)[0];
  for (const NodeId member : {leader(id), followers(id)[1]}) part(mixer, member);
  for (const Duration away : {1200ms, 3000ms, 12'000ms}) {
    sim.run_for(3s);
    sim.pause(late, true);
    sim.run_for(away);
    sim.pause(late, false);
  }
  sim.run_for(3s);
  sim.crash(late);
  sim.run_for(1s);
  start_stage(late);
  sim.run_for(3s);
  EXPECT_LT(sim.now() - cuts(id).back().cut_at, 600ms);
  for (const CutRecorder::Seen& seen : cuts(id)) EXPECT_LT(flattered(seen), 20ms) << seen.cut->header.index;
}

TEST_F(Cuts, TheFirstOfASessionShowsHowLongItHasWaited) {
  const BattleId id = create();
  const NodeId mixer = mixers[1]->node.id();
  mixers[1]->leaders.keep({id.shard.cell});
  sim.run_for(2s);
  mixers[1]->source.follow(id);
  sim.run_for(1us);
  sim.pause(mixer, true);
  sim.run_for(1200ms);
  sim.pause(mixer, false);
  sim.run_for(1s);
  EXPECT_LT(flattered(mixers[1]->live[id].at(0)), deadline::kUnseenWait + 20ms);
}

TEST_F(Cuts, AFollowersFirstOfASessionShowsHowLongItHasWaited) {
  const BattleId id = create();
  const NodeId first = leader(id);
  const NodeId follower = followers(id)[0];
  const NodeId mixer = mixers[1]->node.id();
  part(mixer, first);
  part(mixer, followers(id)[1]);
  mixers[1]->source.follow(id);
  sim.run_for(3s);
  const size_t before = cuts(id).size();
  wait_for([&] { return cuts(id).size() > before; });
  const Index awaited = newest(id).header.index + 1;
  bool sent = false;
  sim.tap = [&](NodeId from, NodeId to, const Bytes& message) {
    if (from != first || to != follower || type_in(message) != raft::Append::kType) return;
    if (!wire::decode<raft::Append>(message.slice(2)).entries.empty() && !std::exchange(sent, true))
      sim.after(0us, [&] { sim.pause(follower, true); });
  };
  sim.run_for(100ms);
  sim.break_session(first, follower);
  wait_for([&] { return sent; });
  sim.run_for(1200ms);
  sim.tap = nullptr;
  sim.pause(follower, false);
  sim.run_for(1s);
  const auto& live = mixers[1]->live[id];
  const auto seen = std::ranges::find(live, awaited, [](const auto& each) { return each.cut->header.index; });
  ASSERT_NE(seen, live.end());
  EXPECT_LT(flattered(*seen), deadline::kUnseenWait + 20ms);
}

TEST_F(Cuts, OneThatIsCalledOldAfterAQuickRestartIsOldEnoughForABridge) {
  const BattleId id = create();
  sim.run_for(2s);
  const size_t before = cuts(id).size();
  wait_for([&] { return cuts(id).size() > before; });
  const CutRecorder::Seen last = cuts(id).back();
  for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.crash(member);
  for (const NodeId member : sim.fleet().with_role(Role::stage)) start_stage(member);
  EXPECT_EQ(fetch(id, last.cut->header.index, false)->header, last.cut->header);
  EXPECT_GT(sim.now() - last.cut_at, 1s);
  EXPECT_LT(sim.now() - last.cut_at, 1200ms);
}

TEST_F(Cuts, OnlyTheLeaderCallsABattleUnknown) {
  const BattleId id = mint();
  const NodeId first = leader(id);
  part(mixers[0]->node.id(), first);
  mixers[0]->source.follow(id);
  mixers[1]->source.follow({{id.shard.epoch, 77, 0}, 1});
  sim.run_for(2s);
  EXPECT_THAT(mixers[0]->refusals, ElementsAre());
  EXPECT_THAT(mixers[1]->refusals, ElementsAre(Pair(std::nullopt, Code::unavailable)));
  sim.crash(first);
  sim.run_for(1s);
  EXPECT_THAT(mixers[0]->refusals, ElementsAre(Pair(std::nullopt, Code::unknown_battle)));
}

}  // namespace
}  // namespace duelcast::test
