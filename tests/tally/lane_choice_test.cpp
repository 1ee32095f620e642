#include "stage/lanes/lane_choice.h"

#include <gmock/gmock.h>

#include "runtime/log/messages.h"
#include "support/cells.h"
#include "support/fleet_draft.h"
#include "tally/tally.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;

struct Chooser {
  explicit Chooser(Node& node) : leaders(node), choice(node, leaders) {}

  Leaders leaders;
  LaneChoice choice;
};

// Real tally cells of three lanes, and a chooser on the first member of each stage cell.
struct ChoiceRig {
  ChoiceRig(size_t stage_cells, size_t tally_cells)
      : sim(make_fleet({.stage_cells = stage_cells, .tally_cells = tally_cells, .logs = 3})) {
    for (const auto& [number, cell] : sim.fleet().cells()) {
      if (cell.role == Role::tally) boot_cell<Tally>(sim, number, disks);
    }
    for (const auto& [number, cell] : sim.fleet().cells()) {
      if (cell.role == Role::stage) choosers.push_back(&sim.start<Chooser>(cell.members[0]));
    }
    sim.run_for(100ms);
  }

  // How many of 120 battles of each shard go to each cell.
  static void count(Chooser& chooser, std::map<CellNumber, int>& battles) {
    for (uint64_t turn = 0; turn < 360; ++turn) {
      const std::vector<LogId> lanes = chooser.choice.pick(turn % 3, turn / 3);
      ASSERT_EQ(std::set(lanes.begin(), lanes.end()).size(), 3);
      EXPECT_THAT(lanes, testing::Each(testing::Field(&LogId::cell, lanes[0].cell)));
      ++battles[lanes[0].cell];
    }
  }
  std::vector<CellNumber> cells_in_use() {
    std::map<CellNumber, int> battles;
    count(*choosers[0], battles);
    std::vector<CellNumber> cells;
    cells.reserve(battles.size());
    for (const auto& [cell, count] : battles) cells.push_back(cell);
    return cells;
  }

  void edit(const std::function<void(Cell&)>& change) {
    sim.change_fleet(edited(sim.fleet(), [&](Draft& draft) { std::ranges::for_each(draft.cells, change); }));
    sim.run_for(100ms);
  }

  SimDisks disks;
  Sim sim;
  std::vector<Chooser*> choosers;
};

TEST(LaneChoice, CellsGetEqualSharesAndAStageCellKeepsToAFew) {
  for (const auto& [stage_cells, tally_cells] : {std::pair{1, 4}, {3, 2}, {16, 4}, {20, 10}}) {
    ChoiceRig rig(stage_cells, tally_cells);
    std::map<CellNumber, int> all;
    for (Chooser* chooser : rig.choosers) {
      std::map<CellNumber, int> own;
      ChoiceRig::count(*chooser, own);
      EXPECT_LE(own.size(), tally_cells / stage_cells + 2);
      for (const auto& [cell, battles] : own) all[cell] += battles;
    }
    EXPECT_EQ(all.size(), tally_cells);
    for (const auto& [cell, battles] : all) EXPECT_EQ(battles, 360 * stage_cells / tally_cells);
  }
}

TEST(LaneChoice, AvoidsSickCellsAndUsesADrainingOneOnlyIfAllAre) {
  ChoiceRig rig(1, 3);
  const auto take_majority = [&](CellNumber cell) {
    for (const size_t member : {0, 1}) rig.sim.crash(rig.sim.fleet().find_cell(cell)->members[member]);
    rig.sim.run_for(1500ms);
  };
  take_majority(102);
  EXPECT_THAT(rig.cells_in_use(), ElementsAre(101, 103));

  rig.edit([](Cell& cell) { cell.draining = cell.number == 101; });
  EXPECT_THAT(rig.cells_in_use(), ElementsAre(103));
  take_majority(103);
  EXPECT_THAT(rig.cells_in_use(), ElementsAre(102, 103));
  rig.edit([](Cell& cell) { cell.draining = cell.role == Role::tally; });
  EXPECT_THAT(rig.cells_in_use(), ElementsAre(101));
}

// Its members say so if most of their disks have lost that lane's entries.
TEST(LaneChoice, AvoidsACellOfWhichOneLaneHasNoLeader) {
  ChoiceRig rig(1, 2);
  const auto stop_a_lane = [&](CellNumber cell) {
    const raft::CellNews news{rig.choosers[0]->leaders.epoch(cell), {0, 1, 1}, {0, 1, 1}};
    for (const NodeId member : rig.sim.fleet().find_cell(cell)->members)
      rig.sim.node(member).send(node_id("stage0"), news);
    rig.sim.run_for(10ms);
  };
  stop_a_lane(101);
  EXPECT_THAT(rig.cells_in_use(), ElementsAre(102));
  EXPECT_TRUE(rig.choosers[0]->choice.any_has_room());
  stop_a_lane(102);
  EXPECT_THAT(rig.cells_in_use(), ElementsAre(101, 102));
  EXPECT_FALSE(rig.choosers[0]->choice.any_has_room());
}

TEST(LaneChoice, PicksOnlyLanesThatExistWhateverItsFileSays) {
  ChoiceRig rig(1, 1);
  rig.sim.node(node_id("stage0")).change_fleet(make_fleet({.stage_cells = 1, .tally_cells = 1, .logs = 6}));
  for (uint64_t turn = 0; turn < 20; ++turn) {
    EXPECT_THAT(
        rig.choosers[0]->choice.pick(0, turn),
        testing::AllOf(testing::SizeIs(3), testing::Each(testing::Field(&LogId::log, testing::Lt(3)))));
  }
}

TEST(LaneChoice, UsesACellWithoutALeaderUnlessItMayHaveBeenFoundedAnew) {
  ChoiceRig rig(1, 1);
  const auto epoch = [&] {
    const std::vector<LogId> lanes = rig.choosers[0]->choice.pick(0, 0);
    return lanes.empty() ? 0 : lanes[0].epoch;
  };
  const Epoch old = epoch();
  const std::vector<NodeId> members = rig.sim.fleet().find_cell(101)->members;
  for (const NodeId member : members) {
    rig.sim.crash(member);
    rig.sim.run_for(1500ms);
    EXPECT_EQ(epoch(), old);
  }

  for (const NodeId member : members) rig.sim.start<Tally>(member, rig.disks[member] = {});
  rig.sim.run_for(1s);
  EXPECT_EQ(epoch(), 0);

  const NodeId stage = rig.sim.fleet().find_cell(1)->members[0];
  rig.sim.pause(stage, true);
  const Epoch anew = found_cell(rig.sim, 101);
  EXPECT_EQ(epoch(), 0);
  rig.sim.pause(stage, false);
  ASSERT_TRUE(rig.sim.run_until([&] { return epoch() != 0; }));
  EXPECT_EQ(epoch(), anew);
}

}  // namespace
}  // namespace duelcast::test
