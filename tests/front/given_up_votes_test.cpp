// A client without a visit, such as that of 0.9.0, cannot say that it has given up a vote.
#include "contracts/protocol/messages.h"
#include "front/door.h"

namespace duelcast::test {
namespace {

class AVoterWithoutAVisit : public Door {
 protected:
  AVoterWithoutAVisit() { EXPECT_EQ(vote(1), Verdict::counted); }

  std::string token_of(const char* sub, int64_t life_s = 600) const {
    const auto expires = static_cast<int64_t>(sim.wall_ms() / 1000) + life_s;
    return sign_token(kTokenKey, {TokenRole::viewer, {.battle = id_of(battle), .host = sub}, expires});
  }
  void send(const auto& message) { peer.send(client_frame(protocol::encode(message))); }
  Verdict vote(uint16_t id) {
    send(protocol::CastVote{id, id_of(battle), {id, 0}, 0});
    return next<protocol::VoteAnswers>(peer).items.at(0).answer.verdict;
  }
  Code show(const std::string& token) {
    send(protocol::NewToken{token});
    return next<protocol::TokenAnswer>(peer).code;
  }
  boost::json::value unheard_after_leaving() {
    send(protocol::Leave{});
    ok("GET", battle);
    sim.run_for(20s);
    return ok("GET", battle).at("unheard_voters");
  }

  const std::string battle = create(R"("voting_s": 10, "free_votes_per_viewer": 1)");
  Peer peer = open_socket("/v1/watch", token_of("first", 3));
};

TEST_F(AVoterWithoutAVisit, IsUnheardIfAnotherSubsLimitForbidsItsOpenVote) {
  EXPECT_EQ(show(token_of("second", 3)), Code::ok);
  sim.run_for(4s);
  EXPECT_EQ(vote(2), Verdict::retry);
  EXPECT_EQ(show(token_of("first")), Code::ok);
  EXPECT_EQ(vote(2), Verdict::forbidden);
  EXPECT_EQ(unheard_after_leaving(), 1);
}

TEST_F(AVoterWithoutAVisit, IsUnheardIfItLeavesWhileItsVotesWaitForAToken) {
  for (int more = 0; more < 100; ++more) send(protocol::NewToken{token_of("first")});
  while (next<protocol::TokenAnswer>(peer).code != Code::rate_limited) {
  }
  EXPECT_EQ(unheard_after_leaving(), 1);
}

}  // namespace
}  // namespace duelcast::test
