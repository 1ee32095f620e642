#include "common/clocks/fleet_time.h"

#include <gmock/gmock.h>

#include "contracts/placement/homes.h"
#include "support/sim.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

// Machines with two edges each. Machine 0 starts with a clock that is so far ahead.
struct Site {
  explicit Site(size_t count, std::chrono::hours lead = 0h, Format format = kFormat)
      : sim(make_fleet({.edges = 2 * count, .machines = count})) {
    sim.format = format;
    for (const NodeId id : on(0)) sim.step_wall_clock(id, lead);
    for (const NodeId id : sim.fleet().with_role(Role::edge)) sim.start<FleetTime>(id);
    settle();
  }

  std::span<const NodeId> on(MachineNumber machine) const {
    return sim.fleet().homes().machines()[machine].with_role(Role::edge);
  }
  FleetTime& time(NodeId id) { return *sim.node(id).part<FleetTime>(); }
  FleetTime& first() { return time(on(0)[0]); }
  void settle() { sim.run_for(7s); }
  void step(MachineNumber machine, std::chrono::seconds by) {
    for (const NodeId id : on(machine)) sim.step_wall_clock(id, by);
    settle();
  }
  void synchronize(MachineNumber machine) { sim.synchronized.insert(on(machine).begin(), on(machine).end()); }
  // Both of its clocks stand still.
  void pause(MachineNumber machine, std::chrono::seconds span) {
    for (const NodeId id : on(machine)) sim.pause_vm(id, true);
    sim.run_for(span);
    for (const NodeId id : on(machine)) {
      sim.step_wall_clock(id, -span);
      sim.pause_vm(id, false);
    }
    settle();
  }
  void state(size_t edge, Duration lead) {
    time(on(0)[edge]).hear_platform(sim.wall_ms() + lead / 1ms);
    settle();
  }

  // At every edge, the bounds are so far from the true time.
  void expect(Duration earliest = 0s, Duration latest = 0s) {
    const auto lead = [&](WallMs ms) { return static_cast<double>(ms) - static_cast<double>(sim.wall_ms()); };
    for (const NodeId id : sim.fleet().with_role(Role::edge)) {
      if (!sim.running(id)) continue;
      EXPECT_NEAR(lead(time(id).now().earliest), earliest / 1ms, 100) << sim.fleet().find(id)->name;
      EXPECT_NEAR(lead(time(id).now().latest), latest / 1ms, 100) << sim.fleet().find(id)->name;
    }
  }

  Sim sim;
};

TEST(FleetTime, OneWrongClockIsOutvotedAndNamed) {
  for (const Format format : {kOldestFormat, kFormat}) {
    for (const auto lead : {2h, -2h}) {
      Site from_the_start(3, lead, format);
      from_the_start.expect();
      EXPECT_THAT(from_the_start.first().warning(), HasSubstr("7200 s, so it goes by other clocks"));
      EXPECT_EQ(from_the_start.time(from_the_start.on(1)[0]).warning(), "");
    }
  }
}

TEST(FleetTime, AWrongClockBoundsNeitherSideBeforeItIsChecked) {
  for (const auto lead : {2h, -2h}) {
    Site machines(3, lead);
    Sim& sim = machines.sim;
    const NodeId edge = machines.on(0)[0];
    sim.crash(edge);
    sim.start<FleetTime>(edge);
    EXPECT_THAT(machines.first().waiting_for(), HasSubstr("clock"));
    for (int look = 0; look < 1000; ++look, sim.run_for(100us)) {
      const TimeBounds now = machines.first().now();
      ASSERT_LE(now.earliest, sim.wall_ms() + 100);
      ASSERT_GE(now.latest, sim.wall_ms() - 100);
    }
    machines.expect();
    EXPECT_EQ(machines.first().waiting_for(), "");
  }
}

TEST(FleetTime, AWrongClockIsNotTrustedForStartingAlone) {
  Site machines(3, -2h);
  Sim& sim = machines.sim;
  const NodeId edge = machines.on(0)[0];
  for (const NodeId id : sim.fleet().with_role(Role::edge)) sim.crash(id);
  sim.start<FleetTime>(edge);
  sim.run_for(30s);
  EXPECT_GE(machines.first().now().latest, sim.wall_ms());
  for (const MachineNumber other : {1, 2}) sim.start<FleetTime>(machines.on(other)[0]);
  machines.settle();
  machines.expect();
}

TEST(FleetTime, AwaitsNoMachineThatCannotTellTheTime) {
  Sim sim(make_fleet({.edges = 1, .mixers = 2, .machines = 2}));
  EXPECT_TRUE(sim.start<FleetTime>(sim.fleet().with_role(Role::edge)[0]).now().sure());
}

TEST(FleetTime, AStepMovesNoTimeWhileOneMachineHasNotMadeIt) {
  for (const size_t count : {2, 3, 8}) {
    for (const auto step : {2h, -2h}) {
      Site machines(count);
      machines.step(0, step);
      machines.expect();
      if (count > 2) machines.step(1, step);
      machines.expect();
    }
  }
}

TEST(FleetTime, AStepThatAllMachinesHaveMadeIsNotTakenBack) {
  Site machines(2);
  machines.step(0, 2h);
  machines.step(1, 2h);
  machines.expect(2h, 2h);
  machines.step(1, -2h);
  machines.expect(2h, 2h);
}

TEST(FleetTime, AMachineThatRebootsWithAWrongClockGivesWayToOneThatItHadAgreedWith) {
  Site machines(2);
  for (const NodeId id : machines.on(0)) {
    machines.sim.crash(id);
    machines.sim.step_wall_clock(id, 2h);
    machines.sim.start<FleetTime>(id);
  }
  machines.settle();
  machines.expect();
}

TEST(FleetTime, TwoMachinesThatStartApartAreUnsureUntilThePlatformSpeaks) {
  Site machines(2, 2h);
  machines.expect(0s, 2h);
  EXPECT_THAT(machines.first().fault(), testing::ContainsRegex("cannot tell the time.*edge. -7200 s"));
  machines.state(1, 0s);
  machines.expect();
}

TEST(FleetTime, TimeServersSettleATie) {
  Site machines(2, 2h);
  machines.synchronize(1);
  machines.settle();
  machines.expect();
}

TEST(FleetTime, APausedMachineSetsNoTimeBackThoughOnlyItHasTimeServers) {
  for (const size_t count : {2, 3}) {
    Site machines(count);
    machines.synchronize(0);
    machines.pause(0, 20s);
    machines.expect(-20s, 0s);
  }
}

TEST(FleetTime, APausedMachineIsOutvotedAmongOthersWithTimeServers) {
  Site machines(3);
  for (const MachineNumber machine : {0, 1, 2}) machines.synchronize(machine);
  machines.pause(0, 20s);
  machines.expect();
}

TEST(FleetTime, AnOutvotedMachineKeepsTheTimeOnceItIsAlone) {
  Site machines(3, 2h);
  for (const MachineNumber machine : {1, 2}) {
    for (const NodeId id : machines.on(machine)) machines.sim.crash(id);
  }
  machines.sim.run_for(1min);
  machines.expect();
  machines.step(0, -2h);
  machines.expect();
}

TEST(FleetTime, ALoneMachineBelievesAStepOnlyFromTimeServersOrThePlatform) {
  for (const bool by_platform : {false, true}) {
    Site machines(1, -2h);
    machines.step(0, 2h);
    machines.expect(-2h, 0s);
    by_platform ? machines.state(0, 0s) : machines.synchronize(0);
    machines.settle();
    machines.expect();
  }
}

TEST(FleetTime, AWrongPlatformMovesNoTimeOnTwoMachines) {
  for (const auto lead : {2h, -2h}) {
    Site machines(2);
    machines.state(1, lead);
    machines.expect();
  }
}

TEST(FleetTime, APlatformsWrongTimeGivesWayToItsNextOrPasses) {
  Site machines(1);
  machines.state(0, -2h);
  machines.expect(-2h, 0s);
  machines.state(1, -2s);
  machines.expect();
  machines.state(0, -2h);
  machines.expect();
  machines.state(0, 2h);
  machines.expect(0s, 2h);
  machines.sim.run_for(FleetTime::kPlatformKept);
  machines.expect();
}

// As from a back end that makes its headers once.
TEST(FleetTime, ATimestampThatStandsStillStopsNoClock) {
  Site machines(1);
  const WallMs first = machines.sim.wall_ms();
  for (int call = 0; call < 60; ++call) {
    machines.first().hear_platform(first);
    machines.sim.run_for(1s);
  }
  machines.expect();
}

TEST(FleetTime, APlatformThatHasAgreedCannotGoBackAfterALongSilence) {
  Site machines(1);
  machines.state(0, 0s);
  machines.sim.run_for(FleetTime::kPlatformKept + 1min);
  machines.state(1, -10min);
  machines.expect();
}

}  // namespace
}  // namespace duelcast::test
