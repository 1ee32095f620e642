// A battle's limit on each viewer's free votes, as clients see it.
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/crypto.h"
#include "contracts/protocol/messages.h"
#include "front/door.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class FreeVotes : public Door {
 protected:
  // `claims` are further JSON keys.
  std::string token_with(std::string_view claims) const {
    const std::string signed_part =
        absl::WebSafeBase64Escape(R"({"alg": "HS256", "kid": "one"})") + "." +
        absl::WebSafeBase64Escape(fmt::format(R"({{"role": "viewer", "room": "ana", "exp": {}, {}}})",
                                              sim.wall_ms() / 1000 + 600, claims));
    return signed_part + "." + absl::WebSafeBase64Escape(hmac_sha256(kTokenKey.secret, signed_part));
  }

  // The verdict, or the refusal.
  std::string cast(const std::string& credential, uint64_t id, std::string_view more = "") {
    const std::string body = fmt::format(R"({{"id": "{}", "host": "bo"{}}})", to_string(VoteId{id, 0}), more);
    const Response response = call("POST", battle + "/votes", credential, body);
    const boost::json::value answer = boost::json::parse(response.body());
    if (response.result_int() == 200) return answer.at("verdict").as_string().c_str();
    return fmt::format("{} {}", response.result_int(), answer.at("message").as_string().c_str());
  }

  std::string battle;
};

TEST_F(FreeVotes, AllTokensOfOneSubShareItsLimit) {
  battle = create(R"("free_votes_per_viewer": 3)");
  const std::string first = token_with(R"("sub": "17")");
  EXPECT_EQ(ok("GET", battle, first).at("free_votes_per_viewer"), 3);
  EXPECT_EQ(cast(first, 1), "counted");
  EXPECT_EQ(cast(token_with(R"("sub": "17", "jti": "x")"), 2), "counted");
  EXPECT_EQ(cast(token_with(R"("sub": 17)"), 2), "already_counted");

  Peer socket = open_socket("/v1/watch", token_with(R"("sub": 17)"));
  for (const auto& [id, verdict] : {std::pair(3U, Verdict::counted), {4U, Verdict::forbidden}}) {
    socket.send(client_frame(protocol::encode(protocol::CastVote{1, id_of(battle), {id, 0}, 1})));
    EXPECT_EQ(next<protocol::VoteAnswers>(socket).items.at(0).answer.verdict, verdict);
  }
  EXPECT_THAT(cast(first, 5), StartsWith("403 free_votes_per_viewer is 3"));
  EXPECT_EQ(cast(first, 3), "already_counted");
  EXPECT_EQ(cast(token_with(R"("sub": "18")"), 1), "counted");
  EXPECT_EQ(cast(kKey, 1, R"(, "points": 100)"), "counted");

  ok("POST", battle + "/close");
  EXPECT_EQ(cast(first, 1), "already_counted");
  EXPECT_EQ(cast(first, 5), "closed");
  EXPECT_EQ(ok("GET", battle).at_pointer("/hosts/1/points"), 104);
  battle = create(R"("free_votes_per_viewer": 3)");
  EXPECT_EQ(cast(first, 5), "counted");
}

TEST_F(FreeVotes, OneBeyondTheLimitKeepsItsVerdictAfterTheClose) {
  battle = create(R"("free_votes_per_viewer": 1)");
  const std::string viewer = token_with(R"("sub": "17")");
  EXPECT_EQ(cast(viewer, 1), "counted");
  EXPECT_THAT(cast(viewer, 2), StartsWith("403"));
  ok("POST", battle + "/close");
  EXPECT_KNOWN_BUG(EXPECT_THAT(cast(viewer, 2), StartsWith("403")), "\"closed\"");
  EXPECT_EQ(ok("GET", battle).at_pointer("/hosts/1/points"), 1);
}

TEST_F(FreeVotes, NoneCountsWithoutASub) {
  battle = create(R"("free_votes_per_viewer": 3)");
  for (const std::string& credential :
       {token_with(R"("jti": "x")"), token_with(R"("sub": "")"), std::string(kKey)})
    EXPECT_THAT(cast(credential, 1), testing::AllOf(StartsWith("403"), HasSubstr("token with a sub")));
  Peer bulk = open_socket("/v1/votes", kKey);
  for (const Verdict gift : {Verdict::counted, Verdict::already_counted}) {
    bulk.send(client_frame(protocol::encode(
        protocol::BulkVotes{1, {{id_of(battle), {{1, 0}, {2, 0}, {3, 0}}, {1, 1, 9}, {0, 50, 0}}}})));
    EXPECT_THAT(
        next<protocol::BulkAnswers>(bulk).answers,
        ElementsAre(VoteAnswer{Verdict::forbidden}, VoteAnswer{gift, 1}, VoteAnswer{Verdict::unknown_host}));
  }
}

TEST_F(FreeVotes, ALimitOfZeroMeansGiftsOnly) {
  battle = create(R"("free_votes_per_viewer": 0)");
  for (const std::string& credential : {token_with(R"("sub": "17")"), std::string(kKey)})
    EXPECT_EQ(cast(credential, 1), "403 this battle takes only gifts");
  EXPECT_EQ(cast(kKey, 1, R"(, "points": 1)"), "counted");
}

TEST_F(FreeVotes, ABadOrChangedLimitIsRefusedByName) {
  const auto body = [](std::string_view limit) {
    return fmt::format(R"({{"hosts": [{{"id": "a"}}, {{"id": "b"}}], "free_votes_per_viewer": {}}})", limit);
  };
  battle = std::string("/v1/battles/") + ok("POST", "/v1/battle-ids").at("id").as_string().c_str();
  for (const char* bad : {"-1", "1.5", "60001", "65539", "\"3\"", "true"})
    EXPECT_THAT(refusal("PUT", battle, kKey, body(bad)), StartsWith("400 malformed: free_votes_per_viewer"))
        << bad;
  for (int again = 0; again < 2; ++again) ok("PUT", battle, kKey, body("60000"));
  EXPECT_THAT(refusal("PUT", battle, kKey, body("5")), StartsWith("409 conflict"));
}

}  // namespace
}  // namespace duelcast::test
