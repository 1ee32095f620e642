// The platform's calls tell an edge the time by which its tokens expire.
#include <fmt/format.h>

#include "front/door.h"

namespace duelcast::test {
namespace {

TEST_F(Door, OnlyThePlatformsTimestampCorrectsAClockThatIsAhead) {
  const std::string battle = create();
  const std::string viewer = token({.battle = id_of(battle)});
  const auto read_at = [&](const std::string& credential, const std::string& time) {
    std::string request = request_text("GET", battle + "/edges", credential);
    request.insert(request.find("\r\n") + 2, fmt::format("Duelcast-Timestamp: {}\r\n", time));
    return client->call(request);
  };
  // No other machine's clock is heard from here on.
  sim.crash(node_id("stage0"));
  sim.run_for(10s);
  const std::string now = std::to_string(sim.wall_ms() / 1000);
  EXPECT_EQ(read_at(viewer, now).result_int(), 200);
  sim.step_wall_clock(node_id("edge0"), 2h);
  EXPECT_EQ(read_at(viewer, now).result_int(), 401);
  for (const std::string& bad : {now + "000", std::string("noon")})
    EXPECT_THAT(read_at(kKey, bad).body(), testing::HasSubstr("Duelcast-Timestamp must be"));
  EXPECT_EQ(read_at(kKey, now).result_int(), 200);
  EXPECT_EQ(call("GET", battle + "/edges", viewer).result_int(), 200);
  sim.run_for(610s);
  EXPECT_EQ(call("GET", battle + "/edges", viewer).result_int(), 401);
}

}  // namespace
}  // namespace duelcast::test
