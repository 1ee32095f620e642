// Trouble that loses no vote is no loss to a close.
#include <fmt/format.h>

#include "contracts/placement/homes.h"
#include "sim/contest.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

constexpr Shape kFiveMachines{
    .edges = 10, .relays = 5, .mixers = 5, .stage_cells = 1, .tally_cells = 1, .cell_size = 5, .machines = 5};

// One machine stalls for 0.3 to 2 s at a time, from a second before zero until `end`. Gives the close's
// delay.
Duration delay_by_stalls(uint64_t seed, Duration end) {
  Contest contest(seed, 0s, kFiveMachines, kVoting, 20);
  Cluster& cluster = contest.cluster;
  const NodeId edge = node_id(fmt::format("edge{}", seed % 5));
  const std::vector<NodeId> nodes = cluster.beside(edge);
  // One of its two viewers stays.
  contest.viewers[2 * (seed % 5)]->use_edges({cluster.member(edge).url});
  const auto age = [&] { return cluster.now() - contest.created; };
  for (contest.run_to(kVoting - 1s); age() < end; cluster.run_for(cluster.sim().between(200ms, 700ms))) {
    for (const NodeId node : nodes) cluster.pause(node);
    cluster.run_for(std::min(cluster.sim().between(300ms, 2s), end - age()));
    for (const NodeId node : nodes) cluster.pause(node, false);
  }
  return contest.judge() - kClose;
}

TEST(Stalls, InTheGraceDelayNoClose) {
  for (uint64_t seed = 1; seed <= 10; ++seed) EXPECT_LE(delay_by_stalls(seed, kClose), 1s) << seed;
}

TEST(Stalls, ThatGoOnDelayACloseByTwoOfThemAtMost) {
  for (uint64_t seed = 1; seed <= 10; ++seed) EXPECT_LE(delay_by_stalls(seed, kClose + 20s), 5s) << seed;
}

// From about zero on, the first machine stalls for up to 0.25 s at a time, which takes two thirds of its
// time. Its edge needs that share of a core. Every voter stays connected.
VoterCount count_under_stalls(uint64_t seed, size_t edges, size_t voters, double need, Duration latency) {
  constexpr Duration kZero = 10s;
  Contest contest(
      seed, 0s, {.edges = edges, .relays = 3, .mixers = 3, .stage_cells = 1, .tally_cells = 1, .machines = 3},
      kZero, 0);
  Cluster& cluster = contest.cluster;
  Sim& sim = cluster.sim();
  const NodeId edge = node_id("edge0");
  for (size_t voter = 0; voter < voters; ++voter, cluster.run_for(5ms)) {
    SimViewer& viewer = cluster.add_viewer(0);
    viewer.line().latency = sim.between(2ms, latency);
    viewer.join(contest.battle, {});
  }
  contest.run_to(2s);
  const double work_s = sim.hardware(edge).work_s;
  contest.run_to(4s);
  const double slowness = 2 * need / (sim.hardware(edge).work_s - work_s);
  contest.run_to(kZero + sim.between(-4s, 3s));
  sim.hardware(edge).slowness = slowness;
  while (cluster.now() < contest.created + kZero + 10s) {
    const Duration stall = sim.between(60ms, 250ms);
    for (const NodeId node : cluster.beside(edge)) sim.stall(node, stall);
    cluster.run_for(stall + sim.between(5ms, 150ms));
  }
  sim.hardware(edge).slowness = 1;
  cluster.run_for(10s);
  return (*cluster.command(contest.battle, command::Read{}))->voter_count.value();
}

TEST(Stalls, LeaveNoVoterOfASmallBattleUnheard) {
  for (uint64_t seed = 1; seed <= 12; ++seed)
    EXPECT_EQ(count_under_stalls(seed, 1, 2, 0.35, 40ms).unheard, 0) << seed;
}

TEST(Stalls, LeaveNoVoterUnheardWhomTheEdgeHandsOn) {
  for (uint64_t seed = 1; seed <= 12; ++seed)
    EXPECT_EQ(count_under_stalls(seed, 3, 60, 0.2, 150ms).unheard, 0) << seed;
}

TEST(Stalls, LeaveNoVoterUnheardAtAnEdgeThatIsSecondsBehind) {
  const auto play = [] {
    for (uint64_t seed = 1; seed <= 12; ++seed)
      ASSERT_EQ(count_under_stalls(seed, 1, 100, 0.35, 40ms).unheard, 0) << seed;
  };
  EXPECT_KNOWN_BUG(play(), "count_under_stalls");
}

TEST(AnEdgeThatWasCutOff, DelaysNoCloseByTurningClientsAwayAsItReturns) {
  Contest contest(1, 0s, kFiveMachines, 10s, 10);
  Cluster& cluster = contest.cluster;
  const Homes& homes = cluster.sim().fleet().homes();
  const NodeId edge = homes.apart(homes.home_of(contest.battle), Role::edge, contest.battle.nonce, 1).at(0);
  const auto number = static_cast<client::EdgeNumber>(std::stoi(cluster.member(edge).name.substr(4)));
  contest.run_to(6s);
  cluster.black_out_machine(edge);
  contest.run_to(14s);
  cluster.black_out_machine(edge, false);
  cluster.run_for(400ms);
  for (int newcomer = 0; newcomer < 60; ++newcomer) cluster.add_viewer(number).join(contest.battle, {});
  EXPECT_LE(contest.judge(), 16s);
}

TEST(AnEdgeThatOnlyGaveDirections, IsNoLoss) {
  Contest contest(1, 0s, kSmallCluster, 10s, 1);
  const NodeId asked = node_id("edge2");
  contest.cluster.join(contest.battle, {}, 2).close();
  contest.run_to(13s);
  contest.cluster.edge(asked)->edge.find_edges(contest.battle, false);
  contest.run_to(13400ms);
  contest.cluster.crash(asked, Crash::power);
  EXPECT_LE(contest.judge(), 16s);
}

}  // namespace
}  // namespace duelcast::test
