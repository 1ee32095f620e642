// Calls that come, or run, later than their caller meant.
#include <fmt/format.h>

#include "contracts/protocol/messages.h"
#include "front/door.h"

namespace duelcast::test {
namespace {

using testing::StartsWith;

TEST_F(Door, ACallThatWasGivenUpUndoesNothing) {
  const std::string battle = create();
  const std::string other = fmt::format(R"("next": "{}")", to_string(id_of(create())));
  ok("POST", battle + "/hosts/ana/blank");
  ok("POST", battle + "/hosts/ana/mute");
  const std::string given_up = tags[battle];
  // None of these later calls changes anything.
  for (const char* path : {"/hosts/ana/blank", "/hosts/ana/mute"}) ok("POST", battle + path);
  for (const std::string host : {"ana", "bo"})
    ok("PUT", fmt::format("{}/hosts/{}", battle, host), kKey, fmt::format(R"({{"room": "{}"}})", host));
  const boost::json::value version = ok("PUT", battle + "/next").at("version");
  const std::vector<std::array<std::string, 3>> calls = {
      {"POST", "/hosts/ana/unblank"},
      {"POST", "/hosts/ana/unmute"},
      {"DELETE", "/hosts/bo"},
      {"POST", "/hosts/bo/remove"},
      {"PUT", "/hosts/ana", R"({"name": "Old", "room": "ana"})"},
      {"PUT", "/next", "{" + other + "}"},
      {"POST", "/end", "{" + other + "}"}};
  for (const auto& [method, path, body] : calls) {
    const Response late = call_if(given_up, method, battle + path, body);
    EXPECT_EQ(late.result_int(), 412) << path;
    EXPECT_EQ(late["ETag"], tags[battle]);
    EXPECT_EQ(boost::json::parse(late.body()).at_pointer("/battle/version"), version);
    const Response plain = call_if("", method, battle + path, body);
    EXPECT_EQ(plain.result_int(), 428) << path;
    EXPECT_THAT(plain.body(), testing::HasSubstr("If-Match"));
  }
  EXPECT_THAT(
      refusal("PUT", battle, kKey,
              R"({"hosts": [{"id": "ana", "room": "ana"}, {"id": "bo", "room": "bo"}], )" + other + "}"),
      StartsWith("409"));
  EXPECT_EQ(ok("GET", battle).at("version"), version);
}

TEST_F(Door, ARepeatedCreateLeavesANewerNextAlone) {
  const std::string battle = create();
  const std::string fresh = "/v1/battles/" + std::string(ok("POST", "/v1/battle-ids").at("id").as_string());
  const std::string body =
      fmt::format(R"({{"hosts": [{{"id": "a"}}, {{"id": "b"}}], "next": "{}"}})", to_string(id_of(battle)));
  EXPECT_EQ(ok("PUT", fresh, kKey, body).at("next").as_string(), to_string(id_of(battle)));
  EXPECT_EQ(call_if("", "PUT", fresh + "/next").result_int(), 200);
  EXPECT_EQ(ok("PUT", fresh, kKey, body).at("next"), nullptr);
}

TEST_F(Door, AnETagWorksAsProxiesAndLibrariesPassItOn) {
  const std::string battle = create();
  const auto blanked = [&] {
    const std::string tag(call("POST", battle + "/hosts/ana/blank")["ETag"]);
    return tag.substr(1, tag.size() - 2);
  };
  const auto status = [&](std::string_view form, const std::string& tag) {
    return call_if(fmt::format(fmt::runtime(form), tag), "POST", battle + "/hosts/ana/unblank").result_int();
  };
  for (const char* form : {R"(W/"{}")", R"("{}-gzip")", R"(W/"{}--br")", "{}"}) {
    const std::string old = blanked();
    const std::string tag = blanked();
    EXPECT_EQ(status(form, old), 412) << form;
    EXPECT_EQ(status(form, tag), 200) << form;
  }
  for (const char* form :
       {"*", R"("7")", R"("{0}", "{0}")", "{0}\r\nIf-Match: {0}", "99999999999999999999{}"})
    EXPECT_EQ(status(form, blanked()), 400) << form;
}

TEST_F(Door, AGiftIsRefusedForGoodOnlyOnceNoSeatingCanMakeItCount) {
  const std::string battle = create();
  const auto gift = [](uint64_t number, std::string_view host) {
    return fmt::format(R"({{"id": "{}", "host": "{}", "points": 10}})", to_string(VoteId{number, 1}), host);
  };
  EXPECT_THAT(refusal("POST", battle + "/votes", kKey, gift(1, "cy")),
              StartsWith("503 unavailable: no host"));
  ok("PUT", battle + "/hosts/cy");
  EXPECT_EQ(ok("POST", battle + "/votes", kKey, gift(1, "cy")).at("verdict"), "counted");
  ok("POST", battle + "/close");
  EXPECT_THAT(refusal("POST", battle + "/votes", kKey, gift(2, "di")), StartsWith("404 unknown_host"));
  ok("PUT", battle + "/hosts/di");
  EXPECT_EQ(ok("POST", battle + "/votes", kKey, gift(2, "di")).at("verdict"), "closed");
  EXPECT_EQ(ok("GET", battle).at_pointer("/hosts/2/points"), 10);
  EXPECT_EQ(ok("GET", battle).at_pointer("/hosts/3/points"), 0);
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
  EXPECT_GT(next<protocol::Terms>(viewer).silence_ms, 0);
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
