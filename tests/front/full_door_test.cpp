// An edge that has reached its limit of connections refuses only the watching.
#include <fmt/format.h>

#include <list>

#include "contracts/protocol/messages.h"
#include "front/door.h"
#include "support/fleet_draft.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

class AFullEdge : public Door {
 protected:
  AFullEdge() : Door({.max_connections = 1}) {}

  Peer connect() { return {loop, door->endpoint()}; }
  int handshake(const std::string& path, const std::string& credential) {
    return peers.emplace_back(connect()).call(handshake_text(path + "?token=" + credential)).result_int();
  }
  std::string vote_text(std::string_view bearer, std::string_view more = "") const {
    return request_text("POST", battle + "/votes" + kVisit, bearer,
                        fmt::format(R"({{"id": "{}", "host": "bo"{}}})", to_string(VoteId{1, 1}), more));
  }
  std::string gift() { return connect().call(vote_text(kKey, R"(, "points": 500)")).body(); }
  double connections() { return sim.node(node_id("edge0")).metrics().value("client_connections"); }

  const std::string battle = create(R"("voting_s": 60)");
  const std::string own = token({id_of(battle)});
  // It displaces the idle connection by which the battle was created.
  const Peer occupant = open_socket("/v1/votes", kKey);
  std::list<Peer> peers;
};

TEST_F(AFullEdge, TakesAFirstVoteAndAGiftOverHttp) {
  EXPECT_EQ(connect().call(request_text("GET", battle + "/edges", own)).result_int(), 200);
  EXPECT_EQ(connect().call(request_text("OPTIONS", battle + "/votes")).result_int(), 204);
  Peer voter = connect();
  EXPECT_THAT(voter.call(vote_text(own)).body(), HasSubstr(R"("counted")"));
  EXPECT_EQ(voter.rest(), "");
  EXPECT_THAT(gift(), HasSubstr(R"("counted")"));
}

TEST_F(AFullEdge, RefusesTheWatching) {
  for (const std::string& target : {battle, battle + "/segments/0-0/1", std::string("/player/")})
    EXPECT_THAT(connect().call(request_text("GET", target, own)).body(), HasSubstr("overloaded")) << target;
  const auto expires = static_cast<int64_t>(sim.wall_ms() / 1000 + 600);
  EXPECT_EQ(handshake("/v1/watch", sign_token(kTokenKey, {TokenRole::viewer,
                                                          {.battle = id_of(battle), .only_watches = true},
                                                          expires})),
            503);
  EXPECT_EQ(handshake("/v1/feed", token({.battle = id_of(battle), .host = "ana"})), 503);
}

TEST_F(AFullEdge, TakesTheVotesBehindAJoinThatItRefuses) {
  Peer peer = connect();
  const Response response =
      peer.call(handshake_text("/v1/watch?token=" + own) +
                client_frame(protocol::encode(protocol::Join{.request = 1, .battle = id_of(battle)})) +
                client_frame(protocol::encode(protocol::CastVote{1, id_of(battle), {1, 1}, 1})));
  ASSERT_EQ(response.result_int(), 101);
  EXPECT_EQ(next<protocol::JoinRefused>(peer).code, Code::overloaded);
  EXPECT_EQ(next<protocol::VoteAnswers>(peer).items.at(0).answer.verdict, Verdict::counted);
  sim.run_for(2s);
  EXPECT_EQ(next<protocol::Goodbye>(peer).code, Code::overloaded);
}

TEST_F(AFullEdge, SendsAVoterOnThoughADrainIsUndoneMeanwhile) {
  // A drain sends its first viewer away at once.
  const Peer first = open_socket("/v1/watch", own);
  Peer peer = open_socket("/v1/watch", own);
  for (const bool draining : {true, false}) {
    sim.change_fleet(edited(sim.fleet(), [draining](Draft& draft) {
      for (Member& member : draft.members) member.draining = draining && member.role == Role::edge;
    }));
    sim.run_for(100ms);
  }
  sim.run_for(1500ms);
  EXPECT_EQ(next<protocol::Goodbye>(peer).code, Code::overloaded);
}

TEST_F(AFullEdge, KeepsAPlaceForAVoterBesideThePlatformsSockets) {
  while (peers.size() < kExtraPlaces / 2) ASSERT_EQ(handshake("/v1/votes", kKey), 101);
  while (peers.size() < kExtraPlaces) handshake("/v1/votes", kKey);
  EXPECT_EQ(handshake("/v1/watch", own), 101);
}

TEST_F(AFullEdge, KeepsAPlaceForAVoterBesideOneTokensSockets) {
  const auto tick = std::exchange(loop.tick, [this] { sim.run_for(1us); });
  const std::string shared = token({.room = "ana"});
  // Viewers who share a token may have all the places while no other wants one.
  while (peers.size() < kExtraPlaces / 2) ASSERT_EQ(handshake("/v1/watch", shared), 101);
  ASSERT_EQ(handshake("/v1/watch", own), 101);
  Peer& voter = peers.back();
  for (size_t dials = 0; dials < kExtraPlaces; ++dials) handshake("/v1/watch", shared);
  loop.tick = tick;
  voter.send(client_frame(protocol::encode(protocol::CastVote{1, id_of(battle), {1, 1}, 1})));
  EXPECT_EQ(next<protocol::VoteAnswers>(voter).items.at(0).answer.verdict, Verdict::counted);
}

TEST_F(AFullEdge, EvictsNoSocketForARequestThatIsNoHandshake) {
  loop.tick = [this] { sim.run_for(1us); };
  const std::string shared = token({.room = "ana"});
  while (peers.size() < kExtraPlaces / 2) ASSERT_EQ(handshake("/v1/watch", shared), 101);
  const double before = connections();
  for (int request = 0; request < 4; ++request)
    EXPECT_EQ(connect().call(request_text("GET", "/v1/watch", own)).result_int(), 503);
  EXPECT_GE(connections(), before);
}

TEST_F(AFullEdge, SharesItsPlacesAmongTokensAndEvictsNoTokensOnlySocket) {
  loop.tick = [this] { sim.run_for(1us); };
  std::vector<std::string> tokens;
  while (tokens.size() <= kExtraPlaces / 2) tokens.push_back(token({.room = std::to_string(tokens.size())}));
  const auto dial = [&](size_t number) { return handshake("/v1/watch", tokens[number]); };
  // None has so many sockets that its oldest is superseded.
  constexpr size_t kGreedy = 4;
  while (peers.size() < kExtraPlaces / 2) ASSERT_EQ(dial(peers.size() % kGreedy), 101);
  for (size_t number = kGreedy; number < kExtraPlaces / 2; ++number) ASSERT_EQ(dial(number), 101) << number;
  EXPECT_EQ(next<protocol::Goodbye>(peers.front()).code, Code::overloaded);
  EXPECT_EQ(dial(kExtraPlaces / 2), 503);
  EXPECT_EQ(handshake("/v1/votes", kKey), 101);
}

TEST_F(AFullEdge, GivesAVoterATurnAmongTokensThatKeepDialling) {
  loop.tick = [this] { sim.run_for(1us); };
  std::vector<std::string> tokens;
  while (tokens.size() < kExtraPlaces / 2) tokens.push_back(token({.room = std::to_string(tokens.size())}));
  for (const std::string& each : tokens) ASSERT_EQ(handshake("/v1/watch", each), 101);
  peers.clear();
  loop.until([this] { return connections() == 1; });
  for (const std::string& each : tokens) ASSERT_EQ(handshake("/v1/watch", each), 101);
  ASSERT_EQ(handshake("/v1/watch", own), 101);
  Peer& voter = peers.back();
  for (const std::string& each : tokens) handshake("/v1/watch", each);
  loop.tick = [this] { sim.run_for(1ms); };
  voter.send(client_frame(protocol::encode(protocol::CastVote{1, id_of(battle), {1, 1}, 1})));
  EXPECT_EQ(next<protocol::VoteAnswers>(voter).items.at(0).answer.verdict, Verdict::counted);
}

TEST_F(AFullEdge, KeepsPlacesForThePlatformAndForRequests) {
  // The viewers' sockets stay, since the fleet's time hardly moves.
  const auto tick = std::exchange(loop.tick, [this] { sim.run_for(1us); });
  while (handshake("/v1/watch", token({.room = std::to_string(peers.size())})) == 101)
    ASSERT_LE(peers.size(), kExtraPlaces / 2);
  EXPECT_EQ(handshake("/v1/votes", kKey), 101);
  while (handshake("/v1/votes", kKey) == 101) ASSERT_LT(peers.size(), kExtraPlaces);
  loop.tick = tick;
  EXPECT_THAT(gift(), HasSubstr(R"("counted")"));
}

TEST_F(AFullEdge, TakesAGiftAmongConnectionsThatSendNothing) {
  while (peers.size() < 3 * kExtraPlaces) peers.push_back(connect());
  EXPECT_THAT(gift(), HasSubstr(R"("counted")"));
  EXPECT_LE(connections(), 1 + kExtraPlaces);
}

TEST_F(AFullEdge, TakesAGiftAmongOthersRequestsThatAreUnderWay) {
  loop.tick = [this] { sim.run_for(1us); };
  while (peers.size() < kExtraPlaces)
    peers.emplace_back(loop, door->endpoint(), false, boost::asio::ip::make_address("127.0.0.2")).send("GET");
  const auto unfinished = [this] {
    return sim.node(node_id("edge0")).metrics().value("client_unfinished_bytes");
  };
  loop.until([&] { return connections() == 1 + kExtraPlaces && unfinished() > 0; });
  for (size_t turn = 0; turn < kExtraPlaces; ++turn) loop.turn();
  loop.tick = [this] { sim.run_for(1ms); };
  EXPECT_THAT(gift(), HasSubstr(R"("counted")"));
  EXPECT_LE(connections(), 1 + kExtraPlaces);
}

TEST_F(AFullEdge, TakesAGiftAmongRefusedClientsThatNeverHangUp) {
  while (peers.size() < 2 * kExtraPlaces) ASSERT_EQ(handshake("/v1/feed", own), 503);
  EXPECT_THAT(gift(), HasSubstr(R"("counted")"));
  EXPECT_LE(connections(), 1 + kExtraPlaces);
}

TEST_F(Door, VotersWhoFindNoRoomToWatchBehindAProxyHoldNoClose) {
  sim.change_fleet(edited(sim.fleet(), [](Draft& draft) {
    draft.settings.edge_viewers = 1;
    for (Member& member : draft.members) member.proxied = true;
  }));
  const auto join = [this](const BattleId& id, uint64_t number) {
    const auto expires = static_cast<int64_t>(sim.wall_ms() / 1000 + 600 + number);
    Peer peer = open_socket("/v1/watch", sign_token(kTokenKey, {TokenRole::viewer, {id}, expires}));
    peer.send(client_frame(protocol::encode(protocol::Join{.request = 1, .battle = id, .visit = number})));
    return peer;
  };
  Peer occupant = join(id_of(create()), 100);
  next<protocol::Joined>(occupant);
  const std::string battle = create(R"("voting_s": 5)");
  sim.run_for(3s);
  std::list<Peer> voters;
  for (uint64_t number = 1; number <= 5; ++number) {
    Peer& voter = voters.emplace_back(join(id_of(battle), number));
    ASSERT_EQ(next<protocol::JoinRefused>(voter).code, Code::overloaded);
    voter.send(client_frame(protocol::encode(protocol::CastVote{1, id_of(battle), {number, 1}, 1})));
    EXPECT_EQ(next<protocol::VoteAnswers>(voter).items.at(0).answer.verdict, Verdict::counted);
  }
  sim.run_for(500ms);
  voters.clear();
  ok("GET", battle);
  sim.run_for(8s);
  EXPECT_EQ(ok("GET", battle).at("outcome"), "exact");
  EXPECT_EQ(ok("GET", battle).at("unheard_voters"), 5);
}

}  // namespace
}  // namespace duelcast::test
