#include "front/door.h"

namespace duelcast::test {
namespace {

using testing::StartsWith;

TEST_F(Door, AnEdgeThatCannotAskTheStageRefusesNoHostSeatOrRoomForGood) {
  const std::string battle = create(R"("media": {"codec": "h264"})");
  const std::string viewer = token({id_of(battle)});
  ok("GET", battle, viewer);
  const std::string vote = R"({"id": ")" + std::string(32, 'a') + R"(", "host": "cy"})";
  // Each with the lasting refusal that it earns.
  const std::vector<std::array<std::string, 5>> calls = {
      {"POST", battle + "/votes", viewer, vote, "404 unknown_host"},
      {"GET", battle + "/hls/seat2.portrait0.m3u8", viewer, "", "404 unknown_layout"},
      {"GET", battle, token({.room = "cy"}), "", "403 forbidden"}};
  for (const auto& [method, target, bearer, body, lasting] : calls) {
    EXPECT_THAT(refusal(method, target, bearer, body), StartsWith(lasting));
  }
  sim.isolate(node_id("stage0"), true);
  for (const auto& [method, target, bearer, body, lasting] : calls) {
    EXPECT_THAT(refusal(method, target, bearer, body), StartsWith("503 unavailable"));
  }
}

TEST_F(Door, AViewersVoteIsKeptThoughItsEdgeHasNoCopyOfTheBattle) {
  const std::string battle = create();
  const std::string viewer = token({id_of(battle)});
  sim.run_for(Battles::kKeep + 2s);
  sim.isolate(node_id("stage0"), true);
  for (const auto& [digit, host] : {std::pair{'a', "bo"}, {'b', "nobody"}}) {
    const std::string vote = R"({"id": ")" + std::string(32, digit) + R"(", "host": ")" + host + R"("})";
    EXPECT_THAT(refusal("POST", battle + "/votes", viewer, vote), StartsWith("503 unavailable"));
  }
  sim.isolate(node_id("stage0"), false);
  sim.run_for(8s);
  const boost::json::value final = ok("POST", battle + "/close");
  EXPECT_EQ(final.at_pointer("/hosts/0/points"), 0);
  EXPECT_EQ(final.at_pointer("/hosts/1/points"), 1);
}

}  // namespace
}  // namespace duelcast::test
