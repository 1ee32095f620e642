// Whether a fleet whose links are nearly full comes to rest after a hiccup.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "runtime/node/hearing.h"
#include "sim/crowd.h"
#include "sim/level.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

constexpr Duration kAtRest = 200ms;

// `judge` is called 20 s after the hiccup, with the busiest machine's packets a second before it.
auto after_hiccup(uint64_t seed, double use, auto judge) {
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
  return judge(cluster, crowd, steady);
}

double rise_after_hiccup(uint64_t seed, double use) {
  return after_hiccup(seed, use, [](Cluster& cluster, auto& /*crowd*/, double steady) {
    return Level::measure(cluster, 5s).busiest_machine_packets_per_s / steady;
  });
}

// Gives the longest queue that any machine has in the next 5 s.
Duration queue_after_hiccup(uint64_t seed, double use) {
  return after_hiccup(seed, use, [](Cluster& cluster, auto& crowd, double /*steady*/) {
    Duration longest{};
    for (int look = 0; look < 5; ++look, cluster.run_for(1s)) {
      const auto& machines = cluster.sim().network().machines();
      longest = std::max(
          longest, std::ranges::max(machines, {}, &SimNetwork::Machine::free_at).free_at - cluster.now());
    }
    if (longest < kAtRest) crowd.demand_progress();
    return longest;
  });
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
  for (uint64_t seed = 1; seed <= 8; ++seed) EXPECT_LT(queue_after_hiccup(seed, 0.67), kAtRest) << seed;
}

TEST(FullLinks, CarryNoMorePacketsAfterAHiccup) {
  const auto expect_no_rise = [] {
    for (uint64_t seed = 1; seed <= 16; ++seed) ASSERT_LE(rise_after_hiccup(seed, 0.85), 1.1) << seed;
  };
  EXPECT_KNOWN_BUG(expect_no_rise(), "rise_after_hiccup");
}

TEST(FullLinks, ComeToRestAfterAHiccupThoughNearlyAllWasInUse) {
  const auto expect_rest = [] {
    // A link that fills again holds up the progress that is demanded, which throws.
    for (uint64_t seed = 1; seed <= 16; ++seed)
      ASSERT_NO_THROW(ASSERT_LT(queue_after_hiccup(seed, 0.85), kAtRest) << seed);
  };
  EXPECT_KNOWN_BUG(expect_rest(), "queue_after_hiccup");
}

}  // namespace
}  // namespace duelcast::test
