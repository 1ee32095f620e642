#include "load/test_fleet.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "load/roster.h"
#include "load/spares.h"
#include "scenarios.h"

namespace duelcast::load {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class PlannedFleet : public testing::Test {
 protected:
  PlannedFleet() { list(12); }

  void list(int count) {
    fleet_.machines.clear();
    for (int machine = 0; machine < count; ++machine)
      fleet_.machines.push_back(fmt::format("m{}=192.0.2.{}", machine, machine + 1));
  }
  FleetFile plan(const Scenario& scenario = scenario_of("", 0.001)) const {
    return fleet_.plan(scenario, fleet_.shape(), folder_.path());
  }

  TempFolder folder_;
  TestFleet fleet_{.players = {"m0", "m5"}, .secret = "a secret that is long enough"};
};

TEST_F(PlannedFleet, IsTheSameOnEveryMachineThatHasTheSecret) {
  fleet_.settings = {"edge_viewers=123"};
  const FleetFile file = plan();
  EXPECT_EQ(file.digest(), plan().digest());
  EXPECT_EQ(file.settings.edge_viewers, 123);
  EXPECT_EQ(file.edge_urls().size(), 40);
  EXPECT_EQ(std::ranges::count(file.nodes, "m5", &NodeEntry::machine), 0);
  fleet_.secret += ".";
  EXPECT_NE(file.secrets.node, plan().secrets.node);
}

TEST_F(PlannedFleet, ASparePlayerIsReplacedByTheLastMachineThatStays) {
  leave_out(fleet_, {"m5", "m11"});
  EXPECT_THAT(fleet_.players, testing::ElementsAre("m0", "m10"));
  EXPECT_EQ(plan().edge_urls().size(), 32);
}

TEST_F(PlannedFleet, AMachineThatWillFailKeepsOneEdgeAndTheFirstMachineStillLeads) {
  for (const char* name : {"peak-machines", "top-battle-machines"}) {
    const Scenario scenario =
        read_scenario(fmt::format("{}/scenarios/{}.toml", DUELCAST_SOURCE_DIR, name), 0.001);
    for (const int count : {7, 8, 9, 12, 64, 250}) {
      list(count);
      const FleetFile file = plan(scenario);
      std::map<CellNumber, Epoch> epochs;
      for (const Cell& cell : file.cells) epochs[cell.number] = 77;
      const auto doomed = doomed_machines(
          scenario, file, BattleIds(*file.fleet(), plan_battles(scenario), first_key(scenario), epochs));
      EXPECT_EQ(doomed.size(), 2);
      std::map<std::string, int> edges;
      for (const NodeEntry& node : file.nodes) edges[node.machine] += node.member.role == Role::edge ? 1 : 0;
      for (const auto& [machine, own] : edges)
        EXPECT_EQ(own, doomed.contains(machine) ? 1 : 4) << name << count << machine;
      EXPECT_EQ(file.nodes.front().machine, "m1");
    }
  }
}

TEST_F(PlannedFleet, BadOptionsAreNamed) {
  const TestFleet good = fleet_;
  const auto expect_refusal = [&](const std::string& cause) {
    EXPECT_THAT([&] { plan(); }, ThrowsMessage<Refusal>(HasSubstr(cause)));
    fleet_ = good;
  };
  fleet_.machines.push_back(fleet_.machines.back());
  expect_refusal("m11 twice");
  fleet_.players = {"m12"};
  expect_refusal("lacks the player m12");
  fleet_.secret = "short";
  expect_refusal("the secret needs");
  fleet_.settings = {"edge_viewers=0"};
  expect_refusal("--set edge_viewers=0");
  list(6);
  expect_refusal("too few machines");
  EXPECT_THAT([&] { fleet_.name_of(12); }, ThrowsMessage<Refusal>(HasSubstr("below 12")));
}

}  // namespace
}  // namespace duelcast::load
