#include <fmt/format.h>

#include "contracts/protocol/messages.h"
#include "front/door.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

TEST_F(Door, AGiftsFateIsKnownLongAfterTheLanesHaveForgottenIt) {
  using boost::json::parse;
  using testing::StartsWith;
  const std::string battle = create(R"("result_s": 1)");
  const auto id = [](uint64_t number) { return to_string(VoteId{number, 0}); };
  const auto cast = [&](uint64_t number, std::string_view more) {
    return ok("POST", battle + "/votes", kKey,
              fmt::format(R"({{"id": "{}", "host": "bo"{}}})", id(number), more));
  };
  const WallMs began = sim.wall_ms();
  for (const uint64_t number : {3, 1, 2}) cast(number, fmt::format(R"(, "points": {})", 10 * number));
  const WallMs answered = sim.wall_ms();
  cast(4, "");
  EXPECT_THAT(refusal("GET", battle + "/gifts"), StartsWith("409 conflict: voting is still open"));
  ok("POST", battle + "/end");
  EXPECT_EQ(cast(5, R"(, "points": 50)").at("verdict"), "closed");
  sim.run_for(130s);
  ASSERT_EQ(sim.node(node_id("tally0")).metrics().value("tally_vote_ids"), 0);

  EXPECT_EQ(cast(2, R"(, "points": 7)"),
            parse(R"({"verdict": "already_counted", "host": "bo", "points": 20})"));
  EXPECT_EQ(cast(5, R"(, "points": 50)").at("verdict"), "closed");
  EXPECT_EQ(cast(4, "").at("verdict"), "expired");
  Peer bulk = open_socket("/v1/votes", kKey);
  bulk.send(client_frame(protocol::encode(
      protocol::BulkVotes{1, {{id_of(battle), {{4, 0}, {5, 0}, {1, 0}}, {1, 1, 0}, {0, 50, 10}}}})));
  EXPECT_THAT(next<protocol::BulkAnswers>(bulk).answers,
              testing::ElementsAre(VoteAnswer{Verdict::expired}, VoteAnswer{Verdict::closed},
                                   VoteAnswer{Verdict::already_counted, 1}));

  const auto counted = ok("GET", battle + "/gifts/" + id(3)).at("counted_ms").to_number<WallMs>();
  EXPECT_TRUE(began <= counted && counted <= answered);
  EXPECT_EQ(
      ok("GET", battle + "/gifts/" + id(3)),
      parse(fmt::format(R"({{"id": "{}", "counted": true, "host": "bo", "points": 30, "counted_ms": {}}})",
                        id(3), counted)));
  EXPECT_EQ(ok("GET", battle + "/gifts/" + id(5)).at("counted"), false);
  const boost::json::value first = ok("GET", battle + "/gifts?limit=2");
  EXPECT_EQ(first.at_pointer("/gifts/1/points"), 20);
  EXPECT_EQ(
      ok("GET", battle + "/gifts?cursor=" + first.at("cursor").as_string().c_str()),
      parse(fmt::format(
          R"({{"gifts": [{{"id": "{}", "host": "bo", "points": 30, "counted_ms": {}}}], "cursor": null}})",
          id(3), counted)));
  for (const char* bad : {"?cursor=x", "?limit=0", "?host=bo", "/17"})
    EXPECT_THAT(refusal("GET", battle + "/gifts" + bad), StartsWith("400")) << bad;
}

TEST_F(Door, AGiftAndAFreeVoteWithOneIdAreTwoVotes) {
  const std::string battle = create(R"("result_s": 1)");
  const std::string viewer = token({.battle = id_of(battle)});
  const auto cast = [&](uint64_t number, bool gift) {
    return ok("POST", battle + "/votes", gift ? kKey : viewer,
              fmt::format(R"({{"id": "{}", {}}})", to_string(VoteId{number, 0}),
                          gift ? R"("host": "ana", "points": 100)" : R"("host": "bo")"));
  };
  for (const std::string verdict : {"counted", "already_counted"}) {
    for (const auto& [number, gift] : {std::pair(1, false), {1, true}, {2, true}, {2, false}, {3, false}}) {
      EXPECT_EQ(cast(number, gift),
                boost::json::value(
                    {{"verdict", verdict}, {"host", gift ? "ana" : "bo"}, {"points", gift ? 100 : 1}}));
    }
  }
  ok("POST", battle + "/end");
  EXPECT_EQ(cast(3, true).at("verdict"), "closed");
  sim.run_for(130s);
  EXPECT_EQ(cast(1, true).at("verdict"), "already_counted");
  EXPECT_EQ(cast(3, true).at("verdict"), "closed");
  const boost::json::value result = ok("GET", battle);
  EXPECT_EQ(result.at_pointer("/hosts/0/gift_points"), 200);
  EXPECT_EQ(result.at_pointer("/hosts/1/free_points"), 3);
  EXPECT_EQ(ok("GET", battle + "/gifts").at("gifts").as_array().size(), 2);
}

std::string gift_for(const std::string& host) {
  return fmt::format(R"({{"id": "{}", "host": "{}", "points": 5}})", to_string(VoteId{1, 0}), host);
}

TEST_F(Door, AGiftForAHostWhoCanNeverBeSeatedIsRefusedAtOnce) {
  const std::string battle = create();
  const auto expect_refusal = [&](const std::string& host) {
    EXPECT_THAT(refusal("POST", battle + "/votes", kKey, gift_for(host)),
                testing::StartsWith("404 unknown_host"));
  };
  expect_refusal("");
  expect_refusal(std::string(129, 'a'));
  for (size_t number = 2; number < kMaxHosts; ++number) {
    ok("PUT", fmt::format("{}/hosts/{}", battle, number), kKey, "{}");
    ok("POST", fmt::format("{}/hosts/{}/remove", battle, number));
  }
  expect_refusal("anna");
}

TEST_F(Door, ACountedIdIsNotRefusedIfItsRepeatNamesAHostWhoCanNeverBeSeated) {
  const std::string battle = create();
  const std::string viewer = token({id_of(battle)});
  const auto vote_for = [](const std::string& host) {
    return fmt::format(R"({{"id": "{}", "host": "{}"}})", to_string(VoteId{1, 0}), host);
  };
  const auto answers = [&](const std::string& host) {
    return client->call(request_text("POST", battle + "/votes", kKey, gift_for(host))).body() +
           client->call(request_text("POST", battle + "/votes" + kVisit, viewer, vote_for(host))).body();
  };
  const auto twice = [](const std::string& text) { return testing::ContainsRegex(text + ".*" + text); };
  loop.tick = [this] { sim.run_for(20ms); };
  // The refusal binds no later copy, not even one for a guest.
  EXPECT_THAT(answers(""), twice("unknown_host"));
  ok("PUT", battle + "/hosts/cy", kKey, "{}");
  EXPECT_THAT(answers("cy"), twice("\"counted\""));
  EXPECT_THAT(answers(""), twice("already_counted"));
  for (size_t number = 3; number < kMaxHosts; ++number) {
    ok("PUT", fmt::format("{}/hosts/{}", battle, number), kKey, "{}");
    ok("POST", fmt::format("{}/hosts/{}/remove", battle, number));
  }
  EXPECT_THAT(answers("anna"), twice("already_counted"));
  ok("POST", battle + "/end");
  EXPECT_THAT(answers(""), twice("already_counted"));
  EXPECT_EQ(ok("GET", battle).at_pointer("/hosts/2/points"), 6);
}

std::string the_gift(const std::string& battle) { return battle + "/gifts/" + to_string(VoteId{1, 0}); }

TEST_F(Door, AGiftForAMistypedHostIsSettledBeforeTheClose) {
  const std::string battle = create(R"("voting_s": 2, "await_sign_off": true)");
  EXPECT_THAT(refusal("POST", battle + "/votes", kKey, gift_for("anna")), testing::StartsWith("503"));
  const boost::json::value withdrawn{{"verdict", "withdrawn"}, {"host", nullptr}, {"points", nullptr}};
  EXPECT_EQ(ok("DELETE", the_gift(battle)), withdrawn);
  // No copy counts, whichever host it names.
  ok("PUT", battle + "/hosts/anna", kKey, "{}");
  for (const char* host : {"anna", "ana"}) {
    EXPECT_THAT(refusal("POST", battle + "/votes", kKey, gift_for(host)),
                testing::StartsWith("403 forbidden: a gift with this ID was withdrawn"));
  }
  ok("POST", battle + "/sign-off", kKey, "{}");
  for (const Duration wait : {0s, 10s, 130s}) {
    sim.run_for(wait);
    EXPECT_EQ(ok("DELETE", the_gift(battle)), withdrawn);
  }
  EXPECT_EQ(ok("GET", battle).at("outcome"), "exact");
  EXPECT_EQ(ok("GET", battle + "/gifts").at("gifts"), boost::json::array());
}

TEST_F(Door, AGiftThatHasCountedCannotBeWithdrawn) {
  const std::string battle = create(R"("voting_s": 2)");
  ok("POST", battle + "/votes", kKey, gift_for("bo"));
  for (const Duration wait : {0s, 10s, 130s}) {
    sim.run_for(wait);
    EXPECT_EQ(ok("DELETE", the_gift(battle)),
              boost::json::value({{"verdict", "already_counted"}, {"host", "bo"}, {"points", 5}}));
  }
  EXPECT_EQ(ok("GET", battle).at_pointer("/hosts/1/gift_points"), 5);
}

TEST_F(Door, AGiftThatIsWithdrawnInTheLobbyDoesNotCountByACopyThatItsLinkHeldUp) {
  const std::string battle = create(R"("start": "manual")");
  const std::string request = request_text("POST", battle + "/votes", kKey, gift_for("bo"));
  Peer slow(loop, door->endpoint());
  slow.send(request.substr(0, 10));
  EXPECT_EQ(ok("DELETE", the_gift(battle)).at("verdict"), "withdrawn");
  ok("POST", battle + "/start");
  EXPECT_EQ(slow.call(request.substr(10)).result_int(), 403);
}

TEST_F(Door, OnlyThePlatformWithdrawsGiftsAndNoFreeVoteWithThem) {
  const std::string battle = create();
  const std::string viewer = token({id_of(battle)});
  EXPECT_THAT(refusal("DELETE", the_gift(battle), viewer), testing::StartsWith("403"));
  ok("DELETE", the_gift(battle));
  const std::string vote = fmt::format(R"({{"id": "{}", "host": "bo"}})", to_string(VoteId{1, 0}));
  EXPECT_EQ(ok("POST", battle + "/votes", viewer, vote).at("verdict"), "counted");
}

TEST_F(Door, ASignOffNeedNotWaitForAGiftWhoseHostIsNeverSeated) {
  const std::string battle = create(R"("voting_s": 2, "await_sign_off": true)");
  sim.run_for(2s);
  EXPECT_THAT(refusal("POST", battle + "/votes", kKey, gift_for("anna")), testing::StartsWith("503"));
  ok("POST", battle + "/sign-off", kKey, "{}");
  sim.run_for(10s);
  EXPECT_EQ(ok("GET", battle).at("outcome"), "exact");
  EXPECT_THAT(refusal("POST", battle + "/votes", kKey, gift_for("anna")),
              testing::StartsWith("404 unknown_host"));
}

TEST_F(Door, AGiftThatCountedOnceItsHostWasCorrectedIsNotRefusedAfterTheClose) {
  const std::string corrected = create();
  const std::string uncorrected = create();
  ok("POST", corrected + "/votes", kKey, gift_for("ana"));
  for (const std::string& battle : {corrected, uncorrected}) ok("POST", battle + "/end");
  for (const Duration wait : {0s, 130s}) {
    sim.run_for(wait);
    EXPECT_EQ(ok("POST", corrected + "/votes", kKey, gift_for("anna")),
              boost::json::value({{"verdict", "already_counted"}, {"host", "ana"}, {"points", 5}}));
    EXPECT_THAT(refusal("POST", uncorrected + "/votes", kKey, gift_for("anna")),
                testing::StartsWith("404 unknown_host"));
  }
}

TEST_F(Door, AFreeVoteThatCountedOnceItsHostWasCorrectedIsNotRefusedAfterTheClose) {
  const std::string battle = create();
  const std::string viewer = token({id_of(battle)});
  const auto vote = [](uint64_t id, const char* host) {
    return fmt::format(R"({{"id": "{}", "host": "{}"}})", to_string(VoteId{id, 0}), host);
  };
  ok("POST", battle + "/votes", viewer, vote(1, "ana"));
  ok("POST", battle + "/end");
  EXPECT_EQ(ok("POST", battle + "/votes", viewer, vote(1, "anna")).at("verdict"), "already_counted");
  EXPECT_THAT(refusal("POST", battle + "/votes", viewer, vote(2, "anna")),
              testing::StartsWith("404 unknown_host"));
}

TEST_F(Door, AGiftThatOvertookItsBattlesCreationCountsWhenItIsSentAgain) {
  const std::string battle = "/v1/battles/" + std::string(ok("POST", "/v1/battle-ids").at("id").as_string());
  EXPECT_THAT(refusal("POST", battle + "/votes", kKey, gift_for("bo")),
              testing::StartsWith("503 unavailable: this edge knows no battle with this ID so far"));
  EXPECT_THAT(refusal("DELETE", the_gift(battle)), testing::StartsWith("404 unknown_battle"));
  ok("PUT", battle, kKey, R"({"hosts": [{"id": "ana"}, {"id": "bo"}]})");
  EXPECT_EQ(ok("POST", battle + "/votes", kKey, gift_for("bo")).at("verdict"), "counted");
}

TEST_F(Door, EveryResultSaysWhetherThePlatformHasVouchedForItsGifts) {
  const std::string silent = create(R"("voting_s": 2)");
  const std::string vouched = create(R"("voting_s": 2)");
  ok("POST", vouched + "/sign-off", kKey, "{}");
  sim.run_for(10s);
  for (const std::string& battle : {silent, vouched}) {
    const boost::json::value result = ok("GET", battle);
    EXPECT_EQ(result.at("outcome"), "exact");
    EXPECT_EQ(result.at("signed_off"), battle == vouched);
  }
}

TEST_F(Door, AGiftThatItsBackEndHoldsUpCountsWithoutAwaitSignOff) {
  const std::string battle = create(R"("voting_s": 2)");
  sim.run_for(10s);
  EXPECT_KNOWN_BUG(EXPECT_EQ(ok("POST", battle + "/votes", kKey, gift_for("bo")).at("verdict"), "counted"),
                   "closed");
}

TEST_F(Door, AFreeVotesRetryLearnsItsFateLongAfterTheFinal) {
  const std::string battle = create();
  const std::string vote = fmt::format(R"({{"id": "{}", "host": "bo"}})", to_string(VoteId{1, 0}));
  ok("POST", battle + "/votes", kKey, vote);
  ok("POST", battle + "/end");
  sim.run_for(130s);
  EXPECT_KNOWN_BUG(EXPECT_EQ(ok("POST", battle + "/votes", kKey, vote).at("verdict"), "already_counted"),
                   "expired");
}

}  // namespace
}  // namespace duelcast::test
