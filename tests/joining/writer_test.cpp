// The keepers under partitions, pauses, restarts and old disks. DUELCAST_SEEDS=1-5000 picks the seeds.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "joining/machines.h"

namespace duelcast::test {
namespace {

using testing::IsEmpty;
using Machine = Machines::Machine;

bool settles(Machines& sim, Duration limit = 15s) {
  return sim.run_until([&] { return sim.is_settled(); }, limit).has_value();
}

void split(Machines& sim, const std::set<std::string>& names) {
  std::set<std::string> side;
  for (const std::string& name : names) side.insert(sim[name].self.address);
  sim.is_cut = [side](const std::string& from, const std::string& to) {
    return side.contains(from) != side.contains(to);
  };
}

TEST(Writer, WithoutOneMachinesRestartAndLeaveAndOnlyJoinsWait) {
  Machines sim(planned_file(3, 3));
  sim.start(sim.add("spot"));
  ASSERT_TRUE(settles(sim));
  const joining::Stamp before = sim.newest().stamp;
  for (const auto& name : {"m0", "m1", "spot"}) sim.crash(sim[name]);
  sim.start(sim["spot"]);
  EXPECT_TRUE(sim["spot"].courier->may_run());
  sim.start(sim.add("late"));
  sim.run_for(15min);
  EXPECT_EQ(sim.newest().stamp, before);
  EXPECT_FALSE(sim["late"].courier->may_run());
  sim.leave(sim["spot"]);
  sim.run_for(1s);
  EXPECT_EQ(sim["spot"].courier, nullptr);
  sim.start(sim["m0"]);
  sim.start(sim["m1"]);
  EXPECT_TRUE(settles(sim));
}

TEST(Writer, AnyMajorityOfKeepersWrites) {
  Machines sim(planned_file(5, 5));
  ASSERT_TRUE(settles(sim));
  sim.crash(sim["m0"]);
  sim.crash(sim["m1"]);
  sim.start(sim.add("spot"));
  EXPECT_TRUE(settles(sim, 10s));
}

TEST(Writer, AKeeperWhoseDiskFailsLeavesItToTheOthers) {
  Machines sim(planned_file(3, 3));
  ASSERT_TRUE(settles(sim));
  sim["m0"].disk_fails = true;
  sim.start(sim.add("spot"));
  EXPECT_TRUE(settles(sim));
  sim["m1"].disk_fails = true;
  sim.start(sim.add("late"));
  EXPECT_FALSE(settles(sim));
}

TEST(Writer, AKeeperOnAnOldDiskMakesNoMajorityWithOneThatHasMissedAnEdition) {
  Machines sim(planned_file(3, 3));
  ASSERT_TRUE(settles(sim));
  const Machines::Disk backup = sim["m1"].disk;
  split(sim, {"m2"});
  sim.start(sim.add("one"));
  ASSERT_TRUE(sim.run_until([&] { return sim.state_of("one").has_value(); }, 10s));
  sim.crash(sim["m1"]);
  sim["m1"].disk = backup;
  sim.start(sim.add("other"));
  split(sim, {"m1", "m2", "other"});
  sim.start(sim["m1"]);
  sim.run_for(1min);
  EXPECT_EQ(sim["m2"].courier->edition().stamp, backup.edition.stamp);
  split(sim, {});
  EXPECT_TRUE(settles(sim));
  EXPECT_THAT(sim.forks, IsEmpty());
}

TEST(Writer, KeepersThatCannotHearEachOtherAgreeOnWhoIsSilent) {
  Machines sim(planned_file(3, 3));
  for (int i = 0; i < 12; ++i) sim.start(sim.add(fmt::format("spot{}", i)));
  ASSERT_TRUE(settles(sim));
  const joining::Stamp before = sim.newest().stamp;
  sim.is_cut = [](const std::string& from, const std::string& to) {
    return std::set{from, to} == std::set<std::string>{"10.0.0.1", "10.0.0.2"};
  };
  sim.run_for(1min);
  EXPECT_EQ(sim.newest().stamp, before);
}

TEST(Writer, KeepersThatWerePausedHoldThatAgainstNobody) {
  Machines sim(planned_file(3, 3));
  for (int i = 0; i < 40; ++i) sim.start(sim.add(fmt::format("spot{}", i)));
  ASSERT_TRUE(settles(sim));
  sim.run_for(1min);
  const joining::Stamp before = sim.newest().stamp;
  for (const auto& name : {"m0", "m1", "m2"}) sim[name].paused_until = sim.now() + 30s;
  sim.run_for(2min);
  EXPECT_EQ(sim.newest().stamp, before);
}

// That is beyond what a vote can stand, so there may be two histories for a moment.
TEST(Writer, IfAllKeepersAreRestoredTheFleetsLongerHistoryWins) {
  Machines sim(planned_file(3, 3));
  ASSERT_TRUE(settles(sim));
  std::map<std::string, Machines::Disk> backups;
  for (const Machine& machine : sim.all()) backups[machine.self.name] = machine.disk;
  for (int i = 0; i < 5; ++i) {
    sim.start(sim.add(fmt::format("spot{}", i)));
    ASSERT_TRUE(settles(sim));
  }
  split(sim, {"m0", "m1", "m2"});
  for (const auto& [name, backup] : backups) {
    sim.crash(sim[name]);
    sim[name].disk = backup;
    sim.start(sim[name]);
  }
  sim.run_for(10s);
  split(sim, {});
  sim.on_edition = [](const joining::Edition&, const joining::Edition& after) {
    EXPECT_EQ(after.pages.size(), 8U);
  };
  EXPECT_TRUE(settles(sim));
}

TEST(Writer, AForcedEditBuildsOnAnEditionThatOnlyAnotherMachineHas) {
  Machines sim(planned_file(4, 3));
  ASSERT_TRUE(settles(sim));
  const FleetFile copy = sim.newest().file();
  const auto edit = [&](bool force, const std::function<void(FleetFile&)>& change) {
    joining::Visit visit = sim.visit(copy);
    FleetFile file = visit.file();
    change(file);
    return visit.submit(file, joining::head_of(file, "fleet.toml"), force).file();
  };
  const std::vector<joining::Seat> keepers = sim.newest().keepers;
  Machine& left = sim[keepers[0].name];
  sim.crash(left);
  edit(/*force=*/false, [](FleetFile& file) { file.settings.edge_viewers = 7; });
  sim.run_for(3s);
  for (const joining::Seat& keeper : keepers) sim.crash(sim[keeper.name]);
  // Only the command reaches both.
  sim.is_cut = [](const std::string& from, const std::string& to) {
    return !from.starts_with("10.255.") && !to.starts_with("10.255.");
  };
  sim.seeds = [&] { return std::vector<std::string>(5, left.self.address); };
  sim.start(left);
  EXPECT_EQ(
      edit(/*force=*/true, [](FleetFile& file) { file.settings.mixer_threads = 2; }).settings.edge_viewers,
      7U);
}

// Faults at random, while machines join and leave so that there is always something to write.
class Storm {
 public:
  Storm(uint64_t seed, bool keepers_stop)
      : keepers_stop_(keepers_stop), size_(seed % 2 == 0 ? 3 : 5), sim(planned_file(size_, size_), seed) {
    for (size_t i = 0; i < kOthers; ++i)
      sim.start(sim.add(fmt::format("other{}", i), /*lasting=*/i % 2 == 0));
  }

  void play() {
    sim.loss = static_cast<double>(pick(3)) / 10;
    sim.longest_delay = pick(2) == 0 ? 20ms : 700ms;
    for (const Time end = sim.now() + 4min; sim.now() < end; sim.run_for(1ms * pick(3000))) {
      Machine& machine = sim.all()[pick(size_ + kOthers)];
      if (pick(4) == 0) backups_[machine.self.name].push_back(machine.disk);
      strike(machine);
      // A newcomer is a change for the keepers on its side.
      if (pick(6) == 0 && sim.all().size() < kMostMachines)
        sim.start(sim.add(fmt::format("late{}", sim.all().size())));
    }
    sim.loss = 0;
    sim.longest_delay = 5ms;
    split(sim, {});
    for (Machine& machine : sim.all()) machine.disk_fails = false;
  }

 private:
  static constexpr size_t kOthers = 6;
  static constexpr size_t kMostMachines = 32;

  size_t pick(size_t count) { return sim.random()() % count; }

  void strike(Machine& machine) {
    switch (pick(10)) {
      case 0:
        return part();
      case 1:
        return split(sim, {});
      case 2:
        machine.paused_until = sim.now() + 1ms * pick(15'000);
        return;
      case 3:
        machine.disk_fails = pick(3) == 0;
        return;
      case 4:
        if (machine.courier != nullptr && (keepers_stop_ || !machine.self.lasting)) sim.leave(machine);
        return;
      case 5:
        return restart(machine, /*on_old_disk=*/false);
      case 6:
        return restart(machine, /*on_old_disk=*/true);
      case 7:
        // It forgets on one side, and returns on another.
        part();
        return restart(sim["m1"], /*on_old_disk=*/true);
      default:
        if (!is_lost(machine)) sim.start(machine);
    }
  }

  // A bare majority of the keepers is left, or two sides, or some links one way.
  void part() {
    if (pick(2) == 0) {
      std::set<std::string> left;
      while (2 * left.size() < size_) left.insert(sim.all()[pick(size_)].self.address);
      sim.is_cut = [left](const std::string& from, const std::string& to) {
        return !left.contains(from) || !left.contains(to);
      };
      return;
    }
    sim.is_cut = [key = sim.random()(), by_link = pick(2) == 0](const std::string& from,
                                                                const std::string& to) {
      return by_link ? hash64(from + to, key) % 3 == 0 : hash64(from, key) % 2 != hash64(to, key) % 2;
    };
  }

  // In some seeds the first machine stays away for long enough to lose its seat.
  bool is_lost(const Machine& machine) const { return machine.self.name == "m0" && size_ == 5 && lost_; }

  // Only the same minority of the keepers ever loses data. Spares may become keepers.
  void restart(Machine& machine, bool on_old_disk) {
    sim.crash(machine);
    const std::vector<Machines::Disk>& backups = backups_[machine.self.name];
    const bool is_frail =
        !machine.self.lasting || machine.self.name == "m1" || (size_ == 5 && machine.self.name == "m2");
    if (on_old_disk && is_frail)
      machine.disk = backups.empty() ? Machines::Disk() : backups[pick(backups.size())];
    if (pick(5) == 0) machine.self.address = sim.new_address();
    if (!is_lost(machine)) sim.after(1ms * pick(2000), [this, &machine] { sim.start(machine); });
  }

  bool keepers_stop_;
  size_t size_;
  std::map<std::string, std::vector<Machines::Disk>> backups_;

 public:
  Machines sim;

 private:
  bool lost_ = pick(2) == 0;
};

void expect_one_history(bool keepers_stop) {
  uint64_t editions = 0;
  for (const uint64_t seed : wanted_seeds(1, 30)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Storm storm(seed, keepers_stop);
    Machines& sim = storm.sim;
    ASSERT_TRUE(settles(sim));
    storm.play();
    // Those that were leaving stop first.
    sim.run_for(25s);
    for (Machine& machine : sim.all()) sim.start(machine);
    EXPECT_TRUE(settles(sim, 1min));
    for (const Machine& machine : sim.all()) EXPECT_NE(machine.courier, nullptr) << machine.refusal;
    EXPECT_THAT(sim.forks, IsEmpty());
    editions += sim.newest().stamp.count;
  }
  fmt::print("{} editions\n", editions);
}

TEST(Writer, ThereIsOneHistoryUnderRandomFaultsAndAllEndUpServing) { expect_one_history(false); }
TEST(Writer, ThereIsOneHistoryThoughKeepersAlsoHandOverTheirLives) { expect_one_history(true); }

}  // namespace
}  // namespace duelcast::test
