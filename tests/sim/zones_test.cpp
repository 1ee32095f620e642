// A third of the fleet loses its power at once.
#include "contracts/placement/homes.h"
#include "sim/live_battle.h"

namespace duelcast::test {
namespace {

class ZoneLoss : public LiveBattle {};

// It is judged as the failure of a minority, without the extra time that a scenario gives for a zone.
TEST_P(ZoneLoss, TheHomesZoneLosesPowerAndItsViewersAreLiveAgainWithinThreeSeconds) {
  start({.edges = 12,
         .relays = 12,
         .mixers = 12,
         .stage_cells = 1,
         .tally_cells = 1,
         .cell_size = 5,
         .machines = 12,
         .zones = 3});
  // These have the edges that they are told, as real ones do. The others race all edges blindly.
  std::vector<SimViewer*> directed;
  for (size_t i = 0; i < 24; ++i) {
    SimViewer& viewer = *directed.emplace_back(&cluster->add_viewer());
    viewer.use_edges(cluster->edge(cluster->with_role(Role::edge)[i % 12])->edge.find_edges(battle, false));
    viewer.join(battle, {});
  }
  cluster->run_for(2s);
  const Fleet& fleet = cluster->sim().fleet();
  const std::string zone = cluster->member(fleet.homes().ranked(battle, Role::edge, 1)[0]).zone;
  std::vector<NodeId> lost;
  for (const auto& [id, member] : fleet.members()) {
    if (member.zone == zone) lost.push_back(id);
  }
  ASSERT_GE(lost.size(), 14);
  for (const NodeId id : lost) cluster->crash(id, Crash::power);

  cluster->run_for(500ms);
  const Index last_before = on_screen().index + 1;
  cluster->run_for(2500ms);
  for (const SimViewer* viewer : directed) {
    EXPECT_GT(viewer->segments.back().header.index, last_before) << cluster->story();
    EXPECT_FALSE(viewer->segments.back().layout.is_bridge()) << cluster->story();
  }
  expect_picture_for(3s);
  expect_voting();

  for (const NodeId id : lost) cluster->restart(id);
  expect_picture_for(3s);
  expect_exact_final();
}

INSTANTIATE_TEST_SUITE_P(Seed, ZoneLoss, story_seeds(), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
