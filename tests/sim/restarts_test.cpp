// Members of a cell that restart over and over, as under a supervisor with a fault that kills them at once.
#include <gmock/gmock.h>

#include "runtime/log/preference.h"
#include "sim/cluster.h"

namespace duelcast::test {
namespace {

Shape five_members() {
  Shape shape = kSmallCluster;
  shape.cell_size = 5;
  shape.settings.log_snapshot_bytes = 2000;
  return shape;
}

class Restarts : public testing::TestWithParam<uint64_t>, protected Cluster {
 protected:
  Restarts() : Cluster(five_members(), GetParam()) {}
};

TEST_P(Restarts, FieldCaseTwoStageMembersRestartEvery150Ms) {
  const BattleId battle = create();
  SimViewer& viewer = join(battle);
  run_for(3s);
  // The leader and those next in line hold the chunks.
  const auto line = raft::preference_for(*sim().fleet().find_cell(battle.shard.cell), battle.shard.log);
  const std::array pair = {line[GetParam() % 2], line[2]};
  const Crash how = GetParam() / 2 % 2 == 0 ? Crash::kill : Crash::power;
  const Duration down = sim().between(1ms, 140ms);

  const size_t before = viewer.segments.size();
  SimViewer* late = nullptr;
  for (int round = 0; round < 80; ++round) {
    for (const NodeId id : pair) crash(id, how);
    run_for(down);
    for (const NodeId id : pair) restart(id, draw(8) == 0 ? DiskState::empty : DiskState::intact);
    run_for(150ms - down);
    viewer.vote(0);
    if (round == 40) (late = &add_viewer(1))->join(battle, {kGridFocus, 1});
  }
  EXPECT_GE(viewer.segments.size() - before, 23U) << story();
  EXPECT_GE(late->segments.size(), 10U) << story();
  EXPECT_GE(viewer.answers.size(), 76U);
  const check::Findings findings = finish();
  EXPECT_EQ(findings.scores.examples(), "");
  EXPECT_LE(findings.way_back.excess, 0us);
}

INSTANTIATE_TEST_SUITE_P(Seed, Restarts, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace duelcast::test
