// The close counts names, so one token changes no outcome, whatever its limits let it send.
#include "sim/contest.h"
#include "sim/raw_viewer.h"

namespace duelcast::test {
namespace {

class OneName : public testing::Test {
 protected:
  static constexpr Duration kZero = 15s;

  // They answer no probe.
  void join_silently(size_t count, client::EdgeNumber edge, bool under_one_token) {
    for (; count > 0; --count) {
      const Grant grant = under_one_token ? own : Grant{.battle = battle, .token = ++visits};
      sockets.emplace_back(cluster, edge, grant).join(battle, ++visits);
    }
  }
  void vote(RawViewer& socket, protocol::Visit visit, const std::string& pass = {}) {
    socket.say(protocol::CastVotes{{{0, battle, {1, 1}, 0}}, false, visit, pass});
  }
  // It is told to retry, and the token is then renewed.
  protocol::CastVote vote_under_a_lapsed_token(RawViewer& socket) {
    Grant lapsed = own;
    lapsed.expires = 1;
    const protocol::CastVote refused{1, battle, {2, 2}, 0};
    socket.show_token(lapsed);
    socket.say(refused);
    socket.show_token(own);
    return refused;
  }
  BattlePtr final_on_time() {
    contest.run_to(kZero + deadline::kGrace + 1s);
    return *cluster.command(battle, command::Read{});
  }

  Contest contest{1, 0s, kSmallCluster, kZero, 0};
  Cluster& cluster = contest.cluster;
  BattleId battle = contest.battle;
  Grant own{.battle = battle, .token = 1'000'000};
  uint64_t visits = 0;
  std::deque<RawViewer> sockets;
};

TEST_F(OneName, ShrinksNoSampleByJoiningAndLeaving) {
  for (int viewer = 0; viewer < 8; ++viewer) cluster.join(battle);
  contest.run_to(kZero - 3s);
  join_silently(4, 1, false);
  contest.run_to(kZero + 1s);
  for (int link = 0; link < 400; ++link) {
    RawViewer socket(cluster, 0, own);
    for (int turn = 0; turn < 20; ++turn) {
      socket.join(battle, ++visits);
      socket.say(protocol::Leave{});
    }
  }
  EXPECT_EQ(final_on_time()->outcome, Outcome::exact);
}

TEST_F(OneName, MakesNoEdgeSeemDeaf) {
  contest.run_to(kZero - 3s);
  join_silently(4, 1, true);
  EXPECT_EQ(final_on_time()->outcome, Outcome::exact);
}

TEST_F(OneName, MakesNoEdgeSeemDeafByWatchingSeveralBattles) {
  own = {.room = "host0", .token = own.token};
  for (int other = 0; other < 3; ++other)
    sockets.emplace_back(cluster, 1, own).join(cluster.create(thin_battle()), ++visits);
  join_silently(1, 1, true);
  EXPECT_EQ(final_on_time()->outcome, Outcome::exact);
}

// The report with the first socket's number is answered, and the next, with the second's, is lost.
TEST_F(OneName, GetsNoPassForANumberThatTheLogLacks) {
  RawViewer& first = sockets.emplace_back(cluster, 0, own);
  RawViewer& second = sockets.emplace_back(cluster, 0, own);
  vote(first, 7);
  cluster.run_for(2s);
  const std::string shown = std::exchange(first.pass, {});
  ASSERT_NE(shown, "");
  for (RawViewer* socket : {&first, &second}) {
    socket->say(protocol::Leave{protocol::Leave::Votes::answered});
    vote(*socket, 7, shown);
    cluster.run_for(2ms);
  }
  const auto part = [&](bool apart) {
    for (const auto& [id, member] : cluster.sim().fleet().members())
      cluster.sim().block(node_id("edge0"), id, apart);
  };
  part(true);
  cluster.run_for(200ms);
  vote(sockets.emplace_back(cluster, 1, own), 7, first.pass);
  cluster.run_for(200ms);
  part(false);
  contest.run_to(kZero + 70s);
  EXPECT_TRUE((*cluster.command(battle, command::Read{}))->voter_count.has_value());
}

TEST_F(OneName, PaysForEachVisitAsForAJoin) {
  RawViewer& socket = sockets.emplace_back(cluster, 0, own);
  for (int turn = 0; turn < 500; ++turn, cluster.run_for(10ms)) {
    vote(socket, ++visits);
    socket.say(protocol::Leave{});
  }
  EXPECT_LE(final_on_time()->voter_count.value().voters,
            10 * cluster.sim().fleet().settings().viewer_switches_per_s);
}

// Each Leave waits for a vote that was refused, and holds its visit meanwhile. Those beyond the bound are
// void.
TEST_F(OneName, KeepsOnlyAFewLeavesWaiting) {
  RawViewer& socket = sockets.emplace_back(cluster, 0, own);
  vote(socket, ++visits);
  cluster.run_for(1s);
  const protocol::CastVote refused = vote_under_a_lapsed_token(socket);
  for (int turn = 0; turn < 50; ++turn, cluster.run_for(200ms)) {
    socket.say(protocol::Leave{});
    vote(socket, ++visits);
  }
  socket.say(refused);
  socket.say(protocol::Leave{});
  const VoterCount count = final_on_time()->voter_count.value();
  EXPECT_LE(count.voters - count.unheard, roster::Entry::kMostVisits + 2);
}

TEST_F(OneName, IsHeardThoughAVoteThatItHadToRepeatIsForbidden) {
  BattleSpec spec = thin_battle(2, kZero, 600s);
  spec.free_votes_per_viewer = 1;
  own.battle = battle = cluster.create(spec);
  own.person = own.subject = 5;
  RawViewer& socket = sockets.emplace_back(cluster, 0, own);
  vote(socket, 7);
  cluster.run_for(1s);
  const protocol::CastVote beyond = vote_under_a_lapsed_token(socket);
  socket.say(beyond);
  socket.say(protocol::Leave{});
  contest.run_to(kZero + 8s);
  EXPECT_EQ((*cluster.command(battle, command::Read{}))->voter_count, (VoterCount{1, 0, 0}));
}

using FourSockets = OneName;

TEST_F(FourSockets, HoldNoCloseOfAnAudienceOnHttp) {
  cluster.join(battle).close();
  Edge& edge = cluster.edge(node_id("edge0"))->edge;
  const auto all = [&](HttpUse use) {
    for (uint64_t voter = 1; voter <= 40; ++voter)
      edge.note_use(battle, {.battle = battle, .token = voter << 8U, .visit = voter << 8U}, use, [](bool) {});
  };
  all(HttpUse::watch);
  contest.run_to(kZero - 3s);
  join_silently(4, 0, false);
  contest.run_to(kZero + 2s);
  all(HttpUse::sign_off);
  const BattlePtr final = final_on_time();
  EXPECT_EQ(final->outcome, Outcome::exact);
  EXPECT_EQ(final->voter_count, (VoterCount{45, 4, 4}));
}

TEST_F(FourSockets, ThatAreIdleAreNoMissingVoters) {
  cluster.join(battle);
  for (uint64_t token = 1; token <= 4; ++token)
    sockets.emplace_back(cluster, 0, Grant{.battle = battle, .token = token})
        .say(protocol::CastVotes{.visit = token});
  EXPECT_EQ(final_on_time()->voter_count, (VoterCount{1, 0, 0}));
}

}  // namespace
}  // namespace duelcast::test
