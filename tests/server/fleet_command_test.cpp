// `duelcast fleet` only writes a file, so these machines' addresses are never dialled.
#include <gmock/gmock.h>

#include "server/command.h"
#include "server/files.h"
#include "server/fleet_file.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

class FleetCommand : public testing::Test {
 protected:
  static std::string machines(int first, int last) {
    std::vector<std::string> names;
    for (int i = first; i <= last; ++i)
      names.push_back(fmt::format("m{}=127.9.{}.{}", i, i / 200, 1 + i % 200));
    return fmt::format(" --machines {} ", fmt::join(names, ","));
  }

  Ran run(const std::string& arguments) { return duelcast_in(folder, "fleet fleet.toml " + arguments); }

  FleetFile write(const std::string& arguments) {
    const Ran ran = run(arguments);
    EXPECT_EQ(ran.status, 0) << ran.output;
    return FleetFile::load(folder / "fleet.toml");
  }

  void expect_refusal(const std::string& arguments, const std::string& cause) {
    const std::string before = version_of_files({folder / "fleet.toml"});
    const Ran ran = run(arguments);
    EXPECT_EQ(ran.status, 2);
    EXPECT_THAT(ran.output, HasSubstr(cause));
    EXPECT_EQ(version_of_files({folder / "fleet.toml"}), before);
  }

  TempFolder folder;
};

TEST_F(FleetCommand, NoCellHasTwoMembersOnOneMachine) {
  for (const int count : {5, 6, 7, 23}) {
    remove(folder / "fleet.toml");
    std::set<std::pair<CellNumber, std::string>> places;
    for (const NodeEntry& node :
         write(machines(1, count) + "--edges 9 --stage-cells 3 --tally-cells 4").nodes) {
      if (node.member.cell != 0) places.emplace(node.member.cell, node.machine);
    }
    EXPECT_EQ(places.size(), 7 * 5);
  }
}

TEST_F(FleetCommand, TooFewMachinesAreRefused) { expect_refusal(machines(1, 4), "too few machines"); }

TEST_F(FleetCommand, AWantedLoadSizesEveryRoleUnlessACountIsGiven) {
  const FleetPtr fleet = write(machines(1, 1000) +
                               "--viewers 8e6 --battles 40000 --votes-per-s 3e6 "
                               "--viewer-kbit 20 --feed-kbit 40 --relays 7")
                             .fleet();
  EXPECT_GT(fleet->with_role(Role::edge).size() * fleet->settings().edge_viewers, 8'000'000);
  EXPECT_EQ(fleet->with_role(Role::relay).size(), 7);
  EXPECT_GT(fleet->with_role(Role::mixer).size(), 100);
  EXPECT_EQ(fleet->with_role(Role::tally).size(), 15);
}

TEST_F(FleetCommand, GrowingKeepsWhatRunsAndUsesTheNewMachines) {
  const FleetFile before = write(machines(1, 5));
  const FleetFile after = write(machines(6, 10) + "--edges 4 --tally-cells 2");
  EXPECT_NO_THROW(before.check_change(after));
  EXPECT_EQ(after.secrets.node, before.secrets.node);
  ASSERT_EQ(after.nodes.size(), before.nodes.size() + 2 + 5);
  for (const NodeEntry& node : after.nodes) {
    const NodeEntry* old = before.find(node.member.name);
    EXPECT_TRUE(old ? old->same_process(node) : std::stoi(node.machine.substr(1)) > 5) << node.member.name;
  }
}

TEST_F(FleetCommand, OnlyWhatHasDrainedCanBeRemoved) {
  write(machines(1, 5) + "--tally-cells 2");
  expect_refusal("--remove edge1", "drain edge1 before removing it");
  expect_refusal("--remove 3", "drain cell 3 before removing it");
  expect_refusal("--drain tally0", "tally0 is a member of cell 2");
  expect_refusal("--drain nobody", "no node, machine or cell \"nobody\"");

  const FleetFile draining = write("--drain edge1,3");
  EXPECT_TRUE(draining.node("edge1").member.draining && draining.fleet()->find_cell(3)->draining);
  const FleetFile after = write("--remove edge1,3");
  EXPECT_EQ(after.nodes.size(), draining.nodes.size() - 1 - 5);
  EXPECT_EQ(after.cells.size(), 2);
}

TEST_F(FleetCommand, ADeadMachinesNodesMoveUnderTheirOwnNames) {
  const FleetFile before = write(machines(1, 5));
  expect_refusal("--replace m1 m2=127.9.0.3", "m2 already runs");
  const FleetFile after = write("--replace m1 spare=127.9.9.9");
  EXPECT_NO_THROW(before.check_change(after));
  EXPECT_EQ(after.node("edge0").member.url, "http://127.9.9.9:7000");
  EXPECT_EQ(std::ranges::count(after.nodes, "spare", &NodeEntry::machine),
            std::ranges::count(before.nodes, "m1", &NodeEntry::machine));
}

}  // namespace
}  // namespace duelcast::test
