// What becomes of open connections when a token expires, a key is removed or the edge stops.
#include <fmt/format.h>

#include "contracts/model/deadlines.h"
#include "contracts/protocol/messages.h"
#include "front/door.h"

namespace duelcast::test {
namespace {

class OpenSockets : public Door {
 protected:
  static void send(Peer& peer, const auto& message) { peer.send(client_frame(protocol::encode(message))); }
  Verdict vote(Peer& peer, uint64_t number) {
    send(peer, protocol::CastVote{1, id, {number, 1}, 1});
    return next<protocol::VoteAnswers>(peer).items.at(0).answer.verdict;
  }
  static Code show(Peer& peer, const std::string& token) {
    send(peer, protocol::NewToken{token});
    return next<protocol::TokenAnswer>(peer).code;
  }
  Peer watch(const std::string& token, bool shows_token = true) {
    Peer peer = open_socket("/v1/watch", token);
    send(peer, protocol::Join{1, id});
    next<Segment>(peer);
    if (shows_token) show(peer, token);
    return peer;
  }
  std::span<Part* const> parts() { return sim.node(node_id("edge0")).parts(); }
  void drain() {
    for (Part* part : parts()) part->on_drain();
  }
  bool drained() { return std::ranges::all_of(parts(), &Part::drained); }

  const std::string battle = create();
  const BattleId id = id_of(battle);
};

TEST_F(OpenSockets, AfterItsTokenExpiresAViewerWatchesOnAndItsVotesWaitForANewOne) {
  const std::string brief =
      sign_token(kTokenKey, {.grant = {id}, .expires_s = static_cast<int64_t>(sim.wall_ms() / 1000 + 4)});
  Peer viewer = watch(brief);
  EXPECT_EQ(vote(viewer, 1), Verdict::counted);
  sim.run_for(4s);
  send(viewer, protocol::CastVote{1, id, {2, 1}, 1});
  EXPECT_EQ(next<protocol::TokenAnswer>(viewer).code, Code::unauthorized);
  EXPECT_EQ(vote(viewer, 2), Verdict::retry);
  next<Segment>(viewer);

  for (const std::string& bad : {brief, std::string(kKey), std::string(3000, 'x')})
    EXPECT_EQ(show(viewer, bad), Code::unauthorized);
  EXPECT_EQ(vote(viewer, 2), Verdict::retry);
  EXPECT_EQ(show(viewer, token({id, "", "bo"})), Code::ok);
  EXPECT_EQ(vote(viewer, 2), Verdict::forbidden);
  EXPECT_EQ(show(viewer, token({id})), Code::ok);
  EXPECT_EQ(vote(viewer, 2), Verdict::counted);
}

// A client may have had the first vote's answer from another edge.
TEST_F(OpenSockets, AReusedTagGetsNoAnswerOfItsLastVote) {
  Peer viewer = watch(token({id}));
  sim.pause(node_id("tally0"), true);
  send(viewer, protocol::CastVote{1, id, {1, 1}, 1});
  send(viewer, protocol::CastVote{1, {id.shard, id.nonce + 1}, {2, 1}, 1});
  EXPECT_EQ(next<protocol::VoteAnswers>(viewer).items.at(0).answer.verdict, Verdict::forbidden);
  sim.pause(node_id("tally0"), false);
  sim.run_for(2s);
  send(viewer, protocol::CastVote{2, id, {3, 1}, 1});
  EXPECT_EQ(next<protocol::VoteAnswers>(viewer).items.at(0).tag, 2);
}

TEST_F(OpenSockets, AViewerThatMayNotKnowNewTokenIsMadeToReconnectForANewToken) {
  const auto expires_s = static_cast<int64_t>(sim.wall_ms() / 1000 + 4);
  Peer viewer = watch(sign_token(kTokenKey, {.grant = {id}, .expires_s = expires_s}), false);
  sim.run_for(4s);
  send(viewer, protocol::CastVote{1, id, {1, 1}, 1});
  EXPECT_EQ(next<protocol::Goodbye>(viewer).code, Code::timeout);
  EXPECT_EQ(ok("GET", battle).at_pointer("/hosts/1/points"), 0);
}

TEST_F(OpenSockets, ASocketHasTheRightsOfItsNewestToken) {
  Peer viewer = watch(token({.room = "bo", .only_watches = true}));
  EXPECT_EQ(show(viewer, token({.room = "bo"})), Code::ok);
  EXPECT_EQ(vote(viewer, 1), Verdict::counted);
  EXPECT_EQ(show(viewer, token({.room = "elsewhere"})), Code::ok);
  EXPECT_EQ(vote(viewer, 2), Verdict::forbidden);
}

TEST_F(OpenSockets, ASignInIsAnsweredOnlyOnceTheStageHasTheVoter) {
  Peer viewer = watch(token({.room = "bo", .only_watches = true}));
  const NodeId stage = sim.fleet().with_role(Role::stage).front();
  sim.pause(stage, true);
  const Time thaw = sim.now() + 800ms;
  sim.after(800ms, [&] { sim.pause(stage, false); });
  EXPECT_EQ(show(viewer, token({.room = "bo"})), Code::ok);
  EXPECT_GE(sim.now(), thaw);
}

// They fall silent here, as if they had moved. Their next edge would take them for spectators.
TEST_F(OpenSockets, ACloseDoesNotAwaitVotersWhoHaveSignedOut) {
  const std::string brief = create(R"("voting_s": 8, "result_s": 60)");
  const Time close = sim.now() + 13s;
  std::vector<Peer> viewers;
  for (uint64_t visit = 1; visit <= 5; ++visit) {
    const auto expires_s = static_cast<int64_t>(sim.wall_ms() / 1000 + 100 * visit);
    Peer& viewer = viewers.emplace_back(
        open_socket("/v1/watch", sign_token(kTokenKey, {.grant = {id_of(brief)}, .expires_s = expires_s})));
    protocol::Join join{1, id_of(brief)};
    join.visit = visit;
    send(viewer, join);
    next<Segment>(viewer);
    EXPECT_EQ(show(viewer, token({.battle = id_of(brief), .only_watches = true})), Code::ok);
    // The last has a vote open under its old token.
    send(viewer, protocol::Echo{next<protocol::Probe>(viewer).stamp, visit == 5, visit != 5});
  }
  sim.run_for(close + 1s - sim.now());
  ASSERT_EQ(ok("GET", brief).at("outcome"), "exact");
  EXPECT_EQ(ok("GET", brief).at("unheard_voters"), 1);
}

class AVisit : public OpenSockets {
 protected:
  AVisit() {
    protocol::Join join{1, id_of(brief)};
    join.visit = 1;
    send(viewer, join);
    next<Segment>(viewer);
    const auto soon = static_cast<int64_t>(sim.wall_ms() / 1000 + 3);
    show(viewer, sign_token(kTokenKey, {.grant = {id_of(brief)}, .expires_s = soon}));
  }
  // Its token has lapsed, so the vote goes to another edge.
  void get_a_vote_back() {
    sim.run_for(4s);
    send(viewer, protocol::CastVote{1, id_of(brief), {1, 1}, 1});
    EXPECT_EQ(next<protocol::VoteAnswers>(viewer).items.at(0).answer.verdict, Verdict::retry);
  }
  void echo_to_the_end(bool all_answered) {
    while (sim.now() < close - deadline::kLastTap - 100ms)
      send(viewer, protocol::Echo{next<protocol::Probe>(viewer).stamp, false, all_answered});
  }
  boost::json::value unheard() {
    // The edge reads its sockets only during a call.
    ok("GET", brief);
    sim.run_for(close + 2s - sim.now());
    return ok("GET", brief).at("unheard_voters");
  }

  const std::string brief = create(R"("voting_s": 6, "result_s": 60)");
  const Time close = sim.now() + 11s;
  Peer viewer = open_socket("/v1/watch", token({.battle = id_of(brief)}));
};

TEST_F(AVisit, IsHeardOnceAnotherEdgeHasAnsweredItsVote) {
  get_a_vote_back();
  echo_to_the_end(true);
  EXPECT_EQ(unheard(), 0);
}

TEST_F(AVisit, MayLeaveOnceAnotherEdgeHasAnsweredItsVote) {
  get_a_vote_back();
  send(viewer, protocol::Leave{protocol::Leave::Votes::answered});
  EXPECT_EQ(unheard(), 0);
}

TEST_F(AVisit, IsUnheardIfItHasGivenUpAVote) {
  send(viewer, protocol::Leave{protocol::Leave::Votes::given_up});
  EXPECT_EQ(unheard(), 1);
}

TEST_F(AVisit, DoesNotClearTheNextThatTakesOverItsSecondConnection) {
  Peer second = open_socket("/v1/watch", token({.battle = id_of(brief)}));
  send(second, protocol::CastVotes{{{1, id_of(brief), {1, 1}, 1}}, true, 1});
  next<protocol::VoteAnswers>(second);
  send(viewer, protocol::Leave{protocol::Leave::Votes::answered});
  protocol::Join join{2, id_of(brief)};
  join.visit = 2;
  send(second, join);
  next<Segment>(second);
  EXPECT_EQ(unheard(), 1);
}

TEST_F(AVisit, IsUnheardWhileAVoteStandsRefused) {
  get_a_vote_back();
  echo_to_the_end(false);
  EXPECT_EQ(unheard(), 1);
}

TEST_F(AVisit, CountsAgainIfItSignsOutAndIn) {
  const std::string voter = token({.battle = id_of(brief)});
  show(viewer, voter);
  show(viewer, token({.battle = id_of(brief), .only_watches = true}));
  send(viewer, protocol::Echo{next<protocol::Probe>(viewer).stamp, false, true});
  show(viewer, voter);
  EXPECT_EQ(unheard(), 1);
}

// Their edge lists only a sample of them. Each token is a name of its own, and the close comes before they
// answer another probe.
TEST_F(OpenSockets, VotersWhoRenewTheirTokensAfterTheLastProbeStayHeard) {
  const std::string brief =
      create(R"("voting_s": 3, "result_s": 60, "media": {"fps": 2, "rungs_kbit": [20, 30, 40, 50]})");
  const Time close = sim.now() + 8s;
  auto expires_s = static_cast<int64_t>(sim.wall_ms() / 1000 + 100);
  const auto fresh = [&] {
    return sign_token(kTokenKey, {.grant = {id_of(brief)}, .expires_s = ++expires_s});
  };
  std::vector<Peer> viewers;
  protocol::Join join{1, id_of(brief)};
  for (join.visit = 1; join.visit <= 80; ++join.visit)
    send(viewers.emplace_back(open_socket("/v1/watch", fresh())), join);
  while (sim.now() < close - deadline::kLastTap - 100ms) {
    for (Peer& viewer : viewers)
      send(viewer, protocol::Echo{next<protocol::Probe>(viewer).stamp, false, true});
  }
  for (Peer& viewer : std::span(viewers).first(20)) send(viewer, protocol::NewToken{fresh()});
  ASSERT_EQ(ok("GET", brief).at("phase"), "voting");
  sim.run_for(close + 2s - sim.now());
  EXPECT_EQ(ok("GET", brief).at("voters"), 80);
  EXPECT_EQ(ok("GET", brief).at("unheard_voters"), 0);
}

TEST_F(OpenSockets, AVoterWhoRenewsItsTokenInTheGraceIsHeard) {
  const std::string brief = create(R"("voting_s": 3, "result_s": 60)");
  const auto expires_s = static_cast<int64_t>(sim.wall_ms() / 1000 + 3);
  Peer viewer =
      open_socket("/v1/watch", sign_token(kTokenKey, {.grant = {id_of(brief)}, .expires_s = expires_s}));
  const auto cast = [&](uint64_t number) {
    send(viewer, protocol::CastVotes{.votes = {{1, id_of(brief), {number, 1}, 1}}, .visit = 7});
    return next<protocol::VoteAnswers>(viewer).items.at(0).answer.verdict;
  };
  EXPECT_EQ(cast(1), Verdict::counted);
  sim.run_for(3500ms);
  EXPECT_EQ(cast(2), Verdict::retry);
  EXPECT_EQ(show(viewer, token({id_of(brief)})), Code::ok);
  EXPECT_EQ(cast(2), Verdict::counted);
  send(viewer, protocol::Leave{});
  show(viewer, token({id_of(brief)}));
  sim.run_for(6s);
  EXPECT_EQ(ok("GET", brief).at("voters"), 1);
  EXPECT_EQ(ok("GET", brief).at("unheard_voters"), 0);
}

TEST_F(OpenSockets, NoneChangesABattleOnceItsKeyIsRemoved) {
  const TokenKey next_key{"one", "another secret under the same ID"};
  door->set_keys({{"next-key", kKey}, {kTokenKey}});
  Peer old_bulk = open_socket("/v1/votes", kKey);
  Peer new_bulk = open_socket("/v1/votes", "next-key");
  Peer host = open_socket("/v1/feed", token({id, "", "bo"}));
  Peer viewer = watch(token({id}));
  door->set_keys({{"next-key"}, {next_key}});

  for (Peer* closed : {&old_bulk, &host})
    EXPECT_EQ(next<protocol::Goodbye>(*closed).code, Code::unauthorized);
  send(new_bulk, protocol::BulkVotes{1, {{id, {{9, 9}}, {1}, {40}}}});
  EXPECT_EQ(next<protocol::BulkAnswers>(new_bulk).answers.at(0).verdict, Verdict::counted);
  EXPECT_EQ(vote(viewer, 1), Verdict::retry);
  EXPECT_EQ(show(viewer, token({id}, next_key)), Code::ok);
  EXPECT_EQ(vote(viewer, 1), Verdict::counted);
}

TEST_F(OpenSockets, AnEdgeThatStopsFirstAnswersEachRequestUnderWay) {
  const auto gift = [&](uint64_t number) {
    return request_text(
        "POST", battle + "/votes", kKey,
        fmt::format(R"({{"id": "{}", "host": "bo", "points": 5}})", to_string(VoteId{number, 1})));
  };
  const uint64_t coming = ok("GET", battle).at("newest_index").to_number<uint64_t>() + 2;
  const std::vector<std::string> requests = {
      gift(1), request_text("GET", fmt::format("{}/segments/grid.portrait0/{}", battle, coming), kKey),
      gift(2)};
  std::deque<Peer> peers;
  // The last has not arrived whole.
  for (const std::string& request : requests) {
    const size_t missing = peers.size() == 2 ? 5 : 0;
    peers.emplace_back(loop, door->endpoint()).send(request.substr(0, request.size() - missing));
  }
  drain();
  for (int turn = 0; turn < 20; ++turn) loop.turn();
  peers.back().send(requests.back().substr(requests.back().size() - 5));
  loop.until([&] { return drained(); });
  door.reset();
  for (Peer& peer : peers) {
    const Response response = peer.response();
    EXPECT_EQ(response.result_int(), 200);
    EXPECT_FALSE(response.keep_alive());
  }
}

TEST_F(OpenSockets, AnEdgeThatStopsLeavesNoSocketToBeResetBehindItsGoodbye) {
  Peer viewer = watch(token({id}));
  drain();
  EXPECT_EQ(next<protocol::Goodbye>(viewer).code, Code::draining);
  for (int turn = 0; turn < 5; ++turn) loop.turn();
  EXPECT_FALSE(drained());
  viewer.stop_sending();
  loop.until([&] { return drained(); });
}

TEST_F(OpenSockets, AFurtherBatchDoesNotCutOffTheAnswersThatAStoppingEdgeOwes) {
  Peer bulk = open_socket("/v1/votes", kKey);
  sim.pause(node_id("tally0"), true);
  send(bulk, protocol::BulkVotes{1, {{id, {{1, 1}}, {1}, {40}}}});
  loop.until([&] { return sim.node(node_id("edge0")).metrics().value("bulk_batches") == 1; });
  drain();
  send(bulk, protocol::BulkVotes{2, {{id, {{2, 1}}, {1}, {40}}}});
  EXPECT_EQ(next<protocol::BulkAnswers>(bulk).answers.at(0).verdict, Verdict::retry);
  sim.pause(node_id("tally0"), false);
  EXPECT_TRUE(next<protocol::BulkAnswers>(bulk).answers.at(0).saved());
}

TEST_F(OpenSockets, AHostsSeventeenthSocketEndsItsOldest) {
  const std::string own = token({id, "", "ana"});
  std::deque<Peer> sockets;
  while (sockets.size() < 17) sockets.push_back(open_socket("/v1/feed", own));
  send(sockets[0], protocol::StartFeed{BattleId{}});
  EXPECT_EQ(next<protocol::Goodbye>(sockets[0]).code, Code::superseded);
}

TEST_F(OpenSockets, AttemptsThatWereGivenUpEndNoSocket) {
  const std::string own = token({id, "", "ana"});
  Peer host = open_socket("/v1/feed", own);
  // The loop does not run meanwhile, as when the edge is paused.
  for (int attempt = 0; attempt < 40; ++attempt)
    Peer(loop, door->endpoint()).send(handshake_text("/v1/feed?token=" + own));
  open_socket("/v1/feed", own);
  EXPECT_EQ(sim.node(node_id("edge0")).metrics().value("viewer_sockets_superseded_total"), 0);
  send(host, protocol::StartFeed{id});
  next<protocol::FeedStarted>(host);
}

TEST_F(OpenSockets, PartOfAChunkEarnsAReceipt) {
  Peer host = open_socket("/v1/feed", token({id, "", "ana"}));
  send(host, protocol::StartFeed{id});
  next<protocol::FeedStarted>(host);
  host.send(client_frame(std::string(1000, 'x')).substr(0, 500));
  EXPECT_EQ(host.message().payload.at(0), protocol::Receipt::kType);
}

TEST_F(OpenSockets, ASocketCountsAgainstItsNewTokenAndTheOneByWhichItWatches) {
  const size_t most = Settings().viewer_sockets;
  const std::string ticket = token({id});
  std::deque<Peer> sockets;
  for (size_t count = 0; count < most + 2; ++count) {
    const std::string guests = token({.room = std::to_string(count)});
    Peer& peer = sockets.emplace_back(open_socket("/v1/watch", guests));
    EXPECT_EQ(show(peer, ticket), Code::ok);
    send(peer, protocol::Join{1, id});
    next<protocol::Joined>(peer);
    if (count % 2 == 0) show(peer, guests);
  }
  ASSERT_EQ(sim.node(node_id("edge0")).metrics().value("viewer_sockets_superseded_total"), 2);
  EXPECT_EQ(next<protocol::Goodbye>(sockets[0]).code, Code::superseded);
  EXPECT_EQ(next<protocol::Goodbye>(sockets[1]).code, Code::superseded);
}

TEST_F(OpenSockets, ARenewalFreesTheOldTokensSocket) {
  const std::string guests = token({id});
  std::deque<Peer> sockets;
  for (size_t count = 0; count <= Settings().viewer_sockets; ++count)
    show(sockets.emplace_back(watch(guests)), token({.room = count % 2 == 0 ? "ana" : "bo"}));
  EXPECT_EQ(sim.node(node_id("edge0")).metrics().value("viewer_sockets_superseded_total"), 0);
}

}  // namespace
}  // namespace duelcast::test
