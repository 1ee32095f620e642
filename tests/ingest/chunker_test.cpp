#include "ingest/media/chunker.h"

#include <gtest/gtest.h>

#include "common/media/feed_size.h"
#include "common/media/h264/test_picture.h"

namespace duelcast::ingest {
namespace {

class SteadySource final : public Source {
 public:
  std::optional<Take> take(const Order& order, const std::stop_token& stop) override {
    sleep_until(order.beat, stop);
    return Take{{picture_}, sound::Samples(sound::span_size(order.media)), order.beat};
  }

 private:
  h264::Picture picture_ = h264::test_picture(320, 240, 0, 0);
};

TEST(Chunker, HoldsBackAFeedsFirstChunkSoThatTheOthersHaveRoomForJitter) {
  constexpr Media kVideo{.codec = CodecKind::h264};
  SteadySource source;
  const Time began = steady_now();
  ASSERT_TRUE(Chunker(source, kVideo).next(feed_size_for(kVideo, 0), {}));
  EXPECT_GE(steady_now() - began, 100ms);
}

}  // namespace
}  // namespace duelcast::ingest
