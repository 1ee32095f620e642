// What lanes do for others: forwarding a spilled battle's votes, and serving gifts.
#include "contracts/messages/gifts.h"
#include "contracts/messages/vote_batch.h"
#include "tally/vote_rig.h"

namespace duelcast::test {
namespace {

using testing::Each;
using testing::Field;

TEST(Forwarding, AFurtherCellsOutageHoldsUpNoOtherVoteOfASharedBatch) {
  VoteRig rig({.tally_cells = 2});
  std::erase_if(rig.ballot.lanes, [](const LogId& lane) { return lane.cell != VoteRig::kCell; });
  Ballot calm = rig.ballot;
  ++calm.poll.serial;
  const LogId further = replica_of(rig.sim, rig.members(102)[0]).id(0);
  for (const LogId& lane : rig.ballot.lanes)
    rig.watcher->orders_for(lane).spill.push_back({rig.ballot.poll, {further}});
  rig.sim.run_for(200ms);
  for (const NodeId id : rig.members(102)) rig.sim.crash(id, true);

  for (uint64_t turn = 0; turn < 8; ++turn) {
    const auto hot = rig.cast(many_votes(turn * 10, 10));
    std::vector<VoteAnswer> answers;
    rig.router().cast(calm, many_votes(turn * 10, 10),
                      [&](auto got) { answers.assign(got.begin(), got.end()); });
    ASSERT_TRUE(rig.sim.run_until([&] { return !answers.empty(); }, turn == 0 ? 1200ms : 100ms)) << turn;
    EXPECT_THAT(answers, Each(Field(&VoteAnswer::verdict, Verdict::counted)));
    EXPECT_EQ(rig.await(hot).verdict, Verdict::retry);
    rig.sim.run_for(1s);
  }
}

TEST(Forwarding, VotesThatWaitForOneCellLeaveRoomForAnothers) {
  Sim sim(make_fleet({.tally_cells = 3}));
  BatchMerger& merger = sim.start<WithLeaders<BatchMerger>>(node_id("tally0")).logic;
  BatchWriter writer;
  writer.add({VoteRig::kShard, 1}, {});
  const Bytes batch = writer.take();
  const auto refused = [&](CellNumber cell, size_t votes, const LogId& shard = VoteRig::kShard) {
    const auto answered = std::make_shared<bool>();
    merger.add({{shard, {7, cell, 0}}}, batch.view(), votes, tally::Start::direct, false,
               [answered](auto /*answers*/, Duration /*held*/) { *answered = true; });
    return *answered;
  };
  EXPECT_FALSE(refused(102, BatchMerger::kMaxWaitingVotes));
  EXPECT_TRUE(refused(102, 1));
  EXPECT_FALSE(refused(103, 1));
  // It may be the stage that holds them up.
  EXPECT_FALSE(refused(102, 1, {7, 2, 0}));
}

// Only the shard's own seal comes with the lane's spills.
TEST(Gifts, AFollowerServesThemOnceTheShardHasSealedTheLaneButCallsNoneGone) {
  VoteRig rig({.logs = 1});
  ASSERT_EQ(rig.await(rig.cast(std::array{Vote{{1, 1}, 0, 5}})).verdict, Verdict::counted);
  const NodeId follower = rig.members()[rig.members()[0] == rig.lane_leader() ? 1 : 0];
  const NodeId stage = nth(Role::stage, 0);
  std::optional<GiftsSent> sent;
  rig.sim.node(stage).on<GiftsSent>([&](NodeId /*from*/, GiftsSent message) { sent = std::move(message); });
  const auto ask = [&](NodeId member) {
    rig.sim.node(stage).send(member, AskGifts{.lane = rig.ballot.lanes[0], .poll = rig.ballot.poll});
    rig.sim.run_for(200ms);
    return std::exchange(sent, std::nullopt).value();
  };
  EXPECT_FALSE(ask(rig.lane_leader()).page);
  EXPECT_EQ(rig.vote(2, 0).verdict, Verdict::counted);
  rig.close(/*told=*/false);
  EXPECT_FALSE(ask(follower).page);
  EXPECT_EQ(ask(follower).page.value().gifts.size(), 1);
  rig.expire();
  EXPECT_FALSE(ask(follower).gone);
  EXPECT_TRUE(ask(rig.lane_leader()).gone);
}

}  // namespace
}  // namespace duelcast::test
