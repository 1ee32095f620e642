// Calls that come, or run, later than their caller meant.
#include <fmt/format.h>

#include "contracts/protocol/messages.h"
#include "front/door.h"

namespace duelcast::test {
namespace {

using testing::StartsWith;

TEST_F(Door, ACallWhoseCallerHasHungUpUndoesNothing) {
  const std::string battle = create();
  const std::string other = fmt::format(R"("next": "{}")", to_string(id_of(create())));
  ok("POST", battle + "/hosts/ana/blank");
  ok("POST", battle + "/hosts/ana/mute");
  const boost::json::value version = ok("GET", battle).at("version");
  const std::vector<std::array<std::string, 3>> calls = {
      {"POST", "/hosts/ana/unblank"},
      {"POST", "/hosts/ana/unmute"},
      {"DELETE", "/hosts/bo"},
      {"PUT", "/hosts/ana", R"({"name": "Old", "room": "ana"})"},
      {"PUT", "/next", "{" + other + "}"},
      {"POST", "/end", "{" + other + "}"},
      {"PUT", "", R"({"hosts": [{"id": "ana", "room": "ana"}, {"id": "bo", "room": "bo"}], )" + other + "}"}};
  for (const auto& [method, path, body] : calls) {
    Peer gone(loop, door->endpoint());
    gone.send(request_text(method, battle + path, kKey, body));
    gone.stop_sending();
    EXPECT_EQ(gone.response().result_int(), 503) << path;
  }
  EXPECT_EQ(ok("GET", battle).at("version"), version);
}

TEST_F(Door, AGiftThatWasGivenUpDoesNotCountOnceItsGuestIsSeated) {
  const std::string battle = create();
  const auto gift = [](uint64_t number) {
    return fmt::format(R"({{"id": "{}", "host": "cy", "points": 10}})", to_string(VoteId{number, 1}));
  };
  EXPECT_THAT(refusal("POST", battle + "/votes", kKey, gift(1)), StartsWith("404 unknown_host"));
  ok("PUT", battle + "/hosts/cy");
  Peer gone(loop, door->endpoint());
  gone.send(request_text("POST", battle + "/votes", kKey, gift(1)));
  gone.stop_sending();
  EXPECT_EQ(gone.response().result_int(), 503);
  EXPECT_EQ(ok("POST", battle + "/votes", kKey, gift(2)).at("verdict"), "counted");
  ok("POST", battle + "/close");
  sim.run_for(1s);
  EXPECT_EQ(ok("GET", battle).at_pointer("/hosts/2/points"), 10);
}

TEST_F(Door, BehindAProxyAGuestsGiftCountsOnlyIfItsConnectionIsNewerThanHerSeating) {
  const std::string battle = create();
  ok("PUT", battle + "/hosts/cy");
  sim.run_for(60s);
  // As nginx does, for a connection of that age.
  const auto status = [&](uint64_t number, int age_s) {
    const std::string gift =
        fmt::format(R"({{"id": "{}", "host": "cy", "points": 10}})", to_string(VoteId{number, 1}));
    for (std::string fence;;) {
      std::string request = request_text("POST", battle + "/votes", kKey, gift);
      request.insert(request.find('\n') + 1, fmt::format("Duelcast-Proxy: {}.000 050 {}\r\n", age_s, fence));
      const Response response = Peer(loop, door->endpoint()).call(request);
      fence = response["Duelcast-Fence"];
      if (fence.empty()) return response.result_int();
    }
  };
  EXPECT_EQ(status(1, 50), 200);
  EXPECT_EQ(status(2, 120), 503);
  ok("POST", battle + "/close");
  sim.run_for(1s);
  EXPECT_EQ(ok("GET", battle).at_pointer("/hosts/2/points"), 10);
  EXPECT_EQ(status(1, 120), 200);
}

TEST_F(Door, BehindAProxyAVoteIsRefusedOnlyIfNoOtherEdgeHasIt) {
  const std::string battle = create();
  // As nginx does, if it had sent so much in its attempts by the second pass.
  const auto status = [&](const std::string& sent) {
    const std::string gift = fmt::format(R"({{"id": "{}", "host": "cy"}})", to_string(VoteId{1, 1}));
    const auto pass = [&](const std::string& rest) {
      std::string request = request_text("POST", battle + "/votes", kKey, gift);
      request.insert(request.find('\n') + 1, "Duelcast-Proxy: 0.000 050 " + rest + "\r\n");
      return Peer(loop, door->endpoint()).call(request);
    };
    const std::string fence(pass("")["Duelcast-Fence"]);
    return pass(fence + "\r\nDuelcast-Sent: " + sent).result_int();
  };
  for (const char* sent : {"312", "0, 312", ""}) EXPECT_EQ(status(sent), 404) << sent;
  for (const char* sent : {"312, 312", "312 : 340", "312 : 0"}) EXPECT_EQ(status(sent), 503) << sent;
}

TEST_F(Door, AnEndThatNamesTheNextBattleTooLateIsRefused) {
  const std::string battle = create();
  const std::string next = fmt::format(R"({{"next": "{}"}})", to_string(id_of(create())));
  ok("POST", battle + "/end");
  for (const Duration wait : {2s, 200s}) {
    sim.run_for(wait);
    EXPECT_THAT(refusal("POST", battle + "/end", kKey, next), StartsWith("410 ended"));
    ok("POST", battle + "/end");
  }
}

TEST_F(Door, ATakeDownThatCannotBeRecordedStillWithdrawsEverything) {
  // The second battle's result leaves the stage's memory before its bridges go.
  for (const std::string result_s : {"1", "110"}) {
    const std::string battle = create(R"("media": {"codec": "h264"}, "result_s": )" + result_s);
    const std::string entry = call("GET", battle + "/hls/grid.portrait0.m3u8").body();
    const size_t line = entry.rfind('\n', entry.size() - 2) + 1;
    const std::string playlist = battle + "/hls/" + entry.substr(line, entry.size() - line - 1);
    ok("POST", battle + "/close");
    sim.run_for(std::stoi(result_s) * 1s + 30s);
    const std::string bridge =
        battle + "/segments/bridge.portrait0/" + serialize(ok("GET", battle).at("newest_index"));
    for (const std::string& target : {playlist, bridge}) EXPECT_EQ(call("GET", target).result_int(), 200);
    sim.run_for(2s);

    EXPECT_THAT(refusal("POST", battle + "/take-down"), StartsWith("410 ended"));
    sim.run_for(100ms);
    for (const std::string& target : {bridge, playlist, battle + "/hls/grid.portrait0.m3u8"})
      EXPECT_THAT(refusal("GET", target), StartsWith("410"));
  }
}

TEST_F(Door, AnEndedBattlesLastPictureExpiresThoughItIsAskedForAllTheTime) {
  const std::string battle = create();
  ok("POST", battle + "/end");
  sim.run_for(2s);
  const std::string folder = battle + "/segments/grid.portrait0/";
  const std::string last = folder + serialize(ok("GET", battle).at("newest_index"));
  for (const Time end = sim.now() + 16s; sim.now() < end; sim.run_for(200ms)) {
    const unsigned status = call("GET", last).result_int();
    ASSERT_TRUE(status == 200 || sim.now() > end - 4s);
  }
  for (const std::string& target : {last, folder + "newest"})
    EXPECT_THAT(refusal("GET", target), StartsWith("410 out_of_window"));
}

TEST_F(Door, AViewerThatResumesBehindTheLastSegmentLearnsOfTheNextBattle) {
  const std::string battle = create(R"("result_s": 0)");
  const BattleId following = id_of(create());
  ok("POST", battle + "/end", kKey, fmt::format(R"({{"next": "{}"}})", to_string(following)));
  sim.run_for(2s);
  protocol::Join join{1, id_of(battle)};
  join.next_index = ok("GET", battle).at("newest_index").as_int64() + 1;
  Peer viewer = open_socket("/v1/watch", token({id_of(battle)}));
  viewer.send(client_frame(protocol::encode(join)));
  EXPECT_EQ(next<protocol::Joined>(viewer).request, 1);
  const auto ended = next<protocol::RunEnded>(viewer);
  EXPECT_EQ(ended.code, Code::ended);
  EXPECT_EQ(ended.next, following);

  sim.run_for(125s);
  join.next_index = 0;
  Peer late = open_socket("/v1/watch", token({id_of(battle)}));
  late.send(client_frame(protocol::encode(join)));
  EXPECT_EQ(next<protocol::JoinRefused>(late).code, Code::out_of_window);
}

TEST_F(Door, ChecksOfSegmentsFarAheadLeaveNothingAtTheMixer) {
  const std::string battle = create();
  Peer viewer = open_socket("/v1/watch", token({id_of(battle)}));
  viewer.send(client_frame(protocol::encode(protocol::Join{1, id_of(battle)})));
  next<protocol::Joined>(viewer);
  for (int round = 0; round < 3; ++round) {
    std::deque<Peer> checkers;
    while (checkers.size() < 100) {
      checkers.emplace_back(loop, door->endpoint())
          .send(request_text("GET", battle + "/segments/grid.portrait0/100000?mixer=0", kKey));
    }
    for (Peer& checker : checkers) EXPECT_EQ(checker.response().result_int(), 504);
  }
  const std::string newest = serialize(ok("GET", battle).at("newest_index"));
  EXPECT_EQ(call("GET", battle + "/segments/grid.portrait0/" + newest + "?mixer=0").result_int(), 200);
}

TEST_F(Door, MixersThatCouldMissATakeDownServeNoEndedBattle) {
  const std::string battle = create();
  ok("POST", battle + "/end");
  sim.run_for(20s);
  const std::string bridge = battle + "/segments/bridge.portrait0/0";
  EXPECT_EQ(call("GET", bridge).result_int(), 200);
  for (const NodeId mixer : sim.fleet().with_role(Role::mixer)) {
    sim.block(mixer, node_id("stage0"), true);
    sim.block(node_id("stage0"), mixer, true);
  }
  EXPECT_THAT(refusal("POST", battle + "/take-down"), StartsWith("410 ended"));
  // Each fetch of `newest` keeps the stream open.
  for (const Time end = sim.now() + 10s; sim.now() < end; sim.run_for(100ms))
    call("GET", battle + "/segments/bridge.portrait0/newest");
  EXPECT_THAT(refusal("GET", bridge), StartsWith("50"));
}

}  // namespace
}  // namespace duelcast::test
