#include "load/test_fleet.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>

#include "load/fit.h"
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
  TestFleet fleet_{.players = {"m0", "m5"}, .secret = "a secret that is long enough", .cores = 8};
};

TEST_F(PlannedFleet, IsTheSameOnEveryMachineThatHasTheSecret) {
  fleet_.settings = {"edge_viewers=123"};
  const FleetFile file = plan();
  EXPECT_EQ(file.digest(), plan().digest());
  EXPECT_EQ(file.settings.edge_viewers, 123);
  EXPECT_EQ(file.edge_urls().size(), 60);
  EXPECT_EQ(std::ranges::count(file.nodes, "m5", &NodeEntry::machine), 0);
  fleet_.secret += ".";
  EXPECT_NE(file.secrets.node, plan().secrets.node);
}

TEST_F(PlannedFleet, ASparePlayerIsReplacedByTheLastMachineThatStays) {
  leave_out(fleet_, {"m5", "m11"});
  EXPECT_THAT(fleet_.players, testing::ElementsAre("m0", "m10"));
  EXPECT_EQ(plan().edge_urls().size(), 48);
}

TEST_F(PlannedFleet, AMachineThatNeverCallsIsTheSpareOne) {
  fleet_.players.clear();
  fleet_.machines = {fmt::format("a=127.250.{}.1", getpid() % 256), "b=127.250.0.2", "c=127.250.0.3"};
  auto second = std::async(std::launch::async, [this] { return slowest_machines(fleet_, 1, 1, 6900, 60s); });
  EXPECT_THAT(slowest_machines(fleet_, 1, 0, 6900, 3s), testing::ElementsAre("c"));
  EXPECT_THAT(second.get(), testing::ElementsAre("c"));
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
        EXPECT_EQ(own, doomed.contains(machine) ? 1 : 6) << name << count << machine;
      EXPECT_EQ(file.nodes.front().machine, "m1");
    }
  }
}

// The first three are runs that journal/load-rig.md has.
TEST_F(PlannedFleet, ALoadThatCannotFitIsRefusedWithItsCause) {
  const auto shortages = [&](double scale, uint16_t segment_ms, bool across = false) {
    Scenario scenario = read_scenario(DUELCAST_SOURCE_DIR "/scenarios/peak-machines.toml", scale);
    scenario.media.segment_ms = segment_ms;
    return fit_of(scenario, fleet_, plan(scenario), across).shortages;
  };
  using testing::ElementsAre;
  list(64);
  EXPECT_THAT(shortages(0.24, 500), ElementsAre());
  EXPECT_THAT(shortages(0.24, 250), ElementsAre(HasSubstr("a machine's busy cores")));
  fleet_.edges_each = 4;
  EXPECT_THAT(shortages(0.24, 250), testing::Contains(HasSubstr("an edge's busy share")));
  fleet_.edges_each = 0;
  EXPECT_THAT(shortages(0.2, 250), ElementsAre());
  EXPECT_THAT(shortages(0.1, 500, true), ElementsAre(HasSubstr("add players")));
  fleet_.settings = {"edge_viewers=1000"};
  EXPECT_THAT(shortages(0.1, 500), ElementsAre(HasSubstr("raise edge_viewers")));
}

TEST_F(PlannedFleet, EdgesFollowEachMachinesCores) {
  fleet_.machines[1] += "@16";
  const FleetFile file = plan();
  EXPECT_EQ(std::ranges::count_if(
                file.nodes,
                [](const NodeEntry& node) { return node.machine == "m1" && node.member.role == Role::edge; }),
            12);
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
