#include "sim/live_battle.h"

namespace duelcast::test {
namespace {

TEST(WaitingFetches, OfOneBattleTakeNoPlaceFromAnother) {
  Cluster cluster({.edges = 1, .mixers = 1, .stage_cells = 1, .tally_cells = 1}, 1);
  const Rendition flooded{cluster.create(), {kBridgeFocus, 0}};
  const Rendition other{cluster.create(), {}};
  const NodeId id = cluster.sim().fleet().with_role(Role::edge)[0];
  std::vector<bool> served;
  int overloaded = 0;
  cluster.sim().after(1s, id, [&] {
    Edge& edge = cluster.edge(id)->edge;
    const auto note = [&](const Result<Edge::Fetched>& fetched) { served.push_back(fetched.has_value()); };
    edge.fetch(other, 0, note);
    for (int count = 0; count < 21'000; ++count) {
      edge.fetch(flooded, 99'999, [&](const Result<Edge::Fetched>& fetched) {
        if (fetched.error().code == Code::overloaded) ++overloaded;
      });
    }
    edge.fetch(other, 1, note);
    edge.fetch(flooded, 0, note);
  });
  cluster.sim().run_for(5s);
  EXPECT_EQ(served, std::vector(3, true));
  // The edge has 20,000 places.
  EXPECT_GE(overloaded, 1'003);
}

}  // namespace
}  // namespace duelcast::test
