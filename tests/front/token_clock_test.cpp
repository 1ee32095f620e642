// What an edge answers to tokens while its clock, its neighbour's or the platform's is wrong.
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/crypto.h"
#include "common/clocks/fleet_time.h"
#include "front/door.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

std::string stamped(std::string request, const std::string& time) {
  return request.insert(request.find("\r\n") + 2, fmt::format("Duelcast-Timestamp: {}\r\n", time));
}

// An edge that hears no other machine's clock, and a back end whose calls are ten minutes slow.
class SlowPlatform : public Door {
 protected:
  void isolate() {
    battle = create();
    sim.crash(node_id("stage0"));
    sim.run_for(15s);
  }
  void call_as_platform() {
    const std::string time = std::to_string(sim.wall_ms() / 1000 - 600);
    ASSERT_EQ(client->call(stamped(request_text("GET", battle + "/edges", kKey), time)).result_int(), 200);
  }
  unsigned status_with(int64_t exp, const std::string& iat = "null", int64_t nbf = 0) {
    const std::string signed_part =
        absl::WebSafeBase64Escape(fmt::format(R"({{"alg":"HS256","kid":"{}"}})", kTokenKey.id)) + "." +
        absl::WebSafeBase64Escape(
            fmt::format(R"({{"role":"viewer","battle":"{}","exp":{},"iat":{},"nbf":{}}})",
                        to_string(id_of(battle)), exp, iat, nbf));
    const std::string signature = absl::WebSafeBase64Escape(hmac_sha256(kTokenKey.secret, signed_part));
    return call("GET", battle + "/edges", signed_part + "." + signature).result_int();
  }
  int64_t now_s() const { return static_cast<int64_t>(sim.wall_ms() / 1000); }

  // As a machine that has never heard another.
  void restart_edge() {
    client.reset();
    door.reset();
    sim.crash(node_id("edge0"));
    Edge& edge = sim.start<Edge>(node_id("edge0"));
    door.emplace(loop.io, sim.node(node_id("edge0")), edge, FrontDoorOptions{.keys = {{kKey}, {kTokenKey}}});
    client.emplace(loop, door->endpoint());
  }
  std::string fault() { return sim.node(node_id("edge0")).part<FleetTime>()->fault(); }

  std::string battle;
};

TEST_F(SlowPlatform, RevivesNoTokenOnAMachineWithTimeServers) {
  sim.synchronized = {node_id("edge0")};
  isolate();
  call_as_platform();
  EXPECT_EQ(status_with(now_s() - 10), 401);
  EXPECT_EQ(status_with(now_s() + 10), 200);
}

TEST_F(SlowPlatform, RevivesNoTokenThatWasIssuedAfterItsTime) {
  isolate();
  call_as_platform();
  EXPECT_EQ(status_with(now_s() - 10, std::to_string(now_s() - 70)), 401);
}

TEST_F(SlowPlatform, RevivesNoTokenOnceAFreshOneHasShownTheTime) {
  isolate();
  EXPECT_EQ(status_with(now_s() + 60, std::to_string(now_s())), 200);
  call_as_platform();
  EXPECT_EQ(status_with(now_s() - 10), 401);
  for (const char* odd : {"\"noon\"", "-1", "1e300"}) EXPECT_EQ(status_with(now_s() + 60, odd), 200) << odd;
}

TEST_F(SlowPlatform, RevivesNoTokenThoughNothingRefutesIt) {
  isolate();
  call_as_platform();
  EXPECT_EQ(status_with(now_s() - 10), 401);
}

// The edge gets the same inputs as one whose own clock is ten minutes ahead.
TEST_F(SlowPlatform, LeavesAnEdgeThatNoClockHasCheckedUnsure) {
  isolate();
  restart_edge();
  sim.run_for(6s);
  call_as_platform();
  EXPECT_EQ(status_with(now_s() - 10), 503);
  EXPECT_EQ(status_with(now_s() - 700), 401);
  EXPECT_EQ(status_with(now_s() + 10), 200);
  EXPECT_THAT(fault(), testing::HasSubstr("Duelcast-Timestamp -60"));
}

TEST_F(Door, OnlyThePlatformsTimestampCorrectsAClockThatIsAhead) {
  const std::string battle = create();
  const std::string viewer = token({.battle = id_of(battle)});
  const auto read_at = [&](const std::string& credential, const std::string& time) {
    return client->call(stamped(request_text("GET", battle + "/edges", credential), time));
  };
  // No other machine's clock is heard from here on.
  sim.crash(node_id("stage0"));
  sim.run_for(15s);
  const std::string now = std::to_string(sim.wall_ms() / 1000);
  EXPECT_EQ(read_at(viewer, now).result_int(), 200);
  sim.step_wall_clock(node_id("edge0"), 2h);
  EXPECT_EQ(read_at(viewer, now).result_int(), 503);
  for (const std::string& bad : {now + "000", std::string("noon")})
    EXPECT_THAT(read_at(kKey, bad).body(), testing::HasSubstr("Duelcast-Timestamp must be"));
  EXPECT_EQ(read_at(kKey, now).result_int(), 200);
  EXPECT_EQ(call("GET", battle + "/edges", viewer).result_int(), 200);
  sim.run_for(610s);
  EXPECT_EQ(call("GET", battle + "/edges", viewer).result_int(), 401);
}

using ASlowEdgeClock = SlowPlatform;

TEST_F(ASlowEdgeClock, PutsNoFreshTokenInTheFuture) {
  for (const bool by_time_servers : {false, true}) {
    battle = create();
    const int64_t now = now_s();
    sim.step_wall_clock(node_id("edge0"), -10min);
    if (by_time_servers) sim.synchronized = {node_id("stage0")};
    sim.run_for(3s);
    EXPECT_EQ(status_with(now + 3600, "null", now), 200) << by_time_servers;
    EXPECT_EQ(status_with(now + 3600, "null", now + 120), 401) << by_time_servers;
  }
}

TEST_F(ASlowEdgeClock, IsCorrectedByThePlatformIfItIsAlone) {
  isolate();
  const int64_t now = now_s();
  sim.step_wall_clock(node_id("edge0"), -10min);
  client->call(stamped(request_text("GET", battle + "/edges", kKey), std::to_string(now)));
  EXPECT_EQ(status_with(now + 3600, "null", now), 200);
  EXPECT_EQ(status_with(now + 3600, "null", now + 120), 401);
}

TEST_F(ASlowEdgeClock, AndItsNeighbourOutvoteAPlatformThatIsAhead) {
  battle = create();
  const int64_t now = now_s();
  sim.synchronized = {node_id("stage0")};
  sim.run_for(3s);
  sim.step_wall_clock(node_id("edge0"), 3s);
  client->call(stamped(request_text("GET", battle + "/edges", kKey), std::to_string(now + 600)));
  EXPECT_EQ(status_with(now + 3600, "null", now + 600), 401);
  EXPECT_EQ(status_with(now + 60, "null", now), 200);
}

TEST_F(ASlowEdgeClock, TakesNoTokenThatIsOutOfDateByEveryClock) {
  battle = create();
  const int64_t now = now_s();
  sim.step_wall_clock(node_id("edge0"), -2h);
  sim.run_for(3s);
  EXPECT_EQ(status_with(now - 1800, "null", now - 3600), 401);
}

TEST_F(ASlowEdgeClock, RevivesNoTokenThatHasExpiredByTheOthers) {
  battle = create();
  sim.synchronized = {node_id("stage0")};
  sim.step_wall_clock(node_id("edge0"), -2h);
  sim.run_for(3s);
  EXPECT_EQ(status_with(now_s() - 1800), 401);
  EXPECT_EQ(fault(), "");
}

using FastPlatform = SlowPlatform;

// The edge gets the same inputs as one whose own clock is a day behind.
TEST_F(FastPlatform, MakesNoTokenValidEarly) {
  isolate();
  const int64_t tomorrow = now_s() + 24h / 1s;
  client->call(stamped(request_text("GET", battle + "/edges", kKey), std::to_string(tomorrow)));
  EXPECT_EQ(status_with(tomorrow + 3600, "null", tomorrow), 503);
}

using ANewEdge = SlowPlatform;

TEST_F(ANewEdge, CallsNoTokenExpiredUntilItHasAskedOtherMachinesTheTime) {
  isolate();
  restart_edge();
  EXPECT_EQ(status_with(now_s() - 10), 503);
  EXPECT_EQ(call("GET", battle + "/edges", token({.battle = id_of(battle)}, {"one", "forged"})).result_int(),
            401);
  // A slow clock would revive tokens, and this edge hears no other.
  for (const auto& [wait, status] : {std::pair{5s, 503}, {54s, 503}, {1s, 401}}) {
    sim.run_for(wait);
    client.emplace(loop, door->endpoint());
    EXPECT_EQ(status_with(now_s() - 10), status);
  }
}

using ALoneFastClock = SlowPlatform;

TEST_F(ALoneFastClock, RefusesNoValidTokenForGood) {
  isolate();
  const int64_t now = now_s();
  sim.step_wall_clock(node_id("edge0"), 2h);
  EXPECT_EQ(status_with(now + 600), 503);
  EXPECT_THAT(fault(), testing::HasSubstr("its own before a step"));
  sim.step_wall_clock(node_id("edge0"), -2h);
  EXPECT_EQ(status_with(now + 600), 200);
  EXPECT_EQ(fault(), "");
}

// It gets the same inputs as a right clock that is shown an old token.
TEST_F(ALoneFastClock, RefusesNoValidTokenThoughItHasNeverSeenAnother) {
  isolate();
  sim.step_wall_clock(node_id("edge0"), 2h);
  restart_edge();
  sim.run_for(61s);
  EXPECT_KNOWN_BUG(EXPECT_NE(status_with(now_s() + 600), 401), "401");
}

}  // namespace
}  // namespace duelcast::test
