#include "tally/lane_state.h"

#include <gmock/gmock.h>

#include "tally/vote_batch.h"

namespace duelcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr LogId kShard{9, 1, 0};
constexpr Poll kPoll{kShard, 5};

VoteAnswer vote(LaneState& state, const Poll& poll, uint64_t id, HostNumber host, uint32_t gift = 0,
                bool full = false) {
  BatchWriter writer;
  writer.add(poll, {{id, 0}, host, gift});
  std::vector<VoteAnswer> answers;
  state.count(writer.take().view(), full, answers);
  return answers.at(0);
}

std::vector<LaneReport> reports(const LaneState& state, const LogId& shard = kShard) {
  std::vector<LaneReport> all;
  state.report_shard(shard, [&](const LogId&, LaneReport report) { all.push_back(std::move(report)); });
  return all;
}

std::vector<uint64_t> changed_serials(LaneState& state) {
  std::vector<uint64_t> serials;
  state.take_changes([&](const LogId&, const LaneReport& report) { serials.push_back(report.serial); });
  return serials;
}

TEST(LaneState, CountsTheFirstChoiceAndKeepsGiftsApart) {
  LaneState state(1);
  EXPECT_EQ(vote(state, kPoll, 1, 1), (VoteAnswer{Verdict::counted, 1}));
  EXPECT_EQ(vote(state, kPoll, 1, 0, 99), (VoteAnswer{Verdict::already_counted, 1}));
  vote(state, kPoll, 2, 1, 4'000'000'000);
  vote(state, kPoll, 3, 1, 4'000'000'000);
  EXPECT_THAT(reports(state).at(0).points, ElementsAre(Points{}, Points{1, 8'000'000'000}));
}

TEST(LaneState, JoinedBatchesKeepTheirBattlesApart) {
  const LogId other_shard{9, 1, 1};
  BatchWriter writer;
  for (const Poll& poll : {kPoll, Poll{kShard, 0}, Poll{other_shard, 0}, kPoll})
    writer.add(poll, {{1, 1}, 31});
  std::string joined(writer.take().view());
  writer.add(kPoll, {{2, 2}, 0});
  joined += writer.take().view();

  LaneState state(1);
  std::vector<VoteAnswer> answers;
  state.count(joined, false, answers);
  const VoteAnswer counted{Verdict::counted, 31};
  EXPECT_THAT(answers, ElementsAre(counted, counted, counted, VoteAnswer{Verdict::already_counted, 31},
                                   VoteAnswer{Verdict::counted, 0}));
  EXPECT_EQ(reports(state).size(), 2);
  EXPECT_EQ(reports(state, other_shard).size(), 1);
}

TEST(VoteBatch, ADamagedBatchIsRefused) {
  BatchWriter writer;
  writer.add(kPoll, {{1, 1}, 0});
  writer.add(kPoll, {{2, 2}, 0});
  const Bytes batch = writer.take();
  EXPECT_EQ(count_votes(batch.view()), 2);
  EXPECT_THROW(count_votes(batch.view().substr(0, batch.size() - 1)), Refusal);
  EXPECT_THROW(count_votes(batch.view().substr(batch.size() - 17)), Refusal);
  EXPECT_THROW(count_votes(""), Refusal);
}

TEST(LaneState, ASealedBattleStillKnowsItsVotes) {
  LaneState state(1);
  vote(state, kPoll, 1, 0);
  state.obey({.seal = {kPoll}});
  EXPECT_EQ(vote(state, kPoll, 1, 1), (VoteAnswer{Verdict::already_counted, 0}));
  EXPECT_EQ(vote(state, kPoll, 2, 1).verdict, Verdict::closed);
  EXPECT_EQ(reports(state).at(0).state, LaneReport::State::sealed);
  EXPECT_THAT(reports(state).at(0).points, ElementsAre(Points{1, 0}));
}

TEST(LaneState, ABattleWithNoVotesCanBeSealed) {
  LaneState state(1);
  state.obey({.seal = {kPoll}});
  EXPECT_EQ(vote(state, kPoll, 1, 0).verdict, Verdict::closed);
  EXPECT_THAT(reports(state).at(0).points, IsEmpty());
}

TEST(LaneState, NeverReopensAfterExpiringOrForgetting) {
  LaneState state(1);
  vote(state, kPoll, 1, 0);
  state.obey({.seal = {kPoll}, .expire = {kPoll}});
  state.obey({.seal = {kPoll}});
  EXPECT_EQ(state.ids(), 0);
  EXPECT_EQ(vote(state, kPoll, 1, 0).verdict, Verdict::expired);

  state.obey({.forget_below = {{kShard, 6}, {kShard, 2}}});
  state.obey({.seal = {kPoll}});
  EXPECT_EQ(vote(state, kPoll, 1, 0).verdict, Verdict::expired);
  EXPECT_EQ(state.polls(), 0);
  EXPECT_EQ(vote(state, {kShard, 6}, 1, 0).verdict, Verdict::counted);
  EXPECT_EQ(vote(state, {{9, 1, 1}, 5}, 1, 0).verdict, Verdict::counted);
}

TEST(LaneState, WhenFullItTakesNoNewIdButStillAnswersTheRest) {
  LaneState state(1);
  vote(state, kPoll, 1, 0);
  EXPECT_EQ(vote(state, kPoll, 1, 0, 0, true).verdict, Verdict::already_counted);
  EXPECT_EQ(vote(state, kPoll, 2, 0, 0, true).verdict, Verdict::retry);
  state.obey({.seal = {kPoll}});
  EXPECT_EQ(vote(state, kPoll, 2, 0, 0, true).verdict, Verdict::closed);
}

TEST(LaneState, ANewLeaderReportsEverythingAndThenOnlyChanges) {
  LaneState state(1);
  vote(state, {kShard, 1}, 1, 0);
  vote(state, {kShard, 2}, 1, 0);
  EXPECT_THAT(changed_serials(state), IsEmpty());
  state.track_changes(true);
  EXPECT_THAT(changed_serials(state), testing::UnorderedElementsAre(1, 2));
  for (uint64_t id = 2; id < 5; ++id) vote(state, {kShard, id % 2 + 1}, id, 0);
  state.obey({.forget_below = {{kShard, 2}}});
  EXPECT_THAT(changed_serials(state), ElementsAre(2));
}

TEST(LaneState, ASnapshotCarriesIdsSealsTombstonesAndMarks) {
  LaneState state(1);
  for (uint64_t id = 0; id < 300; ++id) vote(state, {kShard, 1 + id % 4}, id, 1);
  state.obey({.seal = {{kShard, 3}}, .expire = {{kShard, 2}}, .forget_below = {{kShard, 2}}});
  const std::vector<Bytes> pieces = state.snapshot();
  vote(state, {kShard, 4}, 1000, 1);

  LaneState copy(2);
  vote(copy, {kShard, 8}, 1, 0);
  copy.restore(pieces);
  EXPECT_EQ(copy.snapshot(), pieces);
  EXPECT_EQ(copy.ids(), 150);
  EXPECT_EQ(vote(copy, {kShard, 1}, 1000, 0).verdict, Verdict::expired);
  EXPECT_EQ(vote(copy, {kShard, 2}, 1000, 0).verdict, Verdict::expired);
  EXPECT_EQ(vote(copy, {kShard, 3}, 1000, 0).verdict, Verdict::closed);
  EXPECT_EQ(vote(copy, {kShard, 3}, 2, 0), (VoteAnswer{Verdict::already_counted, 1}));
  EXPECT_EQ(vote(copy, {kShard, 4}, 1000, 0).verdict, Verdict::counted);
}

TEST(LaneState, RestoresManyIdsInSharesAndHasTheirCountsAtOnce) {
  constexpr uint64_t kIds = 100'000;
  LaneState state(1);
  for (uint64_t id = 0; id < kIds; ++id) vote(state, kPoll, id, 1);

  LaneState copy(2);
  copy.restore(state.snapshot());
  EXPECT_EQ(reports(copy).at(0).points.at(1).free, kIds);
  EXPECT_TRUE(copy.keep_restoring());
  copy.restore(state.snapshot());
  EXPECT_TRUE(copy.keep_restoring());
  for (uint64_t id = kIds; id-- > 0;) {
    ASSERT_EQ(vote(copy, kPoll, id, 0), (VoteAnswer{Verdict::already_counted, 1}));
  }
  EXPECT_FALSE(copy.keep_restoring());
  EXPECT_EQ(copy.ids(), kIds);
}

}  // namespace
}  // namespace duelcast
