#include "client/host.h"

#include <gmock/gmock.h>

#include "client/fake_transport.h"

namespace duelcast::test {
namespace {

using namespace protocol;

class HostTest : public testing::Test, protected FakeTransport, protected client::HostListener {
 protected:
  void start_feed() {
    accept(host_);
    say(host_, Ready{});
    EXPECT_EQ(take<StartFeed>().battle, kBattle);
    say(host_, FeedStarted{});
  }

  void on_stopped(Time /*now*/, const Error& error) override { stopped_ = error.code; }

  client::Host host_{*this, four_edges(), 1, *this};
  Code stopped_ = Code::ok;
};

TEST_F(HostTest, GoesOnWithItsNewestChunkAfterASilence) {
  host_.feed(now, kBattle);
  start_feed();
  say(host_, Terms{800});
  host_.send_chunk(Bytes("first"));
  EXPECT_EQ(take<Chunk>().chunk.view(), "first");

  pass(host_, 800ms);
  EXPECT_FALSE(host_.feeding());
  host_.send_chunk(Bytes("second"));
  host_.send_chunk(Bytes("third"));
  start_feed();
  EXPECT_NE(attempts[1], attempts[0]);
  EXPECT_EQ(take<Chunk>().chunk.view(), "third");
  EXPECT_TRUE(sent.empty());
}

TEST_F(HostTest, KeepsASilentFeedUntilAnotherEdgeIsReady) {
  host_.feed(now, kBattle);
  start_feed();
  const client::Slot first = newest;
  for (const Time end = now + 90s; now < end;) {
    accept(host_);
    host_.send_chunk(Bytes("stale"));
    EXPECT_TRUE(sent.empty());
  }
  EXPECT_THAT(attempts.size(), testing::AllOf(testing::Gt(12), testing::Lt(30)));

  host_.send_chunk(Bytes("newest"));
  host_.on_message(now, first, encode(Hold{}));
  EXPECT_EQ(take<Chunk>().chunk.view(), "newest");
  EXPECT_TRUE(sent.empty());
  EXPECT_THAT(in_use, testing::ElementsAre(testing::Pair(first, 7)));
}

TEST_F(HostTest, DoesNotFightBackWhenDisplaced) {
  host_.feed(now, kBattle);
  start_feed();
  say(host_, Goodbye{Code::displaced});
  pass(host_, 10s);
  EXPECT_EQ(stopped_, Code::displaced);
  EXPECT_EQ(attempts.size(), 1);
}

TEST_F(HostTest, ComesBackOnceIfItsOwnAbandonedConnectionMayHaveDisplacedIt) {
  host_.feed(now, kBattle);
  accept(host_);
  pass(host_, 1300ms);
  start_feed();
  say(host_, Goodbye{Code::displaced});
  EXPECT_EQ(stopped_, Code::ok);

  start_feed();
  say(host_, Goodbye{Code::displaced});
  EXPECT_EQ(stopped_, Code::displaced);
}

TEST_F(HostTest, AConnectionAbandonedLongAgoIsNoReasonToFightBack) {
  host_.feed(now, kBattle);
  accept(host_);
  pass(host_, 1300ms);
  start_feed();
  for (int i = 0; i < 120; ++i) {
    pass(host_, 500ms);
    say(host_, Hold{});
  }
  say(host_, Goodbye{Code::displaced});
  EXPECT_EQ(stopped_, Code::displaced);
}

}  // namespace
}  // namespace duelcast::test
