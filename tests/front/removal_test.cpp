#include <fmt/format.h>

#include "contracts/protocol/messages.h"
#include "front/door.h"
#include "tally/tally.h"

namespace duelcast::test {
namespace {

TEST_F(Door, ARemovedHostKeepsWhatWasCountedAndTakesNoMore) {
  const std::string battle = create();
  const auto gift = [](uint64_t number, std::string_view host) {
    return fmt::format(R"({{"id": "{}", "host": "{}", "points": 10}})", to_string(VoteId{number, 1}), host);
  };
  const auto check = [&](uint64_t first) {
    for (uint64_t number = first; number < first + 8; ++number) {
      EXPECT_THAT(refusal("POST", battle + "/votes", kKey, gift(number, "bo")),
                  testing::StartsWith("404 unknown_host: this host was removed"));
    }
    EXPECT_EQ(ok("POST", battle + "/votes", kKey, gift(1, "bo")).at("verdict"), "already_counted");
  };
  ok("POST", battle + "/votes", kKey, gift(1, "bo"));
  sim.crash(node_id("tally0"));
  EXPECT_THAT(refusal("POST", battle + "/hosts/bo/remove"), testing::StartsWith("503"));
  EXPECT_EQ(ok("GET", battle).at_pointer("/hosts/1/removed"), true);
  boot_cell<Tally>(sim, 101, disks);
  ok("POST", battle + "/hosts/bo/remove");
  check(100);

  sim.crash(node_id("tally0"));
  boot_cell<Tally>(sim, 101, disks);
  sim.run_for(2s);
  check(200);
  ok("DELETE", battle + "/hosts/ana");
  EXPECT_EQ(ok("POST", battle + "/votes", kKey, gift(100, "ana")).at("verdict"), "counted");
  ok("POST", battle + "/close");
  sim.run_for(1s);
  EXPECT_EQ(ok("GET", battle).at_pointer("/hosts/1/points"), 10);
}

TEST_F(Door, ARemovedHostsTokensOpenNothingOfTheBattle) {
  const std::string battle = create(R"("media": {"codec": "h264"})");
  const std::array tokens = {token({id_of(battle), "", "bo"}), token({.room = "bo", .host = "bo"})};
  for (const std::string& own : tokens) ok("GET", battle, own);
  ok("POST", battle + "/hosts/bo/remove");
  sim.run_for(100ms);
  for (const std::string& own : tokens) {
    for (const char* path : {"", "/edges", "/segments/grid.portrait0/newest", "/init/portrait0.mp4",
                             "/hls/grid.portrait0.m3u8"}) {
      EXPECT_THAT(refusal("GET", battle + path, own), testing::StartsWith("403")) << path;
    }
  }
  ok("GET", battle, token({.room = "bo"}));
}

TEST_F(Door, ARemovalEndsTheHostsRunAndHlsAddresses) {
  const std::string battle = create(R"("media": {"codec": "h264"})");
  const auto playlist_for = [&](const std::string& bearer) {
    const std::string entry = call("GET", battle + "/hls/grid.portrait0.m3u8", bearer).body();
    const size_t line = entry.rfind('\n', entry.size() - 2) + 1;
    return battle + "/hls/" + entry.substr(line, entry.size() - line - 1);
  };
  const std::string own = token({id_of(battle), "", "bo"});
  const std::string hers = playlist_for(own);
  EXPECT_EQ(call("GET", hers, "").result_int(), 200);
  Peer watching = open_socket("/v1/watch", own);
  watching.send(client_frame(protocol::encode(protocol::Join{1, id_of(battle)})));
  next<protocol::Joined>(watching);
  watching.send(client_frame(protocol::encode(protocol::NewToken{token({.room = "elsewhere"})})));
  next<protocol::TokenAnswer>(watching);

  ok("POST", battle + "/hosts/bo/remove");
  EXPECT_THAT(refusal("GET", hers, ""), testing::StartsWith("403"));
  const std::string nameless = hers.substr(0, hers.rfind('-')) + "/grid.portrait0/live.m3u8";
  EXPECT_THAT(refusal("GET", nameless, ""), testing::StartsWith("403"));
  EXPECT_EQ(call("GET", playlist_for(token({id_of(battle), "", "ana"})), "").result_int(), 200);
  ok("POST", battle + "/end");
  EXPECT_EQ(next<protocol::RunEnded>(watching).code, Code::forbidden);
}

TEST_F(Door, ARunThatEndsBeforeItsBattleNamesNoNextOne) {
  const std::string battle = create(fmt::format(R"("next": "{}")", to_string(id_of(create()))));
  Peer watching = open_socket("/v1/watch", token({id_of(battle), "", "bo"}));
  watching.send(client_frame(protocol::encode(protocol::Join{1, id_of(battle)})));
  next<protocol::Joined>(watching);
  ok("POST", battle + "/hosts/bo/remove");
  EXPECT_EQ(next<protocol::RunEnded>(watching).next, std::nullopt);
}

TEST_F(Door, AnEdgeThatCannotAskTheStageLetsNoHostIn) {
  const std::string battle = create();
  const std::string own = token({id_of(battle), "", "bo"});
  ok("GET", battle, own);
  sim.isolate(node_id("stage0"), true);
  EXPECT_THAT(refusal("GET", battle, own), testing::StartsWith("503"));
  ok("GET", battle, token({id_of(battle)}));
}

TEST_F(Door, ARemovalEndsTheRunOfAHostWhoSentNewTokenRightBehindHerJoin) {
  const std::string battle = create();
  Peer watching = open_socket("/v1/watch", token({id_of(battle), "", "bo"}));
  watching.send(client_frame(protocol::encode(protocol::Join{1, id_of(battle)})) +
                client_frame(protocol::encode(protocol::NewToken{token({.room = "elsewhere"})})));
  next<protocol::Joined>(watching);
  ok("POST", battle + "/hosts/bo/remove");
  ok("POST", battle + "/end");
  EXPECT_EQ(next<protocol::RunEnded>(watching).code, Code::forbidden);
}

TEST_F(Door, NobodyGetsASegmentThatWasAskedForBeforeARemovalOrABanAndCutAfterIt) {
  const std::string battle = create(R"("media": {"codec": "h264", "segment_ms": 500})");
  const std::string hosts = token({id_of(battle), "", "bo"});
  // The signer writes `host` as the `sub`.
  const std::string trolls = sign_token(
      kTokenKey,
      {TokenRole::viewer, {id_of(battle), "", "troll"}, static_cast<int64_t>(sim.wall_ms() / 1000 + 600)});
  const std::string entry = call("GET", battle + "/hls/grid.portrait0.m3u8", hosts).body();
  const size_t line = entry.rfind('\n', entry.size() - 2) + 1;
  const std::string folder = entry.substr(line, entry.rfind('/') - line);
  sim.run_for(1s);
  const auto ahead = ok("GET", battle).at("newest_index").to_number<Index>() + 4;
  const std::string segment = fmt::format("{}/segments/grid.portrait0/{}", battle, ahead);
  std::deque<Peer> askers;
  for (const std::string& request :
       {request_text("GET", segment, token({id_of(battle), "", "ana"})), request_text("GET", segment, hosts),
        request_text("GET", segment, trolls),
        request_text("GET", fmt::format("{}/hls/{}/{}.m4s", battle, folder, ahead))})
    askers.emplace_back(loop, door->endpoint()).send(request);
  loop.until([&] { return sim.node(node_id("edge0")).metrics().value("segment_fetches") == 4; });
  ok("POST", battle + "/hosts/bo/remove");
  ok("PUT", battle + "/bans/troll");
  for (Peer& asker : askers) EXPECT_EQ(asker.response().result_int(), &asker == &askers.front() ? 200 : 403);
}

}  // namespace
}  // namespace duelcast::test
