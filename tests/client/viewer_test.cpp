// What the conformance traces cannot show: crowds, sweeps, and what only this client offers its owner.
#include "client/viewer.h"

#include <gmock/gmock.h>

#include <map>

#include "client/fake_transport.h"

namespace duelcast::test {
namespace {

using namespace protocol;
using testing::ElementsAre;

constexpr Layout kGrid{kGridFocus, 1};
constexpr Layout kBig{seat_focus(1), 1};

class ViewerTest : public testing::Test, protected FakeTransport, protected client::ViewerListener {
 protected:
  template <class Message>
  void edge_says(const Message& message) {
    say(viewer_, message);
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
    edge_says(Joined{take<Join>().request, kGrid, {.segment_ms = 500}});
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
  void on_bytes(Time /*now*/, size_t bytes) override { bytes_ += bytes; }
  bool take_resend(Time /*now*/, const client::Cast& /*cast*/) override { return takes_resends_; }

  client::Viewer viewer_{*this, four_edges(), 1, *this};
  std::vector<Index> indexes_;
  std::vector<Code> switches_;
  std::vector<Code> ends_;
  size_t bytes_ = 0;
  bool takes_resends_ = false;
};

TEST_F(ViewerTest, AsksFullEdgesLessAndLessOften) {
  viewer_.join(now, kBattle, kGrid, {now});
  for (const Time end = now + 120s; now < end;) {
    accept(viewer_);
    edge_says(JoinRefused{take<Join>().request, Code::overloaded});
  }
  // After the first four, it rests for 6 s on average.
  EXPECT_THAT(attempts.size(), testing::AllOf(testing::Gt(20), testing::Lt(28)));
}

// Linux resends a SYN after each of its first four seconds.
TEST_F(ViewerTest, SendsFewSynsToEdgesThatIgnoreIt) {
  viewer_.join(now, kBattle, kGrid, {now});
  wait(10s);
  attempts.clear();
  size_t resent = 0;
  Duration open{};
  for (const Time end = now + 1000s; now < end; wait(10ms)) {
    open = in_use.empty() ? 0ms : open + 10ms;
    resent += open > 0ms && open < 4s && open % 1s == 0ms ? 1 : 0;
  }
  EXPECT_THAT(attempts.size(), testing::AllOf(testing::Gt(120), testing::Lt(140)));
  EXPECT_LT(attempts.size() + resent, 250);
}

TEST_F(ViewerTest, ConnectsAsSoonAsThePathAllowsAtAnyRoundTrip) {
  for (Duration handshake = 0ms; handshake < 4s; handshake += 50ms) {
    viewer_.close(now);
    viewer_.join(now, kBattle, kGrid, {now});
    const client::Slot first = newest;
    wait(handshake);
    viewer_.on_open(now, first);
    EXPECT_TRUE(viewer_.connected()) << handshake / 1ms;
    EXPECT_THAT(in_use, ElementsAre(testing::Pair(first, 7)));
  }
}

TEST_F(ViewerTest, WinsARaceWithOneAttemptAtAnyRoundTrip) {
  for (Duration handshake = 0ms; handshake < 4s; handshake += 50ms) {
    FakeTransport wire;
    client::Viewer viewer(wire, four_edges(), handshake / 1ms, *this);
    viewer.join(wire.now, kBattle, kGrid, {});
    const client::Slot first = wire.newest;
    wire.pass(viewer, handshake);
    viewer.on_open(wire.now, first);
    wire.attempts.clear();
    wire.pass(viewer, 1300ms + handshake + 399ms);
    ASSERT_EQ(wire.attempts.size(), 1) << handshake / 1ms;
    viewer.on_open(wire.now, wire.newest);
    wire.say(viewer, Ready{});
    EXPECT_EQ(viewer.edge(), wire.attempts[0]);
  }
}

TEST_F(ViewerTest, DialsTheWinnerOfARaceAgainIfItIsCarriedThere) {
  carries = true;
  watch();
  accept(viewer_);
  const client::EdgeNumber winner = attempts.back();
  edge_says(Ready{});
  EXPECT_FALSE(viewer_.connected());
  EXPECT_THAT(attempts, ElementsAre(7, winner, winner));
  ASSERT_EQ(in_use.size(), 1);
  viewer_.on_open(now, newest);
  EXPECT_EQ(take<Join>().next_index, 11);
}

TEST_F(ViewerTest, DialsAboutOnceInOneAndAHalfSecondsOnADarkLink) {
  watch();
  wait(60s);
  EXPECT_THAT(attempts.size(), testing::AllOf(testing::Gt(35), testing::Lt(50)));
  EXPECT_EQ(viewer_.edge(), 7);
}

TEST_F(ViewerTest, ALastingRefusalOfTheSecondConnectionStopsItOnlyIfTheFirstIsSilent) {
  watch();
  viewer_.vote_unenrolled(now, kBattle, {1, 0}, 0);
  edge_says(VoteAnswers{{{take<CastVote>().tag, {Verdict::retry}}}});
  viewer_.on_closed(now, newest, Code::unauthorized);
  EXPECT_TRUE(viewer_.watching());
  wait(800ms);
  viewer_.on_closed(now, newest, Code::unauthorized);
  EXPECT_THAT(ends_, ElementsAre(Code::unauthorized));
  EXPECT_TRUE(in_use.empty());
}

TEST_F(ViewerTest, VotesOnlyWhileItIsEnrolled) {
  EXPECT_FALSE(viewer_.vote(now, {1, 0}, 0));
  watch();
  EXPECT_TRUE(viewer_.vote(now, {2, 0}, 0));
  viewer_.set_hidden(now, true);
  EXPECT_FALSE(viewer_.vote(now, {3, 0}, 0));
  EXPECT_EQ(viewer_.open_votes(), 1);
}

TEST_F(ViewerTest, CountsTheBytesOfBothConnections) {
  watch();
  accept(viewer_);
  bytes_ = 0;
  edge_says(VoteAnswers{});
  edge_says(Ready{});
  EXPECT_EQ(bytes_, 4 + 3);
}

TEST_F(ViewerTest, SendsItsPooledVotesWhenTheRunEnds) {
  watch();
  edge_says(Terms{800, 600});
  takes_resends_ = true;
  viewer_.vote_unenrolled(now, kBattle, {1, 0}, 0);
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

// The edge has sent on through a stall of 4 s, and each picture takes so long to read.
class Backlog : public ViewerTest, public testing::WithParamInterface<int> {
 protected:
  void stall() {
    viewer_.set_stalled(now, true);
    wait(4s);
    viewer_.set_stalled(now, false);
  }
  Duration read_until_it_dials() {
    const Time began = now;
    for (Index index = 11; index < 40 && attempts.size() == 1; ++index) {
      wait(GetParam() * 1ms);
      edge_sends(index);
    }
    return now - began;
  }
};
INSTANTIATE_TEST_SUITE_P(ViewerTest, Backlog, testing::Values(90, 170, 290));

TEST_P(Backlog, ThatItCannotReadAtOnceIsLeftBehind) {
  watch();
  stall();
  ASSERT_LT(read_until_it_dials() / 1ms, 600);
  EXPECT_THAT(attempts, ElementsAre(7, 7));
  accept(viewer_);
  EXPECT_EQ(take<Join>().next_index, indexes_.back() + 1);
}

TEST_P(Backlog, IsLeftBehindThoughAJoinIsOpen) {
  watch();
  stall();
  viewer_.join(now, kBattle, kBig, {now});
  EXPECT_LT(read_until_it_dials() / 1ms, 600);
}

TEST_F(Backlog, ThatIsReadAtOnceOrBridgedOrFollowedByANewRunCostsNoDial) {
  watch();
  Index index = 11;
  const auto read = [&](int segments, Duration each, Layout layout = kGrid) {
    for (; segments > 0; --segments) {
      wait(each);
      edge_sends(index++, layout);
    }
  };
  stall();
  read(8, 0ms);
  read(4, 500ms);
  stall();
  read(2, 0ms);
  read(6, 150ms, {kBridgeFocus, 1});
  read(4, 500ms);
  stall();
  read(2, 0ms);
  sent.clear();
  viewer_.join(now, kBattle, kGrid, {now});
  edge_says(Joined{take<Join>().request, kGrid, {.segment_ms = 500}});
  read(4, 500ms);
  EXPECT_THAT(attempts, ElementsAre(7));
  EXPECT_EQ(indexes_.size(), index - 10);
}

// The stall fell in an outage, so it left no segments to read.
TEST_F(Backlog, ThatHasRunDryCostsNoDial) {
  watch();
  stall();
  wait_with_holds(3s);
  for (Index index = 11; index < 14; ++index, wait(500ms))
    edge_says(Segment{kGrid, {.index = index, .cut_ms = 7000 + 500 * (index - 11)}});
  EXPECT_THAT(attempts, ElementsAre(7));
  EXPECT_THAT(indexes_, ElementsAre(10, 11, 12, 13));
}

TEST_F(ViewerTest, LeavesAnEdgeThatCannotKnowItsNarrowLinkTheTimeForAPicture) {
  watch();
  const auto age_of_tap = [&](Duration way) {
    sent.clear();
    viewer_.switch_to(now, kBig, {now});
    const auto tap = take<Switch>();
    edge_says(Switched{tap.tap, Code::ok});
    wait(way);
    edge_sends(indexes_.back() + 1, kBig);
    return tap.age_ms;
  };
  EXPECT_EQ(age_of_tap(100ms), 0);
  EXPECT_EQ(age_of_tap(350ms), 0);
  EXPECT_EQ(age_of_tap(450ms), 250);
  edge_says(Terms{800, 0, 1});
  EXPECT_EQ(age_of_tap(450ms), 0);

  viewer_.switch_to(now, kGrid, {now});
  viewer_.reconnect(now);
  accept(viewer_);
  take<Join>();
  EXPECT_LT(deadline::kTapAtEdge - take<Switch>().age_ms * 1ms + 450ms, deadline::kTapAtClient);
}

TEST_F(ViewerTest, CountsDownFromItsJoinIfItStalledBeforeItsFirstSegment) {
  viewer_.join(now, kBattle, kGrid, {now});
  accept(viewer_);
  viewer_.set_stalled(now, true);
  wait(20s);
  viewer_.set_stalled(now, false);
  edge_says(Joined{take<Join>().request, kGrid, {.segment_ms = 500}});
  edge_says(Segment{kGrid, {.countdown = 50}});
  EXPECT_EQ(viewer_.countdown(now), 5s);
}

TEST_F(ViewerTest, SlowAnswersInAFinaleCauseNoDialling) {
  watch();
  edge_says(Terms{1300, 600});
  for (uint64_t vote = 0; vote < 30; ++vote) {
    viewer_.vote_unenrolled(now, kBattle, {vote, 0}, 0);
    wait(500ms);
    edge_says(Receipt{static_cast<uint16_t>(1 + sent.size())});
    edge_sends(11 + vote);
  }
  EXPECT_EQ(viewer_.open_votes(), 30);
  EXPECT_THAT(attempts, ElementsAre(7));
}

TEST_F(ViewerTest, AHerdSpreadsOverTheOtherEdges) {
  std::map<client::EdgeNumber, int> herd;
  for (uint64_t seed = 0; seed < 900; ++seed) {
    FakeTransport wire;
    client::Viewer viewer(wire, four_edges(), seed, *this);
    viewer.join(wire.now, kBattle, kGrid, {});
    viewer.on_closed(wire.now, wire.newest);
    wire.accept(viewer);
    ++herd[viewer.edge()];
  }
  ASSERT_EQ(herd.size(), 3);
  for (const auto& [edge, viewers] : herd) EXPECT_NEAR(viewers, 300, 60) << edge;
}

TEST_F(ViewerTest, StopsForABadToken) {
  viewer_.join(now, kBattle, kGrid, {now});
  viewer_.on_closed(now, newest, Code::unauthorized);
  EXPECT_THAT(ends_, ElementsAre(Code::unauthorized));
  EXPECT_EQ(viewer_.next_wake(), kNever);
}

TEST_F(ViewerTest, HandsOverAResendThatTheOwnerTakes) {
  watch();
  takes_resends_ = true;
  viewer_.vote_unenrolled(now, kBattle, {5, 6}, 1);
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
  edge_says(Joined{join.request, kGrid, {.segment_ms = 500}});
  edge_sends(0);
  EXPECT_THAT(indexes_, ElementsAre(10, 0));
  EXPECT_THAT(switches_, ElementsAre(Code::ended));
  EXPECT_EQ(attempts.size(), 1);
}

}  // namespace
}  // namespace duelcast::test
