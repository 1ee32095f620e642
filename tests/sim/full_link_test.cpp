// Whether a fleet whose links are nearly full comes to rest after a hiccup.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "runtime/node/hearing.h"
#include "sim/crowd.h"
#include "sim/level.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

// Gives the packets of the busiest machine 20 s after the hiccup, over those before it.
double rise_after_hiccup(uint64_t seed, double use) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster(
      {.edges = 32, .relays = 16, .mixers = 32, .stage_cells = 2, .tally_cells = 1, .machines = 16}, seed);
  Crowd crowd(cluster);
  crowd.calm_down();
  cluster.run_for(10s);
  const double steady = Level::measure(cluster, 5s).busiest_machine_packets_per_s;
  cluster.sim().network().budget = LinkBudget{steady / use, 1s};
  cluster.blackout();
  cluster.run_for(400ms);
  cluster.blackout(false);
  cluster.run_for(2s);
  cluster.lag(400ms);
  cluster.run_for(2s);
  cluster.lag(0s);
  cluster.run_for(20s);
  return Level::measure(cluster, 5s).busiest_machine_packets_per_s / steady;
}

TEST(FullLinks, StrainANodeForAsLongAsItsFalseAlarmsGoOn) {
  const FleetPtr fleet = make_fleet({.edges = 4, .relays = 4, .mixers = 4, .machines = 4});
  const std::span<const NodeId> edges = fleet->with_role(Role::edge);
  Hearing hearing;
  hearing.set_fleet(*fleet, edges.front());
  Time now{1h};
  for (int second = 0; second < 10; ++second) {
    now += 1s;
    for (const NodeId peer : edges.subspan(1)) hearing.heard(now, peer, 500ms);
  }
  EXPECT_FALSE(hearing.in_doubt(now));
  EXPECT_TRUE(hearing.strained(now));
  EXPECT_FALSE(hearing.strained(now + 2s));
}

TEST(FullLinks, ComeToRestAfterAHiccup) {
  EXPECT_KNOWN_BUG(EXPECT_LE(rise_after_hiccup(1, 0.85), 1.1), "rise_after_hiccup");
}

}  // namespace
}  // namespace duelcast::test
