// A fleet file or a data folder from earlier decides nothing for good.
#include "stage/rig.h"
#include "support/fleet_draft.h"
#include "support/known_bug.h"
#include "tally/tally.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;

class OldFiles : public StageTest {
 protected:
  static constexpr Settings kCurrent{.cut_window = 2s, .keep_vote_ids = 20s, .keep_results = 60s};

  OldFiles() : StageTest(kCurrent) {}

  void give(NodeId node, const Settings& settings) {
    sim.node(node).change_fleet(
        make_fleet({.edges = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1, .settings = settings}));
    sim.run_for(100ms);
  }
  void restart_stage(const std::function<void(NodeId)>& while_down) {
    for (const NodeId id : sim.fleet().with_role(Role::stage)) sim.crash(id);
    for (const NodeId id : sim.fleet().with_role(Role::stage)) {
      while_down(id);
      start_stage(id);
    }
  }
  // The stage is founded anew on empty folders, and after that long it gets its own back.
  void lose_mounts(Duration span) {
    SimDisks mounts;
    const auto swap = [&](NodeId id) { std::swap(disks[id], mounts[id]); };
    restart_stage(swap);
    found_cell(sim, kStageCell);
    sim.run_for(span);
    restart_stage(swap);
    wait_for([&] { return settled(sim, kStageCell); });
    sim.run_for(1s);
  }
  Battle final_of(const BattleId& id) {
    must(id, command::Close{});
    sim.run_for(1s);
    return must(id, command::Read{});
  }
};

TEST_F(OldFiles, AStageThatSoonGetsItsMountsBackGoesOnWithItsBattles) {
  const BattleId id = create();
  vote(id, 0, 30);
  lose_mounts(10s);
  vote(id, 1, 7);
  EXPECT_THAT(final_of(id).points, ElementsAre(Points{30, 0}, Points{7, 0}));
}

TEST_F(OldFiles, AStageThatGetsItsMountsBackLateCountsNewBattlesAndCallsNoOldOneExact) {
  const BattleId old = create();
  vote(old, 0, 30);
  lose_mounts(30s);
  EXPECT_EQ(final_of(old).outcome, Outcome::lost);
  for (int battle = 0; battle < 4; ++battle) {
    const BattleId id{old.shard, sim.rng()()};
    must(id, command::Create{small_spec()});
    vote(id, 1, 7);
    EXPECT_THAT(final_of(id).points, ElementsAre(Points{}, Points{7, 0}));
  }
}

TEST_F(OldFiles, ABattleThatOldFoldersReopenAfterItsIdsHaveExpiredIsNotExact) {
  for (const size_t before : {0, 30}) {
    const BattleId id = create();
    if (before > 0) vote(id, 0, before);
    const SimDisks old = disks;
    vote(id, 0, 50);
    final_of(id);
    mixers[0]->source.unfollow(id);
    sim.run_for(30s);
    restart_stage([&](NodeId member) {
      disks[member] = old.at(member);
      stores.erase(member);
    });
    wait_for([&] { return settled(sim, kStageCell); });
    sim.run_for(1s);
    EXPECT_EQ(final_of(id).outcome, Outcome::lost) << before;
  }
}

// Only the stage's own files say so.
TEST_F(OldFiles, ADrainingStageCellTakesNoNewBattleAndServesItsOldOnes) {
  const BattleId old = create();
  const BattleId stored = mint();
  sim.change_fleet(edited(sim.fleet(),
                          [](Draft& draft) {
                            for (Cell& cell : draft.cells) cell.draining = cell.number == kStageCell;
                          }),
                   {node_id("edge0")});
  EXPECT_EQ(run(stored, command::Create{small_spec()}).error().code, Code::conflict);
  EXPECT_FALSE(run(stored, command::Read{}));
  must(old, command::Create{small_spec()});
  vote(old, 0, 3);
  EXPECT_THAT(final_of(old).points, ElementsAre(Points{3, 0}, Points{}));
  EXPECT_FALSE(try_mint());
}

TEST_F(OldFiles, ALobbyWhoseTallyWasFoundedAnewCannotStart) {
  BattleSpec spec = small_spec();
  spec.manual_start = true;
  const BattleId id = create(spec);
  for (const NodeId member : sim.fleet().with_role(Role::tally)) {
    sim.crash(member);
    disks[member] = SimDisk();
  }
  boot_cell<Tally>(sim, kTallyCell, disks);
  sim.run_for(1s);
  EXPECT_EQ(run(id, command::Start{}).error().code, Code::conflict);
  EXPECT_THAT(events(id), ElementsAre(History::Kind::lobby_closed));
}

class Restored : public OldFiles {
 protected:
  void pause_tally(bool paused) {
    for (const NodeId member : tallies_) sim.pause(member, paused);
  }
  // The stage goes back to `old_`.
  void restore() {
    mixers[0]->source.unfollow(id_);
    restart_stage([&](NodeId member) {
      disks[member] = old_.at(member);
      stores.erase(member);
    });
    wait_for([&] { return settled(sim, kStageCell); });
  }
  void back_up_before_50_of_80_votes() {
    vote(id_, 0, 30);
    old_ = disks;
    vote(id_, 0, 50);
  }
  void expect_no_close_for(Duration span) {
    for (const Time end = sim.now() + span; sim.now() < end; sim.run_for(10ms)) {
      ASSERT_EQ(refusal(id_, command::Close{}).code, Code::unavailable);
      ASSERT_EQ(refusal(id_, command::End{}).code, Code::unavailable);
    }
  }
  Battle final_once_the_tally_is_back() {
    EXPECT_EQ(must(id_, command::Read{}).outcome, Outcome::pending);
    pause_tally(false);
    sim.run_for(3s);
    return final_of(id_);
  }
  static void expect_exact(const Battle& final, uint64_t votes) {
    EXPECT_EQ(final.outcome, Outcome::exact);
    EXPECT_THAT(final.points, ElementsAre(Points{votes, 0}, Points{}));
  }

  const std::vector<NodeId> tallies_ = sim.fleet().find_cell(kTallyCell)->members;
  const BattleId id_ = create();
  SimDisks old_;
};

TEST_F(Restored, ACloseInALongOutageOfTheTallyGivesNoOldCountAsExact) {
  back_up_before_50_of_80_votes();
  pause_tally(true);
  restore();
  expect_no_close_for(15s);
  expect_exact(final_once_the_tally_is_back(), 80);
}

TEST_F(Restored, ATakeDownWaitsForNoTallyButItsFinalDoes) {
  back_up_before_50_of_80_votes();
  pause_tally(true);
  restore();
  const Time began = sim.now();
  EXPECT_EQ(must(id_, command::TakeDown{}).phase, Phase::ended);
  EXPECT_LT(sim.now() - began, 1s);
  sim.run_for(15s);
  const WallMs back = sim.wall_ms();
  const Battle final = final_once_the_tally_is_back();
  expect_exact(final, 80);
  EXPECT_GE(final.closed_ms, back);
}

TEST_F(Restored, ATakeDownsTimeMovesOnlyWithANewVersion) {
  back_up_before_50_of_80_votes();
  pause_tally(true);
  restore();
  Battle last = must(id_, command::TakeDown{});
  sim.run_for(2s);
  pause_tally(false);
  while (last.outcome == Outcome::pending) {
    const Battle read = must(id_, command::Read{});
    EXPECT_TRUE(read.closed_ms == last.closed_ms || read.version > last.version);
    last = read;
  }
}

TEST_F(Restored, ATakeDownKeepsItsTimeIfTheLanesHaveNoMore) {
  vote(id_, 0, 30);
  old_ = disks;
  pause_tally(true);
  restore();
  const WallMs closed_ms = must(id_, command::TakeDown{}).closed_ms;
  sim.run_for(7s);
  const Battle final = final_once_the_tally_is_back();
  expect_exact(final, 30);
  EXPECT_EQ(final.closed_ms, closed_ms);
}

TEST_F(Restored, ATakeDownKeepsTheAcknowledgedVotesThatTheStageHasForgotten) {
  back_up_before_50_of_80_votes();
  sim.run_for(1s);
  pause_tally(true);
  restore();
  must(id_, command::TakeDown{});
  expect_exact(final_once_the_tally_is_back(), 80);
}

// The second edge has not heard of the take-down. No disk goes back, but the stage cannot know that.
class ALateGift : public Restored {
 protected:
  enum class TallyFault : uint8_t { none, restart, pause, suspension };

  void part(bool parted) {
    for (const NodeId tally : tallies_) {
      for (const NodeId member : sim.fleet().with_role(Role::stage)) {
        sim.block(tally, member, parted);
        sim.block(member, tally, parted);
      }
    }
  }
  void halt_tally(TallyFault fault, bool halted) {
    if (fault == TallyFault::pause) pause_tally(halted);
    if (fault != TallyFault::suspension) return;
    for (const NodeId tally : tallies_) sim.pause_vm(tally, halted);
  }
  std::pair<Verdict, Battle> send_after_take_down(TallyFault fault, bool restarts) {
    const BattleId id = must(mint(), command::Create{small_spec()}).id;
    vote(id, 0, 40);
    // Their sockets then hold words of the stage, which they read only after the take-down.
    halt_tally(fault, true);
    sim.run_for(200ms);
    part(true);
    restart_stage([](NodeId /*member*/) {});
    const Battle down = must(id, command::TakeDown{});
    taken_down_ms_ = down.closed_ms;
    Verdict verdict = Verdict::retry;
    const std::array gift = {Vote{{1, 1}, 1, 1000}};
    std::function<void()> cast = [&] {
      edges[1]->votes.cast(down.ballot, gift, [&](std::span<const VoteAnswer> answers) {
        verdict = answers[0].verdict;
        if (verdict == Verdict::retry) sim.after(100ms, node_id("edge1"), cast);
      });
    };
    cast();
    sim.run_for(100ms);
    halt_tally(fault, false);
    sim.run_for(2s);
    for (const NodeId tally : restarts ? tallies_ : std::vector<NodeId>()) {
      sim.crash(tally);
      sim.start<Tally>(tally, disks[tally]);
    }
    sim.run_for(2s);
    part(false);
    wait_for([&] { return verdict != Verdict::retry; });
    return {verdict, final_of(id)};
  }
  void expect_it_not_to_count(TallyFault fault) {
    SCOPED_TRACE(static_cast<int>(fault));
    const auto [verdict, final] = send_after_take_down(fault, fault == TallyFault::restart);
    EXPECT_EQ(verdict, Verdict::closed);
    expect_exact(final, 40);
    EXPECT_EQ(final.closed_ms, taken_down_ms_);
  }

  WallMs taken_down_ms_ = 0;
};

TEST_F(ALateGift, ThatIsFirstSentAfterATakeDownDoesNotCount) {
  for (const TallyFault fault : {TallyFault::none, TallyFault::restart, TallyFault::pause})
    expect_it_not_to_count(fault);
}

TEST_F(ALateGift, DoesNotCountThoughTheTallysClocksHaveStoodStill) {
  expect_it_not_to_count(TallyFault::suspension);
}

// Only the leader that saved the gift knew that it had not been answered.
TEST_F(ALateGift, MakesTheResultForcedIfTheWokenTallyRestartsToo) {
  const auto [verdict, final] = send_after_take_down(TallyFault::suspension, /*restarts=*/true);
  EXPECT_EQ(final.outcome, Outcome::forced);
  EXPECT_KNOWN_BUG(EXPECT_EQ(verdict, Verdict::closed), "Verdict::closed");
}

TEST_F(Restored, ACloseThatIsLearntFromTheLanesClaimsNoReasonAndNoCountOfVoters) {
  back_up_before_50_of_80_votes();
  must(id_, command::Close{.forfeit = "host0"});
  sim.run_for(1s);
  restore();
  sim.run_for(1s);
  const Battle final = must(id_, command::Read{});
  EXPECT_EQ(final.winners(), 0b10);
  EXPECT_FALSE(final.voter_count);
  EXPECT_THAT(events(id_), testing::AllOf(testing::Contains(History::Kind::close_recovered),
                                          testing::Not(testing::Contains(History::Kind::timed_close))));
}

TEST_F(Restored, AForfeitIsLearntFromTheLanes) {
  back_up_before_50_of_80_votes();
  must(id_, command::Close{.forfeit = "host0"});
  sim.run_for(1s);
  restore();
  sim.run_for(1s);
  EXPECT_EQ(must(id_, command::Read{}).forfeit, 0);
  EXPECT_TRUE(run(id_, command::Close{.forfeit = "host0"}));
}

TEST_F(Restored, ACloseThatIsLearntLateReplacesItsOwnWithItsCountOfVoters) {
  back_up_before_50_of_80_votes();
  must(id_, command::Close{.forfeit = "host0"});
  sim.run_for(1s);
  pause_tally(true);
  restore();
  sim.run_for(1ms * small_spec().voting_ms + 71s);
  const Battle final = final_once_the_tally_is_back();
  EXPECT_EQ(final.forfeit, 0);
  EXPECT_FALSE(final.voter_count);
  EXPECT_THAT(events(id_), testing::AllOf(testing::Contains(History::Kind::close_recovered),
                                          testing::Not(testing::Contains(History::Kind::timed_close))));
}

TEST_F(Restored, ASignOffThatAForgottenExtensionHasVoidedIsNotClaimed) {
  must(id_, command::SignOff{});
  back_up_before_50_of_80_votes();
  must(id_, command::Extend{{"more", 20'000}});
  sim.run_for(200ms);
  restore();
  sim.run_for(1s);
  EXPECT_FALSE(final_of(id_).signed_off);
}

TEST_F(Restored, ATakeDownIsLearntFromTheLanes) {
  back_up_before_50_of_80_votes();
  must(id_, command::TakeDown{});
  sim.run_for(1s);
  restore();
  sim.run_for(1s);
  const Battle final = must(id_, command::Read{});
  EXPECT_TRUE(final.taken_down);
  expect_exact(final, 80);
}

// With whether the backup has the close already, and for how many seconds the result was shown.
class LateTakeDown : public Restored, public testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(LateTakeDown, IsLearntFromLanesThatWereAwayWhenItCame) {
  const auto [has_close, shown_s] = GetParam();
  BattleSpec spec = small_spec();
  spec.result_ms = 600'000;
  const BattleId id = mint();
  must(id, command::Create{spec});
  vote(id, 0, 30);
  old_ = disks;
  final_of(id);
  if (has_close) old_ = disks;
  sim.run_for(1s * shown_s);
  for (const NodeId member : tallies_) sim.crash(member);
  must(id, command::TakeDown{});
  sim.run_for(1s);
  boot_cell<Tally>(sim, kTallyCell, disks);
  sim.run_for(1s);
  restore();
  sim.run_for(1s);
  EXPECT_TRUE(must(id, command::Read{}).taken_down);
}

// After 25 s, the lanes have dropped the battle's vote IDs.
INSTANTIATE_TEST_SUITE_P(Restored, LateTakeDown, testing::Combine(testing::Bool(), testing::Values(1, 25)));

// With whether the platform repeats it.
class RestoredExtension : public Restored, public testing::WithParamInterface<bool> {};

TEST_P(RestoredExtension, ABattleThatClosesWithoutItIsNotExact) {
  back_up_before_50_of_80_votes();
  const command::Extend extend{{"more", 20'000}};
  must(id_, extend);
  sim.run_for(200ms);
  restore();
  if (GetParam()) must(id_, extend);
  while (must(id_, command::Read{}).outcome == Outcome::pending) sim.run_for(1s);
  const Battle final = must(id_, command::Read{});
  EXPECT_EQ(final.outcome, GetParam() ? Outcome::exact : Outcome::forced);
  EXPECT_THAT(final.points, ElementsAre(Points{80, 0}, Points{}));
}

INSTANTIATE_TEST_SUITE_P(Restored, RestoredExtension, testing::Bool());

TEST_F(OldFiles, AStartThatIsLearntFromTheLanesIsListed) {
  BattleSpec spec = small_spec();
  spec.manual_start = true;
  const BattleId id = must(mint(), command::Create{spec}).id;
  sim.run_for(1s);
  const SimDisks old = disks;
  must(id, command::Start{});
  vote(id, 0, 5);
  restart_stage([&](NodeId member) { disks[member] = old.at(member); });
  sim.run_for(3s);
  EXPECT_THAT(events(id), testing::Contains(History::Kind::started));
}

TEST_F(Restored, AForcedCloseHasEveryAcknowledgedVote) {
  back_up_before_50_of_80_votes();
  pause_tally(true);
  restore();
  sim.run_for(1ms * small_spec().voting_ms + 71s);
  EXPECT_EQ(must(id_, command::Read{}).phase, Phase::counting);
  const Battle final = final_once_the_tally_is_back();
  EXPECT_EQ(final.outcome, Outcome::forced);
  EXPECT_THAT(final.points, ElementsAre(Points{80, 0}, Points{}));
}

TEST_F(Restored, AnExactFinalStaysExactThoughTheSecondCloseIsForced) {
  back_up_before_50_of_80_votes();
  expect_exact(final_of(id_), 80);
  sim.run_for(1s);
  pause_tally(true);
  restore();
  sim.run_for(1ms * small_spec().voting_ms + 71s);
  EXPECT_EQ(must(id_, command::Read{}).phase, Phase::counting);
  expect_exact(final_once_the_tally_is_back(), 80);
}

TEST_F(Restored, AForcedFinalStaysForcedThoughTheSecondCloseIsInTime) {
  back_up_before_50_of_80_votes();
  pause_tally(true);
  sim.run_for(1ms * small_spec().voting_ms);
  for (int second = 0; second < 70 && must(id_, command::Read{}).phase == Phase::voting; ++second)
    sim.run_for(1s);
  pause_tally(false);
  sim.run_for(2s);
  ASSERT_EQ(must(id_, command::Read{}).outcome, Outcome::forced);
  for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.step_wall_clock(member, -1h);
  restore();
  sim.run_for(2s);
  const Battle final = final_of(id_);
  EXPECT_EQ(final.outcome, Outcome::forced);
  EXPECT_THAT(final.points, ElementsAre(Points{80, 0}, Points{}));
}

TEST_F(Restored, ABattleThatIsClosedAfterItsIdsHaveExpiredIsLost) {
  back_up_before_50_of_80_votes();
  final_of(id_);
  sim.run_for(30s);
  pause_tally(true);
  restore();
  expect_no_close_for(3s);
  EXPECT_EQ(final_once_the_tally_is_back().outcome, Outcome::lost);
}

TEST_F(Restored, ABattleThatIsTakenDownAfterItsIdsHaveExpiredIsLost) {
  back_up_before_50_of_80_votes();
  final_of(id_);
  sim.run_for(30s);
  pause_tally(true);
  restore();
  must(id_, command::TakeDown{});
  EXPECT_EQ(final_once_the_tally_is_back().outcome, Outcome::lost);
}

TEST_F(Restored, TheVotesOfAForgottenGuestGoToNoOther) {
  vote(id_, 0, 30);
  old_ = disks;
  must(id_, command::SeatHost{{"carl"}});
  vote(id_, 2, 1, 1000);
  pause_tally(true);
  restore();
  EXPECT_EQ(refusal(id_, command::SeatHost{{"dora"}}).code, Code::unavailable);
  pause_tally(false);
  sim.run_for(3s);
  must(id_, command::SeatHost{{"dora"}});
  EXPECT_EQ(final_of(id_).outcome, Outcome::lost);
}

// With whether the backup has it.
class RestoredRemoval : public Restored, public testing::WithParamInterface<bool> {};

TEST_P(RestoredRemoval, LosesTheBattleOnlyIfItIsForgotten) {
  vote(id_, 0, 30);
  old_ = disks;
  for (int attempt = 0; attempt < 100 && !run(id_, command::UnseatHost{"host1", true}); ++attempt)
    sim.run_for(10ms);
  if (GetParam()) old_ = disks;
  restore();
  sim.run_for(2s);
  EXPECT_EQ(final_of(id_).outcome, GetParam() ? Outcome::exact : Outcome::lost);
}

INSTANTIATE_TEST_SUITE_P(Restored, RestoredRemoval, testing::Bool());

// The restored stage has forgotten the close, and the platform repeats its removal of the host in front.
class RestoredWinners : public Restored {
 protected:
  RestoredWinners() {
    vote(id_, 0, 30);
    old_ = disks;
  }
  void remove_host_0() {
    for (int attempt = 0; attempt < 100 && !run(id_, command::UnseatHost{"host0", true}); ++attempt)
      sim.run_for(10ms);
  }
  // What it was sent during its pause is lost.
  void restart_tally() {
    for (const NodeId member : tallies_) sim.crash(member);
    for (const NodeId member : tallies_) sim.start<Tally>(member, disks[member]);
    sim.run_for(5s);
  }
  void restore_without_the_tally() {
    sim.run_for(1s);
    pause_tally(true);
    restore();
  }
  void expect_winner(const Battle& final, size_t host) {
    EXPECT_EQ(final.outcome, Outcome::exact);
    EXPECT_EQ(final.winners(), only_host(host));
  }
};

TEST_F(RestoredWinners, KeepAHostWhoWasRemovedAfterTheFirstClose) {
  expect_winner(final_of(id_), 0);
  restore_without_the_tally();
  remove_host_0();
  ASSERT_TRUE(must(id_, command::Read{}).hosts[0].removed);
  expect_winner(final_once_the_tally_is_back(), 0);
}

TEST_F(RestoredWinners, LeaveOutAHostWhoWasRemovedBeforeItThoughTheSecondComesFirst) {
  remove_host_0();
  expect_winner(final_of(id_), 1);
  restore_without_the_tally();
  sim.run_for(1ms * small_spec().voting_ms + 71s);
  ASSERT_EQ(must(id_, command::Read{}).phase, Phase::counting);
  remove_host_0();
  expect_winner(final_once_the_tally_is_back(), 1);
}

TEST_F(RestoredWinners, LeaveOutAHostWhoIsRemovedMeanwhileIfThereWasNoFirstClose) {
  restore_without_the_tally();
  remove_host_0();
  expect_winner(final_once_the_tally_is_back(), 1);
}

TEST_F(RestoredWinners, LeaveOutAHostWhoseRemovalWasNeverAnswered) {
  pause_tally(true);
  EXPECT_EQ(refusal(id_, command::UnseatHost{"host0", true}).code, Code::unavailable);
  must(id_, command::Close{});
  restart_tally();
  expect_winner(final_of(id_), 1);
  restore_without_the_tally();
  expect_winner(final_once_the_tally_is_back(), 1);
}

TEST_F(RestoredWinners, NeedNoTallyAfterAConfirmedRemovalThoughTimeWasAddedSince) {
  remove_host_0();
  pause_tally(true);
  must(id_, command::Extend{{"more", 20'000}});
  EXPECT_TRUE(run(id_, command::UnseatHost{"host0", true}));
  expect_winner(final_of(id_), 1);
}

TEST_F(RestoredWinners, AreRecalledFromATallyThatAnswersAtOnce) {
  pause_tally(true);
  refusal(id_, command::UnseatHost{"host0", true});
  must(id_, command::Close{});
  restart_tally();
  restore();
  sim.run_for(3s);
  expect_winner(final_of(id_), 1);
}

TEST_F(RestoredWinners, AreNotNamedWhileOnlyTheStageKnowsWhy) {
  pause_tally(true);
  EXPECT_EQ(refusal(id_, command::UnseatHost{"host0", true}).code, Code::unavailable);
  EXPECT_EQ(final_of(id_).outcome, Outcome::pending);
  kill_leader(id_);
  sim.run_for(3s);
  expect_winner(final_once_the_tally_is_back(), 1);
}

TEST_F(RestoredWinners, LeaveOutAHostWhoGaveUp) {
  must(id_, command::Close{.forfeit = "host0"});
  restore_without_the_tally();
  expect_winner(final_once_the_tally_is_back(), 1);
}

TEST_F(Restored, ALobbyWhoseLanesHaveVotesHasStartedAndASealedTieGetsNoSecondOvertime) {
  BattleSpec spec = small_spec();
  spec.manual_start = true;
  spec.voting_ms = spec.overtime_ms = 4000;
  const BattleId id = must(mint(), command::Create{spec}).id;
  sim.run_for(1s);
  old_ = disks;
  must(id, command::Start{});
  vote(id, 0, 7);
  vote(id, 1, 7);
  restore();
  for (int second = 0; second < 160 && must(id, command::Read{}).outcome == Outcome::pending; ++second)
    sim.run_for(1s);
  sim.run_for(1s);
  const Battle first = must(id, command::Read{});
  EXPECT_TRUE(first.overtime);
  restore();
  sim.run_for(2s);
  const Battle final = must(id, command::Read{});
  EXPECT_EQ(final.outcome, first.outcome);
  EXPECT_EQ(final.winners(), 0b11);
}

TEST_F(RestoredWinners, AwaitNoTallyThatHasTheRemoval) {
  remove_host_0();
  pause_tally(true);
  expect_winner(final_of(id_), 1);
}

TEST_F(RestoredWinners, AwaitNoTallyThatHasBeenFoundedAnew) {
  pause_tally(true);
  refusal(id_, command::UnseatHost{"host0", true});
  must(id_, command::Close{});
  for (const NodeId member : tallies_) sim.crash(member);
  for (const NodeId member : tallies_) sim.start<Tally>(member, disks[member] = {});
  found_cell(sim, kTallyCell);
  sim.run_for(3s);
  expect_winner(final_of(id_), 1);
}

TEST_F(Restored, ABattleThatAForgottenGuestHasWonIsLost) {
  old_ = disks;
  must(id_, command::SeatHost{{"carl"}});
  EXPECT_EQ(final_of(id_).winners(), 0b111);
  restore();
  sim.run_for(3s);
  EXPECT_EQ(final_of(id_).outcome, Outcome::lost);
}

TEST_F(Restored, ALaneThatHasForgottenARemovalTakesNoVoteForHerBeforeItHearsTheStage) {
  vote(id_, 0, 30);
  old_ = disks;
  for (int attempt = 0; attempt < 100 && !run(id_, command::UnseatHost{"host1", true}); ++attempt)
    sim.run_for(10ms);
  const Ballot ballot = must(id_, command::Read{}).ballot;
  mixers[0]->source.unfollow(id_);
  const auto pause_stage = [&](bool paused) {
    for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.pause(member, paused);
  };
  pause_stage(true);
  for (const NodeId member : tallies_) sim.crash(member);
  for (const NodeId member : tallies_) sim.start<Tally>(member, disks[member] = old_.at(member));
  Verdict verdict = Verdict::retry;
  const std::vector<Vote> gift{{{1, 1}, 1, 1000}};
  std::function<void()> cast = [&] {
    edges[0]->votes.cast(ballot, gift, [&](std::span<const VoteAnswer> answers) {
      verdict = answers[0].verdict;
      if (verdict == Verdict::retry) sim.after(100ms, node_id("edge0"), cast);
    });
  };
  cast();
  sim.run_for(8s);
  pause_stage(false);
  wait_for([&] { return verdict != Verdict::retry; });
  EXPECT_EQ(verdict, Verdict::unknown_host);
  vote(id_, 0, 50);
  expect_exact(final_of(id_), 80);
}

TEST_F(Restored, RestartedLanesAreBriefedThroughTheirFollowers) {
  vote(id_, 0, 30);
  for (int attempt = 0; attempt < 100 && !run(id_, command::UnseatHost{"host1", true}); ++attempt)
    sim.run_for(10ms);
  for (const NodeId cut : tallies_) {
    const auto part = [&](bool parted) {
      for (const NodeId member : sim.fleet().with_role(Role::stage)) {
        sim.block(member, cut, parted);
        sim.block(cut, member, parted);
      }
    };
    part(true);
    for (const NodeId member : tallies_) sim.crash(member);
    for (const NodeId member : tallies_) sim.start<Tally>(member, disks[member]);
    sim.run_for(5s);
    vote(id_, 0, 20);
    part(false);
    sim.run_for(3s);
  }
  expect_exact(final_of(id_), 90);
}

TEST_F(Restored, ABattleWhoseTallyIsRemovedIsLostOnceEveryMembersFileSaysSo) {
  back_up_before_50_of_80_votes();
  for (const NodeId member : tallies_) sim.crash(member);
  restore();
  const FleetPtr without = edited(sim.fleet(), [](Draft& draft) {
    std::erase_if(draft.members, [](const Member& member) { return member.role == Role::tally; });
    std::erase_if(draft.cells, [](const Cell& cell) { return cell.number == kTallyCell; });
    draft.highest_removed = kTallyCell;
  });
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    expect_no_close_for(3s);
    sim.node(member).change_fleet(without);
  }
  sim.run_for(3s);
  EXPECT_EQ(final_of(id_).outcome, Outcome::lost);
}

TEST_F(Restored, LaterLeadersWaitForTheLanesToo) {
  back_up_before_50_of_80_votes();
  pause_tally(true);
  restore();
  sim.run_for(2s);
  kill_leader(id_);
  sim.run_for(2s);
  expect_no_close_for(1s);
  expect_exact(final_once_the_tally_is_back(), 80);
}

TEST_F(Restored, AMemberOfTheTallyThatIsCutOffDoesNotSpeakForItsLanes) {
  vote(id_, 0, 30);
  old_ = disks;
  for (const NodeId other : std::span(tallies_).subspan(1)) {
    sim.block(tallies_[0], other, true);
    sim.block(other, tallies_[0], true);
  }
  sim.run_for(3s);
  vote(id_, 0, 50);
  pause_tally(true);
  sim.pause(tallies_[0], false);
  restore();
  expect_no_close_for(3s);
  expect_exact(final_once_the_tally_is_back(), 80);
}

TEST_F(Restored, TheLanesAreHeardThroughTheirFollowers) {
  back_up_before_50_of_80_votes();
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    sim.block(member, tallies_[0], true);
    sim.block(tallies_[0], member, true);
  }
  restore();
  sim.run_for(2s);
  expect_exact(final_of(id_), 80);
}

TEST_F(Restored, OnceTheLanesAreHeardAnyLeaderGivesTheFinalWithoutThem) {
  back_up_before_50_of_80_votes();
  restore();
  sim.run_for(2s);
  pause_tally(true);
  kill_leader(id_);
  sim.run_for(2s);
  expect_exact(final_of(id_), 80);
}

TEST_F(Restored, ABattleWhoseTallyIsFoundedAnewMeanwhileIsLost) {
  back_up_before_50_of_80_votes();
  for (const NodeId member : tallies_) sim.crash(member);
  restore();
  for (const NodeId member : tallies_) disks.erase(member);
  boot_cell<Tally>(sim, kTallyCell, disks);
  sim.run_for(3s);
  EXPECT_EQ(final_of(id_).outcome, Outcome::lost);
}

TEST_F(OldFiles, ALeaderWithoutTheWebhookLeavesItsFinalsToAMemberThatHasIt) {
  const BattleId id = create();
  const NodeId stale = leader(id);
  sim.crash(stale);
  const Notifier none = [](const Battle& /*battle*/, auto done) { done(false); };
  sim.start<Stage>(stale, disks[stale], stores[stale], none).announce(false, false);
  std::vector<Battle> posted;
  webhook = [&](const Battle& battle, auto done) {
    posted.push_back(battle);
    done(true);
  };
  // So that it has nobody to hand the shard to.
  const auto drain_others = [&](bool draining) {
    sim.change_fleet(edited(sim.fleet(), [&](Draft& draft) {
      for (Member& member : draft.members)
        member.draining = draining && member.role == Role::stage && member.id() != stale;
    }));
  };
  drain_others(true);
  wait_for([&] { return leader(id) == stale; });
  sim.run_for(5s);
  final_of(id);
  wait_for([&] { return !posted.empty(); });
  sim.run_for(1s);
  EXPECT_EQ(leader(id), stale);
  drain_others(false);
  sim.run_for(10s);
  EXPECT_EQ(posted.size(), 1);
  EXPECT_NE(leader(id), stale);
}

TEST_F(OldFiles, AFinalWaitsWhileTheOnlyMemberWithTheWebhookIsDown) {
  const auto members = sim.fleet().with_role(Role::stage);
  const Notifier none = [](const Battle& /*battle*/, auto done) { done(false); };
  for (const NodeId member : {members[0], members[1]}) {
    sim.crash(member);
    sim.start<Stage>(member, disks[member], stores[member], none).announce(false, false);
    wait_for([&] { return settled(sim, kStageCell); });
    sim.run_for(3s);
  }
  std::vector<BattleId> posted;
  webhook = [&](const Battle& battle, auto done) {
    posted.push_back(battle.id);
    done(true);
  };
  sim.crash(members[2]);
  sim.run_for(5s);
  const BattleId id = create();
  final_of(id);
  start_stage(members[2]);
  sim.run_for(20s);
  EXPECT_THAT(posted, testing::Contains(id));
}

// Releases before format 5 dropped results that were still to be posted.
TEST_F(OldFiles, AFinalWhoseResultIsGoneIsCountedAsGivenUp) {
  webhook = [](const Battle& /*battle*/, auto done) { done(false); };
  const BattleId id = create();
  must(id, command::End{});
  sim.run_for(40s);
  const Metrics& metrics = sim.node(leader(id)).metrics();
  EXPECT_EQ(metrics.value("stage_webhooks_given_up_total"), 0);
  for (auto& [member, store] : stores) store.prune(store.names(id.shard, 0, 10), 0, 10);
  sim.run_for(60s);
  EXPECT_EQ(metrics.value("stage_webhooks_given_up_total"), 1);
  EXPECT_EQ(metrics.value("stage_webhooks_waiting"), 0);
}

TEST_F(OldFiles, NoFinalWaitsIfNoMemberHasAWebhook) {
  const Notifier none = [](const Battle& /*battle*/, auto done) { done(false); };
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    sim.crash(member);
    sim.start<Stage>(member, disks[member], stores[member], none).announce(false, false);
  }
  wait_for([&] { return settled(sim, kStageCell); });
  const BattleId id = create();
  final_of(id);
  EXPECT_EQ(sim.node(leader(id)).metrics().value("stage_webhooks_waiting"), 0);
}

TEST_F(OldFiles, VoteIdsAreKeptAsTheCellAgreedAtTheCreation) {
  const Settings brief{.cut_window = 2s, .keep_vote_ids = 1s};
  const BattleId id = mint();
  give(leader(id), brief);
  must(id, command::Create{small_spec()});
  for (const NodeId member : sim.fleet().with_role(Role::stage)) give(member, brief);
  vote(id, 0, 5);
  must(id, command::End{});
  const Metrics& tally = sim.node(node_id("tally0")).metrics();
  sim.run_for(19s);
  EXPECT_EQ(tally.value("tally_vote_ids"), 5);
  wait_for([&] { return tally.value("tally_vote_ids") == 0; });
}

TEST_F(OldFiles, OneFileDropsNoResultAndAllFilesDo) {
  const Settings brief{.cut_window = 2s, .keep_vote_ids = 20s, .keep_results = 1s};
  const BattleId id = create();
  for (const LogNumber log : {0, 1}) give(leader_of(sim, kStageCell, log), brief);
  must(id, command::End{});
  sim.run_for(40s);
  for (const auto& [member, store] : stores) EXPECT_TRUE(store.find(id));
  for (const NodeId member : sim.fleet().with_role(Role::stage)) give(member, brief);
  sim.run_for(3s);
  for (const auto& [member, store] : stores) EXPECT_FALSE(store.find(id));
}

TEST_F(OldFiles, ALanesLeaderWithLittleRoomInItsFileCapsNoBattle) {
  const BattleId id = create();
  give(leader_of(sim, kTallyCell, 0), {.tally_vote_ids = 100});
  vote(id, 0, 500);
  EXPECT_EQ(final_of(id).outcome, Outcome::exact);
}

}  // namespace
}  // namespace duelcast::test
