#include "edge/outlet.h"

#include <gtest/gtest.h>

namespace duelcast {
namespace {

struct CountingSocket : Socket {
  void send(std::string_view frames, const SharedFrame* /*shared*/) override { bytes += frames.size(); }
  size_t unsent() override { return 0; }
  void close() override {}

  size_t bytes = 0;
};

// A viewer comes back from an outage with more open votes than its allowance, and one of them is settled.
class OutletWithNoBitrate : public testing::Test {
 protected:
  void SetUp() override {
    for (uint16_t tag = 0; tag < 69; ++tag) outlet.queue_answer(tag, {Verdict::rate_limited});
    outlet.queue_answer(69, {Verdict::unknown_battle});
  }

  CountingSocket socket;
  Outlet outlet{socket};
  Time now{1h};
};

TEST_F(OutletWithNoBitrate, SendsOnlyAnswersThatSettleAVoteUntilItsJoinOpens) {
  EXPECT_EQ(outlet.flush(now, /*has_run=*/true), kNever);
  EXPECT_EQ(std::exchange(socket.bytes, 0), 8);

  outlet.pacer().set_rendition(
      {.segment_ms = 250, .fps = 8, .rung_bits_per_s = {10'000, 15'000, 20'000, 40'000}}, 0);
  EXPECT_LT(outlet.flush(now, /*has_run=*/true), kNever);
  EXPECT_GT(socket.bytes, 0);
  EXPECT_LE(socket.bytes, outlet.pacer().message_burst());
}

TEST_F(OutletWithNoBitrate, SendsEveryAnswerToAViewerThatOnlyVotes) {
  EXPECT_EQ(outlet.flush(now, /*has_run=*/false), kNever);
  EXPECT_TRUE(outlet.idle());
}

}  // namespace
}  // namespace duelcast
