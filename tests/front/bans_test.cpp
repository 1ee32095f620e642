// A viewer's ban, in its battle and in those that follow.
#include "edge/api/bans.h"

#include <fmt/format.h>

#include "contracts/protocol/messages.h"
#include "front/door.h"
#include "support/fleet_draft.h"

namespace duelcast::test {
namespace {

using testing::StartsWith;

class Bans : public Door {
 protected:
  explicit Bans(Format format = kFormat) : Door({}, format) {}

  // The signer writes `host` as the `sub`.
  std::string token_of(const std::string& sub, Grant grant = {.room = "ana"}) const {
    grant.host = sub;
    return sign_token(kTokenKey,
                      {TokenRole::viewer, grant, static_cast<int64_t>(sim.wall_ms() / 1000 + 600)});
  }
  std::string mint() { return ok("POST", "/v1/battle-ids").at("id").as_string().c_str(); }
  static std::string at(const std::string& id) { return "/v1/battles/" + id; }
  static std::string next_is(const std::string& id) { return fmt::format(R"({{"next": "{}"}})", id); }
  void create_at(const std::string& id, const std::string& next = "") {
    ok("PUT", at(id), kKey,
       fmt::format(
           R"({{"hosts": [{{"id": "ana", "room": "ana"}}, {{"id": "bo"}}], "result_s": 0, "next": {}}})",
           next.empty() ? "null" : '"' + next + '"'));
  }
  bool keeps_out(const std::string& id, const std::string& sub) {
    sim.run_for(100ms);
    return call("GET", at(id), token_of(sub)).result_int() == 403;
  }
  void drain_stage() {
    sim.change_fleet(edited(sim.fleet(), [](Draft& draft) {
      for (Cell& cell : draft.cells) cell.draining = cell.role == Role::stage;
    }));
  }
  Peer watch(const std::string& battle, const std::string& credential) {
    Peer peer = open_socket("/v1/watch", credential);
    peer.send(client_frame(protocol::encode(protocol::Join{1, id_of(battle)})));
    return peer;
  }
};

TEST_F(Bans, OneEndsTheViewersSocketsAndRefusesAllItsTokens) {
  const std::string battle = create(R"("media": {"codec": "h264"})");
  const std::array tokens = {token_of("a/é"), token_of("a/é", {id_of(battle)}),
                             token_of("a/é", {.room = "bo", .only_watches = true})};
  const auto vote = [](uint64_t id) {
    return fmt::format(R"({{"id": "{}", "host": "bo"}})", to_string(VoteId{id, 0}));
  };
  std::deque<Peer> sockets;
  for (const std::string& own : tokens) next<protocol::Joined>(sockets.emplace_back(watch(battle, own)));
  Peer other = watch(battle, token_of("fan"));
  next<protocol::Joined>(other);
  ok("POST", battle + "/votes", tokens[0], vote(1));

  for (int again = 0; again < 2; ++again)
    EXPECT_EQ(ok("PUT", battle + "/bans/a%2F%C3%A9").at("banned_viewers"), 1);
  for (Peer& socket : sockets) EXPECT_EQ(next<protocol::Goodbye>(socket).code, Code::forbidden);
  for (const std::string& own : tokens) {
    for (const char* path :
         {"", "/segments/grid.portrait0/newest", "/init/portrait0.mp4", "/hls/grid.portrait0.m3u8"})
      EXPECT_THAT(refusal("GET", battle + path, own), StartsWith("403")) << path;
    EXPECT_THAT(refusal("POST", battle + "/votes", own, vote(2)), StartsWith("403"));
    Peer back = watch(battle, own);
    EXPECT_EQ(next<protocol::JoinRefused>(back).code, Code::forbidden);
    back.send(client_frame(protocol::encode(protocol::CastVote{1, id_of(battle), {3, 0}, 1})));
    EXPECT_EQ(next<protocol::VoteAnswers>(back).items.at(0).answer.verdict, Verdict::forbidden);
  }
  other.send(client_frame(protocol::encode(protocol::CastVote{1, id_of(battle), {4, 0}, 1})));
  EXPECT_EQ(next<protocol::VoteAnswers>(other).items.at(0).answer.verdict, Verdict::counted);
  ok("PUT", battle + "/bans/bo");
  sim.run_for(100ms);
  EXPECT_FALSE(ok("GET", battle, token({id_of(battle), "", "bo"})).as_object().contains("banned_viewers"));
  ok("POST", battle + "/close");
  EXPECT_EQ(ok("GET", battle).at_pointer("/hosts/1/points"), 2);
}

TEST_F(Bans, OneFollowsInEveryOrderOfBanningNamingAndCreating) {
  std::string order = "bcn";
  do {
    const std::string first = mint();
    const std::string second = mint();
    const std::string third = mint();
    create_at(first);
    for (const char step : order) {
      if (step == 'b') ok("PUT", at(first) + "/bans/troll");
      if (step == 'c') create_at(second, third);
      if (step == 'n') ok("PUT", at(first) + "/next", kKey, next_is(second));
    }
    create_at(third, first);
    for (const std::string& id : {first, second, third}) {
      EXPECT_TRUE(keeps_out(id, "troll")) << order;
      EXPECT_FALSE(keeps_out(id, "fan")) << order;
    }
    ok("PUT", at(second) + "/bans/fan");
  } while (std::ranges::next_permutation(order).found);
  EXPECT_FALSE(keeps_out(to_string(id_of(create())), "troll"));
}

TEST_F(Bans, OneThatComesAfterTheEndGoesToTheNextBattleIfThereIsOne) {
  const std::string first = mint();
  const std::string second = mint();
  create_at(first);
  ok("PUT", at(first) + "/bans/early");
  ok("POST", at(first) + "/end", kKey, next_is(second));
  sim.run_for(200s);
  ok("PUT", at(first) + "/bans/late");
  create_at(second);
  EXPECT_TRUE(keeps_out(second, "early"));
  EXPECT_TRUE(keeps_out(second, "late"));
  ok("POST", at(second) + "/take-down");
  ok("PUT", at(first) + "/bans/late");
  EXPECT_THAT(refusal("PUT", at(first) + "/bans/too-late"),
              testing::HasSubstr("ended: the battle has ended"));
}

TEST_F(Bans, ACallThatCannotPassThemOnChangesNothing) {
  const std::string full = mint();
  create_at(full);
  command::Ban inherited{.ahead = true};
  while (inherited.people.size() < 20'000) inherited.people.push_back(inherited.people.size());
  edges_stage->run(parse_battle_id(full), inherited, [](const Result<BattlePtr>& ran) { EXPECT_TRUE(ran); });
  sim.run_for(1s);
  const auto stuck = StartsWith("409 conflict: the bans have not reached battle " + full);

  const std::string first = mint();
  const std::string second = mint();
  create_at(first, second);
  ok("PUT", at(first) + "/bans/troll");
  EXPECT_THAT(refusal("PUT", at(first) + "/next", kKey, next_is(full)), stuck);
  EXPECT_EQ(ok("GET", at(first)).at("next"), second.c_str());
  EXPECT_THAT(refusal("POST", at(first) + "/end", kKey, next_is(full)), stuck);
  EXPECT_EQ(ok("GET", at(first)).at("next"), second.c_str());
  EXPECT_ANY_THROW(create_at(second, full));
  EXPECT_THAT(refusal("GET", at(second)), StartsWith("404"));

  const std::string other = mint();
  create_at(other, full);
  EXPECT_THAT(refusal("PUT", at(other) + "/bans/troll"), stuck);
  EXPECT_FALSE(keeps_out(other, "troll"));
}

TEST_F(Bans, InheritedOnesLeaveABattleItsOwnThousand) {
  const std::string first = mint();
  const std::string second = mint();
  const std::string third = mint();
  create_at(first, second);
  for (int sub = 0; sub < 1000; ++sub) ok("PUT", fmt::format("{}/bans/{}", at(first), sub));
  create_at(second, third);
  EXPECT_EQ(ok("PUT", at(second) + "/bans/troll").at("banned_viewers"), 1001);
  create_at(third);
  EXPECT_TRUE(keeps_out(third, "troll"));
  EXPECT_TRUE(keeps_out(third, "0"));
}

TEST_F(Bans, TheNextBattlesOwnThousandBlockNoneBeforeIt) {
  const std::string first = mint();
  const std::string second = mint();
  create_at(first, second);
  create_at(second);
  for (int sub = 0; sub < 1000; ++sub) ok("PUT", fmt::format("{}/bans/{}", at(second), sub));
  ok("PUT", at(first) + "/bans/troll");
  EXPECT_TRUE(keeps_out(first, "troll"));
  EXPECT_TRUE(keeps_out(second, "troll"));
}

TEST_F(Bans, NoneThatIsRefusedInARushHoldsInTheNextBattle) {
  const std::string first = mint();
  const std::string second = mint();
  create_at(first, second);
  create_at(second);
  int accepted = 0;
  for (uint64_t person = 0; person < 1080; ++person) {
    api::run_passing_bans(*edges_stage, parse_battle_id(first), command::Ban{{person}}, {},
                          [&](const StageClient::Ruling& ruling) { accepted += ruling.result() ? 1 : 0; });
    if (person % 60 == 59) sim.run_for(200ms);
  }
  EXPECT_LT(accepted, 1080);
  EXPECT_EQ(ok("GET", at(second)).at("banned_viewers"), accepted);
}

TEST_F(Bans, OneWaitsForNoNextBattleOfARemovedCell) {
  const std::string id = mint();
  BattleId gone = parse_battle_id(mint());
  gone.shard.cell = 7;
  create_at(id, to_string(gone));
  EXPECT_THAT(refusal("PUT", at(id) + "/bans/troll"), StartsWith("503"));
  sim.change_fleet(edited(sim.fleet(), [](Draft& draft) { draft.highest_removed = 7; }));
  EXPECT_EQ(ok("PUT", at(id) + "/bans/troll").at("banned_viewers"), 1);
}

TEST_F(Bans, OneAfterTheEndDoesNotClaimToKnowWhatFollowsARemovedCell) {
  const std::string id = mint();
  BattleId gone = parse_battle_id(mint());
  gone.shard.cell = 7;
  create_at(id, to_string(gone));
  ok("POST", at(id) + "/take-down");
  sim.change_fleet(edited(sim.fleet(), [](Draft& draft) { draft.highest_removed = 7; }));
  EXPECT_THAT(refusal("PUT", at(id) + "/bans/troll"),
              testing::HasSubstr("ban the viewer in the running battle"));
}

TEST_F(Bans, ADrainingCellCreatesTheNextBattlesThatWereNamedBeforeAndNoOthers) {
  const std::string first = mint();
  const std::string named = mint();
  const std::string unnamed = mint();
  create_at(first, named);
  ok("PUT", at(first) + "/bans/troll");
  drain_stage();
  EXPECT_EQ(sim.node(sim.fleet().with_role(Role::stage)[0]).metrics().value("stage_battles"), 2);
  EXPECT_THAT(refusal("PUT", at(first) + "/next", kKey, next_is(unnamed)), StartsWith("409 conflict"));
  ok("POST", at(first) + "/end", kKey, next_is(named));
  sim.run_for(2s);
  ASSERT_EQ(ok("GET", at(first)).at("phase"), "ended");
  create_at(named);
  EXPECT_TRUE(keeps_out(named, "troll"));
}

TEST_F(Bans, ANamingThatIsRefusedKeepsNoDrainingCellBusy) {
  const std::string ended = mint();
  create_at(ended);
  ok("POST", at(ended) + "/take-down");
  EXPECT_THAT(refusal("PUT", at(ended) + "/next", kKey, next_is(mint())), StartsWith("410"));
  EXPECT_THAT(refusal("PUT", at(mint()) + "/next", kKey, next_is(mint())), StartsWith("404"));
  drain_stage();
  EXPECT_EQ(sim.node(node_id("stage0")).metrics().value("stage_battles"), 1);
}

// An edge names it like this if the ID's cell is down.
TEST_F(Bans, ADrainingCellCreatesANextThatWasNamedBeforeItCouldReserveIt) {
  const std::string first = mint();
  const std::string named = mint();
  create_at(first);
  edges_stage->run(parse_battle_id(first), command::End{parse_battle_id(named)},
                   [](const Result<BattlePtr>& ran) { EXPECT_TRUE(ran); });
  sim.run_for(2s);
  drain_stage();
  EXPECT_NO_THROW(create_at(named));
}

class BansInAnUpgrade : public Bans {
 protected:
  BansInAnUpgrade() : Bans(kOldestFormat) {}
};

TEST_F(BansInAnUpgrade, ADrainingCellCreatesANextThatWasNamedBefore) {
  const std::string named = mint();
  create_at(mint(), named);
  drain_stage();
  EXPECT_NO_THROW(create_at(named));
}

TEST_F(Bans, BadOnesAreRefusedByNameAndChangeNothing) {
  const std::string id = mint();
  EXPECT_THAT(refusal("PUT", at(id) + "/bans/troll"), StartsWith("404 unknown_battle"));
  create_at(id);
  EXPECT_THAT(refusal("PUT", at(id) + "/bans/troll", kKey, R"({"for_s": 60})"), StartsWith("400 malformed"));
  EXPECT_THAT(refusal("PUT", at(id) + "/bans/%FF"), StartsWith("400 malformed"));
  EXPECT_FALSE(keeps_out(id, "troll"));
  for (int sub = 0; sub < 1000; ++sub) ok("PUT", fmt::format("{}/bans/{}", at(id), sub));
  EXPECT_THAT(refusal("PUT", at(id) + "/bans/troll"),
              StartsWith("409 conflict: a battle can ban 1000 viewers"));
  EXPECT_EQ(ok("PUT", at(id) + "/bans/7").at("banned_viewers"), 1000);
}

TEST_F(Bans, OneEndsARunWhoseSocketHasSinceShownATokenForAnotherRoom) {
  const std::string battle = create();
  Peer opener = watch(battle, token_of("troll"));
  Peer guest = watch(battle, token({.room = "ana"}));
  next<protocol::Joined>(opener);
  next<protocol::Joined>(guest);
  guest.send(client_frame(protocol::encode(protocol::NewToken{token_of("troll")})));
  next<protocol::TokenAnswer>(guest);
  for (Peer* peer : {&opener, &guest}) {
    peer->send(client_frame(protocol::encode(protocol::NewToken{token({.room = "elsewhere"})})));
    next<protocol::TokenAnswer>(*peer);
  }
  ok("PUT", battle + "/bans/troll");
  ok("POST", battle + "/end");
  sim.run_for(130s);
  for (Peer* peer : {&opener, &guest}) EXPECT_EQ(next<protocol::Goodbye>(*peer).code, Code::forbidden);
}

}  // namespace
}  // namespace duelcast::test
