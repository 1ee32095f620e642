#include "tally/lane_state.h"

#include <gmock/gmock.h>

#include "common/votes/vote_names.h"
#include "contracts/messages/vote_batch.h"
#include "contracts/model/grant.h"
#include "tally/lane_formats.h"

namespace duelcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr LogId kShard{9, 1, 0};
constexpr Poll kPoll{kShard, 5};

VoteAnswer vote(LaneState& state, const Poll& poll, uint64_t id, HostNumber host, uint32_t gift = 0,
                uint32_t share = UINT32_MAX) {
  BatchWriter writer;
  writer.add(poll, {{id, 0}, host, gift});
  std::vector<VoteAnswer> answers;
  state.count(writer.take().view(), {.share = share}, answers);
  return answers.at(0);
}

std::vector<LaneReport> reports(const LaneState& state, const LogId& shard = kShard) {
  std::vector<LaneReport> all;
  state.report_shard(shard, [&](const LogId&, LaneReport report) { all.push_back(std::move(report)); });
  return all;
}

std::vector<uint64_t> changed_serials(LaneState& state) {
  std::vector<uint64_t> serials;
  state.take_changes(
      [&](const LogId&, const LaneReport& report, uint64_t) { serials.push_back(report.serial); });
  return serials;
}

TEST(LaneState, CountsTheFirstChoiceAndKeepsGiftsApart) {
  LaneState state(1);
  EXPECT_EQ(vote(state, kPoll, 1, 1), (VoteAnswer{Verdict::counted, 1}));
  EXPECT_EQ(vote(state, kPoll, 1, 0, 99), (VoteAnswer{Verdict::already_counted, 1, true, 1}));
  vote(state, kPoll, 2, 1, 4'000'000'000);
  vote(state, kPoll, 3, 1, 4'000'000'000);
  EXPECT_THAT(reports(state).at(0).points, ElementsAre(Points{}, Points{1, 8'000'000'000}));
}

TEST(LaneState, JoinedBatchesKeepTheirBattlesApart) {
  const LogId other_shard{9, 1, 1};
  BatchWriter writer;
  for (const Poll& poll : {kPoll, Poll{kShard, 99}, Poll{other_shard, 99}, kPoll})
    writer.add(poll, {{1, 1}, 31});
  std::string joined(writer.take().view());
  writer.add(kPoll, {{2, 2}, 0});
  joined += writer.take().view();

  LaneState state(1);
  std::vector<VoteAnswer> answers;
  state.count(joined, {}, answers);
  const VoteAnswer counted{Verdict::counted, 31};
  EXPECT_THAT(answers, ElementsAre(counted, counted, counted, VoteAnswer{Verdict::already_counted, 31},
                                   VoteAnswer{Verdict::counted, 0}));
  EXPECT_EQ(reports(state).size(), 2);
  EXPECT_EQ(reports(state, other_shard).size(), 1);
}

TEST(LaneState, SetsAsideOnlyTheNewIdsOfABattleWhoseSpillItMayHaveForgotten) {
  LaneState state(1);
  vote(state, kPoll, 1, 0);
  BatchWriter writer;
  writer.add(kPoll, {{1, 0}, 0});
  writer.add(kPoll, {{2, 0}, 0});
  writer.add({kShard, 6}, {{2, 0}, 0});
  writer.add({kShard, 7}, {{2, 0}, 0});
  const LaneState::Place own{{9, 101, 0}, 0};
  const auto parts = state.split(writer.take().view(), own, std::vector<uint64_t>{kPoll.serial, 7});
  EXPECT_THAT(parts.at(own).places, ElementsAre(0, 2));
  EXPECT_THAT(parts.at(LaneState::kNowhere).places, ElementsAre(1, 3));
}

TEST(LaneState, TakesAllTheSpillsThatComeWithASeal) {
  LaneState state(1);
  LaneOrders needed;
  state.sift(
      {.seal = {{kPoll}},
       .spill = {{.poll = kPoll, .to = {{9, 102, 0}}}, {.poll = kPoll, .to = {{9, 103, 0}}, .round = 1}}},
      needed);
  state.obey(needed);
  EXPECT_EQ(state.round_of(kPoll), 2);
}

Bytes limited_batch(uint64_t viewer, uint64_t id, uint16_t quota) {
  BatchWriter writer;
  writer.add(kPoll, {.id = {viewer << 32U, id}, .quota = quota});
  return writer.take();
}

Verdict cast_limited(LaneState& state, uint64_t viewer, uint64_t id, uint16_t quota, uint32_t round = 0) {
  std::vector<VoteAnswer> answers;
  state.count(limited_batch(viewer, id, quota).view(), {.round = round}, answers);
  return answers.at(0).verdict;
}

TEST(LaneState, KeepsEachViewerToItsQuotaThroughASnapshot) {
  LaneState state(1);
  for (const uint64_t id : {1, 2}) EXPECT_EQ(cast_limited(state, 7, id, 2), Verdict::counted);
  EXPECT_EQ(cast_limited(state, 8, 1, 2), Verdict::counted);
  LaneState copy(2);
  copy.restore(state.snapshot());
  for (LaneState* each : {&state, &copy}) {
    EXPECT_EQ(cast_limited(*each, 7, 3, 2), Verdict::forbidden);
    EXPECT_EQ(cast_limited(*each, 7, 1, 2), Verdict::already_counted);
    EXPECT_EQ(cast_limited(*each, 8, 2, 2), Verdict::counted);
    EXPECT_EQ(cast_limited(*each, 8, 3, 2), Verdict::forbidden);
    EXPECT_THAT(reports(*each).at(0).points, ElementsAre(Points{4, 0}));
  }
}

TEST(LaneState, TakesEachRoundOffAQuotaOnceWhenTheChainComesBack) {
  const LogId own{9, 101, 0};
  const LogId further{9, 102, 0};
  LaneState first(1);
  cast_limited(first, 7, 1, 10);
  first.obey({.spill = {{kPoll, {further}}}});
  for (const uint64_t id : {2, 3}) EXPECT_EQ(cast_limited(first, 7, id, 2, 1), Verdict::counted);
  EXPECT_EQ(cast_limited(first, 7, 4, 2, 1), Verdict::forbidden);
  first.obey({.spill = {{.poll = kPoll, .to = {further}, .round = 1, .to_round = 1}}});
  LaneState state(2);
  state.restore(first.snapshot());
  const auto passed_on = [&](uint32_t round) {
    auto parts = state.split(limited_batch(7, 5, 10).view(), {own, round}, {});
    const Bytes batch = parts.at({further, round}).batch.take();
    Poll poll;
    Vote vote;
    BatchReader(batch.view()).read(poll, vote);
    return vote.quota;
  };
  EXPECT_EQ(passed_on(0), 9);
  EXPECT_EQ(passed_on(1), 8);
}

TEST(LaneState, ARefusalForAQuotaStandsOnlyOnConfirmedVotes) {
  LaneState state(1);
  cast_limited(state, 7, 1, 1);
  const auto revised = [&](bool confirmed) {
    std::array answers{VoteAnswer{Verdict::forbidden}};
    state.revise(limited_batch(7, 2, 1).view(), confirmed, answers);
    return answers[0].verdict;
  };
  EXPECT_EQ(revised(true), Verdict::forbidden);
  EXPECT_EQ(revised(false), Verdict::retry);
  state.obey({.seal = {{kPoll, 0}}});
  EXPECT_EQ(revised(true), Verdict::closed);
}

TEST(LaneState, AVoteBeyondItsQuotaCapsNoBattle) {
  LaneState state(1);
  cast_limited(state, 7, 1, 1);
  state.obey({.spill = {{.poll = kPoll, .everywhere = true}}});
  EXPECT_EQ(cast_limited(state, 7, 2, 1), Verdict::forbidden);
  EXPECT_EQ(reports(state).at(0).state, LaneReport::State::open);
}

Verdict cast(LaneState& state, const Vote& vote, const Poll& poll = kPoll) {
  BatchWriter writer;
  writer.add(poll, vote);
  std::vector<VoteAnswer> answers;
  state.count(writer.take().view(), {}, answers);
  return answers.at(0).verdict;
}

Vote banned(uint64_t id, uint32_t sender = 1) {
  return {.id = {id, 0}, .objection = Objection::not_allowed, .sender = sender};
}

TEST(LaneState, TheFirstCopyOfAVoteDecidesThroughASnapshotASpillAndASeal) {
  const LaneState::Place own{{9, 101, 0}, 0};
  const LogId further{9, 102, 0};
  LaneState first(1);
  EXPECT_EQ(cast(first, {{1, 0}}), Verdict::counted);
  EXPECT_EQ(cast(first, banned(2)), Verdict::forbidden);
  LaneState state(2);
  state.restore(first.snapshot());
  const auto decides_here = [&](const Vote& vote) {
    BatchWriter writer;
    writer.add(kPoll, vote);
    return !state.split(writer.take().view(), own, {}).contains({further, 0});
  };
  for (const LaneOrders& orders : {LaneOrders{}, {.spill = {{kPoll, {further}}}}, {.seal = {{kPoll, 1}}}}) {
    state.obey(orders);
    EXPECT_TRUE(decides_here(banned(1)) && decides_here({{2, 0}}));
    EXPECT_EQ(cast(state, banned(1)), Verdict::already_counted);
    EXPECT_EQ(cast(state, {{2, 0}}), Verdict::forbidden);
  }
  // The further lane may have counted it.
  EXPECT_FALSE(decides_here(banned(3)));
  EXPECT_EQ(cast(state, banned(3)), Verdict::retry);
}

TEST(LaneState, AStoredRefusalIsNotRevisedByTheSeal) {
  LaneState state(1);
  std::array answers{VoteAnswer{cast(state, banned(1))}};
  state.obey({.seal = {{kPoll, 0}}});
  BatchWriter writer;
  writer.add(kPoll, {{1, 0}});
  state.revise(writer.take().view(), true, answers);
  EXPECT_EQ(answers[0].verdict, Verdict::forbidden);
}

TEST(LaneState, AFloodOfRefusedVotesShutsOutOnlyItsSender) {
  LaneState state(1);
  uint64_t id = 0;
  while (cast(state, banned(++id)) == Verdict::forbidden) ASSERT_LT(id, Refusals::kMost / 100);
  EXPECT_EQ(cast(state, banned(id)), Verdict::rate_limited);
  EXPECT_EQ(cast(state, banned(1)), Verdict::forbidden);
  EXPECT_EQ(cast(state, banned(++id, 2)), Verdict::forbidden);
  for (++id; cast(state, banned(id, id)) == Verdict::forbidden; ++id) ASSERT_LT(id, Refusals::kMost / 2);
  EXPECT_EQ(cast(state, banned(1), {kShard, 6}), Verdict::forbidden);
  EXPECT_EQ(cast(state, {.id = {0, 1}, .gift = 1, .objection = Objection::not_allowed}), Verdict::forbidden)
      << "the platform cannot withdraw a gift";
  EXPECT_EQ(state.ids(), 0);
  EXPECT_EQ(cast(state, {{id, 0}}), Verdict::counted);

  state.obey({.spill = {{.poll = kPoll, .everywhere = true}}});
  cast(state, banned(++id));
  EXPECT_EQ(reports(state).at(0).state, LaneReport::State::open);
  state.obey({.seal = {{kPoll, 1}}});
  EXPECT_EQ(cast(state, banned(id)), Verdict::forbidden);
}

// The values are those of the release that brought them.
TEST(VoteNames, NeverChange) {
  const Ballot ballot{.key = 12345, .kinds_apart = true};
  EXPECT_EQ(to_string(name_in(ballot, {{1, 2}})), "01000000000000006583e89bf312e7af");
  EXPECT_EQ(to_string(limited_vote(ballot, {{1, 2}}, person_of("ana"), 3).id),
            "65e83f12ae857ccb7bad7ad87be1fc6b");
  EXPECT_EQ(name_in(ballot, {{1, 2}, 0, 5}), (VoteId{1, 2}));
  EXPECT_EQ(name_in({.key = 12345}, {{1, 2}}), (VoteId{1, 2}));
}

TEST(VoteBatch, ADamagedBatchIsRefused) {
  BatchWriter writer;
  writer.add(kPoll, {{1, 1}, 0});
  writer.add(kPoll, {{2, 2}, 0});
  const Bytes batch = writer.take();
  EXPECT_EQ(summarize(batch.view()).votes, 2);
  EXPECT_THROW(summarize(batch.view().substr(0, batch.size() - 1)), Refusal);
  EXPECT_THROW(summarize(batch.view().substr(batch.size() - 17)), Refusal);
  EXPECT_THROW(summarize(""), Refusal);
  writer.add({{9, 1, 1}, 5}, {{3, 3}, 0});
  EXPECT_THROW(summarize(std::string(batch.view()).append(writer.take().view())), Refusal);
}

TEST(LaneState, ASealedBattleStillKnowsItsVotes) {
  LaneState state(1);
  vote(state, kPoll, 1, 0);
  state.obey({.seal = {{kPoll, 1}}});
  EXPECT_EQ(vote(state, kPoll, 1, 1), (VoteAnswer{Verdict::already_counted, 0}));
  EXPECT_EQ(vote(state, kPoll, 2, 1).verdict, Verdict::closed);
  EXPECT_EQ(reports(state).at(0).state, LaneReport::State::sealed);
  EXPECT_THAT(reports(state).at(0).points, ElementsAre(Points{1, 0}));
}

TEST(LaneState, ASealKeepsItsOutcomeThroughASnapshot) {
  using State = LaneReport::State;
  const std::map<uint8_t, State> outcomes{{Standing::kCapped, State::sealed},
                                          {Standing::kInTime, State::exact},
                                          {Standing::kInTime | Standing::kCapped, State::capped},
                                          {Standing::kForced | Standing::kCapped, State::forced}};
  for (const auto& [flags, outcome] : outcomes) {
    LaneState state(1);
    vote(state, kPoll, 1, 0);
    state.obey({.seal = {{kPoll, 1, flags}}});
    LaneState copy(2);
    copy.restore(state.snapshot());
    EXPECT_EQ(reports(copy).at(0).state, outcome);
    EXPECT_EQ(vote(copy, kPoll, 2, 0).verdict, Verdict::closed);
  }
}

TEST(LaneState, AnIdSentAgainWithOtherPointsSaysWhatItCounted) {
  LaneState state(1);
  vote(state, kPoll, 1, 0, 500);
  vote(state, kPoll, 2, 1);
  LaneState copy(2);
  copy.restore(state.snapshot());
  copy.obey({.seal = {{kPoll, 501}}});
  for (LaneState* either : {&state, &copy}) {
    EXPECT_EQ(vote(*either, kPoll, 1, 0, 500), (VoteAnswer{Verdict::already_counted, 0}));
    EXPECT_EQ(vote(*either, kPoll, 1, 1, 7), (VoteAnswer{Verdict::already_counted, 0, true, 500}));
    EXPECT_EQ(vote(*either, kPoll, 1, 0), (VoteAnswer{Verdict::already_counted, 0, true, 500}));
    EXPECT_EQ(vote(*either, kPoll, 2, 1, 9), (VoteAnswer{Verdict::already_counted, 1, true, 1}));
    EXPECT_EQ(vote(*either, kPoll, 2, 1, 1), (VoteAnswer{Verdict::already_counted, 1}));
  }
}

TEST(LaneState, ASealDropsTheIdsBeyondItsPositionAlsoAfterASnapshot) {
  LaneState state(1);
  for (uint32_t id = 0; id < 4; ++id) vote(state, kPoll, id, id % 2, id * 10);
  LaneState copy(2);
  copy.restore(state.snapshot());
  copy.obey({.seal = {{kPoll, 11}}});
  state.restore(copy.snapshot());
  for (LaneState* either : {&state, &copy}) {
    EXPECT_EQ(vote(*either, kPoll, 1, 1, 10).verdict, Verdict::already_counted);
    EXPECT_EQ(vote(*either, kPoll, 2, 0, 20).verdict, Verdict::closed);
    EXPECT_EQ(either->ids(), 2);
    EXPECT_THAT(reports(*either).at(0).points, ElementsAre(Points{1, 0}, Points{0, 10}));
  }
}

TEST(LaneState, ALaneThatCannotHaveHadTheStagesPositionIsLostAndSaysNothingOfItsVotes) {
  for (const LaneOrders& orders : {LaneOrders{.seal = {{kPoll, 11}}}, LaneOrders{.seal = {{kPoll, 4}}},
                                   LaneOrders{.audit = {{kPoll, 11}}}}) {
    LaneState state(1);
    vote(state, kPoll, 1, 0, 10);
    state.obey({.audit = {{kPoll, 10}}});
    EXPECT_EQ(reports(state).at(0).state, LaneReport::State::open);
    state.obey(orders);
    EXPECT_EQ(reports(state).at(0).state, LaneReport::State::lost);
    EXPECT_EQ(vote(state, kPoll, 1, 0, 10).verdict, Verdict::expired);
    EXPECT_EQ(vote(state, kPoll, 2, 0).verdict, Verdict::expired);
  }
}

TEST(LaneState, ASnapshotOfFormat1KnowsThePointsOnlyOfHostsWithoutGifts) {
  const std::vector<Points> points{{1, 0}, {0, 50}};
  const auto battle = std::tuple(kPoll, uint8_t{0}, points, uint64_t{1});
  LaneState old(1);
  old.restore({Bytes(wire::encode(uint8_t{1}, uint64_t{0}, std::vector{battle})),
               Bytes(wire::encode(VoteId{1, 0}, HostNumber{0}, VoteId{2, 0}, HostNumber{1}))});
  vote(old, kPoll, 3, 1, 7);
  LaneState state(2);
  state.restore(old.snapshot());
  EXPECT_EQ(vote(state, kPoll, 3, 1), (VoteAnswer{Verdict::already_counted, 1, true, 7}));
  state.obey({.seal = {{kPoll, 51}}});
  EXPECT_EQ(vote(state, kPoll, 1, 0), (VoteAnswer{Verdict::already_counted, 0}));
  EXPECT_EQ(vote(state, kPoll, 2, 1, 50), (VoteAnswer{Verdict::already_counted, 1, true, 0}));
  EXPECT_EQ(vote(state, kPoll, 3, 1, 7).verdict, Verdict::closed);
}

TEST(LaneState, ABattleWithNoVotesCanBeSealed) {
  LaneState state(1);
  state.obey({.seal = {{kPoll, 0}}});
  EXPECT_EQ(vote(state, kPoll, 1, 0).verdict, Verdict::closed);
  EXPECT_THAT(reports(state).at(0).points, IsEmpty());
}

TEST(LaneState, NeverReopensAfterExpiringOrForgetting) {
  LaneState state(1);
  vote(state, kPoll, 1, 0);
  state.obey({.seal = {{kPoll, 1}}, .expire = {kPoll}});
  state.obey({.seal = {{kPoll, 1}}});
  EXPECT_EQ(state.ids(), 0);
  EXPECT_EQ(vote(state, kPoll, 1, 0).verdict, Verdict::expired);

  state.obey({.forget_below = {{kShard, 6}, {kShard, 2}}});
  state.obey({.seal = {{kPoll, 1}}});
  EXPECT_EQ(vote(state, kPoll, 1, 0).verdict, Verdict::expired);
  EXPECT_EQ(state.polls(), 0);
  EXPECT_EQ(vote(state, {kShard, 6}, 1, 0).verdict, Verdict::counted);
  EXPECT_EQ(vote(state, {{9, 1, 1}, 5}, 1, 0).verdict, Verdict::counted);
}

TEST(LaneState, AnOldEntryWithoutRoomTakesNoNewIdAndCapsNoBattle) {
  LaneState state(1);
  vote(state, kPoll, 1, 0);
  EXPECT_EQ(vote(state, kPoll, 1, 0, 0, tally::kNoShare).verdict, Verdict::already_counted);
  EXPECT_EQ(vote(state, kPoll, 2, 0, 0, tally::kNoShare).verdict, Verdict::retry);
  EXPECT_EQ(vote(state, kPoll, 3, 0).verdict, Verdict::counted);
  state.obey({.seal = {{kPoll, 2}}});
  EXPECT_EQ(vote(state, kPoll, 2, 0, 0, tally::kNoShare).verdict, Verdict::closed);
}

// Before format 4 a lane ran full by itself. The others answer `full` only once all have logged the cap.
TEST(LaneState, OneThatIsFullByItsShareLogsTheCapButForwardsNothing) {
  LaneState state(1);
  vote(state, kPoll, 1, 0, 0, 1);
  ASSERT_EQ(vote(state, kPoll, 2, 0, 0, 1).verdict, Verdict::full);
  state.obey({.spill = {{.poll = kPoll, .to = {{9, 102, 0}}}}});
  EXPECT_EQ(vote(state, kPoll, 2, 0).verdict, Verdict::full);
  state.obey({.spill = {{.poll = kPoll}}});
  EXPECT_EQ(state.round_of(kPoll), 1);
  state.obey({.spill = {{.poll = kPoll, .everywhere = true}}});
  EXPECT_EQ(vote(state, kPoll, 2, 0).verdict, Verdict::full);
  EXPECT_EQ(vote(state, kPoll, 1, 0).verdict, Verdict::already_counted);
}

TEST(LaneState, ABattleBeyondItsShareStaysFullAndStillAnswersItsIds) {
  LaneState state(1);
  EXPECT_EQ(vote(state, kPoll, 1, 0, 0, 1).verdict, Verdict::counted);
  EXPECT_EQ(vote(state, kPoll, 1, 0, 0, 1).verdict, Verdict::already_counted);
  EXPECT_EQ(reports(state).at(0).state, LaneReport::State::open);
  state.track_changes(true);
  EXPECT_EQ(vote(state, kPoll, 2, 0, 0, 1).verdict, Verdict::full);
  EXPECT_THAT(changed_serials(state), ElementsAre(kPoll.serial));

  LaneState restored(2);
  restored.restore(state.snapshot());
  for (LaneState* replica : {&state, &restored}) {
    EXPECT_EQ(reports(*replica).at(0).state, LaneReport::State::full);
    EXPECT_EQ(vote(*replica, kPoll, 2, 0).verdict, Verdict::full);
    EXPECT_EQ(vote(*replica, kPoll, 1, 0).verdict, Verdict::already_counted);
    EXPECT_EQ(vote(*replica, {kShard, 6}, 2, 0, 0, 1).verdict, Verdict::counted);
  }
}

TEST(LaneState, NoVoterHearsOfAFullBattleBeforeItsStage) {
  LaneState state(1);
  vote(state, kPoll, 1, 0);
  ASSERT_EQ(vote(state, kPoll, 2, 0, 0, 1).verdict, Verdict::full);
  const auto revised = [&](bool confirmed) {
    BatchWriter writer;
    writer.add(kPoll, {{2, 0}, 0});
    std::array answers{VoteAnswer{Verdict::full}};
    state.revise(writer.take().view(), confirmed, answers);
    return answers[0].verdict;
  };
  EXPECT_EQ(revised(false), Verdict::retry);
  EXPECT_EQ(revised(true), Verdict::full);
  state.obey({.seal = {{kPoll, 1}}});
  EXPECT_EQ(revised(true), Verdict::closed);
}

TEST(LaneState, TakesANewIdOnlyInARoundThatIsNotShut) {
  const auto in_round = [](LaneState& state, uint32_t round, uint64_t id) {
    BatchWriter writer;
    writer.add(kPoll, {{id, 0}, 1});
    std::vector<VoteAnswer> answers;
    state.count(writer.take().view(), {.round = round}, answers);
    return answers.at(0);
  };
  const Spill first{.poll = kPoll, .to = {{9, 102, 0}}};
  const Spill second{.poll = kPoll, .to = {{9, 103, 0}}, .round = 1};
  LaneState state(1);
  state.obey({.spill = {second}});
  EXPECT_EQ(in_round(state, 0, 1).verdict, Verdict::counted);
  state.obey({.spill = {first, first}});
  EXPECT_EQ(in_round(state, 0, 2), LaneState::kSpilled);
  EXPECT_EQ(in_round(state, 1, 2).verdict, Verdict::counted);
  state.obey({.spill = {first, second}});

  LaneState copy(2);
  copy.restore(state.snapshot());
  for (const uint32_t round : {0, 1}) {
    EXPECT_EQ(in_round(copy, round, 2).verdict, Verdict::already_counted);
    EXPECT_EQ(in_round(copy, round, 3), LaneState::kSpilled);
  }
  EXPECT_EQ(in_round(copy, 2, 3).verdict, Verdict::counted);
}

TEST(LaneState, AVoteForARemovedHostIsNotForwardedByAnOrderFromBeforeTheRemoval) {
  LaneState state(1);
  state.bar(std::array{Bar{kPoll, 2}});
  EXPECT_EQ(vote(state, kPoll, 1, 1).verdict, Verdict::unknown_host);
  state.obey({.spill = {{.poll = kPoll, .to = {{9, 102, 0}}}}});
  EXPECT_EQ(vote(state, kPoll, 1, 1).verdict, Verdict::unknown_host);
  state.obey({.spill = {{.poll = kPoll, .to = {{9, 102, 0}}, .barred = 2}}});
  EXPECT_EQ(vote(state, kPoll, 1, 1), LaneState::kSpilled);
}

TEST(LaneState, ASealThatOtherVotesHaveReachedLosesTheBattle) {
  for (const uint32_t reign : {7, 8}) {
    LaneState state(1);
    std::vector<VoteAnswer> answers;
    for (const uint32_t counting : {7, 8, 9}) {
      BatchWriter writer;
      writer.add(kPoll, {{counting, 0}, 0});
      state.count(writer.take().view(), {.reign = counting}, answers);
    }
    state.obey({.seal = {{.poll = kPoll, .position = 2, .reign = reign}}});
    EXPECT_EQ(reports(state).at(0).state, reign == 8 ? LaneReport::State::sealed : LaneReport::State::lost);
  }
}

TEST(LaneState, OnlyALeaderTracksChanges) {
  LaneState state(1);
  vote(state, {kShard, 1}, 1, 0);
  vote(state, {kShard, 2}, 1, 0);
  EXPECT_THAT(changed_serials(state), IsEmpty());
  state.track_changes(true);
  for (uint64_t id = 2; id < 5; ++id) vote(state, {kShard, id % 2 + 1}, id, 0);
  state.obey({.forget_below = {{kShard, 2}}});
  EXPECT_THAT(changed_serials(state), ElementsAre(2));
}

TEST(LaneState, ASnapshotCarriesIdsSealsTombstonesAndMarks) {
  LaneState state(1);
  for (uint64_t id = 0; id < 300; ++id) vote(state, {kShard, 1 + id % 4}, id, 1);
  state.obey({.seal = {{{kShard, 3}, 75}}, .expire = {{kShard, 2}}, .forget_below = {{kShard, 2}}});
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
