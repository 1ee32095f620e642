// A machine that stands still now and then has lost nothing, so a close waits only for its answers.
#include <fmt/format.h>

#include "sim/contest.h"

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

}  // namespace
}  // namespace duelcast::test
