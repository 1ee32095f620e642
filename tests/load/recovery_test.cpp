#include "load/recovery.h"

#include <gmock/gmock.h>

#include "scenarios.h"

namespace duelcast::load {
namespace {

// It carries 100 packets in each second but these.
MachineUsage machine_with(const std::map<int64_t, double>& packets) {
  MachineUsage machine;
  for (int64_t second = -3; second < 60; ++second) {
    const double both_ways = packets.contains(second) ? packets.at(second) : 100;
    machine.seconds[second] = {{"packets_in", both_ways / 2}, {"packets_out", both_ways / 2}};
  }
  return machine;
}

TEST(Recovery, ComparesTheFleetsPacketsWithTheFiveSecondsBefore) {
  const Scenario scenario = scenario_of(R"(event = [{kind = "blackout", at_s = 10, for_s = 2}])");
  const std::vector<Recovery> recoveries = recoveries_of(
      scenario, {machine_with({{4, 9000}, {11, 9000}, {21, 500}, {22, 600}, {27, 9000}}), machine_with({})});
  ASSERT_EQ(recoveries.size(), 1);
  EXPECT_EQ(recoveries[0].busiest, 3);
  EXPECT_EQ(recoveries[0].settled, 1.5);
}

TEST(Recovery, EndsWithTheNextEventOrTheRun) {
  const Scenario scenario =
      scenario_of(R"(event = [{kind = "lag", at_s = 10, for_s = 2}, {kind = "flip", at_s = 23},
                                                    {kind = "blackout", at_s = 50, for_s = 1}])");
  const std::vector<Recovery> recoveries = recoveries_of(scenario, {machine_with({{22, 200}, {23, 9000}})});
  ASSERT_EQ(recoveries.size(), 2);
  EXPECT_EQ(recoveries[0].settled, 2);
  EXPECT_EQ(recoveries[1].busiest, 1);
  EXPECT_EQ(recoveries[1].settled, std::nullopt);
}

}  // namespace
}  // namespace duelcast::load
