// Random traffic from three regions, while one is cut off, loses a machine or loses its power.
// DUELCAST_STORY_SEEDS=N plays more seeds.
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "sim/crowd.h"
#include "sim/live_battle.h"

namespace duelcast::test {
namespace {

class RegionSeeds : public testing::TestWithParam<uint64_t> {
 protected:
  using Fault = std::function<void(Cluster&, size_t region, bool on)>;

  static void play(const Fault& fault) {
    spdlog::set_level(spdlog::level::critical);
    spdlog::cfg::load_env_levels();
    const uint64_t seed = GetParam();
    Cluster cluster({.edges = 3,
                     .relays = 3,
                     .mixers = 3,
                     .stage_cells = 1,
                     .tally_cells = 1,
                     .machines = 3,
                     .regions = 3,
                     .between_regions = 50ms * static_cast<int>(1 + mix64(seed, 1) % 5)},
                    seed);
    cluster.hosts_anywhere = cluster.clients_go_abroad = true;
    Crowd crowd(cluster);
    cluster.run_for(cluster.sim().between(3s, 8s));
    fault(cluster, seed % 3, true);
    cluster.run_for(cluster.sim().between(500ms, 20s));
    fault(cluster, seed % 3, false);

    SCOPED_TRACE(cluster.story());
    crowd.calm_down();
    cluster.await("the cells to settle", [&] { return cluster.cells_settled(); });
    crowd.demand_progress();
    cluster.run_for(5s);
    crowd.stop();
    const check::Findings findings = cluster.finish();
    EXPECT_EQ(findings.scores.examples(), "");
    EXPECT_EQ(findings.votes_unanswered, 0);
    EXPECT_EQ(findings.timings.broken_runs, 0);
    EXPECT_EQ(findings.close_delay.example, "");
    EXPECT_EQ(findings.way_back.example, "");
  }
};

TEST_P(RegionSeeds, AnIsolationKeepsEveryPromise) { play(&Cluster::isolate_region); }

TEST_P(RegionSeeds, ALossOfPowerKeepsEveryPromise) { play(&Cluster::power_off_region); }

TEST_P(RegionSeeds, ALostMachineKeepsEveryPromise) {
  play([](Cluster& cluster, size_t region, bool on) {
    for (const NodeId id : cluster.beside(cluster.in_region(region, Role::relay)[GetParam() / 3 % 3]))
      on ? cluster.crash(id, Crash::power) : cluster.restart(id);
  });
}

INSTANTIATE_TEST_SUITE_P(Seed, RegionSeeds, story_seeds(), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
