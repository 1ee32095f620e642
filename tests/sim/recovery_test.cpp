// A crowd comes back from a blackout on links that are half full, and the packets return to their level.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/cluster.h"
#include "sim/level.h"

namespace duelcast::test {
namespace {

constexpr size_t kCrowdedMachines = 8;
// Enough for the viewers to cause most of the packets, as on a real machine.
constexpr size_t kViewersOfEdge = 500;
constexpr Duration kBackWithin = 3s;

// The blackout's length and that of the links' queue, in seconds. Links without a queue have a policer.
class Recovery : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  // Half of the viewers watch one battle, and the others one battle for each edge.
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    const BattleId top = cluster.create();
    for (client::EdgeNumber edge = 0; edge < 2 * kCrowdedMachines; ++edge) {
      const BattleId own = cluster.create();
      for (size_t i = 0; i < kViewersOfEdge; ++i) {
        cluster.sim().after(cluster.sim().between(0s, 2s),
                            [this, edge, battle = i % 2 == 0 ? top : own] { seat(edge, battle); });
      }
    }
    cluster.run_for(5s);
  }

  void seat(client::EdgeNumber edge, const BattleId& battle) {
    SimViewer& viewer = *viewers.emplace_back(&cluster.add_viewer(edge));
    viewer.after_segment = [&viewer] { viewer.segments.clear(); };
    viewer.join(battle, {});
  }

  double live_share() const {
    const auto live = std::ranges::count_if(
        viewers, [&](const SimViewer* viewer) { return cluster.now() - viewer->last_picture < 750ms; });
    return static_cast<double>(live) / static_cast<double>(viewers.size());
  }

  Cluster cluster{{.edges = 2 * kCrowdedMachines,
                   .relays = kCrowdedMachines,
                   .mixers = 2 * kCrowdedMachines,
                   .stage_cells = 2,
                   .tally_cells = 1,
                   .cell_size = 5,
                   .machines = kCrowdedMachines}};
  std::vector<SimViewer*> viewers;
};

TEST_P(Recovery, NearlyAllAreLiveSoonAfterABlackout) {
  const auto [dark_s, queue_s] = GetParam();
  const Level before = Level::measure(cluster, 2s);
  ASSERT_EQ(live_share(), 1);
  cluster.sim().network().budget = {2 * before.busiest_machine_packets_per_s, queue_s * 1s};
  cluster.run_for(1s);
  cluster.blackout();
  cluster.run_for(dark_s * 1s);
  cluster.blackout(false);

  const Time ended = cluster.now();
  Time back = ended;
  for (int second = 1; second <= 10; ++second) {
    const PacketCounts then = cluster.sim().network().packets();
    for (int look = 0; look < 10; ++look) {
      cluster.run_for(100ms);
      if (live_share() < 0.99) back = cluster.now() + 100ms;
    }
    fmt::print("after {:2} s, {:3.0f}% live: {}\n", second, 100 * live_share(),
               describe(cluster.sim().network().packets() - then));
  }
  fmt::print("before: {}\n99% live after {:.1f} s\n", describe(before.packets_per_s),
             to_seconds(back - ended));
  EXPECT_LE((back - ended) / 1ms, kBackWithin / 1ms);
  EXPECT_EQ(Level::measure(cluster, 5s).risen_from(before), "");
}

INSTANTIATE_TEST_SUITE_P(Blackout, Recovery, testing::Combine(testing::Values(1, 3), testing::Values(1, 0)),
                         [](const auto& test) {
                           return fmt::format("For{}sBehindA{}", std::get<0>(test.param),
                                              std::get<1>(test.param) > 0 ? "Queue" : "Policer");
                         });

}  // namespace
}  // namespace duelcast::test
