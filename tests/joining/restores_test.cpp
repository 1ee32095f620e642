// The operator's edits through restores, returns to a plain file, and machines that stay off meanwhile.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "fleet/fleet_edits.h"
#include "fleet/joining/later_copy.h"
#include "joining/machines.h"

namespace duelcast::test {
namespace {

using Machine = Machines::Machine;

// Each edit replaces the platform key.
class Operator {
 public:
  explicit Operator(uint64_t seed) : copy_(planned_file(3, 3)), sim(copy_, seed) {
    for (Machine& machine : sim.all()) lasting_.push_back(&machine);
    for (int i = 0; i < 3; ++i) sim.start(*passing_.emplace_back(&sim.add(fmt::format("spot{}", i))));
    settle();
    back_up();
  }

  void take_a_step() {
    switch (pick(8)) {
      case 0:
        return back_up();
      case 1:
        return edit();
      case 2:
        return churn();
      case 3:
        return sim.crash(*passing_[pick(passing_.size())]);
      case 4:
        return sim.start(*passing_[pick(passing_.size())]);
      case 5:
        return restore();
      case 6:
        return restore_elsewhere();
      default:
        return run_plainly();
    }
  }

  void settle() {
    ASSERT_TRUE(sim.run_until([&] { return is_settled(); }, 1min));
  }

  void expect_last_edit() {
    for (const Machine& machine : sim.all()) {
      if (machine.courier == nullptr) continue;
      EXPECT_EQ(machine.courier->edition().file().secrets.keys.platform, copy_.secrets.keys.platform)
          << machine.self.name;
    }
  }

  void start_all() {
    for (Machine* machine : passing_) sim.start(*machine);
  }

 private:
  size_t pick(size_t count) { return sim.random()() % count; }

  // Machines::is_settled goes by the newest edition of all, which may be on a machine that is off.
  bool is_settled() {
    const joining::Edition& edition = lasting_.front()->courier->edition();
    return std::ranges::all_of(sim.all(), [&](const Machine& machine) {
      const joining::Courier* courier = machine.courier;
      if (courier == nullptr) return true;
      const joining::Seat* seat = edition.seat_of(machine.self.name);
      return courier->edition().stamp == edition.stamp && courier->own_page() != nullptr &&
             courier->own_page()->entry.state == MachineState::serving &&
             (seat == nullptr || seat->life == courier->life());
    });
  }

  void replace_key(FleetFile& file) { file.secrets.keys.platform = {fmt::format("{:032}abcdefgh", ++keys_)}; }

  // As `duelcast fleet` does.
  void command(const std::function<void(FleetFile&)>& change) {
    joining::Visit visit = sim.visit(copy_);
    FleetFile file = visit.is_behind_copy() ? joining::with_edits_of(copy_, visit.file()) : visit.file();
    change(file);
    copy_ = visit.submit(file, joining::head_of(file, "fleet.toml"), /*force=*/false).file();
  }

  void edit() {
    command([this](FleetFile& file) { replace_key(file); });
  }

  // So that a history which is given up later is the longer one.
  void churn() {
    Machine& machine = *passing_[pick(passing_.size())];
    for (size_t left = 1 + pick(8); left > 0; --left) {
      sim.crash(machine);
      sim.run_for(15s);
      sim.start(machine);
      settle();
    }
  }

  void back_up() {
    backups_.emplace_back();
    for (const Machine* machine : lasting_) backups_.back().push_back(machine->disk);
    backed_up_.push_back(lasting_.front());
  }

  void stop_all() {
    for (Machine& machine : sim.all()) sim.crash(machine);
    sim.run_for(5s);
  }

  void start_on_the_copy() {
    for (Machine* machine : lasting_) {
      machine->given = joining::Edition::given(copy_, "fleet.toml");
      sim.start(*machine);
    }
  }

  void unpack(size_t backup) {
    for (size_t i = 0; i < lasting_.size(); ++i) lasting_[i]->disk = backups_[backup][i];
  }

  // The machines get the present file, or else the operator's next command brings it.
  void restore() {
    stop_all();
    const size_t backup = pick(backups_.size());
    unpack(backup);
    if (backed_up_[backup] != lasting_.front() || pick(2) == 0) return start_on_the_copy();
    for (Machine* machine : lasting_) {
      machine->given = {};
      sim.start(*machine);
    }
    settle();
    command([](FleetFile&) {});
  }

  void restore_elsewhere() {
    stop_all();
    for (Machine*& machine : lasting_) {
      const joining::Wish old = machine->self;
      machine = &sim.add(fmt::format("m{}", sim.all().size()), /*lasting=*/true);
      machine->self.zone = old.zone;
      replace_machine(copy_, old.name, {machine->self.name, machine->self.address, 1, old.zone});
    }
    copy_.edit = FleetFile::next_edit(copy_.edit, sim.wall_ms());
    unpack(pick(backups_.size()));
    start_on_the_copy();
  }

  // Every disk keeps its edition from before, as that of a machine does which is off throughout.
  void run_plainly() {
    stop_all();
    replace_key(copy_);
    copy_.machines.clear();
    std::erase_if(copy_.nodes, [](const NodeEntry& node) { return node.machine.starts_with("spot"); });
    copy_.edit = FleetFile::next_edit(0, sim.wall_ms());
    start_on_the_copy();
  }

  FleetFile copy_;
  size_t keys_ = 0;
  std::vector<Machine*> lasting_;
  std::vector<Machine*> passing_;
  std::vector<std::vector<Machines::Disk>> backups_;
  // The first lasting machine at the time of each.
  std::vector<const Machine*> backed_up_;

 public:
  Machines sim;
};

TEST(Restores, EveryMachineHasTheLastConfirmedEditAfterAnyHistory) {
  for (const uint64_t seed : wanted_seeds(1, 60)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Operator person(seed);
    for (int step = 0; step < 20 && !HasFailure(); ++step) {
      person.take_a_step();
      person.settle();
      person.expect_last_edit();
    }
    person.start_all();
    person.settle();
    person.expect_last_edit();
    if (HasFailure()) return;
  }
}

TEST(Restores, ALaterCopyBringsItsEditsAndNotWhatItSaysOfMachines) {
  Machines sim(planned_file(3, 3));
  const auto settle = [&] { ASSERT_TRUE(sim.run_until([&] { return sim.is_settled(); }, 1min)); };
  sim.start(sim.add("gone"));
  settle();
  FleetFile copy = sim.newest().file();
  copy.machines.at("m0").state = MachineState::leaving;
  sim.leave(sim["gone"]);
  sim.crash(sim["m1"]);
  sim["m1"].self.address = sim.new_address();
  sim.start(sim["m1"]);
  sim.start(sim.add("new"));
  sim.run_for(1min);
  settle();
  FleetFile fleet = sim.newest().file();
  EXPECT_EQ(joining::with_edits_of(copy, fleet).machine_texts(), fleet.machine_texts());
  EXPECT_FALSE(joining::lacks_edits_of(copy, fleet));
  set_draining(copy, "edge1", true);
  EXPECT_TRUE(joining::lacks_edits_of(copy, fleet));
  set_draining(fleet, "edge1", true);
  EXPECT_EQ(joining::with_edits_of(copy, fleet).machine_texts(), fleet.machine_texts());
}

TEST(Restores, AGivenFileWinsOnlyWithALaterEditOrOverAnotherGivenFile) {
  FleetFile file = planned_file(3, 3);
  file.edit = 7;
  const joining::Edition given = joining::Edition::given(file, "fleet.toml");
  EXPECT_EQ(given.file().edit, 7U);
  const auto wins = [&](const joining::Edition& on_disk) {
    return joining::edition_at_start(on_disk, given).stamp == given.stamp;
  };
  const auto decided = [&](uint64_t edit) {
    joining::Diff diff = joining::Diff::whole(given);
    diff.follow_as_edit({}, edit);
    return diff.applied_to({});
  };
  EXPECT_TRUE(wins({}));
  EXPECT_TRUE(wins(decided(6)));
  EXPECT_FALSE(wins(decided(7)));
  file.settings.edge_viewers = 1;
  EXPECT_TRUE(wins(joining::Edition::given(file, "fleet.toml")));
}

}  // namespace
}  // namespace duelcast::test
