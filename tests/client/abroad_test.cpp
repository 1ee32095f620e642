// When a client leaves its region.
#include <gmock/gmock.h>

#include "client/fake_transport.h"
#include "client/viewer.h"

namespace duelcast::test {
namespace {

constexpr client::EdgeNumber kFar = 99;

class Abroad : public testing::Test, public client::ViewerListener, public client::Scout {
 protected:
  Abroad() {
    viewer_.set_scout(this);
    viewer_.join(net_.now, kBattle, {}, {net_.now});
  }

  void look(Time /*now*/) override { ++looks_; }
  void await_attempts(size_t count) {
    while (net_.attempts.size() < count) net_.pass(viewer_, 1ms);
  }

  FakeTransport net_;
  client::Viewer viewer_{net_, four_edges(), 1, *this};
  size_t looks_ = 0;
};

TEST_F(Abroad, AClientWhoseEdgesAreDeadGivesAnotherRegionALongTurn) {
  const Time began = net_.now;
  await_attempts(2);
  EXPECT_EQ(looks_, 1);
  viewer_.on_way_abroad(kFar);
  await_attempts(5);
  EXPECT_EQ(net_.attempts.back(), kFar);
  EXPECT_LE(net_.now - began, 2400ms);
  net_.pass(viewer_, 1900ms);
  EXPECT_EQ(net_.attempts.size(), 5);
}

TEST_F(Abroad, OneWhoseOwnLinkWasDownStaysThoughTheOtherRegionAnswersFirst) {
  await_attempts(10);
  viewer_.on_way_abroad(kFar);
  await_attempts(11);
  net_.accept(viewer_);
  await_attempts(20);
  EXPECT_THAT(net_.attempts, testing::Not(testing::Contains(kFar)));
}

TEST_F(Abroad, OneWhoseEdgesOpenInVainLeavesOnlyAfterSixtyAttempts) {
  while (net_.attempts.back() != kFar && net_.attempts.size() < 100) {
    net_.accept(viewer_);
    net_.say(viewer_, protocol::Goodbye{Code::unavailable});
    if (looks_ > 0) viewer_.on_way_abroad(kFar);
  }
  EXPECT_EQ(net_.attempts.size(), 64);
}

}  // namespace
}  // namespace duelcast::test
