#include "load/ferry_line.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

namespace duelcast::load {
namespace {

class FerryLines : public testing::Test {
 protected:
  FerryLines() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    dock_.emplace(std::make_unique<client::PolledSocket>(ends[0]));
    ferry_.emplace(std::make_unique<client::PolledSocket>(ends[1]));
  }

  bool receive() {
    FerryLine::find_idle(std::array{&*ferry_});
    return ferry_->receive([this](const auto& /*label*/, auto bytes) { pieces_.emplace_back(bytes); });
  }

  std::optional<FerryLine> dock_;
  std::optional<FerryLine> ferry_;
  std::vector<std::string> pieces_;
};

TEST_F(FerryLines, ARepeatedSegmentCrossesOnce) {
  const std::string segment(2000, 's');
  for (uint32_t viewer = 1; viewer <= 50; ++viewer) dock_->add({viewer}, segment);
  EXPECT_LT(dock_->unsent(), 2 * segment.size());
  dock_->flush();
  EXPECT_TRUE(receive());
  EXPECT_EQ(pieces_, std::vector(50, segment));
}

TEST_F(FerryLines, EveryPieceComesWholeWhenMoreAreSentThanKept) {
  std::vector<std::string> sent;
  for (uint32_t i = 0; i < 20'000; ++i) {
    const uint32_t kind = i * i % 7001;
    sent.push_back(kind % 100 == 0 ? "" : std::to_string(kind) + std::string(kind % 400, '.'));
    dock_->add({1}, sent.back());
    dock_->flush();
    ASSERT_TRUE(receive());
  }
  EXPECT_EQ(pieces_, sent);
}

TEST_F(FerryLines, AnIdleLineStaysOpenUntilItsOtherEndGoes) {
  EXPECT_TRUE(receive());
  dock_.reset();
  EXPECT_FALSE(receive());
}

}  // namespace
}  // namespace duelcast::load
