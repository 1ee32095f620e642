// Every member goes back to an early backup. Later one gets a backup of the time that was given up.
#include "log/rig.h"
#include "runtime/log/disk_job.h"
#include "runtime/log/records.h"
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
  // The cell is upgraded only after the first restore.
  bool old_release = false;
  // It was upgraded in the abandoned time too.
  bool rolled_back = false;
  // For TwoAbandoned. The live member's is the third.
  size_t slow_clocks = 0;
};

// Gives a history the terms 1, 2 and so on, as releases up to 0.5.0 did.
SimDisks with_counted_terms(SimDisks disks) {
  std::set<raft::Term> terms{0};
  for (const bool count : {false, true}) {
    const auto visit = [&](raft::Term& term) {
      if (count)
        term = std::distance(terms.begin(), terms.find(term));
      else
        terms.insert(term);
    };
    for (auto& [id, disk] : disks) {
      for (const std::string& name : disk.list()) {
        std::vector<raft::Record> records = raft::parse(name, disk.read(name)).records;
        std::erase_if(records,
                      [](const auto& record) { return std::holds_alternative<raft::MarkHead>(record.head); });
        for (auto& [head, body] : records) {
          if (auto* ballot = std::get_if<raft::BallotHead>(&head)) visit(ballot->ballot.term);
          if (auto* entry = std::get_if<raft::EntryHead>(&head)) {
            visit(entry->term);
            visit(entry->previous.term);
          }
          if (auto* snapshot = std::get_if<raft::SnapshotHead>(&head)) {
            visit(snapshot->term);
            visit(snapshot->last.term);
            for (raft::Roll::Seat& seat : snapshot->seats) visit(seat.given.term);
            body = {};
          }
        }
        raft::replace_file(disk, name, raft::frame(records));
      }
    }
  }
  return disks;
}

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
  void expect_wait_for_a_choice(const SimDisks& disks, NodeId latest) {
    for (const NodeId id : rig_.members) rig_.sim.crash(id);
    for (const NodeId id : rig_.members) rig_.restart_with(id, disks.at(id));
    ASSERT_TRUE(rig_.stays_leaderless());
    EXPECT_THAT(rig_.replica(latest).waiting_for(), testing::HasSubstr("is of another history than most"));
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
  if (story.rolled_back) restart_all(with_counted_terms(rig_.disks));
  const SimDisks late = story.old_release && !story.rolled_back ? with_counted_terms(rig_.disks) : rig_.disks;

  history_.abandoned = history_.commands;
  history_.commands.resize(shared);
  history_.leaders.clear();
  for (const NodeId id : rig_.members) rig_.sim.step_wall_clock(id, story.clocks_go_back ? -1h : 0h);
  restart_all(early);
  commit("present", story.later_commands);
  if (story.old_release) restart_all(with_counted_terms(rig_.disks));

  const NodeId odd = rig_.by_role().back();
  SimDisks mixed = rig_.disks;
  mixed[odd] = late.at(odd);
  if (story.all_restart && story.clocks_go_back) {
    expect_wait_for_a_choice(mixed, odd);
    EXPECT_KNOWN_BUG(EXPECT_TRUE(rig_.converges()) << "the cell waits", "the cell waits");
    rig_.restart_with(odd, SimDisk());
  } else {
    story.all_restart ? restart_all(mixed) : rig_.restart_with(odd, mixed[odd]);
  }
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

// The abandoned log has the later terms, and no running member knows better. These are the disks and clocks
// of TwoAbandoned, so the operator chooses.
INSTANTIATE_TEST_SUITE_P(LogWithTheClocks, Abandoned,
                         testing::Values(Story{5, 3, false, 9, true, true}, Story{90, 1, true, 2, true, true},
                                         Story{30, 3, true, 90, true, true}));

// Both histories have the same terms at the same indexes.
INSTANTIATE_TEST_SUITE_P(LogBeforeTheUpgrade, Abandoned,
                         testing::Values(Story{5, 1, false, 9, false, false, true},
                                         Story{5, 1, false, 9, true, false, true},
                                         Story{30, 1, true, 32, false, false, true},
                                         Story{90, 1, true, 2, true, false, true}));

INSTANTIATE_TEST_SUITE_P(LogAfterARollBack, Abandoned,
                         testing::Values(Story{5, 1, false, 9, false, false, true, true},
                                         Story{5, 1, false, 9, true, false, true, true}));

// Nothing tells this from one odd member whose clocks were once ahead.
class TwoAbandoned : public Abandoned {
 protected:
  void set_clocks() {
    for (const NodeId id : std::span(rig_.members).last(GetParam().slow_clocks))
      rig_.sim.step_wall_clock(id, -10min);
  }
};

TEST_P(TwoAbandoned, MakeTheCellWaitAndWipeNoFolder) {
  const SimDisks early = rig_.disks;
  const size_t shared = history_.commands.size();
  restart_all(rig_.disks);
  commit("abandoned", 5);
  SimDisks mixed = rig_.disks;
  history_.abandoned = history_.commands;
  history_.commands.resize(shared);
  history_.leaders.clear();
  restart_all(early);
  commit("present", 5);

  const NodeId live = rig_.members[0];
  mixed[live] = rig_.disks[live];
  set_clocks();
  ASSERT_NO_FATAL_FAILURE(expect_wait_for_a_choice(mixed, live));
  rig_.restart_with(rig_.members[1], SimDisk());
  commit("last", 1);
  EXPECT_TRUE(rig_.recorder(rig_.members[2]).has("present4" + std::string(50, '.')));
}

// So it looks if the two went on after a rolled-back upgrade, and one has the backup of that try.
TEST_P(TwoAbandoned, FromBeforeTheUpgradeMakeItWaitToo) {
  commit("early", 3);
  SimDisks mixed = with_counted_terms(rig_.disks);
  restart_all(mixed);
  const NodeId upgraded = rig_.members[0];
  mixed[upgraded] = rig_.disks[upgraded];
  set_clocks();
  ASSERT_NO_FATAL_FAILURE(expect_wait_for_a_choice(mixed, upgraded));
}

INSTANTIATE_TEST_SUITE_P(Log, TwoAbandoned,
                         testing::Values(Story{}, Story{.snapshots = true}, Story{.slow_clocks = 2},
                                         Story{.slow_clocks = 3}));

}  // namespace
}  // namespace duelcast::test
