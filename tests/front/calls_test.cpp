#include <fmt/format.h>

#include <fstream>

#include "common/media/synthetic/frames.h"
#include "contracts/protocol/messages.h"
#include "edge/api/call.h"
#include "edge/votes/vote_allowance.h"
#include "front/door.h"

namespace duelcast::test {
namespace {

namespace json = boost::json;
using testing::HasSubstr;
using testing::StartsWith;

std::string vote_body(uint64_t number, std::string_view host, std::string_view more = {}) {
  return fmt::format(R"({{"id": "{}", "host": "{}"{}}})", to_string(VoteId{number, 0xab}), host, more);
}

TEST_F(Door, APlatformRunsABattleFromItsCreationToItsExactResult) {
  const std::string battle =
      create(R"("reference": "ours", "result_s": 2, "rooms": ["guests"], "start": "manual")");
  EXPECT_EQ(ok("GET", battle).at("phase"), "lobby");
  EXPECT_EQ(ok("GET", battle, token({.room = "bo"})).at("phase"), "voting") << "as released clients need it";
  EXPECT_EQ(refusal("POST", battle + "/votes", kKey, vote_body(1, "bo")),
            "403 forbidden: the battle has not started");
  ok("POST", battle + "/start");
  EXPECT_EQ(ok("PUT", battle + "/extensions/glove", kKey, R"({"seconds": 0.5})").at("added_s"), 0.5);
  const std::string viewer = token({.room = "bo"});
  EXPECT_EQ(ok("GET", "/v1/battles?limit=5").at_pointer("/battles/0/reference"), "ours");
  EXPECT_EQ(ok("GET", battle + "/edges", viewer).at("edges").as_array().size(), 1);

  const std::string guest = battle + "/hosts/c%2F%C3%A9";
  EXPECT_EQ(ok("PUT", guest, kKey, R"({"name": "<b>\"C\"</b>"})").at_pointer("/hosts/2/name"),
            "<b>\"C\"</b>");
  EXPECT_EQ(ok("POST", battle + "/votes", kKey, vote_body(1, "c/é", R"(, "points": 500)")),
            json::parse(R"({"verdict": "counted", "host": "c/é", "points": 500})"));
  EXPECT_EQ(ok("POST", guest + "/blank").at_pointer("/hosts/2/blanked"), true);
  EXPECT_EQ(ok("POST", guest + "/unblank").at_pointer("/hosts/2/blanked"), false);
  EXPECT_EQ(ok("POST", guest + "/mute").at_pointer("/hosts/2/muted"), true);
  EXPECT_EQ(ok("POST", guest + "/unmute").at_pointer("/hosts/2/muted"), false);
  EXPECT_EQ(ok("PUT", guest, kKey, R"({"name": "Cy"})").at_pointer("/hosts/2/name"), "Cy");
  EXPECT_EQ(refusal("PUT", guest), "409 conflict: host 'c/é' has a name here: send it again, or a new one");
  EXPECT_EQ(ok("GET", battle, token({.room = "guests"})).at("phase"), "voting");
  EXPECT_NEAR(ok("GET", battle).at("time_left_s").to_number<double>(), 298.5, 2);
  EXPECT_EQ(ok("DELETE", guest).at_pointer("/hosts/2/seat"), nullptr);
  EXPECT_EQ(ok("POST", guest + "/remove").at_pointer("/hosts/2/removed"), true);

  EXPECT_EQ(
      ok("POST", battle + "/votes", viewer, R"({"id": "AABBCCDD-0011-2233-4455-66778899AABB", "host": "bo"})")
          .at("verdict"),
      "counted");
  EXPECT_EQ(
      ok("POST", battle + "/votes", viewer, R"({"id": "aabbccdd00112233445566778899aabb", "host": "ana"})"),
      json::parse(R"({"verdict": "already_counted", "host": "bo", "points": 1})"));
  EXPECT_FALSE(ok("GET", battle, viewer).at_pointer("/hosts/1").as_object().contains("points"));
  EXPECT_THAT(serialize(ok("GET", battle, viewer)), testing::Not(HasSubstr("ours")));

  ok("POST", battle + "/enrol" + kVisit, viewer);
  EXPECT_THAT(refusal("POST", battle + "/sign-off", viewer), HasSubstr("needs the ?visit="));
  EXPECT_THAT(refusal("POST", battle + "/sign-off?visit=1", viewer), HasSubstr("visit must be a random"));
  ok("POST", battle + "/sign-off?visit=0123456789abcdef", viewer, R"({"added_s": 0.5})");

  EXPECT_EQ(ok("PUT", battle + "/next").at("phase"), "voting");
  EXPECT_NE(ok("POST", battle + "/close").at("phase"), "voting");
  sim.run_for(400ms);
  const std::string rematch = to_string(id_of(create()));
  ok("POST", battle + "/sign-off");
  ok("PUT", battle + "/bans/troll");
  ok("PUT", battle + "/banner", kKey, R"({"text": "Thanks"})");
  ok("POST", battle + "/end", kKey, R"({"next": ")" + rematch + "\"}");
  sim.run_for(3s);
  EXPECT_EQ(ok("POST", battle + "/votes", viewer, vote_body(2, "bo")),
            json::parse(R"({"verdict": "closed", "host": null, "points": null})"));
  const json::value result = ok("GET", battle, viewer);
  EXPECT_EQ(result.at("outcome"), "exact");
  EXPECT_EQ(result.at("phase"), "ended");
  EXPECT_EQ(result.at("next").as_string(), rematch);
  EXPECT_EQ(result.at_pointer("/hosts/0/points"), 0);
  EXPECT_EQ(result.at_pointer("/hosts/1/free_points"), 1);
  EXPECT_EQ(result.at_pointer("/hosts/2/gift_points"), 500);
  EXPECT_EQ(ok("GET", battle + "/gifts").at_pointer("/gifts/0/host"), "c/é");
  EXPECT_EQ(ok("GET", battle + "/events").at_pointer("/events/1/name"), "glove");
  EXPECT_EQ(ok("GET", battle + "/gifts/" + to_string(VoteId{1, 0xab})).at("points"), 500);
  EXPECT_EQ(ok("DELETE", battle + "/gifts/" + to_string(VoteId{2, 0xab})).at("verdict"), "withdrawn");
  EXPECT_EQ(ok("POST", "/v1/battles/" + rematch + "/take-down").at("taken_down"), true);

  for (const auto& operation : api.operations()) {
    const std::string text = serialize(operation.description.at("responses"));
    if (text.find("responses/Battle") == std::string::npos &&
        text.find("application/json") == std::string::npos)
      continue;
    EXPECT_THAT(worked, testing::Contains(operation.description.at("operationId").as_string().c_str()));
  }
}

TEST_F(Door, AnIdIsMintedAfterAnotherOnlyIfThatIsAnId) {
  const json::value first = ok("POST", "/v1/battle-ids").at("id");
  EXPECT_NE(ok("POST", "/v1/battle-ids", kKey, R"({"after": )" + serialize(first) + "}").at("id"), first);
  for (const char* body : {R"({"after": "soon"})", R"({"after": 1})", R"({"before": null})"})
    EXPECT_THAT(refusal("POST", "/v1/battle-ids", kKey, body), testing::HasSubstr("malformed"));
}

TEST_F(Door, ARegionMustBeANameThatTheFleetHas) {
  for (const char* body : {R"({"region": ""})", R"({"region": 1})"})
    EXPECT_THAT(refusal("POST", "/v1/battle-ids", kKey, body), testing::HasSubstr("malformed"));
  EXPECT_THAT(refusal("POST", "/v1/battle-ids", kKey, R"({"region": "eu"})"),
              testing::HasSubstr("unavailable"));
  EXPECT_THAT(refusal("GET", "/v1/battles?region=eu", kKey, ""), testing::HasSubstr("unavailable"));
}

TEST_F(Door, TheNextBattleIsNamedAtAnyTimeBeforeTheEnd) {
  const auto next = [](const json::value& id) { return R"("next": )" + serialize(id); };
  const json::value first = ok("POST", "/v1/battle-ids").at("id");
  const json::value second = ok("POST", "/v1/battle-ids").at("id");
  const std::string battle = create(R"("voting_s": 1, "result_s": 0.5, )" + next(first));
  EXPECT_EQ(ok("GET", battle).at("next"), first);
  EXPECT_EQ(ok("PUT", battle + "/next", kKey, "{}").at("next"), nullptr);
  EXPECT_EQ(ok("PUT", battle + "/next", kKey, "{" + next(second) + "}").at("phase"), "voting");

  // A battle that names itself is not even created.
  const std::string selfish = "/v1/battles/" + std::string(first.as_string());
  EXPECT_THAT(refusal("PUT", selfish, kKey, R"({"hosts": [{"id": "a"}, {"id": "b"}], )" + next(first) + "}"),
              testing::HasSubstr("malformed"));
  EXPECT_THAT(refusal("GET", selfish), testing::HasSubstr("unknown_battle"));

  sim.run_for(10s);
  EXPECT_THAT(refusal("PUT", battle + "/next", kKey, "{" + next(first) + "}"), testing::HasSubstr("ended"));
  const json::value repeated = ok("PUT", battle + "/next", kKey, "{" + next(second) + "}");
  EXPECT_EQ(repeated.at("phase"), "ended");
  EXPECT_EQ(repeated.at("next"), second);
}

TEST_F(Door, TheThreeSocketsFeedWatchAndVote) {
  const BattleId id = id_of(create());
  Peer host = open_socket("/v1/feed", token({id, "", "bo"}));
  host.send(client_frame(protocol::encode(protocol::StartFeed{id})));
  const auto started = next<protocol::FeedStarted>(host);
  host.send(client_frame(
      protocol::encode(protocol::Chunk{7, synthetic::make_chunk(started.media, 1, 0, 15, 1).chunk})));
  EXPECT_EQ(next<protocol::ChunkAnswer>(host).code, Code::ok);

  Peer bulk = open_socket("/v1/votes", kKey);
  bulk.send(client_frame(protocol::encode(protocol::BulkVotes{3, {{id, {{1, 1}}, {1}, {40}}}})));
  EXPECT_THAT(next<protocol::BulkAnswers>(bulk).answers,
              testing::ElementsAre(VoteAnswer{Verdict::counted, 1}));
  sim.run_for(1s);

  Peer viewer = open_socket("/v1/watch", token({.room = "bo"}));
  viewer.send(client_frame(protocol::encode(protocol::Join{1, id, {protocol::kOwnRoomFocus, 1}})));
  EXPECT_EQ(next<protocol::Joined>(viewer).layout, (Layout{seat_focus(1), 1}));
  EXPECT_THAT(next<Segment>(viewer).header.counts, testing::ElementsAre(0, 40));
}

TEST_F(Door, ABulkBatchOverSeveralBattlesIsAnsweredInOrderWhateverIsWrongInIt) {
  const BattleId first = id_of(create());
  const BattleId second = id_of(create());
  Peer bulk = open_socket("/v1/votes", kKey);
  const auto cast = [&](std::vector<protocol::BulkVotes::Group> groups) {
    bulk.send(client_frame(protocol::encode(protocol::BulkVotes{1, std::move(groups)})));
    return next<protocol::BulkAnswers>(bulk).answers;
  };
  using Answers = std::vector<VoteAnswer>;
  EXPECT_EQ(cast({}), Answers());
  // The edge has to look these battles up the first time, and knows them the second.
  for (const uint64_t id : {1, 2}) {
    EXPECT_EQ(cast({{first, {{id, 1}, {id, 2}}, {0, 1}}, {second, {{id, 1}}, {1}}}),
              (Answers{{Verdict::counted, 0}, {Verdict::counted, 1}, {Verdict::counted, 1}}));
  }
  const BattleId unknown{first.shard, first.nonce + 1};
  EXPECT_EQ(
      cast({{first, {{1, 1}}, {1}}, {unknown, {{3, 1}}, {0}}, {second, {{3, 1}, {3, 2}}, {9, 0}}}),
      (Answers{
          {Verdict::already_counted, 0}, {Verdict::retry}, {Verdict::unknown_host}, {Verdict::counted, 0}}));
}

TEST_F(Door, AnIdThatIsSentAgainWithOtherPointsIsToldWhatItCounted) {
  const std::string battle = create();
  const auto points_of = [&](uint64_t id, std::string_view more) {
    return ok("POST", battle + "/votes", kKey, vote_body(id, "bo", more)).at("points");
  };
  EXPECT_EQ(points_of(1, R"(, "points": 4294967295)"), 4'294'967'295);
  EXPECT_EQ(points_of(1, R"(, "points": 7)"), 4'294'967'295);
  EXPECT_EQ(points_of(2, ""), 1);
  EXPECT_EQ(points_of(2, R"(, "points": 7)"), 7);
  EXPECT_EQ(points_of(2, ""), 1);

  Peer bulk = open_socket("/v1/votes", kKey);
  const std::vector<VoteId> ids{{3, 0xab}, {1, 0xab}, {2, 0xab}, {2, 0xab}};
  bulk.send(client_frame(
      protocol::encode(protocol::BulkVotes{5, {{id_of(battle), ids, {0, 0, 0, 0}, {9, 5, 0, 9}}}})));
  using namespace std::string_literals;
  EXPECT_EQ(bulk.message().payload,
            "\x31\5\0\0\0"                       // BulkAnswers to batch 5
            "\4\0\0\1\1\1\1\1\1"                 // four verdicts and hosts
            "\2\1\xff\xff\xff\xff\3\7\0\0\0"s);  // two positions and points
}

TEST_F(Door, ASegmentIsImmutableAndTheSameFromEachMixer) {
  const std::string battle = create();
  const std::string viewer = token({id_of(battle)});
  const Response newest = call("GET", battle + "/segments/seat1.portrait0/newest", viewer);
  EXPECT_EQ(newest["Cache-Control"], "no-store");
  const Index index = wire::decode<Segment>(std::string_view(newest.body()).substr(1)).header.index;
  const std::string address = fmt::format("{}/segments/seat1.portrait0/{}", battle, index);

  const Response again = call("GET", address + "?token=" + viewer, "");
  EXPECT_EQ(again.body(), newest.body());
  EXPECT_THAT(std::string(again["Cache-Control"]), AllOf(HasSubstr("private"), HasSubstr("immutable")));
  const Response first = call("GET", address + "?mixer=0");
  const Response second = call("GET", address + "?mixer=1");
  EXPECT_NE(first["Duelcast-Mixer"], second["Duelcast-Mixer"]);
  EXPECT_EQ(first.body(), newest.body());
  EXPECT_EQ(second.body(), newest.body());

  EXPECT_THAT(refusal("GET", address + "?mixer=0", viewer), StartsWith("403"));
  sim.run_for(30s);
  EXPECT_THAT(refusal("GET", address), StartsWith("410 out_of_window"));
}

TEST_F(Door, ABridgeOutlastsItsPictureAndHasItsOwnAddress) {
  const std::string battle = create();
  sim.run_for(60s);
  EXPECT_THAT(refusal("GET", battle + "/segments/grid.portrait1/3"), StartsWith("410 out_of_window"));
  const std::string address = battle + "/segments/bridge.portrait1/3";
  const std::string bridge = call("GET", address, token({id_of(battle)})).body();
  EXPECT_EQ(wire::decode<Segment>(std::string_view(bridge).substr(1)).layout, (Layout{kBridgeFocus, 1}));
  for (const char* mixer : {"?mixer=0", "?mixer=1"}) EXPECT_EQ(call("GET", address + mixer).body(), bridge);
}

TEST_F(Door, EveryDescribedCallExistsAndOpensOnlyToItsCallersAndTheirBattle) {
  const std::string battle = create();
  const BattleId id = id_of(battle);
  const std::map<std::string, std::string> credentials = {
      {"platformKey", kKey}, {"viewerToken", token({id})}, {"hostToken", token({id, "", "ana"})}};
  const std::vector<std::string> strangers = {token({id_of(create())}), token({.room = "elsewhere"})};
  EXPECT_EQ(api.operations().size(), api::routes().size());

  for (const auto& [method, path, callers, description] : api.operations()) {
    SCOPED_TRACE(fmt::format("{} {}", method, path));
    EXPECT_EQ(std::ranges::count_if(api::routes(),
                                    [&, &method = method, &path = path](const api::Route& route) {
                                      return route.path == path && to_string(route.method) == method;
                                    }),
              1);
    using fmt::arg;
    const std::string target =
        fmt::format(fmt::runtime(path), arg("battle", to_string(id)), arg("host", "ana"), arg("sub", "troll"),
                    arg("name", "glove"), arg("gift", to_string(VoteId{})), arg("layout", "grid.portrait0"),
                    arg("size", "portrait0"), arg("index", 0), arg("signature", std::string(32, '0')),
                    arg("connection", std::string(40, '0')));
    // A connection's ID is its own credential, and this one names no node.
    if (callers.empty()) {
      EXPECT_THAT(refusal(method, target),
                  StartsWith(path.ends_with("{connection}") ? "503" : "403 forbidden: the signature"));
      continue;
    }
    EXPECT_THAT(refusal(method, target, ""), StartsWith("401"));
    EXPECT_THAT(refusal(method, target, token({id}, {"one", "a guess"})), StartsWith("401"));
    const std::string body = path.ends_with("}/votes") ? vote_body(1, "ana") : "";
    for (const auto& [scheme, credential] : credentials) {
      const bool allowed = std::ranges::count(callers, scheme) > 0;
      // The platform's calls would change the battle, and other tests make them.
      if (allowed && scheme == "platformKey") continue;
      EXPECT_EQ(call(method, target, credential, body).result_int() == 403, !allowed) << scheme;
    }
    if (!target.starts_with(battle)) continue;
    for (const std::string& stranger : strangers)
      EXPECT_THAT(refusal(method, target, stranger, body), StartsWith("403"));
  }
}

TEST_F(Door, KeysRotateWithoutBreakingOpenSockets) {
  const std::string battle = create();
  const TokenKey next_key{"two", "the next secret"};
  const std::string old_token = token({id_of(battle)});
  const std::string new_token = token({id_of(battle)}, next_key);
  Peer viewer = open_socket("/v1/watch", old_token);
  EXPECT_THAT(refusal("GET", battle, new_token), StartsWith("401"));

  door->set_keys({{"next-key", kKey}, {next_key, kTokenKey}});
  for (const std::string& both : {old_token, new_token, std::string(kKey), std::string("next-key")})
    ok("GET", battle, both);

  door->set_keys({{"next-key"}, {next_key}});
  stages_keys->set({{"next-key"}, {next_key}});
  EXPECT_THAT(refusal("GET", battle, old_token), StartsWith("401"));
  EXPECT_THAT(refusal("GET", battle, kKey), StartsWith("401"));
  viewer.send(client_frame(protocol::encode(protocol::Join{1, id_of(battle)})));
  EXPECT_EQ(next<protocol::Joined>(viewer).request, 1);
}

// A late picture or a retry can bring it in the overtime, when its viewer is about to vote again.
TEST_F(Door, AViewersSignOffMustKnowTheAddedTime) {
  const std::string battle = create(R"("voting_s": 1, "overtime_s": 20)");
  const std::string viewer = token({.room = "bo"});
  const std::string sign_off = battle + "/sign-off?visit=0123456789abcdef";
  ok("POST", sign_off, viewer);
  for (int second = 0; second < 80 && ok("GET", battle).at("overtime") != true; ++second) sim.run_for(1s);
  sim.run_for(1s);
  EXPECT_THAT(refusal("POST", sign_off, viewer), HasSubstr("409 conflict: the battle has gained 20 s"));
  ok("POST", sign_off, viewer, R"({"added_s": 20})");
}

TEST_F(Door, ACreateThatNamesAnEarlierCodecVersionGetsThePresentOne) {
  for (const std::string version : {"1", "5", "6"}) {
    const std::string battle = create(R"("media": {"codec": "h264", "codec_version": )" + version + "}");
    EXPECT_EQ(ok("GET", battle).at_pointer("/media/codec_version"), Media().codec_version);
    EXPECT_EQ(call("GET", battle + "/init/portrait1.mp4").result_int(), 200);
  }
}

TEST_F(Door, BadCallsNameTheirCause) {
  const std::string battle = create();
  BattleId unused = id_of(battle);
  ++unused.nonce;
  const std::string unknown = "/v1/battles/" + to_string(unused);
  const std::vector<std::array<std::string, 4>> cases = {
      {"GET", "/", "", "404 not_found"},
      {"GET", battle + "/", "", "404 not_found"},
      {"POST", battle, "", "400 unsupported: this address takes PUT or GET"},
      {"GET", "/v1/battles/xyz", "", "400 malformed: a battle ID must be"},
      {"GET", unknown, "", "404 unknown_battle"},
      {"GET", "/v1/battles?limit=0", "", "400 malformed: limit must be a whole number from 1"},
      {"GET", "/v1/battles?room=a", "", "400 malformed: this call's query takes no \"room\""},
      {"POST", "/v1/battle-ids?after=a", "", "400 malformed: this call's query takes no \"after\""},
      {"GET", "/v1/battles?cursor=%FF", "", "400 malformed"},
      {"PUT", unknown, R"({"hosts": [{"id": "a"}, {"id": "a"}]})", "400 malformed: two hosts"},
      {"PUT", battle, R"({"hosts": [{"id": "a"}, {"id": "b"}]})", "409 conflict"},
      {"PUT", battle + "/hosts/%FF", "", "400 malformed: the address must be percent-encoded UTF-8"},
      {"PUT", battle + "/hosts/cy", R"({"seat": 3})", "400 malformed: seat is not a known key"},
      {"POST", battle + "/hosts/cy/blank", "", "404 unknown_host"},
      {"POST", battle + "/start", R"({"next": "x"})", "400 malformed: this call takes no body"},
      {"POST", battle + "/close", R"({"next": "x"})", "400 malformed: next"},
      {"POST", battle + "/close", R"({"forfeit": ""})", "400 malformed: forfeit must be the ID of a host"},
      {"PUT", battle + "/extensions/glove", "{}", "400 malformed: seconds"},
      {"PUT", battle + "/extensions/glove", R"({"seconds": 0})", "400 malformed: seconds must be above 0"},
      {"POST", battle + "/end", R"({"next": "x"})", "400 malformed: next: a battle ID"},
      {"POST", battle + "/votes", "", "400 malformed: id is required"},
      {"POST", battle + "/votes", vote_body(1, "cy"), "404 unknown_host"},
      {"POST", unknown + "/votes", vote_body(1, "bo"), "503 unavailable: this edge knows no battle"},
      {"POST", battle + "/votes", vote_body(1, "bo", R"(, "points": 0)"), "400 malformed: points must be"},
      {"POST", battle + "/votes", vote_body(1, "bo", R"(, "points": 4294967296)"),
       "400 malformed: points must be"},
      {"GET", battle + "/segments/seat9.portrait0/0", "", "404 unknown_layout"},
      {"GET", battle + "/segments/seat4.portrait0/0", "", "404 unknown_layout"},
      {"GET", battle + "/segments/grid.portrait0/-1", "", "400 malformed: the index"},
      {"GET", battle + "/init/portrait0.mp4", "", "400 unsupported: only a battle with the h264 codec"},
      {"GET", "/v1/votes", "", "400 malformed: this address takes only a WebSocket handshake"},
  };
  for (const auto& [method, target, body, expected] : cases) {
    EXPECT_THAT(refusal(method, target, kKey, body), StartsWith(expected)) << target;
  }
  EXPECT_THAT(
      refusal("POST", battle + "/votes", token({id_of(battle)}), vote_body(1, "bo", R"(, "points": 9)")),
      StartsWith("403 forbidden: only the platform may send points"));
  for (const std::string host : {"c", "d", "e", "f"}) ok("PUT", fmt::format("{}/hosts/{}", battle, host));
  EXPECT_EQ(refusal("PUT", battle + "/hosts/g"), "409 conflict: all six seats are taken");
}

TEST_F(Door, AVoteThatCannotBeSavedIsToldToComeAgain) {
  const std::string battle = create();
  sim.pause(node_id("tally0"), true);
  EXPECT_THAT(refusal("POST", battle + "/votes", kKey, vote_body(1, "bo")), StartsWith("503 unavailable"));
}

TEST_F(Door, ATokensVotesShareOneLimitOverHttpAndWebSockets) {
  const std::string battle = create();
  const std::string votes = battle + "/votes";
  const std::string eager = token({.room = "ana"});
  EXPECT_EQ(ok("POST", votes, eager, vote_body(0, "bo")).at("verdict"), "counted");
  sim.run_for(1s);
  // The edge refuses a host that is no string by itself, so time can stand still.
  loop.tick = [this] { sim.run_for(0ms); };
  const uint64_t depth = VoteAllowance::kDepth / 1s * Settings().viewer_votes_per_s;
  for (uint64_t vote = 1; vote <= depth; ++vote) {
    const std::string nameless = fmt::format(R"({{"id": "{:032x}", "host": 7}})", vote);
    ASSERT_THAT(refusal("POST", votes, eager, nameless), StartsWith("400"));
  }
  client.emplace(loop, door->endpoint());
  EXPECT_THAT(refusal("POST", votes, eager, vote_body(100, "bo")), StartsWith("429 rate_limited"));
  Peer socket = open_socket("/v1/watch", eager);
  socket.send(client_frame(protocol::encode(protocol::CastVote{1, id_of(battle), {100, 0xab}, 1})));
  loop.until([&] { return sim.node(node_id("edge0")).metrics().value("viewer_rate_limited_total") == 2; });

  loop.tick = [this] { sim.run_for(1ms); };
  EXPECT_EQ(next<protocol::VoteAnswers>(socket).items.at(0).answer.verdict, Verdict::rate_limited);
  EXPECT_EQ(ok("POST", votes, eager, vote_body(0, "bo")).at("verdict"), "already_counted");
  EXPECT_EQ(ok("POST", votes, token({.room = "bo"}), vote_body(101, "bo")).at("verdict"), "counted");
  sim.run_for(1s);
  EXPECT_EQ(ok("POST", votes, eager, vote_body(100, "bo")).at("verdict"), "counted");
}

TEST_F(Door, ASpectatorWatchesAndNoVoteOfItsCounts) {
  const std::string battle = create();
  const std::string spectator = token({.room = "bo", .only_watches = true});
  ok("GET", battle + "/edges", spectator);
  EXPECT_THAT(refusal("POST", battle + "/votes", spectator, vote_body(1, "bo")), StartsWith("403"));
  Peer socket = open_socket("/v1/watch", spectator);
  socket.send(client_frame(protocol::encode(protocol::Join{1, id_of(battle)})));
  EXPECT_EQ(next<protocol::Joined>(socket).request, 1);
  socket.send(client_frame(protocol::encode(protocol::CastVote{1, id_of(battle), {1, 0xab}, 1})));
  EXPECT_EQ(next<protocol::VoteAnswers>(socket).items.at(0).answer.verdict, Verdict::forbidden);
  next<Segment>(socket);
  EXPECT_EQ(ok("POST", battle + "/votes", kKey, vote_body(1, "bo")).at("verdict"), "counted");
}

TEST_F(Door, ATokenKeepsOnlyItsNewestSockets) {
  const BattleId battle = id_of(create());
  const std::string greedy = token({.room = "ana"});
  const auto joins = [&](Peer& viewer) {
    viewer.send(client_frame(protocol::encode(protocol::Join{1, battle})));
    return next<protocol::Joined>(viewer).request == 1;
  };
  Peer other = open_socket("/v1/watch", token({.room = "bo"}));
  std::deque<Peer> sockets;
  const auto open_more = [&] { sockets.push_back(open_socket("/v1/watch", greedy)); };
  for (size_t count = 0; count < Settings().viewer_sockets; ++count) open_more();
  // Sockets that their viewer has closed do not count.
  for (int count = 0; count < 20; ++count) {
    sockets.back().send(client_frame("", 0x88));
    sockets.back().rest();
    sockets.pop_back();
    open_more();
  }
  EXPECT_TRUE(joins(sockets[0]));

  open_more();
  EXPECT_EQ(next<protocol::Goodbye>(sockets[0]).code, Code::superseded);
  EXPECT_TRUE(joins(sockets[1]) && joins(sockets.back()) && joins(other));
}

TEST_F(Door, UnfinishedRequestsCountInTheEdgesLoadAndIdleConnectionsDoNot) {
  const auto load_after = [&](Peer& peer, const std::string& bytes) {
    peer.send(bytes);
    for (int turn = 0; turn < 20; ++turn) loop.turn();
    sim.run_for(1s);
    return sim.node(node_id("edge0")).metrics().value("edge_load_share");
  };
  const double one = load_after(*client, "GET /player/ HTTP/1.1\r\n");
  Peer second(loop, door->endpoint());
  EXPECT_GT(one, 0);
  EXPECT_DOUBLE_EQ(load_after(second, "OPTIONS / HTTP/1.1\r\n"), 2 * one);
  EXPECT_DOUBLE_EQ(load_after(second, "\r\n"), one);
}

TEST_F(Door, BrowsersOfOtherOriginsMayCall) {
  const Response response = client->call(request_text("OPTIONS", "/v1/battles/any/votes"));
  EXPECT_EQ(response.result_int(), 204);
  EXPECT_EQ(response["Access-Control-Allow-Origin"], "*");
  EXPECT_THAT(std::string(response["Access-Control-Allow-Headers"]), HasSubstr("Authorization, *"));
}

TEST_F(Door, ThePlayersFilesAreServedAsTheyAreAndNothingElse) {
  const auto get = [&](const std::string& target) { return client->call(request_text("GET", target)); };
  EXPECT_EQ(get("/player?battle=b")["Location"], "player/?battle=b");
  EXPECT_EQ(get("/player/../CMakeLists.txt").result_int(), 404);
  std::error_code no_folder;
  for (const auto& entry : std::filesystem::directory_iterator(DUELCAST_SOURCE_DIR "/web", no_folder)) {
    const std::string name = entry.path().filename();
    if (!entry.is_regular_file() || name.starts_with('.') || name == "index.html" || name == "player.js")
      continue;
    std::ifstream file(entry.path(), std::ios::binary);
    EXPECT_EQ(get("/player/" + name).body(), std::string(std::istreambuf_iterator(file), {}));
  }
}

TEST_F(Door, ANewConnectionCarriesThePlayersPageInOneRoundTrip) {
  const auto get = [&](const std::string& codings) {
    return client->call("GET /player/ HTTP/1.1\r\nAccept-Encoding: " + codings + "\r\n\r\n");
  };
  const Response packed = get("br, gzip;q=0.5");
  EXPECT_EQ(packed["Content-Encoding"], "gzip");
  EXPECT_LT(packed.body().size(), 12'000);
  const Response plain = get("identity, gzip;q=0");
  EXPECT_THAT(plain.body(), testing::StartsWith("<!doctype html>"));
  EXPECT_THAT(plain.body(), Not(testing::ContainsRegex("(src|href)=\"[a-z]+\\.")));
}

TEST_F(Door, ATrailerIsNoHeaderAndThePlayerTakesAnyQuery) {
  Peer peer(loop, door->endpoint());
  const std::string start = "POST /v1/battle-ids HTTP/1.1\r\nTransfer-Encoding: chunked\r\n";
  const std::string key = std::string("Authorization: Bearer ") + kKey + "\r\n";
  EXPECT_EQ(peer.call(start + "\r\n0\r\n" + key + "\r\n").result_int(), 401);
  EXPECT_EQ(peer.call(start + key + "\r\n0\r\nDigest: x\r\n\r\n").result_int(), 200);
  EXPECT_EQ(peer.call(request_text("GET", "/player/?a[]=1")).result_int(), 200);
}

}  // namespace
}  // namespace duelcast::test
