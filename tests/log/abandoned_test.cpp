// Every member goes back to an early backup. Later one gets a backup of the time that was given up.
#include "log/rig.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

struct Story {
  // In the abandoned time.
  int commands = 0;
  int restarts = 0;
  bool snapshots = false;
  // After the first restore.
  int later_commands = 0;
  bool all_restart = false;
  bool clocks_go_back = false;
};

class Abandoned : public testing::TestWithParam<Story> {
 protected:
  void commit(const std::string& name, int count) {
    for (int number = 0; number < count; ++number)
      ASSERT_TRUE(rig_.commit(name + std::to_string(number) + std::string(50, '.')));
    ASSERT_TRUE(rig_.converges());
  }
  void restart_all(const SimDisks& disks) {
    for (const NodeId id : rig_.members) rig_.sim.crash(id);
    rig_.sim.run_for(1s);
    for (const NodeId id : rig_.members) rig_.restart_with(id, disks.at(id));
    ASSERT_TRUE(rig_.converges());
    rig_.sim.run_for(1s);
  }
  void play();

  Rig rig_{{.snapshot_bytes = GetParam().snapshots ? 256 : Settings().log_snapshot_bytes}};
  History& history_ = rig_.histories[0];
};

void Abandoned::play() {
  const Story& story = GetParam();
  commit("early", 3);
  const SimDisks early = rig_.disks;
  const size_t shared = history_.commands.size();
  for (int restart = 0; restart < story.restarts; ++restart) restart_all(rig_.disks);
  commit("abandoned", story.commands);
  const SimDisks late = rig_.disks;

  history_.abandoned = history_.commands;
  history_.commands.resize(shared);
  history_.leaders.clear();
  for (const NodeId id : rig_.members) rig_.sim.step_wall_clock(id, story.clocks_go_back ? -1h : 0h);
  restart_all(early);
  commit("present", story.later_commands);

  const NodeId odd = rig_.by_role().back();
  SimDisks mixed = rig_.disks;
  mixed[odd] = late.at(odd);
  story.all_restart ? restart_all(mixed) : rig_.restart_with(odd, mixed[odd]);
  ASSERT_TRUE(rig_.converges());
  rig_.sim.run_for(3s);
  commit("last", 1);
  restart_all(rig_.disks);
  commit("after a restart", 1);
}

TEST_P(Abandoned, ItsMemberTakesThePresentHistory) { play(); }

INSTANTIATE_TEST_SUITE_P(Log, Abandoned,
                         testing::Values(Story{5, 1, false, 9}, Story{5, 3, false, 9},
                                         Story{5, 3, false, 9, true}, Story{90, 0, true, 2},
                                         Story{90, 1, true, 2}, Story{30, 1, true, 90},
                                         Story{90, 3, true, 2, true}, Story{5, 3, false, 9, false, true},
                                         Story{90, 3, true, 2, false, true}));

// The abandoned log has the later terms, and no running member knows better.
using AbandonedWithTheClocks = Abandoned;

TEST_P(AbandonedWithTheClocks, LosesThoughTheWholeCellRestarts) {
  EXPECT_KNOWN_BUG(play(), "members disagree");
}

INSTANTIATE_TEST_SUITE_P(Log, AbandonedWithTheClocks, testing::Values(Story{5, 3, false, 9, true, true}));

}  // namespace
}  // namespace duelcast::test
