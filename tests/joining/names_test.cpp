// Which of two machines with one name keeps it, and what a keeper's clean restart keeps.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "fleet/fleet_edits.h"
#include "fleet/joining/watch.h"
#include "joining/machines.h"

namespace duelcast::test {
namespace {

using Machine = Machines::Machine;
using testing::HasSubstr;

class ThreeKeepers : public testing::Test {
 protected:
  explicit ThreeKeepers(size_t cells = 1) : sim(planned_file(3, 3, cells)) { settle(); }
  ~ThreeKeepers() override { EXPECT_THAT(sim.forks, testing::IsEmpty()); }

  void settle() {
    EXPECT_TRUE(sim.run_until([this] { return sim.is_settled(); }, 20s));
  }

  Machine& twin_of(const Machine& old) {
    Machine& twin = sim.add(old.self.name, /*lasting=*/true);
    twin.self.zone = old.self.zone;
    return twin;
  }

  // As the package's unit does.
  void keep_starting(Machine& machine, Duration span) {
    for (const Time end = sim.now() + span; sim.now() < end; sim.run_for(1s)) sim.start(machine);
    sim.run_for(2s);
  }

  void stop(Machine& machine) {
    sim.leave(machine);
    ASSERT_TRUE(sim.run_until([&] { return machine.courier == nullptr; }, 30s));
  }

  Machines sim;
};

TEST_F(ThreeKeepers, AReplacedMachineNeverTakesItsNameBack) {
  Machine& old = sim["m2"];
  sim.crash(old);
  Machine& fresh = twin_of(old);
  sim.start(fresh);
  settle();
  for (const bool has_new_address : {false, true}) {
    if (has_new_address) old.self.address = sim.new_address();
    sim.crash(fresh);
    keep_starting(old, 30s);
    EXPECT_THAT(old.refusal, HasSubstr("has replaced this one"));
    fresh.self.address = sim.new_address();
    sim.start(fresh);
    settle();
    EXPECT_NE(fresh.courier, nullptr);
  }
  sim.crash(fresh);
  old.disk = {};
  sim.start(old);
  settle();
  EXPECT_NE(old.courier, nullptr);
}

TEST_F(ThreeKeepers, ANameThatTheOperatorHasMovedStaysThereThoughTheFolderIsACopy) {
  Machine& old = sim["m2"];
  Machine& fresh = twin_of(old);
  {
    joining::Visit visit = sim.visit(sim.newest().file());
    FleetFile file = visit.file();
    replace_machine(file, "m2", {"m2", fresh.self.address, 1, old.self.zone});
    visit.submit(file, joining::head_of(file, "fleet.toml"), /*force=*/false);
  }
  keep_starting(old, 30s);
  EXPECT_EQ(sim.newest().find("m2")->address, fresh.self.address);
  fresh.disk = old.disk;
  sim.start(fresh);
  settle();
  sim.crash(fresh);
  keep_starting(old, 30s);
  EXPECT_EQ(sim.newest().find("m2")->address, fresh.self.address);
}

TEST_F(ThreeKeepers, AnOldCopyThatIsEditedWithoutItsFleetShutsOutNoMachineThatHasMovedSince) {
  const FleetFile with_predecessor = sim.newest().file();
  sim.crash(sim["m1"]);
  Machine& successor = twin_of(sim["m1"]);
  sim.start(successor);
  sim.crash(sim["m2"]);
  sim["m2"].self.address = sim.new_address();
  sim.start(sim["m2"]);
  settle();
  const std::vector<Machine*> machines = {&sim["m0"], &successor, &sim["m2"]};
  for (FleetFile copy : {with_predecessor, planned_file(3, 3)}) {
    copy.edit = FleetFile::next_edit(0, sim.wall_ms());
    for (Machine* machine : machines) sim.crash(*machine);
    sim["m0"].given = joining::Edition::given(copy, "fleet.toml");
    for (Machine* machine : machines) sim.start(*machine);
    sim.run_for(20s);
    settle();
    for (const Machine* machine : machines) EXPECT_EQ(machine->refusal, "");
  }
}

TEST_F(ThreeKeepers, OneStartWithoutTheirVolumesCostsThemNoName) {
  sim.start(sim.add("spot"));
  settle();
  std::map<std::string, Machines::Disk> volumes;
  for (const bool has_volumes : {false, true}) {
    for (const auto& name : {"m0", "m1", "m2"}) {
      Machine& pod = sim[name];
      sim.crash(pod);
      std::swap(pod.disk, volumes[name]);
      pod.members_wait = !has_volumes;
      pod.self.address = sim.new_address();
    }
    sim.seeds = [this] {
      return std::vector{sim["m0"].self.address, sim["m1"].self.address, sim["m2"].self.address,
                         sim["spot"].self.address};
    };
    for (Machine& machine : sim.all()) sim.start(machine);
    sim.run_for(20s);
    settle();
    for (const Machine& machine : sim.all()) EXPECT_EQ(machine.refusal, "");
  }
  // All keepers have gone back to older disks, which no vote can stand.
  sim.forks.clear();
}

TEST_F(ThreeKeepers, WithOneDeadTheOthersRestartCleanlyAndStillWrite) {
  sim.crash(sim["m0"]);
  sim.run_for(15s);
  for (const auto& name : {"m1", "m2", "m1"}) {
    stop(sim[name]);
    sim[name].self.address = sim.new_address();
    sim.start(sim[name]);
    settle();
  }
}

TEST_F(ThreeKeepers, ALifeIsHandedOverOnceAndOnlyToTheDiskThatWasStopped) {
  const Machines::Disk earlier = sim["m1"].disk;
  sim.crash(sim["m0"]);
  sim.run_for(15s);
  stop(sim["m1"]);
  const Machines::Disk stopped = sim["m1"].disk;
  for (const Machines::Disk& disk : {earlier, stopped}) {
    sim["m1"].disk = disk;
    sim.start(sim["m1"]);
    sim.run_for(15s);
    EXPECT_FALSE(sim["m2"].courier->has_writer());
    sim.crash(sim["m1"]);
  }
}

TEST_F(ThreeKeepers, ANewMachineTriesEveryAddressBeforeItBlamesItsSecret) {
  const std::string stranger = sim.new_address();
  sim.strangers = {stranger};
  sim.seeds = [&] { return std::vector{stranger, sim["m0"].self.address}; };
  for (int i = 0; i < 8; ++i) sim.start(sim.add(fmt::format("new{}", i)));
  settle();
  for (const Machine& machine : sim.all()) EXPECT_EQ(machine.refusal, "");
  sim.seeds = [&] { return std::vector<std::string>{stranger, "10.200.0.1"}; };
  sim.start(sim.add("odd"));
  sim.run_for(10s);
  EXPECT_THAT(sim["odd"].refusal, HasSubstr("another secret"));
}

class ThreeKeepersOfManyCells : public ThreeKeepers {
 protected:
  ThreeKeepersOfManyCells() : ThreeKeepers(10) {}
};

TEST_F(ThreeKeepersOfManyCells, MovingALostMachinesMembersHoldsUpNoJoin) {
  sim.add("spare", /*lasting=*/true).self.zone = "c";
  sim.start(sim["spare"]);
  settle();
  sim.crash(sim["m2"]);
  sim.run_for(joining::Watch::kLost + 1s);
  sim.start(sim.add("spot"));
  EXPECT_TRUE(sim.run_until([&] { return sim.state_of("spot") == MachineState::serving; }, 6s));
  EXPECT_TRUE(sim.run_until([&] { return !sim.newest().find("m2")->has_members; }, 6s));
}

}  // namespace
}  // namespace duelcast::test
