#include "edge/directions.h"

#include <gtest/gtest.h>

#include <ranges>

#include "support/sim.h"

namespace duelcast::test {
namespace {

struct ManyEdges : testing::Test {
  ManyEdges() {
    for (const NodeId id : sim.fleet().with_role(Role::relay)) sim.start<LoadBoard>(id);
    for (const NodeId id : sim.fleet().with_role(Role::edge)) {
      std::function<double()> load = [this, name = sim.fleet().find(id)->name] { return loads[name]; };
      edges.push_back(&sim.start<Directions>(id, load));
    }
  }

  // How many viewers each edge gets when each asks a random edge and takes its first choice.
  std::map<std::string, size_t> place(size_t viewers) {
    std::map<std::string, size_t> placed;
    for (size_t i = 0; i < viewers; ++i) ++placed[edges[sim.rng()() % edges.size()]->edges_for(battle)[0]];
    return placed;
  }

  std::map<std::string, double> loads;
  Sim sim{make_fleet({.edges = 40, .relays = 4})};
  std::vector<Directions*> edges;
  BattleId battle{{1, 1, 0}, 77};
};

// A hundred viewers within 3 s now and then look like the start of a rush.
TEST_F(ManyEdges, ASmallBattleStaysOnOneOrTwoEdges) {
  int scattered = 0;
  for (battle.nonce = 0; battle.nonce < 100; ++battle.nonce) {
    std::set<std::string> used;
    for (int viewer = 0; viewer < 100; ++viewer, sim.run_for(30ms)) used.insert(place(1).begin()->first);
    scattered += used.size() > 2 ? 1 : 0;
  }
  EXPECT_LE(scattered, 10);
}

TEST_F(ManyEdges, ALargeBattleSpreadsEvenlyOverEveryEdge) {
  const auto placed = place(200'000);
  ASSERT_EQ(placed.size(), 40);
  for (const auto& [edge, viewers] : placed) EXPECT_NEAR(viewers, 5000, 1250) << edge;
}

TEST_F(ManyEdges, AViewerOfALargeBattleStaysAtTheEdgeThatItAsked) {
  place(20'000);
  EXPECT_EQ(edges[7]->edges_for(battle)[0], sim.fleet().find(sim.fleet().with_role(Role::edge)[7])->url);
}

TEST_F(ManyEdges, TheFallbacksOfOneEdgesViewersSpreadEvenlyOverItsSixteenNeighbours) {
  place(20'000);
  std::map<std::string, int> named;
  for (int viewer = 0; viewer < 2000; ++viewer) {
    const auto urls = edges[7]->edges_for(battle);
    for (const std::string& url : std::span(urls).subspan(1)) ++named[url];
  }
  EXPECT_EQ(named.size(), 16);
  for (const auto& [edge, times] : named) EXPECT_NEAR(times, 500, 100) << edge;
}

TEST_F(ManyEdges, EdgesOfDifferentRelaysKnowEachOthersLoadsAlsoAfterAnyRelayDies) {
  for (const NodeId dead : sim.fleet().with_role(Role::relay)) {
    sim.crash(dead);
    loads.clear();
    sim.run_for(4s);
    const std::string home = edges[0]->edges_for(battle)[0];
    loads[home] = 0.5;
    sim.run_for(4s);
    for (Directions* asked : edges) EXPECT_NE(asked->edges_for(battle)[0], home);
    sim.start<LoadBoard>(dead);
  }
}

TEST_F(ManyEdges, ACrowdedEdgeGetsNoNewViewersUntilTheOthersCatchUp) {
  const std::string home = edges[0]->edges_for(battle)[0];
  loads[home] = 0.5;
  sim.run_for(3s);
  EXPECT_FALSE(place(50).contains(home));
  for (auto& [edge, load] : loads) load = 0.5;
  sim.run_for(3s);
  EXPECT_TRUE(place(50).contains(home));
}

TEST_F(ManyEdges, ADeadEdgeIsSoonLeftOut) {
  const std::string home = edges[0]->edges_for(battle)[0];
  Directions& asked = *edges[home == "edge0" ? 1 : 0];
  sim.run_for(3s);
  sim.crash(node_id(home));
  sim.run_for(4s);
  EXPECT_EQ(std::ranges::count(asked.edges_for(battle), home), 0);
}

TEST_F(ManyEdges, TheFallbacksAreDifferentEdges) {
  const auto urls = edges[0]->edges_for(battle);
  EXPECT_EQ(std::set(urls.begin(), urls.end()).size(), 5);
}

// A finale lands on each edge in proportion to its part of that battle, whatever else it carries.
TEST(HundredsOfEdges, ACrowdThatOutrunsTheLoadBoardLeavesNoEdgeWithMuchMoreThanItsPart) {
  constexpr size_t kEdges = 128;
  constexpr size_t kViewers = 137'500;
  Sim sim{make_fleet({.edges = kEdges, .relays = 0})};
  std::function<double()> no_load = [] { return 0.0; };
  std::vector<Directions*> edges;
  for (const NodeId id : sim.fleet().with_role(Role::edge))
    edges.push_back(&sim.start<Directions>(id, no_load));
  std::map<std::string, size_t> placed;
  for (size_t viewer = 0; viewer < kViewers; ++viewer) {
    if (viewer % 55 == 0) sim.run_for(10ms);
    ++placed[edges[sim.rng()() % kEdges]->edges_for({{1, 1, 0}, 77})[0]];
  }
  EXPECT_LT(std::ranges::max(placed | std::views::values), 1.5 * kViewers / kEdges);
}

}  // namespace
}  // namespace duelcast::test
