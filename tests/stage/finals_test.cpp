#include "stage/rig.h"
#include "support/known_bug.h"
#include "tally/tally.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;
using Finals = StageTest;

void part_stage_and_tally(Sim& sim, bool parted) {
  for (const NodeId tally : sim.fleet().with_role(Role::tally)) {
    for (const NodeId stage : sim.fleet().with_role(Role::stage)) {
      sim.block(tally, stage, parted);
      sim.block(stage, tally, parted);
    }
  }
}

// The parameter is the seed, and also how many milliseconds into the operation the leader dies.
class LeaderDies : public StageTest, public testing::WithParamInterface<int> {
 protected:
  LeaderDies() : StageTest({}, GetParam()) {}
  Duration delay() const { return GetParam() * 1ms; }
};
INSTANTIATE_TEST_SUITE_P(, LeaderDies, testing::Range(0, 24));

TEST_P(LeaderDies, DuringTheCloseAndTheFinalIsExactAndAnnounced) {
  std::vector<Battle> announced;
  webhook = [&](const Battle& battle, auto done) {
    announced.push_back(battle);
    done(true);
  };
  const BattleId id = create();
  vote(id, 0, 40);
  vote(id, 1, 3, 100);
  sim.after(delay(), [&] { kill_leader(id); });
  must(id, command::Close{});
  const Battle battle = wait_for_final(id);
  EXPECT_EQ(battle.outcome, Outcome::exact);
  EXPECT_THAT(battle.points, ElementsAre(Points{40, 0}, Points{0, 300}));
  EXPECT_THAT(newest(id).header.counts, ElementsAre(40, 300));
  wait_for([&] { return !announced.empty(); });
  for (const Battle& copy : announced) EXPECT_EQ(copy.points, battle.points);
}

TEST_P(LeaderDies, WithTheWholeTallyCellJustAfterAnAnswerAndTheBarStillShowsTheVotes) {
  const BattleId id = create();
  vote(id, 0, 40);
  sim.run_for(delay());
  kill_leader(id);
  for (const NodeId member : sim.fleet().find_cell(kTallyCell)->members) sim.crash(member, true);
  sim.run_for(2s);
  EXPECT_THAT(newest(id).header.counts, ElementsAre(40, 0));
}

TEST_P(LeaderDies, JustBeforeVotesAndTheirCellJustAfterTheAnswerAndTheBarStillShowsThem) {
  const BattleId id = create();
  sim.after(delay(), [&] { kill_leader(id); });
  vote(id, 1, 40);
  for (const NodeId member : sim.fleet().find_cell(kTallyCell)->members) sim.crash(member, true);
  sim.run_for(2s);
  EXPECT_THAT(newest(id).header.counts, ElementsAre(0, 40));
}

TEST_P(LeaderDies, DuringARetriedCreateAndOneBattleStarts) {
  const BattleId id = mint();
  BattleSpec spec = small_spec();
  spec.voting_ms = 3000;
  const WallMs asked = sim.wall_ms();
  sim.after(delay() / 2, [&] { kill_leader(id); });
  const Battle first = must(id, command::Create{spec});
  sim.run_for(20ms);
  const Battle again = *run(id, command::Create{spec}, 1).value();
  EXPECT_EQ(again.ballot.poll, first.ballot.poll);
  EXPECT_EQ(sim.node(leader(id)).metrics().value("stage_battles"), 1);
  EXPECT_EQ(again.ballot.key, first.ballot.key);
  sim.run_for(10s);
  EXPECT_GE(must(id, command::Read{}).closed_ms, asked + 8000);
}

TEST_F(Finals, TheWebhookIsRetriedWithBackoffAcrossAFailoverAndThenNeverAgain) {
  std::vector<Time> calls;
  bool up = false;
  webhook = [&](const Battle& /*battle*/, auto done) {
    calls.push_back(sim.now());
    done(up);
  };
  const BattleId id = create();
  must(id, command::End{});
  wait_for([&] { return calls.size() == 4; });
  // Two of them were made by other members, a hop away.
  EXPECT_NEAR((calls[3] - calls[0]) / 1ms, 7000, 10);
  // Long enough for the battle to leave memory.
  sim.run_for(140s);
  EXPECT_EQ(sim.node(leader(id)).metrics().value("stage_battles"), 0);
  up = true;
  const size_t failed = calls.size();
  const NodeId dead = kill_leader(id);
  sim.run_for(3s);
  start_stage(dead);
  wait_for([&] { return settled(sim, kStageCell); });
  sim.run_for(3s);
  kill_leader(id);
  sim.run_for(10s);
  EXPECT_EQ(calls.size(), failed + 1);
}

// The leader of one battle's shard has a way of its own to the platform.
class OnePoster : public StageTest {
 protected:
  void expect_the_final_taken(const std::function<bool(const Stage&)>& takes_its_post,
                              Duration patience = 90s) {
    for (const NodeId member : sim.fleet().with_role(Role::stage)) {
      sim.crash(member);
      const Notifier notifier = [=, this](const Battle& /*battle*/, const std::function<void(bool)>& done) {
        const bool takes = !platform_is_down && (member != odd || takes_its_post(*stages.at(member)));
        taken = taken || takes;
        done(takes);
      };
      stages[member] = &sim.start<Stage>(member, disks[member], stores[member], notifier);
      wait_for([&] { return settled(sim, kStageCell); });
      sim.run_for(3s);
    }
    const BattleId id = create();
    odd = leader(id);
    sim.step_wall_clock(odd, step);
    sim.run_for(3s);
    ASSERT_EQ(leader(id), odd);
    must(id, command::End{});
    wait_for_final(id);
    sim.run_for(patience);
    EXPECT_TRUE(taken) << "the final still waits";
  }
  std::string faults() {
    std::string all;
    for (const auto& [member, stage] : stages) {
      for (const Part* part : sim.node(member).parts()) all += part->fault();
    }
    return all;
  }
  double stuck() {
    double sum = 0;
    for (const auto& [member, stage] : stages)
      sum += sim.node(member).metrics().value("stage_webhooks_stuck");
    return sum;
  }
  bool is_recent(const Stage& stage) const {
    return std::max(stage.wall_ms(), sim.wall_ms()) - std::min(stage.wall_ms(), sim.wall_ms()) < 5000;
  }

  std::map<NodeId, const Stage*> stages;
  NodeId odd = NodeId::none;
  std::chrono::milliseconds step{};
  bool platform_is_down = false;
  bool taken = false;
};

TEST_F(OnePoster, WhoseClockIsSlowPostsWithTheOthersTime) {
  step = -10min;
  expect_the_final_taken([this](const Stage& stage) { return is_recent(stage); });
}

TEST_F(OnePoster, WhoseClockIsFastDoesSoToo) {
  step = 10min;
  expect_the_final_taken([this](const Stage& stage) { return is_recent(stage); });
}

TEST_F(OnePoster, ThatCannotReachThePlatformLeavesItsFinalsToAnother) {
  expect_the_final_taken([](const Stage& /*stage*/) { return false; });
  EXPECT_EQ(faults(), "");
  EXPECT_EQ(stuck(), 0);
}

TEST_F(OnePoster, WarnsWhileNoMemberGetsItsFinalTaken) {
  platform_is_down = true;
  sim.after(80s, [this] {
    EXPECT_EQ(stuck(), 1);
    EXPECT_EQ(faults(), "") << "an upgrade would wait for the platform";
    platform_is_down = false;
  });
  expect_the_final_taken([](const Stage& /*stage*/) { return true; }, 180s);
  EXPECT_EQ(faults(), "");
  EXPECT_EQ(stuck(), 0);
}

TEST_F(Finals, ATallyCellThatLostItsDisksGivesNoNumber) {
  const BattleId id = create();
  vote(id, 0, 9);
  sim.run_for(1s);
  for (const NodeId member : sim.fleet().with_role(Role::tally)) {
    sim.crash(member);
    disks[member].wipe();
  }
  boot_cell<Tally>(sim, kTallyCell, disks);
  sim.run_for(1s);
  must(id, command::Close{});
  const Battle battle = wait_for_final(id);
  EXPECT_EQ(battle.outcome, Outcome::lost);
  EXPECT_TRUE(battle.points.empty());
  EXPECT_TRUE(newest(id).header.has(CutHeader::kLost));
  EXPECT_EQ(sim.node(leader(id)).metrics().value("stage_finals_lost_total"), 1);
}

TEST_F(Finals, ATallyCellWhoseDisksAreAllOldGivesNoNumberEvenIfLaterVotesMakeUpTheSum) {
  const BattleId id = create();
  vote(id, 0, 40);
  const Ballot ballot = must(id, command::Read{}).ballot;
  const auto members = sim.fleet().with_role(Role::tally);
  SimDisks old = disks;
  vote(id, 0, 40);
  for (const NodeId member : members) {
    sim.crash(member);
    disks[member] = old[member];
  }
  for (const NodeId member : members) sim.start<Tally>(member, disks[member]);
  for (uint64_t number = 0; number < 200; ++number) {
    edges[0]->votes.cast(ballot, std::array{Vote{{number, 1}, 0, 1000}}, [](auto /*answers*/) {});
    sim.run_for(10ms);
  }
  must(id, command::Close{});
  EXPECT_EQ(wait_for_final(id).outcome, Outcome::lost);
}

TEST_F(Finals, ATallyCellWhoseDisksAreAllOldGivesNoNumberEvenIfVotesMakeUpEveryCountUnseen) {
  const BattleId id = create();
  vote(id, 0, 40);
  const Ballot ballot = must(id, command::Read{}).ballot;
  const auto members = sim.fleet().with_role(Role::tally);
  SimDisks old = disks;
  vote(id, 0, 40);
  part_stage_and_tally(sim, true);
  for (const NodeId member : members) {
    sim.crash(member);
    disks[member] = old[member];
  }
  for (const NodeId member : members) sim.start<Tally>(member, disks[member]);
  for (uint64_t number = 0; number < 300; ++number) {
    edges[0]->votes.cast(ballot, std::array{Vote{{number, 1}, 0}}, [](auto /*answers*/) {});
    sim.run_for(10ms);
  }
  part_stage_and_tally(sim, false);
  sim.run_for(4s);
  must(id, command::Close{});
  EXPECT_EQ(wait_for_final(id).outcome, Outcome::lost);
}

TEST_F(Finals, NeedNoTallyAndLeaveOutAVoteThatOnlyTheTallyHas) {
  const BattleId id = create();
  vote(id, 0, 40);
  const Ballot ballot = must(id, command::Read{}).ballot;
  const auto cast = [&](uint64_t number) {
    std::optional<Verdict> verdict;
    edges[0]->votes.cast(ballot, std::array{Vote{{number, 1}, 1, 500}},
                         [&](auto answers) { verdict = answers[0].verdict; });
    wait_for([&] { return verdict.has_value(); });
    return *verdict;
  };
  part_stage_and_tally(sim, true);
  EXPECT_EQ(cast(1), Verdict::retry);
  const Time closed = sim.now();
  must(id, command::Close{});
  EXPECT_THAT(wait_for_final(id).points, ElementsAre(Points{40, 0}, Points{}));
  EXPECT_LT(sim.now() - closed, 1s);
  EXPECT_EQ(cast(1), Verdict::retry);
  EXPECT_EQ(cast(2), Verdict::retry);

  part_stage_and_tally(sim, false);
  sim.run_for(3s);
  EXPECT_EQ(cast(1), Verdict::closed);
  EXPECT_EQ(cast(2), Verdict::closed);
  EXPECT_THAT(must(id, command::Read{}).points, ElementsAre(Points{40, 0}, Points{}));
}

TEST_F(Finals, PowerFailsEverywhereAndTheKeptCutsAreTheSameApartFromTheirChunks) {
  const BattleId id = create();
  stream(connect(id, "host0"));
  vote(id, 1, 11);
  sim.run_for(5s);
  const size_t shown = cuts(id).size();
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    sim.crash(member, true);
    disks[member].lose_power(sim.rng());
  }
  for (const NodeId member : sim.fleet().with_role(Role::stage)) start_stage(member);
  mixers[1]->source.follow(id);
  for (Index index = 0; index < shown; ++index) mixers[1]->source.fetch(id, index);
  wait_for([&] { return cuts(id).size() > shown + 4; });
  EXPECT_GE(mixers[1]->fetched.size(), shown - 1);
  for (const CutPtr& cut : mixers[1]->fetched) {
    Cut expected = *cuts(id)[cut->header.index].cut;
    if (!std::exchange(expected.tiles[0].chunk, {}).empty()) expected.chunks = Chunks::gone;
    EXPECT_EQ(wire::encode(*cut), wire::encode(expected));
  }
  EXPECT_EQ(newest(id).tiles[0].state, TileState::live);
  must(id, command::Close{});
  EXPECT_THAT(wait_for_final(id).points, ElementsAre(Points{}, Points{11, 0}));
}

}  // namespace
}  // namespace duelcast::test
