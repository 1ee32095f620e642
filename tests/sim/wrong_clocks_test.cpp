// A stage cell that restarts with wrong wall clocks closes when it would with right ones.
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

}  // namespace
}  // namespace duelcast::test
