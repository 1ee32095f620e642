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

  client::Host host_{*this, four_edges(), 1, *this};
};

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

}  // namespace
}  // namespace duelcast::test
