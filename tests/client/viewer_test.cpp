#include "client/viewer.h"

#include <gmock/gmock.h>

#include <map>

#include "client/fake_transport.h"

namespace duelcast::test {
namespace {

using namespace protocol;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Layout kGrid{kGridFocus, 1};
constexpr Layout kBig{seat_focus(1), 1};

class ViewerTest : public testing::Test, protected FakeTransport, protected client::ViewerListener {
 protected:
  template <class Message>
  void edge_says(const Message& message) {
    viewer_.on_message(now, encode(message));
  }
  void edge_sends(Index index, Layout layout = kGrid) { edge_says(Segment{layout, {.index = index}}); }
  void wait(Duration span) { pass(viewer_, span); }
  void wait_with_holds(Duration span) {
    for (const Time end = now + span; now < end; wait(100ms)) edge_says(Hold{});
  }

  void watch() {
    viewer_.join(now, kBattle, kGrid, {now});
    accept(viewer_);
    edge_says(Terms{800});
    edge_says(Joined{take<Join>().request, kGrid, {}});
    edge_sends(10);
  }

  void on_segment(Time /*now*/, const client::Arrival& segment) override {
    indexes_.push_back(segment.index);
  }
  void on_switched(Time /*now*/, const client::Tap& /*tap*/, Code code) override {
    switches_.push_back(code);
  }
  void on_run_ended(Time /*now*/, Code code, std::optional<BattleId> next) override {
    ends_.push_back(code);
    if (next) viewer_.join(now, *next, kGrid, {now});
  }
  void on_vote_answered(Time /*now*/, const client::Cast& /*cast*/, VoteAnswer answer) override {
    verdicts_.push_back(answer.verdict);
  }
  bool take_resend(Time /*now*/, const client::Cast& /*cast*/) override { return takes_resends_; }

  client::Viewer viewer_{*this, four_edges(), 1, *this};
  std::vector<Index> indexes_;
  std::vector<Code> switches_;
  std::vector<Code> ends_;
  std::vector<Verdict> verdicts_;
  bool takes_resends_ = false;
};

TEST_F(ViewerTest, AsksFullEdgesLessAndLessOften) {
  viewer_.join(now, kBattle, kGrid, {now});
  for (const Time end = now + 120s; now < end;) {
    accept(viewer_);
    edge_says(JoinRefused{take<Join>().request, Code::overloaded});
  }
  // After the first eight, it rests for 6 s on average.
  EXPECT_THAT(attempts.size(), testing::AllOf(testing::Gt(20), testing::Lt(60)));
}

TEST_F(ViewerTest, ConnectsAsSoonAsThePathAllowsAtAnyRoundTrip) {
  for (Duration handshake = 0ms; handshake < 4s; handshake += 50ms) {
    viewer_.close(now);
    viewer_.join(now, kBattle, kGrid, {now});
    wait(handshake);
    viewer_.on_open(now, 7);
    EXPECT_TRUE(viewer_.connected()) << handshake / 1ms;
    EXPECT_THAT(in_use, ElementsAre(7));
  }
}

TEST_F(ViewerTest, SendsItsPooledVotesWhenTheRunEnds) {
  watch();
  edge_says(Terms{800, 600});
  takes_resends_ = true;
  viewer_.vote(now, kBattle, {1, 0}, 0);
  edge_says(RunEnded{Code::ended, {}});
  wait(600ms);
  EXPECT_EQ(take<CastVote>().id, (VoteId{1, 0}));
}

TEST_F(ViewerTest, StaysWhileTheEdgeHoldsOrItStallsItself) {
  watch();
  wait_with_holds(5s);
  viewer_.set_stalled(now, true);
  wait(5s);
  viewer_.set_stalled(now, false);
  wait(100ms);
  EXPECT_THAT(attempts, ElementsAre(7));
}

TEST_F(ViewerTest, AHerdSpreadsOverTheOtherEdges) {
  std::map<client::EdgeNumber, int> herd;
  for (uint64_t seed = 0; seed < 900; ++seed) {
    FakeTransport wire;
    client::Viewer viewer(wire, four_edges(), seed, *this);
    viewer.join(wire.now, kBattle, kGrid, {});
    viewer.on_closed(wire.now, 7);
    wire.accept(viewer);
    ++herd[viewer.edge()];
  }
  ASSERT_EQ(herd.size(), 3);
  for (const auto& [edge, viewers] : herd) EXPECT_NEAR(viewers, 300, 60) << edge;
}

TEST_F(ViewerTest, TriesAgainAfterATransientRefusalOnly) {
  viewer_.join(now, kBattle, kGrid, {now});
  accept(viewer_);
  edge_says(JoinRefused{take<Join>().request, Code::overloaded});
  accept(viewer_);
  edge_says(Goodbye{Code::draining});
  accept(viewer_);
  EXPECT_THAT(ends_, IsEmpty());

  edge_says(JoinRefused{take<Join>().request, Code::unknown_battle});
  wait(10s);
  EXPECT_THAT(ends_, ElementsAre(Code::unknown_battle));
  EXPECT_EQ(attempts.size(), 3);
}

TEST_F(ViewerTest, StopsForABadToken) {
  viewer_.join(now, kBattle, kGrid, {now});
  viewer_.on_closed(now, 7, Code::unauthorized);
  EXPECT_THAT(ends_, ElementsAre(Code::unauthorized));
  EXPECT_EQ(viewer_.next_wake(), kNever);
}

TEST_F(ViewerTest, ASwitchTakesEffectWithItsSegment) {
  watch();
  viewer_.switch_to(now, kBig, {now});
  edge_says(Switched{take<Switch>().tap, Code::ok});
  EXPECT_EQ(viewer_.layout(), kGrid);
  edge_sends(11, kBig);
  EXPECT_EQ(viewer_.layout(), kBig);
  EXPECT_THAT(switches_, ElementsAre(Code::ok));
}

TEST_F(ViewerTest, RepeatsOnlyTheNewestTapOnTheNextEdge) {
  watch();
  viewer_.switch_to(now, {kLeaderFocus, 1}, {now});
  viewer_.switch_to(now, kBig, {now});
  wait(800ms);
  accept(viewer_);

  EXPECT_EQ(take<Join>().layout, kGrid);
  const auto again = take<Switch>();
  EXPECT_EQ(again.layout, kBig);
  EXPECT_GE(again.age_ms, 800);
  EXPECT_THAT(switches_, ElementsAre(Code::superseded));
}

TEST_F(ViewerTest, RefusesAnUnansweredTapItselfAndResumesInTheOldLayout) {
  watch();
  viewer_.switch_to(now, kBig, {now});
  wait_with_holds(1900ms);
  EXPECT_THAT(switches_, ElementsAre(Code::timeout));

  accept(viewer_);
  EXPECT_EQ(take<Join>().layout, kGrid);
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(ViewerTest, RefusesATapWhenNoEdgeCanBeReached) {
  watch();
  viewer_.on_closed(now, 7);
  viewer_.switch_to(now, kBig, {now});
  wait(1900ms);
  EXPECT_THAT(switches_, ElementsAre(Code::timeout));
}

TEST_F(ViewerTest, RetriesAVoteUnderItsIdUntilItHasAVerdict) {
  watch();
  viewer_.vote(now, kBattle, {5, 6}, 1);
  const auto first = take<CastVote>();
  edge_says(VoteAnswers{{{first.tag, {Verdict::retry}}}});
  wait_with_holds(1s);
  EXPECT_EQ(take<CastVote>().id, first.id);

  viewer_.on_closed(now, 7);
  accept(viewer_);
  take<Join>();
  EXPECT_EQ(take<CastVote>().id, first.id);
  edge_says(VoteAnswers{{{first.tag, {Verdict::counted, 1}}, {first.tag, {Verdict::already_counted, 1}}}});
  EXPECT_THAT(verdicts_, ElementsAre(Verdict::counted));
  EXPECT_EQ(viewer_.open_votes(), 0);
}

TEST_F(ViewerTest, HandsOverAResendThatTheOwnerTakes) {
  watch();
  takes_resends_ = true;
  viewer_.vote(now, kBattle, {5, 6}, 1);
  wait_with_holds(1s);
  EXPECT_EQ(sent.size(), 1);
  EXPECT_EQ(viewer_.open_votes(), 0);
}

TEST_F(ViewerTest, JoinsTheNextBattleOnTheSameConnection) {
  watch();
  viewer_.switch_to(now, kBig, {now});
  take<Switch>();
  const BattleId next{kBattle.shard, 43};
  edge_says(RunEnded{Code::ended, next});

  const auto join = take<Join>();
  EXPECT_EQ(join.battle, next);
  EXPECT_FALSE(join.next_index);
  edge_sends(11);
  edge_says(Joined{join.request, kGrid, {}});
  edge_sends(0);
  EXPECT_THAT(indexes_, ElementsAre(10, 0));
  EXPECT_THAT(switches_, ElementsAre(Code::ended));
  EXPECT_EQ(attempts.size(), 1);
}

TEST_F(ViewerTest, SkipsUnknownMessagesAndLeavesAnEdgeThatSendsBrokenOnes) {
  watch();
  viewer_.on_message(now, "\x7f from a later version");
  EXPECT_TRUE(viewer_.connected());
  viewer_.on_message(now, "\x16");
  EXPECT_FALSE(viewer_.connected());
  EXPECT_TRUE(viewer_.watching());
}

}  // namespace
}  // namespace duelcast::test
