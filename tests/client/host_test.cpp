#include "client/host.h"

#include "client/fake_transport.h"

namespace duelcast::test {
namespace {

using namespace protocol;

class HostTest : public testing::Test, protected FakeTransport, protected client::HostListener {
 protected:
  void start_feed() {
    accept(host_);
    EXPECT_EQ(take<StartFeed>().battle, kBattle);
    host_.on_message(now, encode(FeedStarted{}));
  }

  void on_stopped(Time /*now*/, const Error& error) override { stopped_ = error.code; }

  client::Host host_{*this, four_edges(), 1, *this};
  Code stopped_ = Code::ok;
};

TEST_F(HostTest, GoesOnWithItsNewestChunkAfterASilence) {
  host_.feed(now, kBattle);
  start_feed();
  host_.on_message(now, encode(Terms{800}));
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

TEST_F(HostTest, DoesNotFightBackWhenDisplaced) {
  host_.feed(now, kBattle);
  start_feed();
  host_.on_message(now, encode(Goodbye{Code::displaced}));
  pass(host_, 10s);
  EXPECT_EQ(stopped_, Code::displaced);
  EXPECT_EQ(attempts.size(), 1);
}

TEST_F(HostTest, ComesBackOnceIfItsOwnAbandonedConnectionMayHaveDisplacedIt) {
  host_.feed(now, kBattle);
  accept(host_);
  pass(host_, 1300ms);
  start_feed();
  host_.on_message(now, encode(Goodbye{Code::displaced}));
  EXPECT_EQ(stopped_, Code::ok);

  start_feed();
  host_.on_message(now, encode(Goodbye{Code::displaced}));
  EXPECT_EQ(stopped_, Code::displaced);
}

TEST_F(HostTest, AConnectionAbandonedLongAgoIsNoReasonToFightBack) {
  host_.feed(now, kBattle);
  accept(host_);
  pass(host_, 1300ms);
  start_feed();
  for (int i = 0; i < 120; ++i) {
    pass(host_, 500ms);
    host_.on_message(now, encode(Hold{}));
  }
  host_.on_message(now, encode(Goodbye{Code::displaced}));
  EXPECT_EQ(stopped_, Code::displaced);
}

}  // namespace
}  // namespace duelcast::test
