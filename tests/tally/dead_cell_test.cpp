// An edge's room for votes, while it holds many for a tally or stage cell that is down.
#include "vote_rig.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;
using testing::Field;

constexpr size_t kLoneBytes = HeldVotes::bytes_of(1);

class DeadCell : public testing::Test {
 protected:
  DeadCell() {
    dead.lanes = {rig.ballot.lanes[0]};
    dead.poll.serial = 2;
    rig.ballot.lanes = {rig.ballot.lanes[1]};
    for (const NodeId member : rig.members(dead.lanes[0].cell)) rig.sim.pause(member, true);
  }

  // Viewers vote in a further battle of the dead cell.
  void tap(size_t votes) {
    ++dead.poll.serial;
    rig.router().keep(dead);
    for (const Vote& vote : many_votes(0, votes))
      rig.router().cast(
          dead, {&vote, 1}, [](auto /*answers*/) {}, VoteRouter::Asker{1});
    rig.sim.run_for(100ms);
  }

  VoteRig rig{{.tally_cells = 2, .logs = 1}};
  Ballot dead = rig.ballot;
};

TEST_F(DeadCell, ItsViewersVotesShutOutNoBatchOfAnotherCell) {
  tap(VoteRouter::kMostBulkBytes / kLoneBytes + 1);
  EXPECT_EQ(rig.await(rig.cast(many_votes(0, 2))).verdict, Verdict::counted);
}

TEST_F(DeadCell, ItsManySmallBattlesLeaveRoomForAnotherCell) {
  ASSERT_TRUE(rig.router().reserve(VoteRouter::kMostBytes * 4 / 5 / 128));
  for (size_t bytes = 0; bytes < VoteRouter::kMostBytes / 4; bytes += 900 * kLoneBytes) tap(900);
  EXPECT_LE(rig.metric(nth(Role::edge, 0), "edge_waiting_votes"), VoteRouter::kMostBytes / 5 / kLoneBytes);
  EXPECT_EQ(rig.await(rig.cast(many_votes(0, 1))).verdict, Verdict::counted);
}

TEST_F(DeadCell, ItsBacklogCostsOnlyItsOwnPartOfABatch) {
  tap(5000);
  ASSERT_TRUE(rig.router().reserve(VoteRouter::kMostBulkBytes * 3 / 4 / 128));
  std::vector<VoteAnswer> answers;
  rig.router().cast(std::array{VoteRouter::Stretch{&dead, 1}, VoteRouter::Stretch{&rig.ballot, 1}},
                    many_votes(10'000, 2), [&](auto given) { answers.assign(given.begin(), given.end()); });
  rig.sim.run_for(1s);
  EXPECT_THAT(answers, ElementsAre(Field(&VoteAnswer::verdict, Verdict::retry),
                                   Field(&VoteAnswer::verdict, Verdict::counted)));
}

// That part would keep the whole batch in memory for as long as the cell is down.
TEST_F(DeadCell, ItsBacklogCostsTheSameCellsOtherPartsOfABatchToo) {
  tap(5000);
  Ballot quiet = dead;
  ++quiet.poll.serial;
  rig.router().keep(quiet);
  ASSERT_TRUE(rig.router().reserve(VoteRouter::kMostBulkBytes * 3 / 4 / 128));
  rig.router().cast(std::array{VoteRouter::Stretch{&dead, 100}, VoteRouter::Stretch{&quiet, 1}},
                    many_votes(10'000, 101), [](auto /*answers*/) {});
  rig.sim.run_for(10ms);
  EXPECT_EQ(rig.metric(nth(Role::edge, 0), "edge_waiting_votes"), 5000);
}

TEST_F(DeadCell, ItsBacklogCostsTheSlowPartsOfABatchInOtherShardsToo) {
  tap(5000);
  Ballot quiet = dead;
  ++quiet.poll.shard.log;
  rig.router().cast(quiet, many_votes(0, 1), [](auto /*answers*/) {});
  rig.sim.run_for(300ms);
  ASSERT_TRUE(rig.router().reserve(VoteRouter::kMostBulkBytes * 3 / 4 / 128));
  rig.router().cast(std::array{VoteRouter::Stretch{&dead, 100}, VoteRouter::Stretch{&quiet, 1}},
                    many_votes(10'000, 101), [](auto /*answers*/) {});
  rig.sim.run_for(10ms);
  EXPECT_EQ(rig.metric(nth(Role::edge, 0), "edge_waiting_votes"), 5001);
}

// Both battles count in the same lanes, and no node leads the one's shard.
class DeadStage : public DeadCell {
 protected:
  DeadStage() { dead = {{{7, 2, 0}, 2}, rig.ballot.lanes, 1}; }
};

TEST_F(DeadStage, ItsManySmallBattlesLeaveRoomForAnotherStageCell) {
  ASSERT_TRUE(rig.router().reserve(VoteRouter::kMostBytes * 4 / 5 / 128));
  for (size_t bytes = 0; bytes < VoteRouter::kMostBytes / 4; bytes += 900 * kLoneBytes) tap(900);
  EXPECT_GT(rig.metric(nth(Role::edge, 0), "edge_votes_shed_total"), 0);
  EXPECT_EQ(rig.await(rig.cast(many_votes(0, 1))).verdict, Verdict::counted);
}

TEST_F(DeadStage, ItsBacklogCostsOnlyItsOwnPartOfABatch) {
  tap(5000);
  ASSERT_TRUE(rig.router().reserve(VoteRouter::kMostBulkBytes * 3 / 4 / 128));
  std::vector<VoteAnswer> answers;
  rig.router().cast(std::array{VoteRouter::Stretch{&dead, 1}, VoteRouter::Stretch{&rig.ballot, 1}},
                    many_votes(10'000, 2), [&](auto given) { answers.assign(given.begin(), given.end()); });
  rig.sim.run_for(1s);
  EXPECT_THAT(answers, ElementsAre(Field(&VoteAnswer::verdict, Verdict::retry),
                                   Field(&VoteAnswer::verdict, Verdict::counted)));
}

TEST_F(DeadStage, ItsShedVotesLeaveRoomAndATurnForAnothers) {
  ShedVotes shed;
  // Its battles come first in any order.
  dead.poll.shard.cell = 0;
  for (const Vote& vote : many_votes(0, 1'500'000)) {
    dead.poll.serial = vote.id.low % 100;
    shed.add(dead, vote, rig.sim.now());
  }
  shed.add(rig.ballot, {}, rig.sim.now());
  shed.cast_again(
      1000, rig.sim.now(), [](const Ballot&, const Vote&) { return true; },
      [](const Ballot&) { return kNever; });
  EXPECT_EQ(shed.oldest(rig.ballot.poll), kNever);
}

}  // namespace
}  // namespace duelcast::test
