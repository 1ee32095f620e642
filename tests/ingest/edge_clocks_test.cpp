#include "ingest/node/edge_clocks.h"

#include <gtest/gtest.h>

#include "contracts/messages/clocks.h"
#include "support/sim.h"

namespace duelcast::test {
namespace {

struct ClockTeller {
  explicit ClockTeller(Node& node) {
    node.on<AskClock>([&node](NodeId from, AskClock) { node.send(from, ClockRead{node.world().wall_ms()}); });
  }
};

// A mixer stands in for the ingest node.
TEST(EdgeClocks, CorrectAClockThatIsClearlyAheadOrBehind) {
  for (const auto step : {120s, -120s, 2s}) {
    Sim sim(make_fleet({.edges = 3, .mixers = 1}));
    for (const NodeId edge : sim.fleet().with_role(Role::edge)) sim.start<ClockTeller>(edge);
    auto& clocks = sim.start<ingest::EdgeClocks>(node_id("mixer0"));
    sim.step_wall_clock(node_id("mixer0"), step);
    clocks.ask();
    sim.run_for(1s);
    ASSERT_EQ(clocks.correction().has_value(), step != 2s) << step.count();
    EXPECT_NEAR(clocks.correction().value_or(sim.wall_ms()), sim.wall_ms(), 100);
  }
}

}  // namespace
}  // namespace duelcast::test
