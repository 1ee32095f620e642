// What stays behind in a tally cell after a change of the fleet or a fault.
#include "support/fleet_draft.h"
#include "tally/vote_rig.h"

namespace duelcast::test {
namespace {

TEST(Leftovers, IdsOfAStageCellGoOnlyOnceEveryFileHasItAsRemoved) {
  VoteRig rig({.settings = {.keep_vote_ids = 10s}});
  ASSERT_EQ(rig.vote(1, 0).verdict, Verdict::counted);
  for (const NodeId id : rig.members(1)) {
    if (rig.sim.running(id)) rig.sim.crash(id);
  }
  const std::vector<NodeId> members(rig.members().begin(), rig.members().end());
  const FleetPtr whole = edited(rig.sim.fleet(), [](Draft& /*same*/) {});
  const auto ids_after = [&](CellNumber highest_removed, const std::vector<NodeId>& untold, Duration span) {
    rig.sim.change_fleet(whole);
    rig.sim.change_fleet(
        edited(*whole,
               [&](Draft& draft) {
                 std::erase_if(draft.cells, [](const Cell& cell) { return cell.number == 1; });
                 std::erase_if(draft.members, [](const Member& one) { return one.cell == 1; });
                 draft.highest_removed = highest_removed;
               }),
        untold);
    rig.sim.run_for(span);
    return rig.metric(members[0], "tally_vote_ids");
  };
  EXPECT_EQ(ids_after(0, {}, 30s), 1);
  for (const NodeId stale : members) EXPECT_EQ(ids_after(1, {stale}, 30s), 1);
  EXPECT_EQ(ids_after(1, {}, 9s), 1);
  EXPECT_EQ(ids_after(1, {}, 15s), 0);
}

TEST(Leftovers, AMemberThatLeadsEveryLaneHandsSomeBackWhileAnotherCatchesUp) {
  VoteRig rig({.cell_size = 5, .logs = 5, .settings = {.log_snapshot_bytes = 4096}});
  const std::vector<NodeId> members(rig.members().begin(), rig.members().end());
  const auto drain_others = [&](bool draining) {
    rig.sim.change_fleet(edited(rig.sim.fleet(), [&](Draft& draft) {
      for (Member& member : draft.members)
        member.draining = draining && member.role == Role::tally && member.id() != members[0];
    }));
  };
  const auto led = [&] { return rig.metric(members[0], "log_leading"); };
  drain_others(true);
  ASSERT_TRUE(rig.sim.run_until([&] { return led() == 5; }));
  rig.sim.crash(members[4]);
  rig.keep_voting(200);
  rig.sim.run_for(5s);
  rig.stop_voting();
  rig.sim.network().machine_of(members[4])->budget = {.bytes_per_s = 100'000};
  rig.start_tally(members[4]);
  rig.sim.run_for(1s);
  drain_others(false);
  rig.sim.run_for(5s);
  EXPECT_LE(led(), 2);
  EXPECT_TRUE(rig.sim.run_until([&] { return led() == 1; }, 120s));
}

}  // namespace
}  // namespace duelcast::test
