// A voter's first vote comes to an edge that lacks the battle, and the voter is not heard again.
#include <fmt/format.h>

#include "contracts/protocol/messages.h"
#include "front/door.h"

namespace duelcast::test {
namespace {

class AVoterWhoseEdgeLacksTheBattle : public Door {
 protected:
  AVoterWhoseEdgeLacksTheBattle() { sim.pause(node_id("stage0"), true); }

  Peer vote_on_socket() {
    Peer peer = open_socket("/v1/watch", own);
    peer.send(client_frame(protocol::encode(protocol::CastVote{1, id_of(battle), {1, 1}, 1})));
    return peer;
  }
  static void hang_up(Peer& peer) {
    peer.send(client_frame("", 0x88));
    peer.rest();
  }
  void expect_it_unheard() {
    sim.pause(node_id("stage0"), false);
    sim.run_for(90s);
    const boost::json::value result = ok("GET", battle);
    EXPECT_EQ(result.at_pointer("/hosts/1/free_points"), 1);
    EXPECT_EQ(result.at("voters"), 1);
    EXPECT_EQ(result.at("unheard_voters"), 1);
  }

  const std::string battle = create(R"("voting_s": 10)");
  const std::string own = token({.room = "ana"});
};

TEST_F(AVoterWhoseEdgeLacksTheBattle, IsCountedWithItsKeptVoteOverHttp) {
  const std::string vote = fmt::format(R"({{"id": "{}", "host": "bo"}})", to_string(VoteId{1, 1}));
  EXPECT_EQ(call("POST", battle + "/votes", own, vote).result_int(), 503);
  expect_it_unheard();
}

TEST_F(AVoterWhoseEdgeLacksTheBattle, IsCountedWithItsKeptVoteOnASilentSocket) {
  Peer peer = vote_on_socket();
  EXPECT_EQ(next<protocol::VoteAnswers>(peer).items.at(0).answer.verdict, Verdict::retry);
  expect_it_unheard();
}

TEST_F(AVoterWhoseEdgeLacksTheBattle, IsCountedWithItsKeptVoteAfterItsSocketHasEnded) {
  Peer peer = vote_on_socket();
  next<protocol::VoteAnswers>(peer);
  hang_up(peer);
  expect_it_unheard();
}

TEST_F(AVoterWhoseEdgeLacksTheBattle, IsCountedIfItsSocketEndsBeforeAnyAnswer) {
  Peer peer = vote_on_socket();
  hang_up(peer);
  expect_it_unheard();
}

}  // namespace
}  // namespace duelcast::test
