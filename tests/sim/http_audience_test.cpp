// Voters on HTTP call any edge, and those on HLS may be far behind.
#include "sim/contest.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

class HttpAudience : public testing::Test {
 protected:
  static constexpr Duration kZero = 15s;
  static constexpr Duration kDue = kZero + deadline::kGrace;

  HttpAudience() {
    for (const NodeId id : edges)
      cluster.edge(id)->edge.battle(battle, nullptr, {}, [](const auto& /*copy*/) {});
    cluster.run_for(500ms);
  }

  Edge& edge(size_t number) { return cluster.edge(edges.at(number % edges.size()))->edge; }
  Grant voter(uint64_t number) const { return {.battle = battle, .token = number, .visit = number << 8U}; }
  void call(size_t at, uint64_t number, HttpUse use) {
    edge(at).note_use(battle, voter(number), use, [](bool) {});
  }
  Verdict vote(size_t at, uint64_t number) {
    const Grant grant = voter(number);
    std::optional<Verdict> verdict;
    edge(at).vote(
        battle, {{number, 1}, 0}, [&](VoteAnswer answer) { verdict = answer.verdict; }, &grant);
    cluster.await("a verdict", [&] { return verdict.has_value(); });
    return verdict.value_or(Verdict::retry);
  }
  // Voter 1 opens HLS, and both of the first two edges are asked for playlists while they run.
  void play(Duration pause_from = 0s, Duration pause_until = 0s) {
    const Grant grant = voter(1);
    edge(0).note_poll(battle, &grant);
    for (const NodeId id : std::span(edges).first(2)) {
      for (Duration after = 0s; after < 30s; after += 500ms) {
        if (after >= pause_from && after < pause_until) continue;
        cluster.sim().after(after, id, [this, id] { cluster.edge(id)->edge.note_poll(battle); });
      }
    }
    cluster.run_for(1s);
  }
  BattlePtr final() {
    for (;; cluster.run_for(500ms)) {
      BattlePtr read = *cluster.command(battle, command::Read{});
      if (read->outcome != Outcome::pending) return read;
    }
  }
  Duration lateness() {
    const BattlePtr read = final();
    EXPECT_EQ(read->outcome, Outcome::exact);
    return 1ms * static_cast<int64_t>(read->closed_ms - read->created_ms) - kDue;
  }
  void expect_a_lagging_vote_to_count() {
    contest.run_to(kZero + 9s);
    EXPECT_EQ(vote(0, 1), Verdict::counted);
    call(0, 1, HttpUse::sign_off);
    EXPECT_LE(lateness(), 5s);
  }

  Contest contest{1, 0s, kSmallCluster, kZero, 0};
  Cluster& cluster = contest.cluster;
  const BattleId battle = contest.battle;
  const std::vector<NodeId> edges = cluster.with_role(Role::edge);
};

TEST_F(HttpAudience, StaysHeardThoughAnOldCopyOfAVoteComesAfterItsSignOff) {
  for (uint64_t number = 1; number <= 4; ++number) EXPECT_EQ(vote(0, number), Verdict::counted);
  contest.run_to(kZero + 1s);
  for (uint64_t number = 1; number <= 4; ++number)
    call(0, number, number <= 2 ? HttpUse::sign_off : HttpUse::leave);
  cluster.run_for(1s);
  for (uint64_t number = 1; number <= 4; ++number)
    EXPECT_EQ(vote(number % 2, number), Verdict::already_counted);
  EXPECT_EQ(final()->voter_count, (VoterCount{4, 0, 0}));
}

TEST_F(HttpAudience, IsCountedOnceThoughTheRosterKeepsOnlySomeOfItsNames) {
  constexpr uint64_t kVoters = 70'000;
  constexpr uint64_t kSilent = 500;
  for (uint64_t number = 1; number <= kVoters; ++number) {
    call(number, number, HttpUse::watch);
    if (number % 5 == 0) call(number + 1, number, HttpUse::watch);
    if (number % 1000 == 0) cluster.run_for(100ms);
  }
  contest.run_to(kZero + 500ms);
  for (uint64_t number = 1 + kSilent; number <= kVoters; ++number) {
    call(number + 2, number, number % 2 == 0 ? HttpUse::sign_off : HttpUse::leave);
    if (number % 1000 == 0) cluster.run_for(30ms);
  }
  EXPECT_EQ(final()->voter_count, (VoterCount{kVoters, kSilent, kSilent}));
}

TEST_F(HttpAudience, OnHlsIsAwaitedAfterItsPlaylistHasStoodStill) {
  play();
  edge(1).note_stall(battle);
  expect_a_lagging_vote_to_count();
}

TEST_F(HttpAudience, OnHlsIsAwaitedAfterAnEdgeWasPaused) {
  play();
  cluster.pause(edges[1]);
  cluster.run_for(3s);
  cluster.pause(edges[1], false);
  expect_a_lagging_vote_to_count();
}

TEST_F(HttpAudience, OnHlsIsAwaitedAfterAnEdgeWasLost) {
  play();
  cluster.crash(edges[1]);
  expect_a_lagging_vote_to_count();
}

TEST_F(HttpAudience, OnHlsIsAwaitedThoughAnEarlierVisitHasLeft) {
  Grant before_a_reload = voter(1);
  before_a_reload.visit += 2;
  edge(0).note_use(battle, before_a_reload, HttpUse::leave, [](bool) {});
  play();
  edge(1).note_stall(battle);
  expect_a_lagging_vote_to_count();
}

TEST_F(HttpAudience, OnHlsIsAwaitedAfterItsCacheWasPaused) {
  play(7s, 12s);
  expect_a_lagging_vote_to_count();
}

TEST_F(HttpAudience, OnHlsIsNotAwaitedIfNothingFails) {
  play();
  EXPECT_LE(lateness(), 300ms);
}

TEST_F(HttpAudience, OnHlsIsNotAwaitedAfterAnEdgeHasStoppedInGoodOrder) {
  play();
  cluster.drain(edges[1]);
  cluster.run_for(1s);
  cluster.crash(edges[1]);
  EXPECT_LE(lateness(), 300ms);
}

TEST_F(HttpAudience, OnHlsIsAwaitedThoughItHasOpenedThatAsASpectator) {
  play();
  call(0, 1, HttpUse::leave);
  call(0, 2, HttpUse::watch);
  edge(1).note_stall(battle);
  contest.run_to(kZero + 9s);
  EXPECT_EQ(vote(0, 2), Verdict::counted);
}

// The stall is long over, so it is no spell.
TEST_F(HttpAudience, OnHlsDelaysNoCloseThoughOneNeverSignsOff) {
  play();
  edge(1).note_stall(battle);
  EXPECT_KNOWN_BUG(EXPECT_LE(lateness(), 1s), "lateness");
}

TEST_F(HttpAudience, OnHlsIsAwaitedForSevenSecondsAtMost) {
  play();
  edge(1).note_stall(battle);
  EXPECT_NEAR(to_seconds(lateness()), 7, 0.3);
}

}  // namespace
}  // namespace duelcast::test
