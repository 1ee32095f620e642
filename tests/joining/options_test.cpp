// A machine's page follows from its present options, whatever it has been through.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <regex>

#include "fleet/edge_urls.h"
#include "fleet/fleet_edits.h"
#include "fleet/joining/watch.h"
#include "joining/machines.h"

namespace duelcast::test {
namespace {

using Machine = Machines::Machine;

constexpr std::string_view kProxy = "https://live.example/";

FleetFile file_behind_a_proxy() {
  FleetFile file = planned_file(3, 3);
  // The first machine has only members.
  std::erase_if(file.nodes,
                [](const NodeEntry& node) { return node.machine == "m0" && node.member.cell == 0; });
  put_behind_proxy(file, std::string(kProxy), "");
  return file;
}

// Without what is given out in turn.
std::string page_in(FleetFile file, const std::string& name) {
  file.machines.at(name).number = 1;
  file.machines.at(name).state = MachineState::serving;
  file.asked.at(name).folder = 1;
  return file.machine_texts().at(name);
}

class History {
 public:
  explicit History(uint64_t seed) : sim(file_behind_a_proxy(), seed) {
    sim.start(sim.add("spare", /*lasting=*/true));
    sim["spare"].self.zone = "a";
    // Their names come before the planned ones'.
    for (int i = 0; i < 4; ++i) joined.push_back(&sim.add(fmt::format("a{}", i)));
  }

  void take_a_step() {
    Machine& machine = *joined[pick(joined.size())];
    if (machine.courier != nullptr && pick(2) == 0) {
      sim.leave(machine);
      sim.run_for(25s);
    }
    sim.crash(machine);
    const std::array<Duration, 4> absences = {0s, 5s, 15s, 15s + joining::Watch::kForgotten * pick(2)};
    sim.run_for(absences.at(pick(absences.size())));
    for (size_t left = pick(3); left > 0; --left) change(machine);
    sim.start(machine);
    sim.run_for(15s);
  }

  // It fails unless the machine runs.
  void expect_as_if_new(const Machine& machine) {
    ASSERT_NE(machine.courier, nullptr) << machine.refusal;
    FleetFile without = sim.newest().file();
    const std::string& name = machine.self.name;
    std::erase_if(without.nodes, [&](const NodeEntry& node) { return node.machine == name; });
    const joining::Edition before = joining::Edition::given(without, "fleet.toml");
    joining::Wish wish = machine.self;
    wish.folder = 1;
    const FleetFile afresh = joining::draft(before, {.wishes = {wish}}, {}).applied_to(before).file();
    EXPECT_EQ(page_in(sim.newest().file(), name), page_in(afresh, name));
    for (const NodeEntry& node : afresh.nodes) {
      if (node.machine != name || node.member.role != Role::edge) continue;
      EXPECT_THAT(node.member.url, testing::HasSubstr(wish.public_name.empty() ? kProxy : wish.public_name));
    }
  }

  Machines sim;
  std::vector<Machine*> joined;

 private:
  size_t pick(size_t count) { return sim.random()() % count; }

  void change(Machine& machine) {
    joining::Wish& self = machine.self;
    switch (pick(7)) {
      case 0:
        self.address = sim.new_address();
        return;
      case 1:
        self.public_name = std::array{"", "one.example", "other.example", "192.0.2.7"}.at(pick(4));
        self.public_address = self.public_name.empty() ? "" : fmt::format("192.0.2.{}", 7 + pick(2));
        return;
      case 2:
        self.zone = std::array{"a", "b", "c"}.at(pick(3));
        return;
      case 3:
        self.cores = 1 + pick(8);
        return;
      case 4:
        self.role =
            std::array<std::optional<Role>, 4>{{{}, Role::edge, Role::mixer, Role::ingest}}.at(pick(4));
        return;
      case 5:
        self.lasting = !self.lasting;
        return;
      default:
        machine.disk = {};
    }
  }
};

TEST(Options, AfterAnyHistoryAMachineHasThePageThatItWouldGetByJoiningAfresh) {
  for (const uint64_t seed : wanted_seeds(1, 12)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    History history(seed);
    for (Machine* machine : history.joined) history.sim.start(*machine);
    for (int step = 0; step < 25 && !HasFailure(); ++step) {
      history.take_a_step();
      for (const Machine* machine : history.joined) history.expect_as_if_new(*machine);
    }
    if (HasFailure()) return;
  }
}

class PlannedMachines : public testing::Test {
 protected:
  PlannedMachines() { settle(); }

  void settle() {
    EXPECT_TRUE(sim.run_until([this] { return sim.is_settled(); }, 20s));
  }
  void restart(Machine& machine) {
    sim.crash(machine);
    sim.start(machine);
    sim.run_for(10s);
  }
  void edit(const std::function<void(FleetFile&)>& change) {
    joining::Visit visit = sim.visit(sim.newest().file());
    FleetFile file = visit.file();
    change(file);
    visit.submit(file, joining::head_of(file, "fleet.toml"), /*force=*/false);
  }
  bool has_members(const std::string& name) const {
    const joining::Page* page = sim.newest().find(name);
    EXPECT_NE(page, nullptr) << name << " is forgotten";
    return page != nullptr && page->has_members;
  }
  std::string url() const { return sim.newest().file().node("edge1").member.url; }

  Machines sim{file_behind_a_proxy()};
};

TEST_F(PlannedMachines, HaveAFileThatIsPlainWithoutTheTablesOfJoining) {
  const std::regex tables(R"(\n\[(join|\[machine\])\](\n[^\n]+)*)");
  const FleetFile plain = FleetFile::parse(std::regex_replace(sim.newest().text(), tables, ""), "fleet.toml");
  EXPECT_FALSE(plain.join);
  EXPECT_EQ(plain.edge_urls(), sim.newest().file().edge_urls());
}

TEST_F(PlannedMachines, GetTheirPublicNameAndKeepAnEditUntilThatChanges) {
  sim["m1"].self.public_name = "one.example";
  restart(sim["m1"]);
  EXPECT_EQ(url(), "http://one.example:7000");
  edit([](FleetFile& file) {
    for (NodeEntry& node : file.nodes)
      node.member.url = node.member.name == "edge1" ? "https://own.example" : node.member.url;
  });
  sim.crash(sim["m1"]);
  sim["m1"].self.public_address = "192.0.2.7";
  sim["m1"].self.address = sim.new_address();
  restart(sim["m1"]);
  EXPECT_EQ(url(), "https://own.example");
  sim["m1"].self.public_address = "";
  restart(sim["m1"]);
  EXPECT_EQ(sim.newest().file().asked.at("m1").public_address, "192.0.2.7") << "a look-up has failed";
  sim["m1"].self.public_name = "";
  restart(sim["m1"]);
  EXPECT_EQ(url(), "https://live.example/edge1");
}

TEST_F(PlannedMachines, ThatLoseTheirLastNodeStayListedAndAreSparesAgain) {
  sim.add("spare", /*lasting=*/true).self.zone = "a";
  sim.start(sim["spare"]);
  settle();
  sim.crash(sim["m0"]);
  sim.run_for(joining::Watch::kForgotten + 1min);
  ASSERT_TRUE(has_members("spare"));
  sim["m0"].self.lasting = false;
  sim["m0"].self.zone = "";
  sim.start(sim["m0"]);
  settle();
  sim.crash(sim["spare"]);
  sim.run_for(joining::Watch::kLost + 20s);
  EXPECT_TRUE(has_members("m0"));
}

TEST_F(PlannedMachines, ThatReplaceAnotherAndNeverBootLoseTheirMembers) {
  sim.add("spare", /*lasting=*/true).self.zone = "a";
  sim.start(sim["spare"]);
  settle();
  sim.crash(sim["m0"]);
  edit([&](FleetFile& file) { replace_machine(file, "m0", {"m9", sim.new_address(), 1, "a"}); });
  sim.run_for(joining::Watch::kLost + 20s);
  EXPECT_EQ(sim.state_of("m9"), MachineState::silent);
  EXPECT_TRUE(has_members("spare"));
}

TEST_F(PlannedMachines, KeepTheirMembersThroughALongBackup) {
  sim.add("spare", /*lasting=*/true).self.zone = "a";
  sim.start(sim["spare"]);
  settle();
  sim.leave(sim["m0"]);
  sim.run_for(joining::Watch::kLostAfterAStop - 1min);
  EXPECT_TRUE(has_members("m0"));
  sim.run_for(2min);
  EXPECT_FALSE(has_members("m0"));
}

}  // namespace
}  // namespace duelcast::test
