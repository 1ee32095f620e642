#include "edge/transit.h"

#include <gtest/gtest.h>

namespace duelcast {
namespace {

constexpr Duration kRoundTrip = 40ms;
constexpr Duration kPeriod = 500ms;

class TransitTest : public testing::Test {
 protected:
  void SetUp() override { deliver(0ms); }

  void send_segment() {
    transit.look(now, flight);
    transit.sent_segment(sent = now, flight.unsent = bytes);
  }
  void wait(Duration span) {
    now += span;
    if (flight.unsent > 0) flight.waited += span;
  }
  // Gives what is seen when the next segment is due.
  Transit::Look deliver(Duration delay, uint32_t resends = 0) {
    send_segment();
    flight.resends += resends;
    wait(kRoundTrip + delay);
    flight.unsent = 0;
    wait(kPeriod - kRoundTrip - delay);
    return transit.look(now, flight);
  }

  Transit transit;
  Flight flight{.least_round_trip = kRoundTrip};
  Time now{1h};
  Time sent;
  size_t bytes = 1000;
};

TEST_F(TransitTest, JitterThatThePacerAllowsForIsNotLate) {
  for (const Duration delay : {0ms, 180ms, 0ms, 40ms}) {
    const Transit::Look look = deliver(delay);
    EXPECT_EQ(look.late, false);
    EXPECT_EQ(look.as_if_sent, std::nullopt);
  }
}

TEST_F(TransitTest, ADelayIsNoticedThoughNothingWasLostAndAnAnswerFollowed) {
  send_segment();
  wait(kRoundTrip + 300ms);
  flight.unsent = 0;
  wait(50ms);
  EXPECT_EQ(transit.look(now, flight).as_if_sent, sent + 300ms);
  transit.sent_messages(flight.unsent = 8);
  wait(10ms);
  EXPECT_TRUE(transit.look(now, flight).arrived);
}

TEST_F(TransitTest, LossesCountByTheirDelayAndNeverBecomeUsual) {
  const Transit::Look prompt = deliver(100ms, /*resends=*/1);
  EXPECT_EQ(prompt.as_if_sent, std::nullopt);
  EXPECT_EQ(prompt.late, false);
  for (int segment = 0; segment < 10; ++segment) {
    const Transit::Look look = deliver(250ms, /*resends=*/1);
    EXPECT_EQ(look.as_if_sent, sent + 250ms);
    EXPECT_EQ(look.late, true);
  }
}

TEST_F(TransitTest, ASegmentThatIsStuckCountsAsLateOnceAndAtOnce) {
  send_segment();
  wait(100ms);
  EXPECT_EQ(transit.look(now, flight).late, std::nullopt);
  wait(200ms);
  EXPECT_EQ(transit.look(now, flight).late, true);
  wait(200ms);
  EXPECT_FALSE(transit.look(now, flight).arrived);
  flight.unsent = 0;
  const Transit::Look look = transit.look(now, flight);
  EXPECT_EQ(look.late, std::nullopt);
  EXPECT_EQ(look.as_if_sent, now - kRoundTrip);
}

TEST_F(TransitTest, OnANarrowLinkOnlyTheFirstSegmentOfASizeIsMadeUpForAndNoneIsLate) {
  transit = {};
  for (const Duration delay : {210ms, 430ms}) {
    bytes *= 2;
    const Transit::Look first = deliver(delay);
    EXPECT_EQ(first.as_if_sent, sent + delay);
    EXPECT_EQ(first.late, std::nullopt);
    EXPECT_EQ(deliver(delay).late, false);
  }
}

TEST_F(TransitTest, ASlowFirstSegmentExcusesNothingOnceAPacketIsLost) {
  transit = {};
  deliver(340ms);
  for (const uint32_t resends : {1, 0}) {
    const Transit::Look look = deliver(400ms, resends);
    EXPECT_EQ(look.as_if_sent, sent + 400ms);
  }
}

TEST_F(TransitTest, AnswersThatKeepTheSocketWaitingDoNotMakeASegmentLate) {
  send_segment();
  EXPECT_EQ(transit.next_look(), kNever);
  wait(kRoundTrip / 2);
  transit.look(now, flight);
  transit.sent_messages(flight.unsent = 8);
  wait(transit.next_look() - now);
  EXPECT_EQ(transit.look(now, flight).late, false);
  EXPECT_EQ(transit.next_look(), kNever);
}

TEST_F(TransitTest, AStandingQueueIsMadeUpForOnlyUntilItIsUsual) {
  for (int segment = 0; segment < 10; ++segment)
    EXPECT_EQ(deliver(300ms).as_if_sent.has_value(), segment < 3) << segment;
  deliver(0ms);
  EXPECT_EQ(deliver(300ms).late, true);
}

}  // namespace
}  // namespace duelcast
