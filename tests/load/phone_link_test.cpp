#include "load/phone_link.h"

#include <gmock/gmock.h>

namespace duelcast::load {
namespace {

using check::Piece;
using testing::ElementsAre;

constexpr Time kStart = Time(100s);
constexpr uint16_t kPort = 7;

TEST(PhoneLink, EachWayTakesHalfTheRoundTrip) {
  const Scenario::Viewers path{.round_trip = 80ms};
  PhoneLink link(path, 1);
  for (const bool up : {false, true}) EXPECT_EQ(link.carry(kStart, {.up = up, .bytes = 1400}), kStart + 40ms);
  EXPECT_EQ(link.last_drop(), Time::min());
}

TEST(PhoneLink, LosesItsShareEachWay) {
  const Scenario::Viewers path{.loss_share = 0.01};
  PhoneLink link(path, 1);
  for (const bool up : {false, true}) {
    int lost = 0;
    for (int i = 0; i < 100'000; ++i) lost += link.carry(kStart, {.up = up, .bytes = 1400}) == kNever ? 1 : 0;
    EXPECT_NEAR(lost, 1000, 100);
  }
  EXPECT_EQ(link.last_drop(), kStart);
}

TEST(PhoneLink, SendsAtAMultipleOfTheHighestBitrateBehindAQueue) {
  const Scenario::Viewers path{.link_ratio = 2};
  PhoneLink link(path, 1);
  link.ask_for(400'000);
  link.ask_for(100'000);
  for (int sent = 1; sent <= 31; ++sent) EXPECT_EQ(link.carry(kStart, {.bytes = 1000}), kStart + sent * 10ms);
  EXPECT_EQ(link.carry(kStart, {.bytes = 1000}), kNever);
  EXPECT_EQ(link.carry(kStart, {.up = true, .bytes = 1000}), kStart + 10ms);
  link.ask_for(800'000);
  EXPECT_EQ(link.carry(kStart + 10ms, {.bytes = 1000}), kStart + 315ms);
}

TEST(PhoneLink, AShortQueueDropsSooner) {
  const Scenario::Viewers path{.link_ratio = 1, .queue = 15ms};
  PhoneLink link(path, 1);
  link.ask_for(800'000);
  for (const Time arrives : {kStart + 10ms, kStart + 20ms, kNever})
    EXPECT_EQ(link.carry(kStart, {.bytes = 1000}), arrives);
}

TEST(PhoneLink, APolicerLetsABucketThroughFastAndThenKeepsTheSpeed) {
  const Scenario::Viewers path{.link_ratio = 1, .bucket_bytes = 2000};
  PhoneLink link(path, 1);
  link.ask_for(800'000);
  for (const Time arrives : {kStart + 1ms, kStart + 2ms, kNever})
    EXPECT_EQ(link.carry(kStart, {.bytes = 1000}), arrives);
  for (const Time arrives : {kStart + 11ms, kNever})
    EXPECT_EQ(link.carry(kStart + 10ms, {.bytes = 1000}), arrives);
}

TEST(PhoneLink, JitterKeepsTheOrder) {
  const Scenario::Viewers path{.jitter = 20ms};
  PhoneLink link(path, 1);
  Time last;
  Duration longest{};
  for (Time now = kStart; now < kStart + 1s; now += 1ms) {
    const Time arrives = link.carry(now, {});
    EXPECT_GE(arrives, std::exchange(last, arrives));
    longest = std::max(longest, arrives - now);
  }
  EXPECT_GT(longest, 19ms);
  EXPECT_LE(longest, 20ms);
}

TEST(PhoneLink, BurstsOfLossTakeTheirShareOfTheTime) {
  const Scenario::Viewers path{.loss_share = 0.1, .burst = 30ms};
  PhoneLink link(path, 1);
  int lost = 0;
  int bursts = 0;
  bool losing = false;
  for (Time now = kStart; now < kStart + 300s; now += 1ms) {
    const bool was_losing = std::exchange(losing, link.carry(now, {}) == kNever);
    lost += losing ? 1 : 0;
    bursts += losing && !was_losing ? 1 : 0;
  }
  EXPECT_NEAR(lost, 30'000, 4000);
  EXPECT_NEAR(bursts, 1000, 130);
}

TEST(PhoneLink, ADipAndAHoldEndByThemselves) {
  const Scenario::Viewers path;
  PhoneLink link(path, 1);
  link.dip(kStart + 1s, 10'000);
  EXPECT_EQ(link.carry(kStart, {.bytes = 1000}), kStart + 100ms);
  EXPECT_EQ(link.carry(kStart + 1s, {.bytes = 1000}), kStart + 1s);
  link.hold(kStart + 3s);
  for (const bool up : {false, true}) EXPECT_EQ(link.carry(kStart + 2s, {.up = up}), kStart + 3s);
  EXPECT_EQ(link.carry(kStart + 4s, {}), kStart + 4s);
}

// A connection whose sequence numbers are about to wrap.
class LoggedLink : public testing::Test {
 protected:
  static constexpr uint32_t kSyn = 0xffffffc0;

  LoggedLink() { open(kPort); }

  void open(uint16_t port) {
    for (const bool up : {true, false})
      link_.carry(kStart, {.up = up, .port = port, .syn = true, .sequence = kSyn});
    link_.use(kStart, port);
  }
  void send(Duration at, uint32_t begin, uint32_t end, bool lost = false, bool up = false) {
    path_.loss_share = lost ? 1 : 0;
    link_.carry(kStart + at, {.up = up, .port = kPort, .sequence = kSyn + begin, .payload = end - begin});
    path_.loss_share = 0;
  }
  Duration held(Duration from, Duration until) const {
    return link_.held_twice(kStart + from, kStart + until);
  }

  Scenario::Viewers path_{.round_trip = 20ms};
  PhoneLink link_{path_, 1};
};

TEST_F(LoggedLink, KnowsWhenEachByteFirstArrived) {
  send(0ms, 1, 101, true);
  send(1ms, 101, 201);
  send(50ms, 1, 151);
  EXPECT_THAT(link_.use(kStart, kPort).pieces(51, 181),
              ElementsAre(Piece{kStart + 60ms, 50, kStart + 50ms}, Piece{kStart + 11ms, 50, kStart + 1ms},
                          Piece{kStart + 11ms, 30, kStart + 1ms}));
  EXPECT_EQ(held(0s, 1s), 0s);
}

TEST_F(LoggedLink, OnlyMissingBytesAreDroppedTwice) {
  send(0ms, 1, 101);
  send(1ms, 1, 101, true);
  send(2ms, 1, 201, true);
  send(3ms, 201, 301, true);
  EXPECT_EQ(held(0s, 1s), 0s);
  send(100ms, 151, 201, true);
  EXPECT_EQ(held(0s, 1s), 998ms);
  send(292ms, 101, 301);
  EXPECT_EQ(held(0s, 1s), 300ms);
  EXPECT_EQ(held(202ms, 1s), 100ms);
}

TEST_F(LoggedLink, BothWaysHoldAViewerUpUntilItLeavesTheConnection) {
  for (const bool up : {false, true}) {
    send(up ? 100ms : 0ms, 1, 11, true, up);
    send(200ms, 1, 11, true, up);
  }
  send(290ms, 1, 11);
  link_.use(kStart + 500ms, kPort + 1);
  EXPECT_EQ(held(0s, 10s), 500ms);
}

}  // namespace
}  // namespace duelcast::load
