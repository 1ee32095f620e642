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
              ElementsAre(Piece{kStart + 60ms, 50}, Piece{kStart + 11ms, 50}, Piece{kStart + 11ms, 30}));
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
