// A stage cell that restarts with wrong wall clocks closes when it would with right ones.
#include "common/clocks/fleet_time.h"
#include "sim/contest.h"

namespace duelcast::test {
namespace {

constexpr Duration kZero = 15s;

struct Restart {
  const char* name;
  Duration at;
  Duration outage;
};
// What has kept running, besides the relays and mixers.
enum class Witness : uint8_t { all, boot_clocks, lanes };

// The platform never signs off, so the close comes at its limit.
Duration close_after(const Restart& restart, Witness witness, std::chrono::milliseconds error) {
  Cluster cluster;
  BattleSpec spec = thin_battle(2, kZero, 3600s);
  spec.await_sign_off = true;
  cluster.run_for(1s);
  const BattleId battle = cluster.create(spec);
  const Time created = cluster.now();
  cluster.run_for(restart.at);
  const std::vector<NodeId> stage = cluster.with_role(Role::stage);
  std::vector<NodeId> nodes = stage;
  if (witness != Witness::all)
    std::ranges::copy(cluster.with_role(witness == Witness::lanes ? Role::edge : Role::tally),
                      std::back_inserter(nodes));
  for (const NodeId id : nodes) cluster.crash(id);
  cluster.run_for(restart.outage);
  for (const NodeId id : stage) cluster.sim().step_wall_clock(id, error);
  for (const NodeId id : nodes) {
    if (witness == Witness::lanes) cluster.sim().reboot(id);
    cluster.restart(id);
  }
  do cluster.run_for(500ms);
  while ((*cluster.command(battle, command::Read{}))->phase == Phase::voting);
  return cluster.now() - created;
}

class WrongClocks : public testing::TestWithParam<Restart> {};
INSTANTIATE_TEST_SUITE_P(All, WrongClocks,
                         testing::Values(Restart{"BeforeZero", kZero - 8s, 300ms},
                                         Restart{"InTheGrace", kZero + 1s, 300ms},
                                         Restart{"Overdue", 2s, kZero + 75s}),
                         [](const auto& info) { return info.param.name; });

TEST_P(WrongClocks, MoveNoCloseWhileAnotherClockHasMeasuredTheGap) {
  for (const Witness witness : {Witness::all, Witness::boot_clocks, Witness::lanes}) {
    const Duration usual = close_after(GetParam(), witness, 0s);
    for (const std::chrono::milliseconds error : {-300s, -55s, 55s, 300s}) {
      EXPECT_NEAR(to_seconds(close_after(GetParam(), witness, error)), to_seconds(usual), 1.1)
          << "witness " << static_cast<int>(witness) << ", with clocks off by " << error / 1s << " s";
    }
  }
}

// The machine of the only other edge stays down, and the cells are on the first.
TEST(AnEdgeThatAwaitsAClock, GivesItsVotersTheirQuietTimeAfterwards) {
  Contest contest(1, 0s,
                  {.edges = 2,
                   .relays = 1,
                   .mixers = 1,
                   .stage_cells = 1,
                   .tally_cells = 1,
                   .cell_size = 1,
                   .machines = 2},
                  kZero, 0);
  Cluster& cluster = contest.cluster;
  const std::vector<NodeId> beside = cluster.beside(cluster.with_role(Role::stage)[0]);
  std::vector<NodeId> edges = cluster.with_role(Role::edge);
  if (std::ranges::count(beside, edges[0]) == 0) std::swap(edges[0], edges[1]);
  cluster.crash(edges[1]);
  contest.run_to(kZero - 800ms);
  cluster.crash(edges[0]);
  cluster.run_for(1s);
  cluster.restart(edges[0]);
  const Time restarted = cluster.now();
  while (!cluster.edge(edges[0])->edge.time().now().sure()) cluster.run_for(10ms);
  EXPECT_GT(cluster.now() - restarted, 4s);
  cluster.run_for(4s);
  EXPECT_EQ((*cluster.command(contest.battle, command::Read{}))->outcome, Outcome::pending);
  cluster.run_for(2s);
  EXPECT_EQ((*cluster.command(contest.battle, command::Read{}))->outcome, Outcome::exact);
}

}  // namespace
}  // namespace duelcast::test
