// The timed close waits for a battle's own voters when they are cut off, and for nobody else.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "contracts/placement/homes.h"
#include "sim/contest.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

using Viewers = std::span<SimViewer* const>;

constexpr Shape kSixEdges{.edges = 6, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1};
constexpr Duration kOnTime = kClose + 300ms;

// They go on tapping, and do not know that the way is closed.
void cut_off(Contest& contest, Viewers viewers, Duration from, Duration until) {
  for (SimViewer* viewer : viewers) {
    const Duration age = contest.cluster.now() - contest.created;
    contest.cluster.sim().after(from - age, [viewer] { viewer->line().offline = true; });
    contest.cluster.sim().after(until - age, [viewer] { viewer->go_offline(false); });
  }
}

// With a close frame alone, which a client also sends when it moves.
void hang_up(SimViewer& viewer) {
  viewer.line().says_leave = false;
  viewer.close();
}

// They do not tap.
std::vector<SimViewer*> join(Cluster& cluster, const BattleId& battle, size_t count,
                             client::EdgeNumber edge) {
  std::vector<SimViewer*> viewers;
  while (viewers.size() < count) (viewers.emplace_back(&cluster.add_viewer(edge)))->join(battle, {});
  cluster.run_for(1s);
  return viewers;
}

BattlePtr await_final(Cluster& cluster, const BattleId& battle) {
  for (int second = 0; second < 300; ++second, cluster.run_for(1s)) {
    BattlePtr read = *cluster.command(battle, command::Read{});
    if (read->outcome != Outcome::pending) return read;
  }
  throw std::runtime_error("the battle has no final");
}

Duration length_of(const Battle& battle) {
  return 1ms * static_cast<int64_t>(battle.closed_ms - battle.created_ms);
}

void expect_unheard(const BattlePtr& final, Outcome outcome, uint64_t unheard) {
  EXPECT_EQ(final->outcome, outcome);
  EXPECT_EQ(final->voter_count.value().unheard, unheard);
}

TEST(Voters, WhoAreCutOffHoldTheCloseHoweverFewEachEdgeHas) {
  for (const size_t audience : {4, 100}) {
    for (const Duration from : {kVoting - 1s, kVoting + 3s}) {
      SCOPED_TRACE(fmt::format("{} voters from {} ms", audience, from / 1ms));
      const Duration shift = 1s * static_cast<int64_t>(audience / 2);
      Contest contest(1, 3500ms, kSixEdges, kVoting + shift, audience);
      cut_off(contest, contest.viewers, from + shift, from + shift + 10s);
      contest.run_to(from + shift + 10s);
      EXPECT_LE(contest.judge(), kClose + shift + 1s + allowed_for(10s));
    }
  }
}

TEST(Voters, WhoWereCutOffMinutesBeforeZeroMakeTheResultForced) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 150s));
  for (SimViewer* viewer : join(cluster, battle, 5, 0)) viewer->line().offline = true;
  EXPECT_EQ(await_final(cluster, battle)->outcome, Outcome::forced);
}

TEST(Voters, WhoWereCutOffHaveNotLeftWhenTheirEdgeClosesTheirIdleSockets) {
  Cluster cluster;
  BattleSpec spec = thin_battle(2, 150s);
  spec.media.segment_ms = 250;
  const BattleId battle = cluster.create(spec);
  for (SimViewer* viewer : join(cluster, battle, 5, 0)) viewer->line().offline = true;
  const BattlePtr final = await_final(cluster, battle);
  EXPECT_EQ(final->outcome, Outcome::forced);
  EXPECT_EQ(final->voter_count.value().unheard_recent, 0);
}

TEST(Voters, WhoComeBackSlowlyAreAllAwaited) {
  Contest contest(1, 0s, kSixEdges, 10s, 12);
  const Viewers all = contest.viewers;
  cut_off(contest, all.first(9), 9s, 17s);
  for (int late = 0; late < 3; ++late) cut_off(contest, all.subspan(9 + late, 1), 9s, 20s + late * 3s);
  contest.run_to(26s);
  EXPECT_LE(contest.judge(), 28s);
}

TEST(Voters, WhoComeBackSlowlyAreAwaitedByTheNextLeaderToo) {
  for (const Duration when : {16500ms, 17300ms, 18000ms, 21000ms}) {
    SCOPED_TRACE(fmt::format("the leader is killed at {} ms", when / 1ms));
    Contest contest(1, 0s, kSixEdges, 10s, 12);
    const Viewers all = contest.viewers;
    cut_off(contest, all.first(9), 9s, 17s);
    for (int late = 0; late < 3; ++late) cut_off(contest, all.subspan(9 + late, 1), 9s, 20s + late * 3s);
    contest.run_to(when);
    contest.cluster.crash(contest.cluster.stage_leader(contest.battle));
    contest.run_to(26s);
    EXPECT_LE(contest.judge(), 26s + deadline::kQuietAfterLoss);
  }
}

TEST(Voters, ALoneOneIsAwaitedOnlyIfItsEdgeHearsNobody) {
  for (const bool all : {false, true}) {
    Contest contest(1, 0s, kSmallCluster, 10s, 1);
    const auto others = join(contest.cluster, contest.cluster.create(), 5, 0);
    cut_off(contest, contest.viewers, 9s, 19s);
    if (all) cut_off(contest, others, 9s, 19s);
    contest.run_to(19s);
    if (all) {
      EXPECT_LE(contest.judge(), 21s);
    } else {
      EXPECT_LE(length_of(*await_final(contest.cluster, contest.battle)), 15300ms);
    }
  }
}

TEST(Voters, TwoAreAwaitedOnlyIfTheHostsAreSilentToo) {
  for (const bool hosts_too : {false, true}) {
    Contest contest(1, 0s, kSixEdges, 10s, 2);
    cut_off(contest, contest.viewers, 9s, 19s);
    contest.run_to(9s);
    for (const char* host : {"host0", "host1"})
      contest.cluster.host(contest.battle, host).go_offline(hosts_too);
    EXPECT_EQ(length_of(*await_final(contest.cluster, contest.battle)) > 19s, hosts_too);
  }
}

TEST(Voters, ALoneOneIsAwaitedOnlyIfTheHostsFellSilentWithIt) {
  for (const bool together : {true, false}) {
    Contest contest(1, 0s, kSixEdges, 30s, 1);
    cut_off(contest, contest.viewers, 29s, 39s);
    contest.run_to(together ? 29s : 5s);
    for (const char* host : {"host0", "host1"}) contest.cluster.host(contest.battle, host).go_offline(true);
    EXPECT_EQ(length_of(*await_final(contest.cluster, contest.battle)) > 39s, together);
  }
}

TEST(Voters, WhoStayAreAwaitedHoweverManyHavePassedBy) {
  Contest contest(1, 0s, kSmallCluster, 20s, 6);
  for (int wave = 0; wave < 7; ++wave) {
    const auto passing = join(contest.cluster, contest.battle, 100, wave % 3);
    contest.cluster.run_for(1s);
    for (SimViewer* viewer : passing) hang_up(*viewer);
  }
  cut_off(contest, contest.viewers, 18s, 30s);
  contest.run_to(30s);
  EXPECT_LE(contest.judge(), 34s);
}

// One at a time joins, and leaves 2 s later.
void pass_by(Contest& contest, int passers) {
  for (int passer = 0; passer < passers; ++passer) {
    SimViewer* viewer = join(contest.cluster, contest.battle, 1, passer % 3).front();
    contest.cluster.run_for(1s);
    hang_up(*viewer);
  }
}

TEST(Voters, WhoAreCutOffAreNotOutnumberedByPassersBy) {
  Contest contest(1, 0s, kSmallCluster, 20s, 6);
  cut_off(contest, contest.viewers, 17s, 55s);
  contest.run_to(20s);
  pass_by(contest, 12);
  contest.run_to(55s);
  EXPECT_LE(contest.judge(), 60s);
}

TEST(Voters, WhoFellSilentAreOutnumberedByALaterCrowdThatHasLeft) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 30s));
  for (SimViewer* viewer : join(cluster, battle, 5, 0)) viewer->line().offline = true;
  cluster.run_for(10s);
  const auto crowd = join(cluster, battle, 10, 1);
  cluster.run_for(10s);
  for (SimViewer* viewer : crowd) hang_up(*viewer);
  EXPECT_LE(length_of(*await_final(cluster, battle)), 26s + kOnTime);
}

TEST(Voters, WhoAreBackGetTheTimeForOneResend) {
  Contest contest(1, 0s, kSmallCluster, 10s, 6);
  cut_off(contest, contest.viewers, 9s, 19s);
  contest.run_to(19s);
  EXPECT_GT(contest.judge(), 19s + deadline::kVoteRetry + deadline::kTransit);
}

TEST(Voters, OfAnotherBattleDelayNothing) {
  Contest contest(1, 0s, kSmallCluster, 10s, 3);
  const BattleId other = contest.cluster.create();
  for (const client::EdgeNumber edge : {0, 1, 2}) {
    for (SimViewer* viewer : join(contest.cluster, other, 16, edge)) viewer->line().offline = true;
  }
  EXPECT_LE(contest.judge(), 6s + kOnTime);
}

TEST(Voters, AMinorityThatFallsSilentDelaysNothing) {
  Contest contest(1, 0s, kSmallCluster, 20s, 18);
  for (SimViewer* viewer : join(contest.cluster, contest.battle, 16, 0)) viewer->line().offline = true;
  EXPECT_LE(contest.judge(), 16s + kOnTime);
}

TEST(Voters, WhoLeaveTogetherOrFallSilentOneByOneDelayNothing) {
  for (const bool together : {true, false}) {
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, 90s));
    for (SimViewer* viewer : join(cluster, battle, 6, 0)) {
      if (together) {
        cluster.sim().after(88s, [viewer] { hang_up(*viewer); });
      } else {
        cluster.run_for(14s);
        viewer->line().offline = true;
      }
    }
    EXPECT_LE(length_of(*await_final(cluster, battle)), 86s + kOnTime) << together;
  }
}

TEST(Voters, WhoHaveMovedAreNotMissedWhereTheyWere) {
  Contest contest(1, 0s, kSixEdges, 20s, 8);
  for (const Duration when : {8s, 12s, 16s}) {
    contest.run_to(when);
    for (SimViewer* viewer : contest.viewers) viewer->line().lose_address();
  }
  EXPECT_LE(contest.judge(), 16s + kOnTime);
}

void restart_all(Cluster& cluster, Role role, Duration down = 0s) {
  for (const NodeId id : cluster.with_role(role)) cluster.crash(id);
  cluster.run_for(down);
  for (const NodeId id : cluster.with_role(role)) cluster.restart(id);
}

void restart_all_edges_and_stages(Cluster& cluster) {
  std::vector<NodeId> nodes = cluster.with_role(Role::edge);
  std::ranges::copy(cluster.with_role(Role::stage), std::back_inserter(nodes));
  for (const NodeId id : nodes) cluster.crash(id);
  for (const NodeId id : nodes) cluster.restart(id);
}

TEST(Voters, AreAwaitedAfterAStopOfAllEdgesAndStageMembers) {
  for (const bool shut_out : {true, false}) {
    Contest contest(1, 0s, kSmallCluster, 20s, 6);
    Cluster& cluster = contest.cluster;
    if (shut_out) cut_off(contest, contest.viewers, 17s, 45s);
    contest.run_to(17s);
    restart_all_edges_and_stages(cluster);
    contest.run_to(shut_out ? 45s : 20s);
    const Duration closed = contest.judge();
    EXPECT_EQ(closed > 45s, shut_out);
    EXPECT_LE(closed, shut_out ? 52s : 30s);
  }
}

TEST(Voters, AreAwaitedAfterSuchAStopThoughAFifthOfALargeAudienceIsBack) {
  Contest contest(1, 0s, kSmallCluster, 20s, 6);
  const auto crowd = join(contest.cluster, contest.battle, 200, 0);
  cut_off(contest, contest.viewers, 17s, 45s);
  cut_off(contest, Viewers(crowd).first(160), 17s, 45s);
  contest.run_to(17s);
  restart_all_edges_and_stages(contest.cluster);
  contest.run_to(45s);
  contest.judge();
}

TEST(Voters, AreAwaitedAfterSuchAStopThoughAThirdIsBack) {
  Contest contest(1, 0s, kSmallCluster, 20s, 6);
  const auto crowd = join(contest.cluster, contest.battle, 24, 0);
  cut_off(contest, contest.viewers, 17s, 45s);
  cut_off(contest, Viewers(crowd).first(14), 17s, 45s);
  contest.run_to(17s);
  restart_all_edges_and_stages(contest.cluster);
  contest.run_to(45s);
  contest.judge();
}

TEST(Voters, AreAwaitedAfterSuchAStopThoughSomebodyAsksForAPlaylist) {
  Contest contest(1, 0s, kSmallCluster, 20s, 6);
  Cluster& cluster = contest.cluster;
  cut_off(contest, contest.viewers, 17s, 45s);
  contest.run_to(17s);
  restart_all_edges_and_stages(cluster);
  cluster.sim().after(5s, node_id("edge0"), [&] {
    Edge& edge = cluster.edge(node_id("edge0"))->edge;
    edge.battle(contest.battle, nullptr, {},
                [&](const Result<BattlePtr>& /*battle*/) { edge.note_poll(contest.battle); });
  });
  contest.run_to(45s);
  contest.judge();
}

TEST(Voters, AreAwaitedAfterSuchAStopThoughManyPassBy) {
  Contest contest(1, 0s, kSmallCluster, 20s, 6);
  cut_off(contest, contest.viewers, 17s, 55s);
  contest.run_to(17s);
  restart_all_edges_and_stages(contest.cluster);
  contest.run_to(22s);
  pass_by(contest, 10);
  contest.run_to(55s);
  contest.judge();
}

TEST(Voters, WhoWereCutOffLongBeforeTheEdgesAndThenTheStageRestartAreAwaited) {
  for (const size_t heard : {0, 3}) {
    Contest contest(1, 0s, kSmallCluster, 40s, 8);
    join(contest.cluster, contest.battle, heard, 0);
    cut_off(contest, contest.viewers, 12s, 65s);
    contest.run_to(23s);
    restart_all(contest.cluster, Role::edge);
    contest.run_to(33s);
    restart_all(contest.cluster, Role::stage);
    contest.run_to(65s);
    EXPECT_GT(contest.judge(), 65s) << heard;
  }
}

TEST(Voters, WhoLeaveInALongOutageOfTheStageDelayNothing) {
  for (const bool handover : {false, true}) {
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, 20s));
    for (SimViewer* viewer : join(cluster, battle, 12, 0))
      cluster.sim().after(8s, [viewer] { hang_up(*viewer); });
    cluster.run_for(6s);
    restart_all(cluster, Role::stage, 27s);
    // The first leader goes before it has heard of the goodbyes.
    cluster.pause(node_id("edge0"), handover);
    cluster.run_for(4s);
    if (handover) cluster.drain(cluster.stage_leader(battle));
    cluster.run_for(1s);
    cluster.pause(node_id("edge0"), false);
    EXPECT_EQ(await_final(cluster, battle)->outcome, Outcome::exact) << handover;
  }
}

TEST(Voters, WhoLeftLongBeforeTheStageRestartedSpeakForNobody) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 40s));
  join(cluster, battle, 1, 0);
  const auto early = join(cluster, battle, 20, 0);
  const auto stayers = join(cluster, battle, 12, 1);
  cluster.run_for(3s);
  for (SimViewer* viewer : early) hang_up(*viewer);
  cluster.run_for(25s);
  for (SimViewer* viewer : stayers) viewer->line().offline = true;
  cluster.crash(node_id("edge1"));
  restart_all(cluster, Role::stage);
  cluster.run_for(5s);
  EXPECT_EQ(await_final(cluster, battle)->outcome, Outcome::forced);
}

TEST(Voters, WhoLeftWhileOthersWereAwaitedAreNotMissedByTheNextLeader) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 10s));
  const auto crowd = join(cluster, battle, 300, 0);
  join(cluster, battle, 60, 1);
  const auto stranded = join(cluster, battle, 12, 2);
  cluster.run_for(5s);
  for (SimViewer* viewer : stranded) viewer->line().offline = true;
  cluster.crash(node_id("edge2"));
  cluster.run_for(12s);
  for (SimViewer* viewer : crowd) hang_up(*viewer);
  cluster.run_for(4s);
  cluster.crash(node_id("edge0"));
  cluster.restart(node_id("edge0"));
  cluster.run_for(7s);
  cluster.crash(cluster.stage_leader(battle));
  cluster.run_for(3s);
  cluster.restart(node_id("edge2"));
  for (SimViewer* viewer : stranded) viewer->go_offline(false);
  const BattlePtr final = await_final(cluster, battle);
  EXPECT_EQ(final->outcome, Outcome::exact);
  EXPECT_GT(length_of(*final), 34s);
}

TEST(Voters, WhoLeaveAsTheLeaderDiesDelayNothing) {
  for (const size_t audience : {12, 300}) {
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, 20s));
    const auto crowd = join(cluster, battle, audience, 0);
    cluster.run_for(8s);
    cluster.crash(cluster.stage_leader(battle));
    for (SimViewer* viewer : crowd) hang_up(*viewer);
    cluster.run_for(4s);
    EXPECT_LE(length_of(*await_final(cluster, battle)), 18s + kOnTime) << audience;
  }
}

TEST(Voters, WhoComeBackSlowlyAfterSuchAStopAreAllAwaited) {
  Contest contest(1, 0s, kSmallCluster, 20s, 12);
  const Viewers all = contest.viewers;
  cut_off(contest, all.first(9), 17s, 40s);
  for (int late = 0; late < 3; ++late) cut_off(contest, all.subspan(9 + late, 1), 17s, 43s + late * 3s);
  contest.run_to(17s);
  restart_all_edges_and_stages(contest.cluster);
  contest.run_to(49s);
  EXPECT_LE(contest.judge(), 57s);
}

TEST(Voters, DelayNothingAfterSuchAStopIfMostOfALargeAudienceIsBack) {
  Contest contest(1, 0s, kSmallCluster, 20s, 6);
  std::vector<SimViewer*> crowd;
  for (const client::EdgeNumber edge : {0, 1, 2})
    std::ranges::copy(join(contest.cluster, contest.battle, 150, edge), std::back_inserter(crowd));
  cut_off(contest, Viewers(crowd).first(100), 17s, 1h);
  contest.run_to(17s);
  restart_all_edges_and_stages(contest.cluster);
  contest.run_to(20s);
  EXPECT_LE(contest.judge(), 32s);
}

// Nobody hears their goodbyes, so they look just like an audience that is kept out.
TEST(Voters, WhoLeaveInSuchAStopAreStatedAsUnheard) {
  const auto final = [](bool in_the_stop) {
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, 40s));
    const auto viewers = join(cluster, battle, 6, 0);
    for (const bool stop : {false, true}) {
      cluster.run_for(15s);
      if (stop) restart_all_edges_and_stages(cluster);
      if (stop != in_the_stop) continue;
      for (SimViewer* viewer : viewers) hang_up(*viewer);
    }
    cluster.run_for(5s);
    return await_final(cluster, battle);
  };
  EXPECT_EQ(final(false)->outcome, Outcome::exact);
  expect_unheard(final(true), Outcome::forced, 6);
}

// A battle that counts down for 40 s, and whose clients use HTTP at each edge in turn.
class HttpContest {
 public:
  static constexpr Duration kZero = 40s;
  static constexpr Duration kInTime = kZero + deadline::kGrace + 300ms;

  explicit HttpContest(size_t on_sockets = 0) { join(contest_.cluster, contest_.battle, on_sockets, 0); }

  // All three take the tokens from `first` to `last`, which act at that age of the battle.
  void open_hls(uint64_t first, uint64_t last, Duration age = 2s) {
    each(first, last, age,
         [this](Edge& edge, const Grant& grant) { edge.note_poll(contest_.battle, &grant); });
  }
  void open_hls_to_watch(uint64_t first, uint64_t last, Duration age) {
    each(first, last, age, [this](Edge& edge, Grant grant) {
      grant.only_watches = true;
      edge.note_poll(contest_.battle, &grant);
    });
  }
  void vote(uint64_t first, uint64_t last, Duration age) {
    each(first, last, age, [this](Edge& edge, const Grant& grant) {
      edge.vote(
          contest_.battle, {{++votes_, 1}, 0}, [](VoteAnswer) {}, &grant);
    });
  }
  void sign_off(uint64_t first, uint64_t last, Duration age) {
    each(first, last, age, [this](Edge& edge, const Grant& grant) {
      edge.note_use(contest_.battle, grant, HttpUse::leave, [](bool saved) { EXPECT_TRUE(saved); });
    });
  }
  void poll(Duration from, Duration until) {
    for (Duration age = from; age <= until; age += 500ms)
      at(age, [this](Edge& edge) { edge.note_poll(contest_.battle); });
  }
  void cut_hosts_off(Duration from, Duration until) {
    for (const char* name : {"host0", "host1"}) {
      auto& host = contest_.cluster.host(contest_.battle, name);
      contest_.cluster.sim().after(wait_for(from), [&host] { host.go_offline(true); });
      contest_.cluster.sim().after(wait_for(until), [&host] { host.go_offline(false); });
    }
  }
  void restart_edges_and_stages(Duration age) {
    Cluster& cluster = contest_.cluster;
    contest_.run_to(age);
    restart_all_edges_and_stages(cluster);
  }
  void restart_stages_in_turn(Duration age) {
    contest_.run_to(age);
    Cluster& cluster = contest_.cluster;
    for (const NodeId id : cluster.with_role(Role::stage)) {
      cluster.crash(id);
      cluster.restart(id);
      cluster.run_for(4s);
    }
  }
  BattlePtr final() { return await_final(contest_.cluster, contest_.battle); }
  // Expects an exact result.
  Duration length() {
    const BattlePtr battle = final();
    EXPECT_EQ(battle->outcome, Outcome::exact);
    return length_of(*battle);
  }

 private:
  Duration wait_for(Duration age) const { return contest_.created + age - contest_.cluster.now(); }
  void at(Duration age, std::function<void(Edge&)> act) {
    const NodeId id = node_id(fmt::format("edge{}", turn_++ % 3));
    contest_.cluster.sim().after(wait_for(age), id, [this, id, act = std::move(act)] {
      Edge& edge = contest_.cluster.edge(id)->edge;
      edge.battle(contest_.battle, nullptr, {},
                  [&edge, act](const Result<BattlePtr>& /*battle*/) { act(edge); });
    });
  }
  void each(uint64_t first, uint64_t last, Duration age,
            const std::function<void(Edge&, const Grant&)>& act) {
    for (uint64_t token = first; token <= last; ++token)
      at(age, [this, token, act](Edge& edge) { act(edge, {.battle = contest_.battle, .token = token}); });
  }

  Contest contest_{1, 0s, kSmallCluster, kZero, 0};
  size_t turn_ = 0;
  uint64_t votes_ = 0;
};

// So many watch by HLS and vote. No playlist is asked for from 2 s before zero until `back`.
void play_until_cut_off(HttpContest& contest, uint64_t voters, Duration back, Duration vote_at = 37s) {
  contest.open_hls(1, voters);
  contest.vote(1, voters, vote_at);
  contest.poll(2s, 38s);
  contest.poll(back, 70s);
}

TEST(HttpVoters, AreAwaitedWhileNoPlayerAsksForAPlaylist) {
  for (const uint64_t voters : {5, 300}) {
    HttpContest back;
    play_until_cut_off(back, voters, 55s);
    EXPECT_NEAR(back.length() / 1ms, 59'500, 500);
  }
  HttpContest gone;
  play_until_cut_off(gone, 5, 1h);
  EXPECT_EQ(gone.final()->outcome, Outcome::forced);
}

TEST(HttpVoters, AreAwaitedThoughTheyHaveRenewedTheirTokens) {
  for (const uint64_t players : {3, 5, 70}) {
    HttpContest contest;
    contest.open_hls(1, players);
    contest.vote(101, 102 + players, 37s);
    contest.poll(2s, 38s);
    contest.poll(55s, 70s);
    EXPECT_EQ(contest.length() > 55s, players >= 4) << players;
  }
}

TEST(HttpVoters, AreAwaitedThoughNoNodeRemembersThatTheyOpenedHls) {
  for (const bool cut : {true, false}) {
    HttpContest contest;
    contest.open_hls(1, 5);
    contest.restart_edges_and_stages(10s);
    contest.vote(1, 5, 37s);
    contest.poll(20s, 38s);
    contest.poll(cut ? 65s : 38s, 80s);
    EXPECT_EQ(contest.length() > 65s, cut);
  }
}

TEST(HttpVoters, AreAwaitedIfNoneIsHeardSinceAStopOfAllEdgesAndStageMembers) {
  HttpContest contest;
  play_until_cut_off(contest, 5, 1h);
  contest.restart_edges_and_stages(39s);
  contest.poll(65s, 80s);
  EXPECT_GT(contest.length(), 65s);
}

TEST(HttpVoters, AreAwaitedAfterSuchAStopBesideManyOnSocketsOnlyIfTheyHaveVoted) {
  for (const bool voted : {true, false}) {
    HttpContest contest(40);
    contest.open_hls(1, 400, 4s);
    if (voted) contest.vote(1, 400, 35s);
    contest.poll(4s, 38s);
    contest.restart_edges_and_stages(39s);
    contest.poll(65s, 80s);
    EXPECT_EQ(contest.length() > 65s, voted);
  }
}

TEST(HttpVoters, AreAwaitedThoughOneOfThemStillVotes) {
  HttpContest contest;
  play_until_cut_off(contest, 8, 65s);
  for (Duration age = 39s; age < 65s; age += 1s) contest.vote(1, 1, age);
  EXPECT_GT(contest.length(), 65s);
}

TEST(HttpVoters, WhoHaveNotVotedLatelyAreAwaitedOnlyIfTheVideoIsMissingToo) {
  for (const bool hosts_too : {true, false}) {
    HttpContest contest;
    play_until_cut_off(contest, 5, 55s, 3s);
    if (hosts_too) contest.cut_hosts_off(38s, 55s);
    EXPECT_EQ(contest.length() > 55s, hosts_too);
  }
}

TEST(HttpVoters, WhoHaveNotVotedLatelyAreStatedAsUnheardWhileAHostIsOnAir) {
  HttpContest contest;
  play_until_cut_off(contest, 5, 55s, 3s);
  expect_unheard(contest.final(), Outcome::exact, 5);
}

TEST(HttpVoters, WhoSignOffAreNeitherAwaitedNorUnheard) {
  for (const uint64_t signing : {4, 6}) {
    HttpContest contest;
    play_until_cut_off(contest, 6, 1h);
    contest.sign_off(1, signing, 38s);
    EXPECT_LE(contest.length(), HttpContest::kInTime);
    EXPECT_EQ(contest.final()->voter_count, (VoterCount{6, 6 - signing, 6 - signing}));
  }
}

TEST(HttpVoters, AreNotHeldByHostsWhoStopEarly) {
  for (const Duration hosts_stop : {15s, 31s, 38s, 39s, 40s}) {
    HttpContest voting;
    for (Duration age = 10s; age < hosts_stop + 1s; age += 1s) voting.vote(1, 12, age);
    voting.cut_hosts_off(hosts_stop, 1h);
    EXPECT_LE(voting.length(), HttpContest::kInTime) << hosts_stop / 1s;
  }
  HttpContest leaving;
  leaving.open_hls(1, 6);
  leaving.poll(2s, 22s);
  leaving.cut_hosts_off(20s, 1h);
  EXPECT_LE(leaving.length(), HttpContest::kInTime);
}

TEST(HttpVoters, AreNotHeldByAnotherPlayersLastRequest) {
  for (const bool spectators : {true, false}) {
    HttpContest contest;
    for (uint64_t token = 1; token <= 10; ++token) contest.vote(token, token, 27s + token * 1s);
    spectators ? contest.open_hls_to_watch(1, 10, 30s) : contest.open_hls(1, 3, 30s);
    contest.poll(30s, 37s);
    EXPECT_LE(contest.length(), HttpContest::kInTime);
  }
}

TEST(HttpVoters, AreNotHeldByAnotherPlayerAfterARollingRestart) {
  HttpContest contest;
  contest.vote(1, 10, 35s);
  contest.poll(2s, 37s);
  contest.restart_stages_in_turn(5s);
  EXPECT_EQ(contest.final()->outcome, Outcome::exact);
}

TEST(HttpVoters, DelayNothingIfTheyAreHeardOrFewOrAMinority) {
  HttpContest heard;
  play_until_cut_off(heard, 5, 38s);
  EXPECT_LE(heard.length(), HttpContest::kInTime);
  HttpContest few;
  play_until_cut_off(few, 3, 1h);
  EXPECT_LE(few.length(), HttpContest::kInTime);
  HttpContest minority(6);
  play_until_cut_off(minority, 5, 1h);
  EXPECT_LE(minority.length(), HttpContest::kInTime);
}

// A player has no goodbye, so they look just like an audience that is cut off.
TEST(HttpVoters, WhoVoteAndAllLeaveAreStatedAsUnheard) {
  HttpContest contest;
  play_until_cut_off(contest, 6, 1h);
  expect_unheard(contest.final(), Outcome::forced, 6);
}

TEST(HttpVoters, WhoLeaveAtZeroLongAfterTheHostsAreStatedAsUnheard) {
  HttpContest contest;
  play_until_cut_off(contest, 5, 55s, 3s);
  contest.cut_hosts_off(10s, 1h);
  EXPECT_GT(contest.length(), 55s);
  expect_unheard(contest.final(), Outcome::exact, 5);
}

// Their back end has opened HLS for them, so nothing ties the playlist's requests to their tokens.
TEST(HttpVoters, WhoShareOneAddressAreStatedAsUnheard) {
  HttpContest contest;
  contest.vote(1, 5, 37s);
  contest.poll(2s, 38s);
  contest.poll(55s, 70s);
  expect_unheard(contest.final(), Outcome::exact, 5);
}

TEST(HttpVoters, WhoAreCutOffAreAwaitedThoughTheyHaveNotVotedLately) {
  HttpContest contest;
  play_until_cut_off(contest, 5, 55s, 3s);
  EXPECT_KNOWN_BUG(EXPECT_GT(contest.length(), 55s), "length");
}

TEST(Voters, WhoDoNotWatchAtAnEdgeHaveTheTimeToMoveWhenItPauses) {
  for (const bool over_http : {true, false}) {
    Contest contest(1, 0s, kSmallCluster, 20s, 0);
    Cluster& cluster = contest.cluster;
    const NodeId edge = node_id("edge2");
    contest.run_to(18s);
    const Grant grant{.battle = contest.battle, .token = 1};
    for (const uint64_t id : {1, 2}) {
      if (over_http) {
        cluster.sim().after(0s, edge, [&] {
          cluster.edge(edge)->edge.vote(
              contest.battle, {{id, 1}, 0}, [](VoteAnswer) {}, &grant);
        });
      } else if (id == 1) {
        cluster.add_viewer(2).resend({.battle = contest.battle, .vote = {{id, 1}, 0}});
      }
      cluster.run_for(1s);
    }
    contest.run_to(22s);
    cluster.pause(edge);
    EXPECT_GE(length_of(*await_final(cluster, contest.battle)), 22s + deadline::kQuietAfterLoss) << over_http;
  }
}

TEST(Voters, WhoWereSentOnAreNotMissedIfTheyOnlyVoteOrHaveLeftSince) {
  for (const bool watching : {false, true}) {
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, 120s));
    std::vector<SimViewer*> viewers;
    for (uint64_t id = 0; id < 8; ++id) {
      SimViewer& viewer = *viewers.emplace_back(&cluster.add_viewer(2));
      watching ? viewer.join(battle, {}) : viewer.resend({.battle = battle, .vote = {{id, 1}, 0}});
    }
    cluster.run_for(6s);
    change_edges(cluster, [](std::vector<Member>& members) {
      for (Member& member : members) member.draining = member.name == "edge2";
    });
    cluster.run_for(3s);
    for (SimViewer* viewer : viewers) hang_up(*viewer);
    EXPECT_LE(length_of(*await_final(cluster, battle)), 116s + kOnTime) << watching;
  }
}

// The call at the deadline is then slower than the one that had them pinged.
TEST(Voters, AreNotMissedWhenALagBeginsJustBeforeTheClose) {
  spdlog::set_level(spdlog::level::critical);
  for (Duration phase = 0ms; phase < deadline::kCallEvery; phase += 50ms) {
    Cluster cluster;
    cluster.run_for(phase);
    const BattleId battle = cluster.create(thin_battle(2, kVoting));
    cluster.sim().after(kClose - 50ms, [&cluster] { cluster.lag(150ms); });
    for (client::EdgeNumber edge = 0; edge < 3; ++edge) join(cluster, battle, 25, edge);
    EXPECT_LE(length_of(*await_final(cluster, battle)) / 1ms, (kClose + 1s) / 1ms) << phase / 1ms;
  }
}

TEST(Voters, FarAwayDelayNothing) {
  Cluster cluster;
  BattleSpec spec = thin_battle(2, kVoting);
  spec.media.segment_ms = 250;
  const BattleId battle = cluster.create(spec);
  for (client::EdgeNumber viewer = 0; viewer < 18; ++viewer) {
    SimViewer& far = cluster.add_viewer(viewer % 3);
    far.line().latency = 250ms;
    far.join(battle, {});
  }
  EXPECT_LE(length_of(*await_final(cluster, battle)), kOnTime);
}

// A viewer taps while the role is down, and leaves long before it is back.
void expect_votes_kept_through(Role role, Duration outage, bool watched) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, outage + 20s));
  SimViewer& viewer = cluster.add_viewer(0);
  if (watched) viewer.join(battle, {});
  if (!watched) cluster.crash(node_id("edge0"));
  cluster.run_for(1s);
  for (const NodeId id : cluster.with_role(role)) cluster.crash(id);
  if (!watched) cluster.restart(node_id("edge0"));
  if (!watched) viewer.use_edges({cluster.member(node_id("edge0")).url});
  for (uint64_t vote = 0; vote < 20; ++vote, cluster.run_for(500ms))
    viewer.resend({.battle = battle, .vote = {{vote, 1}, 0}});
  cluster.run_for(3s);
  hang_up(viewer);
  cluster.run_for(outage - 13s);
  for (const NodeId id : cluster.with_role(role)) cluster.restart(id);
  const BattlePtr final = await_final(cluster, battle);
  EXPECT_EQ(final->points.at(0).total(), 20);
}

TEST(ReadVotes, OutlastALongOutageOfTheTallyAndTheirViewer) {
  expect_votes_kept_through(Role::tally, 200s, true);
}

TEST(ReadVotes, OutlastAStageThatNeverToldTheirEdgeOfTheBattle) {
  expect_votes_kept_through(Role::stage, 20s, false);
}

TEST(ReadVotes, OverHttpOutlastAnOutageThoughToldToRetry) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 20s));
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.crash(id);
  std::optional<Verdict> told;
  // The second finds its line stalled.
  for (const uint64_t id : {1, 2}) {
    cluster.sim().after(0s, node_id("edge0"), [&, id] {
      const Grant grant{.battle = battle};
      cluster.edge(node_id("edge0"))
          ->edge.vote(
              battle, {{id, 1}, 0}, [&](VoteAnswer answer) { told = answer.verdict; }, &grant);
    });
    cluster.run_for(8s);
  }
  EXPECT_EQ(told, Verdict::retry);
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.restart(id);
  EXPECT_EQ(await_final(cluster, battle)->points.at(0).total(), 2);
}

TEST(ReadVotes, OutlastALackOfRoomWhichHoldsUpNoOtherBattle) {
  Cluster cluster({.edges = 1,
                   .mixers = 2,
                   .stage_cells = 1,
                   .tally_cells = 2,
                   .logs = 1,
                   .settings = {.tally_vote_ids = 2000}});
  const BattleId hot = cluster.create(thin_battle(2, 40s));
  const CellNumber own = (*cluster.command(hot, command::Read{}))->ballot.lanes.front().cell;
  std::vector<NodeId> others = cluster.with_role(Role::tally);
  std::erase_if(others, [&](NodeId id) { return cluster.member(id).cell == own; });
  for (const NodeId id : others) cluster.crash(id);
  cluster.run_for(2s);
  const BattleId calm = cluster.create(thin_battle(2, 10s));
  SimViewer& viewer = cluster.join(hot);
  SimViewer& neighbour = cluster.join(calm);
  for (int vote = 0; vote < 2500; ++vote, cluster.run_for(1ms)) cluster.gift(hot, 1, 1);
  for (int tap = 0; tap < 60; ++tap, cluster.run_for(250ms)) {
    viewer.vote(0);
    neighbour.resend({.battle = calm, .vote = {{1, 1}, 0}});
  }
  cluster.run_for(1s);
  ASSERT_TRUE(viewer.answers.empty());
  hang_up(viewer);
  EXPECT_LE(length_of(*await_final(cluster, calm)), 6s + kOnTime);
  for (const NodeId id : others) cluster.restart(id);
  EXPECT_EQ(await_final(cluster, hot)->points.at(0).total(), 60);
}

TEST(Witnesses, CountAcrossAHandOver) {
  Contest contest(1, 0s, kSixEdges);
  contest.run_to(kVoting + 3s);
  contest.cluster.crash(node_id("edge0"));
  contest.run_to(kVoting + 7s);
  contest.cluster.drain(contest.cluster.stage_leader(contest.battle));
  EXPECT_LE(contest.judge(), kVoting + 3s + 1500ms + deadline::kQuietAfterLoss);
}

TEST(Witnesses, AreThoseOfThePresentFleet) {
  Contest contest(1, 0s, {.edges = 16, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, 30s);
  Cluster& cluster = contest.cluster;
  // A stage that hears no edge looks for the home's.
  for (const NodeId id : cluster.with_role(Role::edge)) cluster.pause(id);
  cluster.run_for(2s);
  for (const NodeId id : cluster.with_role(Role::edge)) cluster.pause(id, false);
  const Homes& homes = cluster.sim().fleet().homes();
  const uint64_t nonce = contest.battle.nonce;
  const auto old = homes.apart(homes.home_of(nonce), Role::edge, nonce, 1 + Homes::kNeighbours);
  change_edges(cluster, [&](std::vector<Member>& members) {
    for (Member& member : members) member.draining = std::ranges::count(old, member.id()) > 0;
  });
  contest.run_to(30s);
  EXPECT_LE(contest.judge(), 35s + 1s + allowed_for(2s));
}

TEST(Witnesses, AreTheServingEdgesOnceMostVotersOfTheNamedOnesHaveMoved) {
  for (const uint64_t missing : {0, 1, 2}) {
    Contest contest(1, 0s, {.edges = 8, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, 30s,
                    0);
    Cluster& cluster = contest.cluster;
    const Homes& homes = cluster.sim().fleet().homes();
    const uint64_t nonce = contest.battle.nonce;
    auto named = homes.apart(homes.home_of(nonce), Role::edge, nonce, 1 + Homes::kNeighbours);
    named.resize(Homes::kNamedEdges);
    const auto viewers =
        join(cluster, contest.battle, 6, std::stoi(cluster.sim().fleet().find(named[0])->name.substr(4)));
    contest.run_to(10s);
    for (SimViewer* viewer : std::span(viewers).first(missing)) viewer->line().offline = true;
    for (const NodeId edge : named) cluster.crash(edge);
    expect_unheard(await_final(cluster, contest.battle), missing > 1 ? Outcome::forced : Outcome::exact,
                   missing);
  }
}

TEST(Witnesses, NoneDrains) {
  Contest contest(1, 0s, {.edges = 2, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, 20s, 1);
  Cluster& cluster = contest.cluster;
  cluster.crash(node_id("edge1"));
  contest.run_to(8s);
  change_edges(cluster, [](std::vector<Member>& members) {
    for (Member& member : members) member.draining = member.name == "edge0";
  });
  contest.run_to(30s);
  EXPECT_TRUE((*cluster.command(contest.battle, command::Read{}))->on_air.clock_stopped);
  cluster.restart(node_id("edge1"));
  EXPECT_LE(contest.judge(), 25s + 1s + allowed_for(22s));
}

// All voters are at one edge, and find no other door when it goes.
TEST(LostEdge, ItsVotersAreMissedAlsoAfterItsRestartOrWithTheStagesLeader) {
  for (const Duration when : {12s, 19s, 22s}) {
    for (const std::string_view then : {"nothing", "a restart", "the leader goes too"}) {
      SCOPED_TRACE(fmt::format("at {} s, and then {}", when / 1s, then));
      Contest contest(1, 4s, {.edges = 1, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, 20s,
                      6);
      Cluster& cluster = contest.cluster;
      cut_off(contest, contest.viewers, when, 40s);
      contest.run_to(when);
      cluster.crash(node_id("edge0"), Crash::power);
      if (then == "the leader goes too") cluster.crash(cluster.stage_leader(contest.battle), Crash::power);
      cluster.run_for(then == "a restart" ? 100ms : 3s);
      cluster.restart(node_id("edge0"));
      contest.run_to(40s);
      EXPECT_LE(contest.judge(), 45s);
    }
  }
}

TEST(LostEdge, ItsVotersAreMissedByALeaderThatHasRestartedSince) {
  Contest contest(1, 0s, {.edges = 1, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, 30s, 6);
  Cluster& cluster = contest.cluster;
  cut_off(contest, contest.viewers, 15s, 50s);
  contest.run_to(15s);
  const NodeId leader = cluster.stage_leader(contest.battle);
  for (const NodeId id : {node_id("edge0"), leader}) cluster.crash(id, Crash::power);
  cluster.run_for(3s);
  for (const NodeId id : {node_id("edge0"), leader}) cluster.restart(id);
  contest.run_to(29s);
  ASSERT_EQ(cluster.stage_leader(contest.battle), leader);
  contest.run_to(50s);
  EXPECT_GT(contest.judge(), 50s);
}

TEST(LostEdge, ItsVotersAreMissedAfterARollingRestartInWhichNoEdgeTellsOfTheBattle) {
  Contest contest(1, 0s, {.edges = 1, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, 40s, 6);
  Cluster& cluster = contest.cluster;
  cut_off(contest, contest.viewers, 10s, 60s);
  contest.run_to(10s);
  std::vector<NodeId> nodes = cluster.with_role(Role::edge);
  std::ranges::copy(cluster.with_role(Role::stage), std::back_inserter(nodes));
  for (const NodeId id : nodes) {
    cluster.crash(id);
    cluster.restart(id);
    cluster.run_for(4s);
  }
  contest.run_to(60s);
  EXPECT_GT(contest.judge(), 60s);
}

// Six vote once under a room's token without watching, and their edge dies. So many `others` watch elsewhere.
BattlePtr final_with_room_voters(size_t others, bool show_passes = false) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 20s));
  join(cluster, battle, others, 1);
  for (uint64_t id = 0; id < 6; ++id) {
    SimViewer& voter = cluster.add_viewer(2);
    voter.line().shows_pass = show_passes;
    voter.resend({.battle = battle, .vote = {{id, 1}, 0}});
  }
  cluster.run_for(8s);
  cluster.crash(node_id("edge2"));
  return await_final(cluster, battle);
}

TEST(LostEdge, AMinorityThatNoOtherEdgeWouldReportIsNotAwaited) {
  expect_unheard(final_with_room_voters(10), Outcome::exact, 6);
}

TEST(LostEdge, AMajorityThatHasMovedWithNothingToSendIsHeardByItsPasses) {
  expect_unheard(final_with_room_voters(2, true), Outcome::exact, 0);
}

// Without passes their new sockets name no battle, so they look just like an audience that is cut off.
TEST(LostEdge, AMajorityThatHasMovedWithNothingToSendIsStatedAsUnheard) {
  expect_unheard(final_with_room_voters(2), Outcome::forced, 6);
}

TEST(LostEdge, ItsVotersAreAwaitedThoughOthersResumeOrJoin) {
  Contest contest(1, 0s, kSmallCluster, 20s, 15);
  cut_off(contest, Viewers(contest.viewers).last(5), 17s, 35s);
  contest.run_to(17s);
  contest.cluster.crash(node_id("edge2"), Crash::power);
  for (SimViewer* viewer : Viewers(contest.viewers).first(10)) viewer->line().lose_address();
  join(contest.cluster, contest.battle, 6, 0);
  contest.run_to(35s);
  EXPECT_GT(contest.judge(), 35s);
}

TEST(LostEdge, ItsVotersAreAwaitedThoughTheyAreAMinority) {
  Contest contest(1, 0s, kSmallCluster, 20s, 15);
  cut_off(contest, Viewers(contest.viewers).last(5), 17s, 35s);
  contest.run_to(17s);
  contest.cluster.crash(node_id("edge2"), Crash::power);
  contest.run_to(35s);
  EXPECT_LE(contest.judge(), 40s);
}

TEST(LostEdge, ItsVotersAreAwaitedThoughMoreHaveMovedFromAnother) {
  Contest contest(1, 0s, kSmallCluster, 30s, 15);
  std::vector<SimViewer*> movers = join(contest.cluster, contest.battle, 6, 0);
  std::ranges::copy(Viewers(contest.viewers).first(5), std::back_inserter(movers));
  for (SimViewer* viewer : movers)
    viewer->use_edges(
        {contest.cluster.member(node_id("edge0")).url, contest.cluster.member(node_id("edge1")).url});
  cut_off(contest, Viewers(contest.viewers).last(5), 27s, 45s);
  contest.run_to(18s);
  contest.cluster.crash(node_id("edge0"));
  contest.run_to(27s);
  contest.cluster.crash(node_id("edge2"), Crash::power);
  contest.run_to(45s);
  EXPECT_GT(contest.judge(), 45s);
}

// Five of an edge's voters find no other door when it dies, and so many do.
Duration close_with_movers(size_t movers, size_t short_voters = 0) {
  Contest contest(1, 0s, kSmallCluster, 20s, 15);
  join(contest.cluster, contest.battle, movers, 2);
  cut_off(contest, Viewers(contest.viewers).last(5), 17s, 35s);
  contest.run_to(17s);
  contest.cluster.crash(node_id("edge2"), Crash::power);
  contest.run_to(35s);
  return contest.judge(short_voters);
}

TEST(LostEdge, ItsVotersAreAwaitedThoughMoreOfThemHaveMoved) { EXPECT_GT(close_with_movers(12), 35s); }

// They look just like the few who leave whenever their picture stops.
TEST(LostEdge, ItsVotersAreStatedAsUnheardIfTheyAreUnderAQuarter) { close_with_movers(35, 5); }

TEST(LostEdge, ItsVotersAreAwaitedHoweverManyWatchElsewhere) {
  for (const bool leader_too : {false, true}) {
    Contest contest(1, 0s, kSmallCluster, 20s, 15);
    Cluster& cluster = contest.cluster;
    join(cluster, contest.battle, 500, 0);
    cut_off(contest, Viewers(contest.viewers).last(5), 17s, 35s);
    contest.run_to(17s);
    if (leader_too) cluster.crash(cluster.stage_leader(contest.battle), Crash::power);
    cluster.crash(node_id("edge2"), Crash::power);
    contest.run_to(35s);
    EXPECT_GT(contest.judge(), 35s) << leader_too;
  }
}

TEST(LostEdge, ItsVotersWhoHaveMovedIntoACrowdDelayNothing) {
  for (const std::string_view then : {"stay", "leave", "go offline"}) {
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, 20s));
    for (const client::EdgeNumber edge : {0, 1}) join(cluster, battle, 250, edge);
    const auto movers = join(cluster, battle, 20, 2);
    cluster.run_for(3s);
    cluster.crash(node_id("edge2"), Crash::power);
    cluster.run_for(6s);
    for (SimViewer* viewer : movers) {
      if (then == "leave") hang_up(*viewer);
      if (then == "go offline") viewer->go_offline(true);
    }
    EXPECT_LE(length_of(*await_final(cluster, battle)), 16s + kOnTime) << then;
  }
}

TEST(LostEdge, ItsVotersWhoHaveMovedIntoACrowdAndLeftAreNotMissedWhenThatEdgeRestarts) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 40s));
  join(cluster, battle, 500, 1);
  const auto movers = join(cluster, battle, 20, 2);
  for (SimViewer* viewer : movers) viewer->use_edges({cluster.member(node_id("edge1")).url});
  cluster.run_for(3s);
  cluster.crash(node_id("edge2"));
  cluster.run_for(7s);
  for (SimViewer* viewer : Viewers(movers).first(10)) hang_up(*viewer);
  cluster.run_for(6s);
  cluster.crash(node_id("edge1"));
  cluster.restart(node_id("edge1"));
  EXPECT_LE(length_of(*await_final(cluster, battle)), 36s + kOnTime);
}

TEST(LostEdge, ItsVotersWhoHaveMovedAreNotMissedWhenTheCrowdLeaves) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 30s));
  std::vector<SimViewer*> viewers = join(cluster, battle, 400, 1);
  std::ranges::copy(join(cluster, battle, 40, 2), std::back_inserter(viewers));
  for (SimViewer* viewer : viewers) viewer->use_edges({cluster.member(node_id("edge0")).url});
  cluster.run_for(2s);
  cluster.crash(node_id("edge1"));
  cluster.restart(node_id("edge1"));
  cluster.run_for(8s);
  cluster.crash(node_id("edge2"));
  cluster.run_for(10s);
  for (SimViewer* viewer : Viewers(viewers).subspan(20)) hang_up(*viewer);
  EXPECT_LE(length_of(*await_final(cluster, battle)), 26s + kOnTime);
}

TEST(LostEdge, ItsMoversHideNobodyAfterTheStageHasHeardNoEdge) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 40s));
  const auto viewers = join(cluster, battle, 40, 2);
  cluster.run_for(4s);
  cluster.crash(node_id("edge2"), Crash::power);
  for (SimViewer* viewer : Viewers(viewers).first(15)) viewer->line().offline = true;
  cluster.run_for(10s);
  for (const bool paused : {true, false}) {
    for (const NodeId id : cluster.with_role(Role::stage)) cluster.pause(id, paused);
    cluster.run_for(5s);
  }
  EXPECT_EQ(await_final(cluster, battle)->outcome, Outcome::forced);
}

TEST(LostEdge, ItsVotersAreAwaitedThoughItWasBackForAMoment) {
  for (const bool restarts : {true, false}) {
    Contest contest(1, 0s, kSmallCluster, 20s, 15);
    Cluster& cluster = contest.cluster;
    const NodeId edge = node_id("edge2");
    cut_off(contest, Viewers(contest.viewers).last(5), 17s, 45s);
    contest.run_to(17s);
    cluster.crash(edge);
    contest.run_to(26s);
    cluster.restart(edge);
    contest.run_to(28s);
    restarts ? cluster.crash(edge) : cluster.pause(edge);
    contest.run_to(43s);
    restarts ? cluster.restart(edge) : cluster.pause(edge, false);
    contest.run_to(45s);
    EXPECT_GT(contest.judge(), 45s) << restarts;
  }
}

// When an edge dies, so many of its voters move. Three or four others may never return.
void lose_an_edge(Contest& contest, size_t moving, bool all_return) {
  const auto gone = join(contest.cluster, contest.battle, moving > 0 ? 4 : 3, 2);
  join(contest.cluster, contest.battle, moving, 2);
  contest.run_to(17s);
  contest.cluster.crash(node_id("edge2"), Crash::power);
  for (SimViewer* viewer : gone) {
    if (!all_return) hang_up(*viewer);
  }
}

TEST(LostEdge, AFewOfItsVotersWhoNeverReturnDelayNothing) {
  const auto length = [](size_t moving, bool all_return) {
    Contest contest(1, 0s, kSmallCluster, 20s, 2);
    lose_an_edge(contest, moving, all_return);
    const Duration length = contest.judge();
    EXPECT_LE(length, 20s + deadline::kWatcherLost + deadline::kQuietAfterLoss + deadline::kCallEvery);
    return length;
  };
  // The loss itself delays the close if only the calls find it. Two runs then differ by their messages'
  // delays.
  for (const size_t moving : {0, 13})
    EXPECT_LE(length(moving, false), std::max<Duration>(16s + kOnTime, length(moving, true) + 100ms));
}

// They look just like four of nine who find no other door.
TEST(LostEdge, FourOfNineWhoNeverReturnAreStatedAsUnheard) {
  Contest contest(1, 0s, kSmallCluster, 20s, 2);
  lose_an_edge(contest, 5, false);
  expect_unheard(await_final(contest.cluster, contest.battle), Outcome::forced, 4);
}

// Four of fourteen close their pages as their edge dies.
BattlePtr final_after_leavers(std::optional<Duration> edge_back_at) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 20s));
  join(cluster, battle, 10, 1);
  const auto leavers = join(cluster, battle, 4, 2);
  cluster.run_for(8s);
  cluster.crash(node_id("edge2"), Crash::power);
  for (SimViewer* viewer : leavers) hang_up(*viewer);
  if (edge_back_at) cluster.sim().after(*edge_back_at - 10s, [&] { cluster.restart(node_id("edge2")); });
  return await_final(cluster, battle);
}

TEST(LostEdge, AMinorityThatLeftWithItIsNotAwaitedOnceItIsBack) {
  EXPECT_LE(length_of(*final_after_leavers(12s)), 16s + kOnTime);
  const BattlePtr late = final_after_leavers(30s);
  EXPECT_EQ(late->outcome, Outcome::exact);
  EXPECT_GE(length_of(*late), 30s + deadline::kQuietAfterLoss);
}

TEST(LostEdge, AMinorityThatLeftWithItIsStatedAsUnheardIfItStaysAway) {
  expect_unheard(final_after_leavers({}), Outcome::forced, 4);
}

TEST(LostEdge, VotersWhoMovedAndThenLeftAreNotMissed) {
  for (const Duration stay : {8s, 30s}) {
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, 200s));
    const auto viewers = join(cluster, battle, 6, 2);
    cluster.run_for(5s);
    cluster.crash(node_id("edge2"), Crash::power);
    cluster.run_for(stay);
    for (SimViewer* viewer : viewers) hang_up(*viewer);
    EXPECT_LE(length_of(*await_final(cluster, battle)), 196s + kOnTime);
  }
}

TEST(Voters, WhoLeftWhileTheStageHeardNoEdgeAreNotMissed) {
  Contest contest(1, 0s, kSmallCluster, 100s, 0);
  Cluster& cluster = contest.cluster;
  const auto viewers = join(cluster, contest.battle, 6, 2);
  cluster.run_for(5s);
  const auto stages = cluster.with_role(Role::stage);
  for (const NodeId id : stages) cluster.pause(id);
  for (SimViewer* viewer : viewers) hang_up(*viewer);
  cluster.run_for(30s);
  for (const NodeId id : stages) cluster.pause(id, false);
  const BattlePtr final = await_final(cluster, contest.battle);
  EXPECT_EQ(final->outcome, Outcome::exact);
  EXPECT_LE(length_of(*final), 137s);
}

// Its viewers' screens may be 4 s behind, so the close gives them time to move.
TEST(Witnesses, LetTheFinalComeWithinThreeSecondsOfAnEdgesLossInTheGrace) {
  Contest contest(1, 0s, kSixEdges);
  contest.run_to(kClose - 1s);
  contest.cluster.crash(node_id("edge0"), Crash::power);
  const Duration closed = contest.judge();
  EXPECT_KNOWN_BUG(EXPECT_LE(closed, kClose + 3s), "closed");
}

TEST(Witnesses, AreNotNeededOnceThePlatformAndAllVotersHaveSpoken) {
  for (const Duration before_close : {2000ms, 1100ms, 1000ms, 600ms, 200ms}) {
    for (const bool with_leader : {false, true}) {
      SCOPED_TRACE(testing::Message() << before_close / 1ms << " ms before, leader " << with_leader);
      Contest contest(1, 0s, kSixEdges);
      Cluster& cluster = contest.cluster;
      contest.run_to(kVoting + 1s);
      ASSERT_TRUE(cluster.command(contest.battle, command::SignOff{}));
      contest.run_to(kClose - before_close);
      if (with_leader) cluster.crash(cluster.stage_leader(contest.battle), Crash::power);
      cluster.crash(node_id("edge0"), Crash::power);
      EXPECT_LE(contest.judge() / 1ms, (kClose + 1500ms) / 1ms);
    }
  }
}

TEST(Witnesses, AreNeededThoughThePlatformHasSpokenIfOneVoterHasNot) {
  Contest contest(1, 0s, kSixEdges, kVoting, 0);
  Cluster& cluster = contest.cluster;
  const auto viewers = join(cluster, contest.battle, 8, 0);
  contest.run_to(kVoting - 500ms);
  viewers[0]->line().offline = true;
  viewers[0]->vote(0);
  contest.run_to(kVoting + 1s);
  ASSERT_TRUE(cluster.command(contest.battle, command::SignOff{}));
  contest.run_to(kClose - 1s);
  cluster.crash(node_id("edge0"), Crash::power);
  contest.run_to(kClose + 2s);
  viewers[0]->go_offline(false);
  EXPECT_EQ(await_final(cluster, contest.battle)->points.at(0).total(), 1);
}

// Its only viewer has left, and its marks have said so.
TEST(Witnesses, AnEdgeWithNoStakeThatFailsWithTheLeaderDelaysNoClose) {
  const auto close_after = [](bool leader_too) {
    Contest contest(1, 0s, kSixEdges, 10s, 1);
    Cluster& cluster = contest.cluster;
    cluster.join(contest.battle, {}, 5).close();
    contest.run_to(12s);
    const NodeId leader = cluster.stage_leader(contest.battle);
    cluster.crash(node_id("edge5"), Crash::power);
    if (leader_too) cluster.crash(leader);
    return contest.judge();
  };
  EXPECT_LE(close_after(false), 16s);
  EXPECT_LE(close_after(true), 16s);
}

// Each commit takes just over a period, so every other cut is missed.
Duration close_after_lag(Duration from) {
  Contest contest(1, 0s, kSixEdges, 10s);
  contest.run_to(from);
  contest.cluster.lag(260ms);
  contest.run_to(from + 3s);
  contest.cluster.lag(0s);
  return contest.judge();
}

TEST(MissedCuts, InTheGraceDelayNoClose) { EXPECT_LE(close_after_lag(10500ms), 15s + 300ms); }

TEST(MissedCuts, BeforeZeroDelayNoClose) {
  const Duration closed = close_after_lag(4s);
  EXPECT_KNOWN_BUG(EXPECT_LE(closed, 16s), "closed");
}

// An answer that takes just under a second is no spell, and the close hears of it a round trip later.
TEST(SlowVotes, ThatMakeNoSpellDelayNoCloseByOverASecond) {
  std::string late;
  for (Duration lag = 90ms; lag <= 200ms; lag += 10ms) {
    Contest contest(1, 0s, kSixEdges);
    contest.run_to(kClose - 200ms);
    contest.cluster.lag(lag);
    contest.cluster.sim().after(1200ms, [&contest] { contest.cluster.lag(0s); });
    contest.judge();
    late += check::judge(contest.cluster.recorder().record()).close_delay.example;
  }
  EXPECT_KNOWN_BUG(EXPECT_EQ(late, ""), "where its spells allow");
}

void block_edge2(Cluster& cluster, bool blocked) {
  for (const auto& [id, member] : cluster.sim().fleet().members())
    cluster.sim().block(node_id("edge2"), id, blocked);
}

// A viewer votes at an edge that no node reaches, and leaves. So many `others` watch elsewhere.
BattlePtr final_with_an_edge_cut_off(size_t others, const std::function<void(Cluster&)>& later) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 10s));
  SimViewer& viewer = cluster.join(battle, {}, 2);
  join(cluster, battle, others, 0);
  cluster.run_for(3s);
  block_edge2(cluster, true);
  viewer.vote(0);
  cluster.run_for(100ms);
  hang_up(viewer);
  cluster.run_for(8s);
  later(cluster);
  return await_final(cluster, battle);
}

TEST(ReadVotes, AtAnEdgeThatNoNodeReachesAreAwaitedWhileNoVoterIsHeard) {
  EXPECT_EQ(final_with_an_edge_cut_off(0, [](Cluster&) {})->outcome, Outcome::forced);
  const BattlePtr mended = final_with_an_edge_cut_off(0, [](Cluster& cluster) {
    cluster.run_for(20s);
    block_edge2(cluster, false);
  });
  EXPECT_EQ(mended->outcome, Outcome::exact);
  EXPECT_EQ(mended->points.at(0).total(), 1);
  const BattlePtr restarted = final_with_an_edge_cut_off(0, [](Cluster& cluster) {
    cluster.crash(node_id("edge2"));
    block_edge2(cluster, false);
    cluster.restart(node_id("edge2"));
  });
  EXPECT_LE(length_of(*restarted), 16s);
}

TEST(ReadVotes, OutlastAnEdgeThatIsCutOffJustAfterTheirViewersJoin) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 5s));
  SimViewer& viewer = cluster.join(battle);
  for (const auto& [id, member] : cluster.sim().fleet().members())
    cluster.sim().block(node_id("edge0"), id, true);
  viewer.vote(0);
  cluster.run_for(100ms);
  hang_up(viewer);
  const BattlePtr final = await_final(cluster, battle);
  EXPECT_TRUE(final->points.at(0).total() == 1 || final->outcome != Outcome::exact);
}

// It looks just like a dead one, of which one viewer never returned.
TEST(ReadVotes, AtAnEdgeThatNoNodeReachesHaveTheirVoterStatedAsUnheard) {
  expect_unheard(final_with_an_edge_cut_off(3, [](Cluster&) {}), Outcome::exact, 1);
}

TEST(ReadVotes, AtAnEdgeThatIsCutOffAcrossTheCloseCountThoughOthersAreHeard) {
  const BattlePtr final = final_with_an_edge_cut_off(3, [](Cluster& cluster) {
    cluster.run_for(20s);
    block_edge2(cluster, false);
  });
  EXPECT_KNOWN_BUG(EXPECT_EQ(final->points.at(0).total(), 1), "points");
}

// A few voters who are cut off look just like a few who have stopped reading.
TEST(Voters, AMinorityThatIsCutOffIsStatedAsUnheard) {
  Contest contest(1, 0s, kSixEdges, 10s, 12);
  cut_off(contest, Viewers(contest.viewers).last(3), 9s, 19s);
  contest.judge(3);
}

TEST(Voters, OneWhoComesBackLongAfterTheRestIsStatedAsUnheard) {
  Contest contest(1, 0s, kSixEdges, 10s, 12);
  cut_off(contest, Viewers(contest.viewers).first(11), 9s, 17s);
  cut_off(contest, Viewers(contest.viewers).last(1), 9s, 25s);
  contest.judge(1);
}

// And most voters who choose to fall silent look just like most who are cut off.
TEST(Voters, AMajorityThatFallsSilentOnPurposeIsStatedAsUnheard) {
  Contest contest(1, 0s, kSmallCluster, 10s, 3);
  for (SimViewer* viewer : join(contest.cluster, contest.battle, 6, 0)) viewer->stall(true);
  const BattlePtr final = await_final(contest.cluster, contest.battle);
  EXPECT_EQ(final->voter_count.value().unheard, 6);
  EXPECT_THAT(final->outcome, testing::AnyOf(Outcome::exact, Outcome::forced));
  EXPECT_KNOWN_BUG(EXPECT_EQ(final->outcome, Outcome::exact), "Outcome::exact");
}

TEST(Roster, HasNobodyUnheardWhoStaysLeavesOrMoves) {
  Contest contest(1, 3500ms, kSmallCluster, 20s, 6);
  Cluster& cluster = contest.cluster;
  const auto others = join(cluster, contest.battle, 12, 2);
  others[0]->vote(1);
  others[0]->close();
  others[1]->join(cluster.create(), {});
  others[2]->line().lose_address();
  contest.run_to(12s);
  cluster.crash(node_id("edge2"), Crash::power);
  contest.run_to(16s);
  others[3]->close();
  EXPECT_LE(contest.judge(), 16s + kOnTime);
  EXPECT_EQ(await_final(cluster, contest.battle)->voter_count, (VoterCount{18, 0, 0}));
}

TEST(Roster, ClearsNobodyWhoOnlyClosesItsSocket) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 5s));
  for (SimViewer* viewer : join(cluster, battle, 5, 0)) hang_up(*viewer);
  expect_unheard(await_final(cluster, battle), Outcome::exact, 5);
}

TEST(Roster, TellsEarlyPocketsFromThoseOfTheLastMinute) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 100s));
  const auto viewers = join(cluster, battle, 10, 0);
  for (SimViewer* viewer : Viewers(viewers).first(2)) viewer->line().offline = true;
  cluster.run_for(80s);
  viewers.back()->line().offline = true;
  EXPECT_EQ(await_final(cluster, battle)->voter_count, (VoterCount{10, 3, 1}));
}

TEST(Roster, IsStatedOnlyAfterATimedClose) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 20s));
  join(cluster, battle, 2, 0);
  cluster.command(battle, command::Close{});
  EXPECT_EQ(await_final(cluster, battle)->voter_count, std::nullopt);
}

// Its edge has the picture at hand but no way out, and dies as soon as the viewer has it or an answer.
TEST(Roster, HasAViewerBeforeItsJoinOrItsFirstVoteIsAnswered) {
  for (const bool watches : {true, false}) {
    Cluster cluster;
    const BattleId battle = cluster.create(thin_battle(2, 10s));
    join(cluster, battle, 5, 2);
    SimViewer& viewer = cluster.add_viewer(2);
    viewer.after_segment = [&] {
      viewer.line().offline = true;
      if (cluster.sim().running(node_id("edge2"))) cluster.crash(node_id("edge2"), Crash::power);
    };
    viewer.after_answer = [&](const client::Cast&, VoteAnswer) { viewer.after_segment(); };
    block_edge2(cluster, watches);
    watches ? viewer.join(battle, {}) : viewer.resend({.battle = battle, .vote = {{1, 1}, 0}});
    EXPECT_EQ(await_final(cluster, battle)->voter_count, (VoterCount{6, 1, 1})) << watches;
  }
}

TEST(Roster, ClearsNobodyWhoseVotesAreStillRefused) {
  Shape shape = kSmallCluster;
  shape.settings.viewer_votes_per_s = 1;
  Cluster cluster(shape);
  const BattleId battle = cluster.create(thin_battle(2, 5s));
  SimViewer& eager = *join(cluster, battle, 3, 0).front();
  for (int tap = 0; tap < 100; ++tap) eager.vote(0);
  const BattlePtr final = await_final(cluster, battle);
  ASSERT_LT(final->points.at(0).total(), 100);
  expect_unheard(final, Outcome::exact, 1);
}

TEST(Roster, ClearsNoLeaverWhoseVoteDiesWithItsEdge) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 20s));
  SimViewer& leaver = *join(cluster, battle, 5, 2).front();
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.crash(id);
  leaver.vote(0);
  leaver.close();
  cluster.run_for(3s);
  cluster.crash(node_id("edge2"));
  // They may hold a copy.
  for (const Role role : {Role::relay, Role::stage}) restart_all(cluster, role);
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.restart(id);
  const BattlePtr final = await_final(cluster, battle);
  ASSERT_EQ(final->points.at(0).total(), 0);
  expect_unheard(final, Outcome::exact, 1);
}

// Their sockets have answered pings long ago, for the last battle.
TEST(Roster, AnAudienceThatHasJustComeFromAnotherBattleDelaysNothing) {
  Cluster cluster;
  const BattleId last = cluster.create();
  const auto viewers = join(cluster, last, 100, 0);
  cluster.run_for(10s);
  cluster.command(last, command::Close{});
  const BattleId next = cluster.create(thin_battle(2, 12s));
  cluster.run_for(13s);
  for (SimViewer* viewer : viewers) viewer->join(next, {});
  const BattlePtr final = await_final(cluster, next);
  EXPECT_LE(length_of(*final), 8s + kOnTime);
  EXPECT_EQ(final->voter_count, (VoterCount{100, 0, 0}));
}

TEST(SignOff, OfThePlatformIsAwaitedIfTheBattleSaysSo) {
  for (const std::optional<Duration> at : {std::optional<Duration>(6s), {20s}, {}}) {
    Cluster cluster;
    BattleSpec spec = thin_battle(2, kVoting);
    spec.await_sign_off = true;
    const BattleId battle = cluster.create(spec);
    if (at) {
      cluster.run_for(*at);
      const VoteId gift = cluster.gift(battle, 0, 7);
      cluster.await("the gift's answer", [&] { return cluster.gift_answers.contains(gift); });
      EXPECT_TRUE((*cluster.command(battle, command::SignOff{}))->signed_off);
    }
    const BattlePtr final = await_final(cluster, battle);
    EXPECT_EQ(final->outcome, at ? Outcome::exact : Outcome::forced);
    EXPECT_EQ(final->points.at(0).total(), at ? 7 : 0);
    EXPECT_GE(length_of(*final), kClose - 100ms);
    EXPECT_LE(length_of(*final), at ? std::max(*at, kClose) + 1s : kClose + 65s);
  }
}

}  // namespace
}  // namespace duelcast::test
