// Executions in which a seat has two holders, or the members disagree on who they are.
#include "log/rig.h"
#include "runtime/log/messages.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Roll : public testing::Test {
 protected:
  Roll() { EXPECT_TRUE(rig_.commit("first")); }

  void replace(NodeId id) {
    rig_.replace(id);
    ASSERT_TRUE(rig_.converges());
  }

  // Whoever believes that it leads proposes, and no member may apply that.
  void expect_no_commit() {
    const size_t before = rig_.histories[0].commands.size();
    for (int i = 0; i < 100; ++i, rig_.sim.run_for(50ms)) {
      for (const NodeId id : rig_.members) rig_.propose(id, "astray");
    }
    EXPECT_EQ(rig_.histories[0].commands.size(), before);
    EXPECT_EQ(rig_.leader(), NodeId::none);
  }

  void expect_recovery(const std::string& command) {
    rig_.holders.tell_all(rig_.sim);
    rig_.heal();
    ASSERT_TRUE(rig_.converges());
    for (const NodeId id : rig_.members) EXPECT_TRUE(rig_.recorder(id).has(command));
    EXPECT_TRUE(rig_.commit("last") || rig_.commit("after the handover"));
  }

  Rig rig_;
  const std::array<NodeId, 3> order_ = rig_.leader_first<3>();
  const NodeId a_ = order_[0];
  const NodeId b_ = order_[1];
  const NodeId c_ = order_[2];
};

enum class Second : uint8_t { successor, clone, second_successor };

class TwoHolders : public Roll, public testing::WithParamInterface<std::tuple<Second, bool>> {};

TEST_P(TwoHolders, TheEarlierHasNoVoteAndItsCopiesDoNotCount) {
  const auto [second, led] = GetParam();
  const NodeId seat = led ? a_ : b_;
  const NodeId behind = led ? b_ : a_;
  if (second == Second::second_successor) replace(seat);
  const size_t earlier = rig_.holders.present(seat);
  second == Second::clone ? rig_.clone(seat) : rig_.replace(seat);
  ASSERT_TRUE(rig_.converges());
  rig_.partition({{seat, c_}});
  rig_.sim.run_for(1s);
  ASSERT_TRUE(rig_.commit("with the later holder"));

  rig_.partition({{seat, behind}});
  rig_.bring_back(seat, earlier, {c_});
  expect_no_commit();

  rig_.bring_back(seat, earlier + 1);
  expect_recovery("with the later holder");
}

INSTANTIATE_TEST_SUITE_P(Roll, TwoHolders,
                         testing::Combine(testing::Values(Second::successor, Second::clone,
                                                          Second::second_successor),
                                          testing::Bool()));

TEST_F(Roll, AMachineThatIsPutBackIsAdmittedAgainByTheOthers) {
  replace(a_);
  ASSERT_TRUE(rig_.commit("with the successor"));
  rig_.bring_back(a_, 0);
  rig_.sim.run_for(1s);
  expect_recovery("with the successor");
  for (const NodeId id : rig_.members) rig_.restart(id);
  EXPECT_TRUE(rig_.converges());
}

TEST_F(Roll, TwoReplacedMachinesElectNobodyEvenWithTheThird) {
  replace(a_);
  replace(b_);
  rig_.sim.crash(c_);
  rig_.sim.run_for(1s);
  ASSERT_TRUE(rig_.commit("on the successors"));
  rig_.bring_back(a_, 0);
  rig_.bring_back(b_, 0);
  expect_no_commit();

  for (const NodeId id : rig_.members) rig_.restart(id);
  expect_no_commit();
  EXPECT_THAT(rig_.replica(c_).status()[0].waits_for, testing::UnorderedElementsAre(a_, b_));
  EXPECT_THAT(rig_.replica(c_).waiting_for(),
              HasSubstr(rig_.name(a_) + " is kept out, as its machine was replaced"));

  rig_.bring_back(a_, 1);
  rig_.bring_back(b_, 1);
  expect_recovery("on the successors");
}

// The leader offers each of them its seat again, and neither entry commits.
TEST_F(Roll, AnAttemptToReadmitReplacedMachinesDoesNotLetThemElect) {
  replace(b_);
  replace(c_);
  ASSERT_EQ(rig_.leader(), a_);
  rig_.sim.work_time = [this](NodeId id, Workers) { return id == c_ ? 200ms : 1ms; };
  const size_t written = rig_.disks[a_].written;
  rig_.bring_back(b_, 0);
  ASSERT_TRUE(rig_.sim.run_until([&] { return rig_.disks[a_].written > written; }));
  rig_.bring_back(c_, 0);
  rig_.sim.run_for(1s);
  for (const NodeId id : rig_.members) rig_.restart(id);
  rig_.bring_back(c_, 1);
  rig_.restart(c_);
  EXPECT_TRUE(rig_.stays_leaderless());
  EXPECT_THAT(rig_.replica(a_).status()[0].waits_for, Contains(b_));
}

TEST_F(Roll, AMachineThatIsKeptOutTakesPartOnceItsDiskIsEmpty) {
  replace(a_);
  ASSERT_TRUE(rig_.commit("with the successor"));
  rig_.bring_back(a_, 0);
  for (const NodeId id : rig_.members) rig_.restart(id);
  ASSERT_TRUE(rig_.stays_leaderless());
  rig_.restart_with(a_, {});
  expect_recovery("with the successor");
}

TEST_F(Roll, DisksMayMoveToOtherMachinesAndBackAllAtOnce) {
  for (const size_t machine : {1, 0}) {
    for (const NodeId id : rig_.members) rig_.sim.crash(id);
    for (const NodeId id : rig_.members) {
      const SimDisk disk = rig_.disks[id];
      machine == 0 ? rig_.bring_back(id, 0) : rig_.holders.add(rig_.sim, id, /*clone=*/false);
      rig_.restart_with(id, disk);
    }
    expect_recovery("first");
  }
}

TEST_F(Roll, ASnapshotCarriesIt) {
  Rig rig({.snapshot_bytes = 256});
  const auto [a, b, c] = rig.leader_first<3>();
  rig.replace(c);
  ASSERT_TRUE(rig.converges());
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(rig.commit(std::string(100, 'x')));
  rig.restart_with(b, {});
  ASSERT_TRUE(rig.converges());
  ASSERT_EQ(rig.metric(b, "log_snapshots_installed_total"), 1);
  rig.bring_back(c, 0);
  for (const NodeId id : rig.members) rig.restart(id);
  EXPECT_TRUE(rig.stays_leaderless());
  for (const NodeId id : {a, b}) EXPECT_THAT(rig.replica(id).status()[0].waits_for, Contains(c));
}

// Its earlier answer is played again, as a VM that went back to a snapshot with its memory would give it.
TEST_F(Roll, ALeaderUnseatsAMemberThatForgetsWithoutARestart) {
  Bytes earlier;
  rig_.sim.tap = [&](NodeId from, NodeId to, const Bytes& message) {
    if (from == b_ && to == a_) earlier = message;
  };
  rig_.sim.run_for(200ms);
  rig_.sim.tap = nullptr;
  ASSERT_TRUE(rig_.commit("second"));
  rig_.sim.run_for(200ms);
  rig_.sim.crash(c_);
  rig_.sim.node(a_).receive(b_, earlier);
  EXPECT_EQ(rig_.metric(a_, "log_unseated_total"), 1);
  expect_no_commit();
  rig_.start(c_);
  expect_recovery("second");
}

class CleanRestart : public Roll {
 protected:
  void stop(NodeId id) {
    rig_.stop(id);
    rig_.sim.run_for(1s);
  }
  void lose(NodeId id) {
    rig_.sim.crash(id);
    rig_.sim.run_for(1s);
  }
};

TEST_F(CleanRestart, ARunningMajorityGoesOnAfterEachOfItHasRestarted) {
  lose(c_);
  for (const NodeId id : {b_, a_, b_, b_}) {
    stop(id);
    rig_.start(id);
    ASSERT_TRUE(rig_.converges());
    ASSERT_TRUE(rig_.commit("after a restart") || rig_.commit("after the handover"));
  }
  rig_.start(c_);
  expect_recovery("after a restart");
}

TEST_F(CleanRestart, ARunningMajorityGoesOnAfterAllOfItHasStoppedAtOnce) {
  lose(c_);
  for (const NodeId id : {b_, a_}) rig_.stop(id);
  for (const NodeId id : {b_, a_}) rig_.start(id);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(rig_.commit("second", 0, 20s)) << "the cell waits", "the cell waits");
}

// Its snapshot may be an outline, which is whole only with the entries behind it.
TEST(CleanRestarts, NoMemberCountsAsCaughtUpWithLessThanItHad) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Rig rig({.seed = seed, .snapshot_bytes = 2000});
    const auto [leader, heir, other] = rig.leader_first<3>();
    for (int count = 0; count < 30; ++count) ASSERT_TRUE(rig.commit(std::string(100, 'x')));
    rig.sim.run_for(200ms);
    const size_t had = rig.recorder(heir).count();
    // The leader sends it entries that never arrive, and so must probe.
    for (Duration after = 0ms; after < 100ms; after += 1ms)
      rig.sim.after(after, [&, leader = leader] { rig.propose(leader, "meanwhile"); });
    rig.stop(heir);
    rig.sim.run_for(rig.sim.between(0ms, 200ms));
    rig.start(heir);
    ASSERT_TRUE(rig.sim.run_until([&, heir = heir] { return rig.replica(heir).caught_up(0); }));
    ASSERT_GE(rig.recorder(heir).count(), had) << "seed " << seed;
  }
}

TEST_F(CleanRestart, AnotherDiskThanTheOneThatWasLeftHasNoVote) {
  lose(c_);
  const SimDisk old = rig_.disks[b_];
  ASSERT_TRUE(rig_.commit("second"));
  stop(b_);
  rig_.restart_with(b_, old);
  expect_no_commit();
  rig_.start(c_);
  expect_recovery("second");
}

TEST_F(CleanRestart, ABackupOfTheDiskThatWasLeftCannotTakeTheSeatASecondTime) {
  lose(c_);
  stop(b_);
  const SimDisk backup = rig_.disks[b_];
  rig_.start(b_);
  ASSERT_TRUE(rig_.commit("second"));
  rig_.restart_with(b_, backup);
  expect_no_commit();
  rig_.start(c_);
  expect_recovery("second");
}

TEST_F(CleanRestart, ACellGoesOnThoughTheOthersCannotReachEachOther) {
  rig_.sim.block(b_, c_, true);
  for (const std::string round : {"once", "twice"}) {
    ASSERT_TRUE(rig_.commit("before " + round) || rig_.commit("after a handover " + round));
    stop(a_);
    rig_.start(a_);
    rig_.sim.run_for(3s);
    ASSERT_TRUE(rig_.commit(round));
  }
  expect_recovery("twice");
}

TEST_F(CleanRestart, AMemberWhoseDiskWasFailingKeepsItsVote) {
  lose(c_);
  for (const NodeId id : {b_, a_}) {
    rig_.disks[id].append_error = ENOSPC;
    rig_.propose(rig_.leader(), "never saved there");
    rig_.sim.run_for(2s);
    stop(id);
    rig_.disks[id].append_error = 0;
    rig_.start(id);
    ASSERT_TRUE(rig_.converges());
    ASSERT_TRUE(rig_.commit("with room") || rig_.commit("after the handover"));
  }
}

TEST_F(CleanRestart, AMemberThatTheOthersCanReadmitTakesANewSeat) {
  rig_.sim.tap = [](NodeId /*from*/, NodeId /*to*/, const Bytes& message) {
    EXPECT_NE(type_in(message), raft::TakeSeat::kType);
  };
  stop(a_);
  rig_.start(a_);
  expect_recovery("first");
}

// The first member stops, and leaves its seat with the second.
class DeathMeanwhile : public CleanRestart {
 protected:
  void play(NodeId dead) {
    stop(stopped_);
    for (int i = 0; i < 40; ++i) ASSERT_TRUE(rig_.commit(std::string(100'000, 'x')));
    ASSERT_TRUE(rig_.commit("meanwhile"));
    lose(dead);
    rig_.start(stopped_);
  }

  const NodeId stopped_ = rig_.members[0];
};

TEST_F(DeathMeanwhile, TheStoppedMemberKeepsItsVoteAndIsReadyOnceItHasWhatItMissed) {
  play(rig_.members[2]);
  ASSERT_TRUE(rig_.sim.run_until([&] { return rig_.replica(stopped_).caught_up(0); }));
  EXPECT_TRUE(rig_.recorder(stopped_).has("meanwhile"));
  EXPECT_TRUE(rig_.commit("second") || rig_.commit("after the handover"));
}

TEST_F(DeathMeanwhile, TheCellGoesOnThoughItsKeeperHasDied) {
  play(rig_.members[1]);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(rig_.commit("second", 0, 20s)) << "the cell waits", "the cell waits");
}

TEST_F(CleanRestart, NoSeatIsLeftWithAMemberThatHasJustFallenSilent) {
  ASSERT_TRUE(rig_.converges());
  rig_.sim.pause(b_, true);
  rig_.sim.run_for(150ms);
  stop(c_);
  rig_.start(c_);
  rig_.sim.run_for(3s);
  EXPECT_TRUE(rig_.commit("second"));
}

TEST_F(CleanRestart, ASeatReachesAnHeirThatIsCutOffAsItIsHandedOn) {
  lose(c_);
  stop(b_);
  rig_.sim.tap = [&](NodeId /*from*/, NodeId /*to*/, const Bytes& message) {
    if (type_in(message) == raft::TakeSeat::kType) rig_.partition({});
  };
  rig_.start(b_);
  rig_.sim.run_for(15s);
  ASSERT_FALSE(rig_.voter(b_));
  rig_.sim.tap = nullptr;
  rig_.heal();
  EXPECT_TRUE(rig_.commit("second", 0, 20s));
}

TEST_F(CleanRestart, ARunningMajorityGoesOnAfterOneOfItHasStoppedWhileCutOff) {
  lose(c_);
  rig_.partition({});
  rig_.sim.run_for(1s);
  stop(b_);
  rig_.heal();
  rig_.start(b_);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(rig_.commit("second", 0, 20s)) << "the cell waits", "the cell waits");
}

TEST_F(Roll, ARunningMajorityGoesOnAfterOneOfItHasCrashed) {
  rig_.sim.crash(c_);
  rig_.restart(b_);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(rig_.commit("second", 0, 20s)) << "the cell waits", "the cell waits");
}

// The power fails so many milliseconds after the leader has begun to write.
class SeatChangesHands : public Roll, public testing::WithParamInterface<int> {};

TEST_P(SeatChangesHands, OneOfItsTwoMachinesTakesPartAfterAPowerLoss) {
  replace(c_);
  rig_.sim.work_time = [this](NodeId id, Workers) { return id == c_ ? 200ms : 1ms; };
  const size_t written = rig_.disks[a_].written;
  rig_.bring_back(c_, 0);
  ASSERT_TRUE(rig_.sim.run_until([&] { return rig_.disks[a_].written > written; }));
  rig_.sim.run_for(1ms * GetParam());
  const auto elects_with = [this](size_t machine) {
    rig_.bring_back(c_, machine);
    for (const NodeId id : rig_.members) rig_.restart(id);
    return !rig_.stays_leaderless();
  };
  for (const NodeId id : rig_.members) rig_.sim.crash(id);
  ASSERT_TRUE(elects_with(1) || elects_with(0)) << "both are kept out";
  expect_recovery("first");
}

INSTANTIATE_TEST_SUITE_P(Roll, SeatChangesHands, testing::Values(0, 1, 20, 70, 150, 300, 500));

// A paused member is one whose VM will go back to that moment. What it says meanwhile is made from its last
// pulse.
class Reverted : public Roll {
 protected:
  void halt(NodeId id, bool halted) {
    clock_stands_ ? rig_.sim.pause_vm(id, halted) : rig_.sim.halt_vm(id, halted);
  }
  double absences() {
    double sum = 0;
    for (const NodeId id : order_) sum += rig_.metric(id, "log_absences_total");
    return sum;
  }

  void confirm_and_forget(bool heard_by_third, bool third_hears_leader = false) {
    raft::Pulse pulse;
    rig_.sim.tap = [&](NodeId from, NodeId to, const Bytes& message) {
      wire::Reader reader(message);
      if (from != b_ || to != a_ || take_type(reader) != raft::Pulse::kType) return;
      if (auto sent = reader.get<raft::Pulse>(); !sent.acks.empty()) pulse = std::move(sent);
    };
    rig_.sim.run_for(200ms);
    rig_.sim.tap = nullptr;
    ASSERT_FALSE(pulse.acks.empty());
    halt(b_, true);
    third_hears_leader ? rig_.partition({{b_, c_}, {a_, c_}}) : rig_.partition({{b_, c_}});
    rig_.propose(a_, "second");
    rig_.sim.run_for(20ms);
    pulse.number += 1000;
    pulse.acks[0].agreed = ++pulse.acks[0].synced;
    rig_.sim.node(a_).receive(b_, pack(pulse));
    pulse.acks.clear();
    if (heard_by_third) rig_.sim.node(c_).receive(b_, pack(pulse));
    rig_.sim.run_for(20ms);
    ASSERT_TRUE(rig_.recorder(a_).has("second"));
    if (third_hears_leader) rig_.sim.run_for(100ms);
    rig_.sim.crash(a_);
    rig_.sim.run_for(forgotten_);
    halt(b_, false);
  }

  bool clock_stands_ = false;
  // How long the VM runs on after the leader's death, before it is reverted.
  Duration forgotten_{};
};

TEST_F(Reverted, AMemberThatHasHeardItSinceTakesItsVoteAway) {
  confirm_and_forget(true);
  expect_no_commit();
  rig_.start(a_);
  expect_recovery("second");
}

TEST_F(Reverted, AMemberThatHasOnlyHeardOfTheCommitElectsNobodyWithIt) {
  rig_.disks[c_].append_error = EIO;
  ASSERT_TRUE(rig_.commit("the last that the third takes"));
  confirm_and_forget(false, true);
  rig_.disks[c_].append_error = 0;
  expect_no_commit();
  rig_.start(a_);
  expect_recovery("second");
}

TEST_F(Reverted, ItsHypervisorTellsItIfNobodyWhoHasHeardItSinceIsLeft) {
  confirm_and_forget(false);
  ++rig_.disks[b_].vm_generation;
  expect_no_commit();
  rig_.start(a_);
  expect_recovery("second");
}

enum class Clock : uint8_t { stands, runs_on };

// No hypervisor tells the member, and the third hears nobody in the time that the member forgets.
class RevertedUnseen : public Reverted, public testing::WithParamInterface<Clock> {
 protected:
  RevertedUnseen() {
    clock_stands_ = GetParam() == Clock::stands;
    forgotten_ = 1200ms;
  }
};
INSTANTIATE_TEST_SUITE_P(, RevertedUnseen, testing::Values(Clock::stands, Clock::runs_on));

TEST_P(RevertedUnseen, ItLosesNothing) {
  confirm_and_forget(false);
  rig_.sim.run_for(20ms);
  expect_no_commit();
  rig_.start(a_);
  expect_recovery("second");
}

// The two survivors hold the same bytes as after a revert.
TEST_P(RevertedUnseen, APausedMemberWaitsTooIfTheLeaderDiesMeanwhile) {
  halt(b_, true);
  rig_.sim.run_for(3s);
  rig_.sim.crash(a_);
  halt(b_, false);
  expect_no_commit();
  rig_.start(a_);
  expect_recovery("first");
}

TEST_P(RevertedUnseen, ARunningMajorityGoesOnAfterOneOfItWasPaused) {
  halt(b_, true);
  rig_.sim.run_for(3s);
  rig_.sim.crash(a_);
  halt(b_, false);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(rig_.commit("second", 0, 20s)) << "the cell waits", "the cell waits");
}

// The leader would write other entries in the places of those that it has forgotten.
TEST_P(RevertedUnseen, ALeaderIsNotFollowedThoughItsSessionHasSurvived) {
  halt(a_, true);
  rig_.sim.pause(c_, true);
  rig_.sim.crash(b_);
  rig_.sim.run_for(1200ms);
  rig_.sim.pause(c_, false);
  halt(a_, false);
  expect_no_commit();
}

// One member has told the leader, while the other still waits for its account.
TEST_P(RevertedUnseen, WhatALeaderSentBeforeItWasToldIsNotTakenAfterwards) {
  halt(a_, true);
  for (const NodeId id : {b_, c_}) rig_.sim.pause(id, true);
  rig_.sim.run_for(1100ms);
  rig_.partition({{a_, b_}, {a_, c_}});
  rig_.sim.block(c_, a_, true);
  for (const NodeId id : {b_, c_}) rig_.sim.pause(id, false);
  rig_.sim.run_for(1ms);
  halt(a_, false);
  rig_.propose(a_, "in a forgotten entry's place");
  ASSERT_TRUE(rig_.sim.run_until([this] { return !rig_.voter(a_); }, 300ms));
  rig_.sim.run_for(100ms);
  rig_.sim.crash(a_);
  rig_.heal();
  ASSERT_TRUE(rig_.commit("second"));
  EXPECT_FALSE(rig_.recorder(rig_.leader()).has("in a forgotten entry's place"));
}

TEST_P(RevertedUnseen, APauseCostsAHealthyCellNoElectionByAll) {
  for (const NodeId id : order_) {
    halt(id, true);
    rig_.sim.run_for(3s);
    const uint64_t term = rig_.replica(id == a_ ? b_ : a_).status()[0].term;
    halt(id, false);
    rig_.sim.run_for(500ms);
    EXPECT_TRUE(rig_.voter(id));
    EXPECT_LE(rig_.replica(id).status()[0].term, term + 1);
    rig_.sim.run_for(3s);
  }
}

TEST_P(RevertedUnseen, AWholeCellGoesOnAfterAPause) {
  for (const NodeId id : order_) halt(id, true);
  rig_.sim.run_for(5s);
  for (const NodeId id : order_) halt(id, false);
  rig_.sim.run_for(1s);
  EXPECT_TRUE(rig_.commit("second"));
}

TEST_F(Reverted, ItLosesNothingThoughItIsOverWithinASecond) {
  confirm_and_forget(false);
  rig_.sim.run_for(20ms);
  EXPECT_KNOWN_BUG(expect_no_commit(), "rig_.leader()");
}

// Without a hypervisor's word, the two hold the same bytes as after the revert above.
TEST_F(Reverted, APausedMemberElectsWithOneThatWasCutOff) {
  rig_.sim.pause(b_, true);
  rig_.partition({{b_, c_}});
  rig_.sim.run_for(40ms);
  rig_.sim.crash(a_);
  rig_.sim.pause(b_, false);
  EXPECT_TRUE(rig_.commit("second"));
}

TEST_F(Reverted, AStallOfTheProcessAloneCostsNoSeat) {
  rig_.sim.crash(a_);
  for (const NodeId id : {b_, c_}) {
    rig_.sim.pause(id, true);
    rig_.sim.run_for(5s);
    rig_.sim.pause(id, false);
    rig_.sim.run_for(1s);
    EXPECT_TRUE(rig_.commit("after " + rig_.name(id)));
  }
}

TEST_F(Reverted, PulsesThatWereHeldUpAreNoAbsence) {
  for (const Duration span : {1100ms, 1300ms, 5000ms}) {
    rig_.partition({});
    rig_.sim.run_for(span);
    rig_.heal();
    ASSERT_TRUE(rig_.converges());
    rig_.sim.network().lag = span / 4;
    rig_.sim.run_for(5s);
    rig_.sim.network().lag = 0ms;
    rig_.sim.run_for(5s);
  }
  EXPECT_TRUE(rig_.commit("second"));
  EXPECT_EQ(absences(), 0);
}

// It sends no pulse before its first write, so the others still state the last pulse of its former process.
TEST_F(Reverted, AMemberThatRestartsOnAFullDiskTakesNobodysVoteAway) {
  rig_.sim.run_for(5s);
  rig_.sim.crash(c_);
  rig_.disks[c_].append_error = ENOSPC;
  rig_.start(c_);
  rig_.sim.run_for(2s);
  rig_.sim.pause(c_, true);
  rig_.sim.run_for(1500ms);
  rig_.sim.pause(c_, false);
  rig_.sim.run_for(1s);
  rig_.disks[c_].append_error = 0;
  EXPECT_TRUE(rig_.converges());
  EXPECT_EQ(absences(), 0);
}

TEST_F(Reverted, ANewGenerationCostsAHealthyCellNothing) {
  for (const NodeId id : order_) {
    ++rig_.disks[id].vm_generation;
    rig_.sim.run_for(1s);
    expect_recovery("first");
  }
}

TEST(Seats, AFolderRefusesAFleetFileWithOtherMembers) {
  for (const size_t members : {1, 3}) {
    const Rig five({.members = 5});
    Rig fewer({.members = members, .founded = false});
    const NodeId id = fewer.members[0];
    EXPECT_THAT([&] { fewer.restart_with(id, five.disks.at(id)); },
                ThrowsMessage<Refusal>(HasSubstr("cell 1 was founded with 5 members")));
  }
}

TEST(Seats, AnEmptyMemberWithOtherLogsInItsFileIsNotAdmitted) {
  Rig rig({.logs = 2});
  const NodeId odd = rig.members[1];
  rig.sim.crash(odd);
  rig.sim.change_fleet(make_fleet({.edges = 1, .stage_cells = 1, .cell_size = 3, .logs = 1}),
                       {rig.members[0], rig.members[2], rig.edge});
  rig.restart_with(odd, {});
  rig.sim.run_for(3s);
  EXPECT_EQ(rig.replica(odd).id(0).epoch, 0U);
  EXPECT_THAT(rig.replica(odd).waiting_for(), HasSubstr("has a fleet file with other members or logs"));
}

TEST(Seats, AnEmptyMemberWithOtherMembersInItsFileIsNotAdmitted) {
  Rig rig({.members = 5});
  const NodeId odd = rig.members[1];
  rig.sim.crash(odd);
  std::vector<NodeId> others = rig.members;
  std::erase(others, odd);
  rig.sim.change_fleet(make_fleet({.edges = 1, .stage_cells = 1, .cell_size = 3, .logs = 1}), others);
  rig.restart_with(odd, {});
  rig.sim.run_for(3s);
  EXPECT_EQ(rig.replica(odd).id(0).epoch, 0U);
  EXPECT_THAT(rig.replica(odd).waiting_for(), HasSubstr("has a fleet file with other members"));
}

}  // namespace
}  // namespace duelcast::test
