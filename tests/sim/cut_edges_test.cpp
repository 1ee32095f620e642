// Edges that still take connections but reach no other node, and the voters and edges that they leave behind.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

// From the last picture of a viewer's edge until its vote's answer, when five edges of six are cut off.
Duration time_to_answer(uint64_t seed, bool they_still_hear) {
  Shape shape = kSmallCluster;
  shape.edges = 6;
  Cluster cluster(shape, seed);
  SimViewer& viewer = cluster.join(cluster.create(thin_battle()));
  cluster.run_for(2s);
  for (int number = 0; number < 5; ++number) {
    const NodeId edge = node_id("edge" + std::to_string(number));
    for (const auto& [id, member] : cluster.sim().fleet().members()) {
      cluster.sim().block(edge, id, true);
      if (!they_still_hear) cluster.sim().block(id, edge, true);
    }
  }
  viewer.vote(0);
  cluster.await(
      "the move", [&] { return viewer.lost_connections > 0 || !viewer.answers.empty(); }, 30s);
  const Time last_picture = viewer.last_picture;
  cluster.await(
      "the answer", [&] { return !viewer.answers.empty(); }, 30s);
  return cluster.now() - last_picture;
}

// An edge that has yet to notice says Ready, and takes the Join.
TEST(CutEdges, AVoterFindsTheOneThatWorksWhileACloseWouldWait) {
  spdlog::set_level(spdlog::level::critical);
  Duration longest{};
  for (uint64_t seed = 1; seed <= 20; ++seed)
    longest = std::max({longest, time_to_answer(seed, false), time_to_answer(seed, true)});
  EXPECT_LT(longest / 1ms, deadline::kQuietAfterLoss / 1ms);
}

// Whether the last edge is deaf, and so says no Ready, 5 s after the other two edges' machines went silent.
bool survivor_is_deaf(uint64_t seed) {
  Cluster cluster({.edges = 3,
                   .relays = 3,
                   .mixers = 5,
                   .stage_cells = 1,
                   .tally_cells = 1,
                   .cell_size = 5,
                   .machines = 5},
                  seed);
  cluster.run_for(15s);
  for (const char* edge : {"edge0", "edge1"}) {
    for (const NodeId id : cluster.beside(node_id(edge))) cluster.cut(id);
  }
  cluster.run_for(5s);
  return cluster.sim().node(node_id("edge2")).hearing().deaf();
}

// It has links only to those two machines.
TEST(CutEdges, AnIdleOneDoesNotStayDeafWhenItsNeighboursDie) {
  spdlog::set_level(spdlog::level::critical);
  int deaf_survivors = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed) deaf_survivors += survivor_is_deaf(seed) ? 1 : 0;
  EXPECT_EQ(deaf_survivors, 0);
}

}  // namespace
}  // namespace duelcast::test
