// Who enters a battle's roster through the front door, and what clears it.
#include <fmt/format.h>

#include "contracts/messages/roster.h"
#include "contracts/protocol/messages.h"
#include "front/door.h"

namespace duelcast::test {
namespace {

class DoorsVoters : public Door {
 protected:
  void watch(int visit = 0) {
    const std::string target = fmt::format("{}/segments/grid.portrait0/newest?visit={:016}", battle, visit);
    EXPECT_EQ(call("GET", target, viewer).result_int(), 200);
  }
  boost::json::value sign_off(std::string_view body = "{}", int visit = 0) {
    return ok("POST", fmt::format("{}/sign-off?visit={:016}", battle, visit), viewer, body);
  }
  // The voters, and the unheard ones.
  std::pair<int64_t, int64_t> count() {
    sim.run_for(30s);
    const boost::json::value final = ok("GET", battle);
    EXPECT_EQ(final.at("outcome"), "exact");
    return {final.at("voters").as_int64(), final.at("unheard_voters").as_int64()};
  }

  const std::string battle = create(R"("voting_s": 20, "result_s": 60)");
  const std::string viewer = token({id_of(battle)});
};

TEST_F(DoorsVoters, IncludeOneWhoOnlyFetchesSegments) {
  watch();
  EXPECT_THAT(count(), testing::Pair(1, 1));
}

TEST_F(DoorsVoters, IncludeOneWhoHasOnlyEnrolled) {
  EXPECT_THAT(refusal("POST", battle + "/enrol", viewer), testing::HasSubstr("needs ?visit="));
  EXPECT_GT(ok("POST", battle + "/enrol" + kVisit, viewer).at("time_left_s").to_number<double>(), 10);
  EXPECT_THAT(count(), testing::Pair(1, 1));
}

TEST_F(DoorsVoters, AreToldTheTimeThatIsLeftNow) {
  const auto left_after = [&](const std::string& what, const std::string& body) {
    return ok("POST", battle + what + kVisit, viewer, body).at("time_left_s").to_number<double>();
  };
  const double first = left_after("/enrol", "");
  sim.run_for(3s);
  EXPECT_NEAR(left_after("/enrol", ""), first - 3, 0.8);
  sim.run_for(3s);
  EXPECT_NEAR(left_after("/sign-off", R"({"leaves": true})"), first - 6, 0.8);
}

TEST_F(DoorsVoters, NeedAVisitOrAnEnrolmentToVote) {
  const std::string vote = fmt::format(R"({{"id": "{}", "host": "bo"}})", to_string(VoteId{1, 1}));
  const auto without_visit = [&] { return call_if("", "POST", battle + "/votes", vote, viewer); };
  const Response refused = without_visit();
  EXPECT_EQ(refused.result_int(), 428);
  EXPECT_THAT(refused.body(), testing::HasSubstr("enrol?visit="));
  EXPECT_EQ(call("GET", battle + "/segments/grid.portrait0/newest", viewer).result_int(), 200);
  EXPECT_THAT(without_visit().body(), testing::HasSubstr(R"("verdict":"counted")"));
}

TEST_F(DoorsVoters, AreNotClearedByASignOffWhileTheCountdownShowsTime) {
  watch();
  EXPECT_GT(sign_off().at("time_left_s").to_number<double>(), 10);
  EXPECT_THAT(count(), testing::Pair(1, 1));
}

TEST_F(DoorsVoters, AreClearedByLeavingOrByASignOffAfterZero) {
  watch(0);
  watch(1);
  sign_off(R"({"leaves": true})", 1);
  const int64_t zero_ms = ok("GET", battle).at("created_ms").as_int64() + 20'000;
  while (std::cmp_less(sim.wall_ms(), zero_ms + 500)) {
    sim.run_for(500ms);
    watch();
  }
  sign_off();
  watch();
  EXPECT_THAT(count(), testing::Pair(2, 0));
}

TEST_F(DoorsVoters, AreClearedByASignOffThatIsRefusedForABan) {
  const std::string banned =
      sign_token(kTokenKey, {.grant = {.battle = id_of(battle), .host = "al"},
                             .expires_s = static_cast<int64_t>(sim.wall_ms() / 1000 + 600)});
  ok("POST", battle + "/votes?visit=0123456789abcdef", banned,
     fmt::format(R"({{"id": "{}", "host": "bo"}})", to_string(VoteId{1, 1})));
  ok("PUT", battle + "/bans/al");
  sim.run_for(100ms);
  for (const std::string visit : {"0123456789abcdef", "fedcba9876543210"})
    EXPECT_EQ(call("POST", battle + "/sign-off?visit=" + visit, banned, "{}").result_int(), 403);
  EXPECT_THAT(count(), testing::Pair(1, 0));
}

TEST_F(DoorsVoters, OfOneTokenDoNotPassForAnAudience) {
  const std::string shown = create(R"("voting_s": 5, "result_s": 60, "media": {"codec": "h264"})");
  const std::string one = token({id_of(shown)});
  for (int visit = 0; visit < 5; ++visit) {
    const std::string entry = fmt::format("{}/hls/seat1.portrait0.m3u8?visit={:016}", shown, visit);
    EXPECT_EQ(call("GET", entry, one).result_int(), 200);
    ok("POST", fmt::format("{}/votes?visit={:016}", shown, visit), one,
       fmt::format(R"({{"id": "{:032}", "host": "bo"}})", visit + 1));
  }
  sim.run_for(12s);
  EXPECT_EQ(ok("GET", shown).at("outcome"), "exact");
}

TEST_F(DoorsVoters, OfOneTokenAreFewHoweverManyVisitsItDraws) {
  for (int visit = 0; visit < 100; ++visit) sign_off(R"({"leaves": true})", visit);
  EXPECT_THAT(count(), testing::Pair(roster::Entry::kMostVisits + 1, 1));
}

class AnExpiredToken : public DoorsVoters {
 protected:
  Peer page_with_a_refused_vote() {
    Peer page = open_socket("/v1/watch", token_for(3));
    EXPECT_EQ(vote(page, 1, kFirstVisit), Verdict::counted);
    sim.run_for(4s);
    EXPECT_EQ(vote(page, 2, kFirstVisit), Verdict::retry);
    return page;
  }
  static void send(Peer& page, const auto& message) { page.send(client_frame(protocol::encode(message))); }

  std::string token_for(int64_t life_s) const {
    const auto expires = static_cast<int64_t>(sim.wall_ms() / 1000) + life_s;
    return sign_token(kTokenKey, {TokenRole::viewer, {.battle = id_of(battle), .host = "al"}, expires});
  }
  Verdict vote(Peer& page, uint16_t id, protocol::Visit visit) {
    send(page, protocol::CastVotes{.votes = {{id, id_of(battle), {id, 0}, 0}}, .visit = visit});
    return next<protocol::VoteAnswers>(page).items.at(0).answer.verdict;
  }

  static constexpr protocol::Visit kFirstVisit = 7;
};

// The Leave has crossed the vote's answer.
TEST_F(AnExpiredToken, CostsALeaverNothingOnceItsVoteHasCounted) {
  Peer page = page_with_a_refused_vote();
  send(page, protocol::Leave{protocol::Leave::Votes::sent});
  send(page, protocol::NewToken{token_for(600)});
  EXPECT_EQ(vote(page, 2, kFirstVisit + 1), Verdict::counted);
  send(page, protocol::Leave{protocol::Leave::Votes::answered});
  ok("GET", battle);
  EXPECT_EQ(count().second, 0);
}

TEST_F(AnExpiredToken, LeavesALeaverUnheardIfTheNextTokenMayNotVote) {
  Peer page = page_with_a_refused_vote();
  send(page, protocol::Leave{protocol::Leave::Votes::sent});
  send(page, protocol::NewToken{token({.battle = id_of(battle), .only_watches = true})});
  EXPECT_EQ(vote(page, 2, kFirstVisit + 1), Verdict::forbidden);
  EXPECT_EQ(count().second, 1);
}

// It sends what the player's page sends: no Leave while the vote waits, and after the reload a new visit and
// a sign-off of the first.
class AReloadedPage : public AnExpiredToken {
 protected:
  AReloadedPage() { page_with_a_refused_vote(); }

  void resend(protocol::Visit visit) {
    Peer page = open_socket("/v1/watch", token_for(600));
    EXPECT_EQ(vote(page, 2, visit), Verdict::counted);
    send(page, protocol::Leave{protocol::Leave::Votes::answered});
    ok("GET", battle);
  }
};

TEST_F(AReloadedPage, IsHeardThoughAVoteWaitedForItsToken) {
  resend(kFirstVisit + 1);
  ok("POST", fmt::format("{}/sign-off?visit=socket-{}", battle, kFirstVisit), token_for(600),
     R"({"leaves": true})");
  EXPECT_EQ(count().second, 0);
}

TEST_F(AReloadedPage, IsHeardIfItKeepsItsVisit) {
  resend(kFirstVisit);
  EXPECT_EQ(count().second, 0);
}

}  // namespace
}  // namespace duelcast::test
