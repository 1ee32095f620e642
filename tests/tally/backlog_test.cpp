// Votes that wait at their edge.
#include "support/known_bug.h"
#include "tally/lane.h"
#include "vote_rig.h"

namespace duelcast::test {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr VoteRouter::Asker kViewer{1};
constexpr Duration kLong = 60s;

class Backlog : public testing::Test {
 protected:
  Backlog() {
    rig.sim.tap = [this](NodeId from, NodeId /*to*/, const Bytes& message) {
      if (rig.sim.fleet().find(from)->role != Role::edge) return;
      wire::Reader reader(message);
      if (take_type(reader) == tally::Votes::kType)
        sent += summarize(reader.get<tally::Votes>().batch.view()).votes;
    };
  }

  // An answer then takes over 400 ms, so the window stays small for a while.
  void slow_down() {
    rig.sim.work_time = [](NodeId, Workers) { return 450ms; };
  }
  void freeze_stage(bool frozen = true) { rig.sim.pause(nth(Role::stage, 0), frozen); }
  void cut_off_edge(bool cut = true) {
    for (const NodeId member : rig.members()) rig.sim.block(nth(Role::edge, 0), member, cut);
  }
  // The edge has no room for that time.
  void shed_viewers_votes(size_t count, Duration full = 0s) {
    rig.router().keep(rig.ballot);
    size_t reserved = 0;
    for (; rig.router().reserve(VoteRouter::kMostBytes / 128); ++reserved) {
    }
    EXPECT_EQ(rig.await(rig.cast(many_votes(0, count), 0, kViewer), 1ms).verdict, Verdict::retry);
    rig.sim.run_for(full);
    for (; reserved > 0; --reserved) rig.router().release(VoteRouter::kMostBytes / 128);
  }

  VoteRig rig{{.logs = 1}};
  // By edges, repeats included.
  size_t sent = 0;
};

TEST_F(Backlog, EachVoteLeavesOnceAndCountsHoweverLongItWaits) {
  slow_down();
  const Time began = rig.sim.now();
  const auto answers = rig.cast(many_votes(0, 20'000));
  rig.sim.run_for(1s);
  EXPECT_LT(sent, 1000);
  rig.await(answers, kLong);
  EXPECT_GT(rig.sim.now() - began, deadline::kLatestHandBack);
  EXPECT_THAT(*answers, Each(testing::Field(&VoteAnswer::verdict, Verdict::counted)));
  EXPECT_EQ(sent, 20'000);
}

TEST_F(Backlog, AResendJoinsItsVoteAndIsToldWhatThatCounted) {
  freeze_stage();
  const auto first = rig.cast(std::array{Vote{{1, 0}, 0, 500}, Vote{{2, 0}, 1}});
  rig.sim.run_for(1s);
  const auto again = rig.cast(std::array{Vote{{2, 0}, 1}, Vote{{3, 0}, 1}, Vote{{1, 0}, 0, 7}});
  const auto alone = rig.cast(std::array{Vote{{1, 0}, 0, 500}});
  rig.sim.run_for(1s);
  freeze_stage(false);
  rig.await(again);
  EXPECT_THAT(*first, ElementsAre(VoteAnswer{Verdict::counted, 0}, VoteAnswer{Verdict::counted, 1}));
  EXPECT_THAT(*again, ElementsAre(VoteAnswer{Verdict::already_counted, 1}, VoteAnswer{Verdict::counted, 1},
                                  VoteAnswer{Verdict::already_counted, 0, true, 500}));
  EXPECT_THAT(*alone, ElementsAre(VoteAnswer{Verdict::already_counted, 0}));
  EXPECT_EQ(sent, 3);
}

TEST_F(Backlog, AnIdThatIsRefusedForARemovedHostStillCountsForAnother) {
  rig.watcher->orders_for(rig.ballot.lanes[0]).bar.push_back({rig.ballot.poll, 1U << 1U});
  rig.sim.run_for(200ms);
  freeze_stage();
  rig.cast(many_votes(10, 2));
  const auto refused = rig.cast(std::array{Vote{{1, 0}, 1}});
  rig.sim.run_for(700ms);
  const auto gift = rig.cast(std::array{Vote{{1, 0}, 0, 1000}});
  ASSERT_TRUE(refused->empty());
  freeze_stage(false);
  EXPECT_EQ(rig.await(gift).verdict, Verdict::counted);
  EXPECT_THAT(*refused, ElementsAre(VoteAnswer{Verdict::unknown_host}));
}

TEST_F(Backlog, AViewersResendsTakeNoRoomAndShareOneAnswer) {
  freeze_stage();
  std::vector<std::shared_ptr<std::vector<VoteAnswer>>> sendings;
  for (int second = 0; second < 4; ++second, rig.sim.run_for(1s))
    sendings.push_back(rig.cast(many_votes(0, 1), 0, kViewer));
  EXPECT_EQ(rig.metric(nth(Role::edge, 0), "edge_waiting_votes"), 1);
  freeze_stage(false);
  EXPECT_EQ(rig.await(sendings.back()).verdict, Verdict::counted);
  EXPECT_TRUE(sendings.front()->empty());
}

TEST_F(Backlog, ALaneLogsNoVoteThatItHasWhenItComesLateByAnotherEdge) {
  rig.await(rig.cast(many_votes(0, 5000)));
  rig.sim.latency = [](NodeId from, NodeId /*to*/) { return from == nth(Role::edge, 1) ? 300ms : 1ms; };
  const size_t before = rig.disks[rig.lane_leader()].bytes();
  const auto again = rig.cast(many_votes(0, 5001), 1);
  rig.await(again, kLong);
  EXPECT_LT(rig.disks[rig.lane_leader()].bytes() - before, 5000 * sizeof(VoteId) / 2);
  EXPECT_EQ(again->at(4999), (VoteAnswer{Verdict::already_counted, 4999 % 3}));
  EXPECT_EQ(again->at(5000), (VoteAnswer{Verdict::counted, 5000 % 3}));
}

class CopiedVotes : public Backlog {
 protected:
  void send_late(uint64_t request, const std::vector<Vote>& votes) {
    BatchWriter batch;
    for (const Vote& vote : votes) batch.add(rig.ballot.poll, vote);
    rig.sim.node(nth(Role::edge, 1))
        .send(rig.lane_leader(), tally::Votes{request, rig.ballot.lanes[0], batch.take(), /*slow=*/true});
  }

  // The lane's answers to `copy`, which comes while its disks are still saving `first`.
  std::vector<VoteAnswer> answers_to(const std::vector<Vote>& first, const std::vector<Vote>& copy) {
    constexpr uint64_t kRequest = 1;
    rig.sim.work_time = [](NodeId, Workers) { return 600ms; };
    rig.cast(first);
    rig.sim.run_for(400ms);
    std::optional<tally::Answers> given;
    rig.sim.tap = [&given](NodeId /*from*/, NodeId /*to*/, const Bytes& message) {
      wire::Reader reader(message);
      if (take_type(reader) != tally::Answers::kType) return;
      if (auto answers = reader.get<tally::Answers>(); answers.request == kRequest)
        given = std::move(answers);
    };
    send_late(kRequest, copy);
    EXPECT_TRUE(rig.sim.run_until([&] { return given.has_value(); }));
    rig.sim.tap = [](NodeId, NodeId, const Bytes&) {};
    return given.value_or(tally::Answers{}).answers;
  }
};

TEST_F(CopiedVotes, AreAnsweredFromTheEntryThatIsBeingSaved) {
  EXPECT_THAT(answers_to({{{1, 0}, 0, 500}, {{2, 0}, 1}}, {{{2, 0}, 0}, {{3, 0}, 1}, {{1, 0}, 0, 7}}),
              ElementsAre(VoteAnswer{Verdict::already_counted, 1}, VoteAnswer{Verdict::counted, 1},
                          VoteAnswer{Verdict::already_counted, 0, true, 500}));
  EXPECT_EQ(rig.metric(rig.lane_leader(), "tally_votes_total"), 3);
  EXPECT_EQ(rig.bar(), 502);
}

TEST_F(CopiedVotes, GoBackToTheirSenderIfThatEntryRefusesThem) {
  rig.watcher->orders_for(rig.ballot.lanes[0]).bar.push_back({rig.ballot.poll, 1U << 1U});
  rig.sim.run_for(200ms);
  EXPECT_THAT(answers_to({{{1, 0}, 1}}, {{{1, 0}, 0}}), ElementsAre());
  EXPECT_THAT(answers_to({{{2, 0}, 0}}, {{{1, 0}, 0}}), ElementsAre(VoteAnswer{Verdict::counted, 0}));
}

// Each of the last two batches comes while one of its votes is being saved for the other.
TEST_F(CopiedVotes, ThatAreRefusedDoNotSendEachOtherBackForEver) {
  rig.watcher->orders_for(rig.ballot.lanes[0]).bar.push_back({rig.ballot.poll, 1U << 1U});
  rig.sim.run_for(200ms);
  rig.sim.work_time = [](NodeId, Workers) { return 600ms; };
  const std::vector<Vote> refused{{{1, 0}, 1}, {{2, 0}, 1}};
  std::map<uint64_t, std::vector<VoteAnswer>> given;
  rig.sim.tap = [&](NodeId /*from*/, NodeId to, const Bytes& message) {
    wire::Reader reader(message);
    if (to != nth(Role::edge, 1) || take_type(reader) != tally::Answers::kType) return;
    const auto answers = reader.get<tally::Answers>();
    if (!answers.answers.empty()) return void(given[answers.request] = answers.answers);
    rig.sim.after(25ms, [&, request = answers.request] { send_late(request, refused); });
  };
  rig.cast(std::span(refused).first(1));
  rig.sim.run_for(400ms);
  send_late(1, refused);
  rig.sim.run_for(400ms);
  send_late(2, refused);
  EXPECT_TRUE(rig.sim.run_until([&] { return given.size() == 2; }, 5s));
  rig.sim.tap = [](NodeId, NodeId, const Bytes&) {};
  const std::vector both(2, VoteAnswer{Verdict::unknown_host});
  EXPECT_THAT(given, ElementsAre(testing::Pair(1, both), testing::Pair(2, both)));
}

// Gives the longest wait of 300 gifts a second that each come to three edges within 1.3 s, on slow disks.
Duration wait_of_copied_gifts(bool some_are_refused) {
  VoteRig rig({.edges = 3, .logs = 1}, 2);
  rig.watcher->orders_for(rig.ballot.lanes[0]).bar.push_back({rig.ballot.poll, 1U << 1U});
  rig.sim.run_for(200ms);
  rig.sim.work_time = [&](NodeId, Workers) { return rig.sim.between(475ms, 650ms); };
  Duration longest{};
  size_t open = 0;
  std::function<void(Vote, size_t, Time)> send = [&](Vote gift, size_t edge, Time first) {
    rig.router(edge).cast(
        rig.ballot, std::span(&gift, 1),
        [&, gift, edge, first](auto answers) {
          if (answers[0].verdict == Verdict::retry)
            return void(rig.sim.after(200ms, [&, gift, edge, first] { send(gift, edge, first); }));
          longest = std::max(longest, rig.sim.now() - first);
          --open;
        },
        VoteRouter::Asker::other);
  };
  for (uint64_t number = 1; number <= 6000; ++number, rig.sim.run_for(3333us)) {
    const Vote gift{{number, 0}, static_cast<HostNumber>(some_are_refused && number % 8 == 0), 5};
    for (size_t edge = 0; edge < 3; ++edge, ++open)
      rig.sim.after(rig.sim.between(0ms, 1300ms), [&, gift, edge] { send(gift, edge, rig.sim.now()); });
  }
  EXPECT_TRUE(rig.sim.run_until([&] { return open == 0; }, 120s));
  return longest;
}

TEST(CopiedGifts, WaitAtMostTwiceAsLongIfAnEighthAreRefused) {
  const double usual_s = to_seconds(wait_of_copied_gifts(false));
  const double longest_s = to_seconds(wait_of_copied_gifts(true));
  EXPECT_LE(longest_s, 2 * usual_s);
}

TEST_F(Backlog, OtherBattlesAndVotesCastAloneTakeTurnsWithIt) {
  slow_down();
  const auto backlog = rig.cast(many_votes(0, 100'000));
  rig.sim.run_for(1s);
  const auto alone = rig.cast(many_votes(200'000, 1));
  const Ballot hot = rig.ballot;
  ++rig.ballot.poll.serial;
  const auto other = rig.cast(many_votes(0, 2));
  EXPECT_TRUE(rig.await(alone, 1500ms).saved());
  EXPECT_TRUE(rig.await(other, 500ms).saved());
  EXPECT_TRUE(backlog->empty());
  EXPECT_LT(rig.router().progress(hot).oldest, rig.sim.now() - 1s);
  EXPECT_EQ(rig.router().progress(rig.ballot).oldest, kNever);
}

TEST_F(Backlog, AFullEdgeSaysRetryAtOnceToTheBattleThatFilledItAndServesTheOthers) {
  slow_down();
  const auto backlog = rig.cast(many_votes(0, VoteRouter::kMostBulkBytes * 3 / 4 / 128));
  const auto refused = rig.cast(many_votes(1'000'000, 2));
  rig.sim.run_for(1us);
  EXPECT_EQ(*refused, std::vector(2, VoteAnswer{Verdict::retry}));
  EXPECT_GT(rig.router().progress(rig.ballot).returned, rig.sim.now() - 1ms);
  EXPECT_TRUE(rig.await(rig.cast(many_votes(1'000'000, 1)), 1500ms).saved());
  ++rig.ballot.poll.serial;
  EXPECT_TRUE(rig.await(rig.cast(many_votes(0, 2)), 1500ms).saved());

  const auto filler = rig.cast(many_votes(0, VoteRouter::kMostBulkBytes / 4 / 128));
  ++rig.ballot.poll.serial;
  EXPECT_EQ(rig.await(rig.cast(many_votes(0, 2)), 1ms).verdict, Verdict::retry);
}

// No edge's window lets so much pass, so the batch is sent by hand.
TEST_F(Backlog, AFullLaneRefusesNewBatchesAndFinishesTheOld) {
  rig.sim.work_time = [](NodeId, Workers) { return 100ms; };
  BatchWriter batch;
  for (const Vote& vote : many_votes(1, Lane::kMaxBacklogBytes / sizeof(VoteId)))
    batch.add(rig.ballot.poll, vote);
  const size_t votes = Lane::kMaxBacklogBytes / sizeof(VoteId);
  rig.sim.node(nth(Role::edge, 1))
      .send(rig.lane_leader(), tally::Votes{1, rig.ballot.lanes[0], batch.take()});
  ASSERT_TRUE(rig.sim.run_until([&] { return rig.metric(rig.lane_leader(), "tally_backlog_bytes") > 0; }));
  EXPECT_EQ(rig.vote(0, 0).verdict, Verdict::retry);
  EXPECT_EQ(rig.metric(rig.lane_leader(), "tally_votes_shed_total"), 1);
  EXPECT_GT(rig.router().progress(rig.ballot).returned, kLongAgo);
  ASSERT_TRUE(rig.sim.run_until([&] { return rig.bar() == votes; }));
  EXPECT_EQ(rig.vote(0, 0).verdict, Verdict::counted);
}

TEST_F(Backlog, AnEdgeWithNoWayHandsVotesBackAndStillDeliversAViewers) {
  rig.vote(9, 0);
  cut_off_edge();
  const auto gifts = rig.cast(many_votes(0, 5000));
  const auto tapped = rig.cast(many_votes(10'000, 1), 0, kViewer);
  rig.await(gifts, deadline::kLatestHandBack + 200ms);
  EXPECT_THAT(*gifts, Each(VoteAnswer{Verdict::retry}));
  EXPECT_THAT(*tapped, ElementsAre(VoteAnswer{Verdict::retry}));
  EXPECT_TRUE(rig.router().progress(rig.ballot).stalled);
  EXPECT_EQ(rig.await(rig.cast(many_votes(10'001, 1), 0, VoteRouter::Asker{2}), 1ms).verdict, Verdict::retry);
  EXPECT_EQ(rig.metric(nth(Role::edge, 0), "edge_waiting_votes"), 2);

  cut_off_edge(false);
  rig.sim.run_for(3s);
  EXPECT_FALSE(rig.router().progress(rig.ballot).stalled);
  for (const uint64_t id : {10'000, 10'001})
    EXPECT_EQ(rig.await(rig.cast(many_votes(id, 1), 1)).verdict, Verdict::already_counted);
}

TEST_F(Backlog, VotesThatTheirCellHasStillHoldTheCloseOnceTheyAreHandedBack) {
  rig.sim.work_time = [](NodeId, Workers) { return 20s; };
  const Time cast = rig.sim.now();
  EXPECT_EQ(rig.await(rig.cast(many_votes(0, 1), 0, kViewer), 6s).verdict, Verdict::retry);
  rig.sim.run_for(5s);
  EXPECT_EQ(rig.router().progress(rig.ballot).oldest, cast);
}

TEST_F(Backlog, AViewersVoteHoldsTheCloseUntilItIsDecidedHoweverLongNoWayIsFound) {
  rig.router().keep(rig.ballot);
  cut_off_edge();
  const Time cast = rig.sim.now();
  rig.cast(many_votes(0, 1), 0, kViewer);
  for (int second = 0; second < 200; ++second, rig.sim.run_for(1s))
    ASSERT_EQ(rig.router().progress(rig.ballot).oldest, cast) << second;
  cut_off_edge(false);
  EXPECT_TRUE(rig.sim.run_until([&] { return rig.bar() == 1; }));
}

TEST_F(Backlog, AViewersVoteThatFindsNoRoomHoldsTheCloseUntilItHasCounted) {
  const Time cast = rig.sim.now();
  shed_viewers_votes(1, 100s);
  cut_off_edge();
  for (int second = 0; second < 100; ++second, rig.sim.run_for(1s))
    ASSERT_EQ(rig.router().progress(rig.ballot).oldest, cast) << second;
  cut_off_edge(false);
  EXPECT_TRUE(rig.sim.run_until([&] { return rig.router().progress(rig.ballot).oldest > cast; }));
  EXPECT_EQ(rig.bar(), 1);
}

TEST_F(Backlog, AViewersVoteThatFoundNoRoomHoldsNoCloseOnceItsResendHasCounted) {
  shed_viewers_votes(1);
  EXPECT_TRUE(rig.await(rig.cast(many_votes(0, 1), 1, kViewer)).saved());
  rig.sim.run_for(1s);
  EXPECT_EQ(rig.router().progress(rig.ballot).oldest, kNever);
  EXPECT_EQ(rig.bar(), 1);
}

TEST_F(Backlog, AViewersVoteThatFoundNoRoomIsCastThoughOthersKeepItsEdgeNearlyFull) {
  shed_viewers_votes(1);
  ASSERT_TRUE(rig.router().reserve(VoteRouter::kMostBytes * 4 / 5 / 128));
  EXPECT_TRUE(rig.sim.run_until([&] { return rig.router().progress(rig.ballot).oldest == kNever; }));
  EXPECT_EQ(rig.bar(), 1);
}

TEST_F(Backlog, AViewersVoteThatIsDroppedHoldsTheCloseForGood) {
  shed_viewers_votes(ShedVotes::kMost + 1);
  rig.sim.run_for(1s);
  EXPECT_EQ(rig.router().progress(rig.ballot).oldest, kLongAgo);

  // So it stays once all the others are decided, which the router would take long to show.
  ShedVotes shed;
  for (const Vote& vote : many_votes(0, ShedVotes::kMost + 1)) shed.add(rig.ballot, vote, rig.sim.now());
  size_t cast = 0;
  shed.cast_again(
      SIZE_MAX, rig.sim.now(), [&](const Ballot&, const Vote&) { return ++cast > 0; },
      [](const Ballot&) { return kNever; });
  EXPECT_EQ(cast, ShedVotes::kMost);
  EXPECT_EQ(shed.oldest(rig.ballot.poll), kLongAgo);
}

TEST_F(Backlog, AnEdgeThatNeverFindsAWayLetsGoOfItsVotes) {
  cut_off_edge();
  for (uint64_t id = 0; id < 1000; ++id, rig.sim.run_for(10ms))
    rig.cast(many_votes(id, 1), 0, VoteRouter::Asker{id + 1});
  rig.sim.run_for(deadline::kLatestClose + 1s);
  EXPECT_EQ(rig.metric(nth(Role::edge, 0), "edge_waiting_votes"), 0);
}

}  // namespace
}  // namespace duelcast::test
