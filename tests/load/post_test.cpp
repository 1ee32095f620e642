#include "load/post.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>

namespace duelcast::load {
namespace {

class Posts : public testing::Test {
 protected:
  static Post::Endpoint point(int machine) {
    return {boost::asio::ip::make_address(fmt::format("127.251.{}.{}", getpid() % 256, machine)), 6900};
  }
  static auto trade(Post& post, std::vector<std::pair<Post::Endpoint, std::string>> parcels,
                    std::set<std::string> senders, Duration patience = 60s) {
    return std::async(std::launch::async,
                      [=, &post] { return post.trade(parcels, senders, patience, [] {}); });
  }

  Post a_{"a", "secret", point(1)};
  Post b_{"b", "secret", point(2)};
};

TEST_F(Posts, LargeParcelsCrossBothWaysAtOnceAndAPlayerOnlySends) {
  const std::string large(20'000'000, 'x');
  Post player("p", "secret", {});
  auto a = trade(a_, {{point(2), large}}, {"b", "p"});
  auto b = trade(b_, {{point(1), large + "y"}}, {"a"});
  EXPECT_TRUE(trade(player, {{point(1), ""}}, {}).get().empty());
  EXPECT_TRUE(a.get() == (std::vector<std::string>{large + "y", ""}));
  EXPECT_TRUE(b.get() == std::vector{large});
}

TEST_F(Posts, AParcelOfAnotherRunDoesNotStandInForAMissingOne) {
  Post stranger("b", "another secret", {});
  trade(stranger, {{point(1), "records"}}, {}).get();
  EXPECT_THAT([&] { trade(a_, {}, {"b"}, 200ms).get(); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("records of b never came")));
}

TEST_F(Posts, AJudgeThatIsGoneIsNamed) {
  EXPECT_THAT(
      [&] {
        trade(a_, {{point(3), ""}}, {}).get();
      },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(".3:6900")));
}

}  // namespace
}  // namespace duelcast::load
