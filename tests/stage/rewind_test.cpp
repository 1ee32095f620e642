// Every member's log goes back, and the lanes and result stores do not.
#include "stage/rig.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;

class Rewound : public StageTest {
 protected:
  Rewound() : StageTest({.cut_window = 2s, .keep_vote_ids = 3s}) {}

  BattleId start(uint32_t gift) {
    const BattleId id{shard_, sim.rng()()};
    must(id, command::Create{small_spec()});
    vote(id, 1, 1, gift);
    return id;
  }
  BattleId finish(const BattleId& id) {
    must(id, command::End{});
    sim.run_for(10s);
    return id;
  }
  void back_up() {
    sim.run_for(1s);
    for (const NodeId id : members_) {
      old_logs_[id] = disks[id];
      old_stores_[id] = stores[id].copy();
    }
  }
  // So many stores go back too, those of the preferred leaders first.
  void restore(size_t old_stores = 0) {
    for (const NodeId id : members_) sim.crash(id);
    for (const NodeId id : members_) disks[id] = old_logs_[id];
    for (size_t turn = 0; turn < old_stores; ++turn) {
      const NodeId id = members_[(shard_.log + turn) % members_.size()];
      stores[id] = old_stores_[id].copy();
    }
    for (const NodeId id : members_) start_stage(id);
    sim.run_for(3s);
  }
  void expect_final(const BattleId& id, uint64_t gift) {
    const Battle battle = must(id, command::Read{});
    EXPECT_EQ(battle.outcome, Outcome::exact);
    EXPECT_THAT(battle.points, ElementsAre(Points{}, Points{0, gift}));
  }
  void expect_on_every_member(const BattleId& id) {
    for (const NodeId member : members_) EXPECT_TRUE(stores[member].find(id));
  }

  const LogId shard_ = mint().shard;
  const std::vector<NodeId> members_ = sim.fleet().find_cell(kStageCell)->members;
  std::map<NodeId, SimDisk> old_logs_;
  std::map<NodeId, ResultStore> old_stores_;
};

class RewoundWithStores : public Rewound, public testing::WithParamInterface<size_t> {};

TEST_P(RewoundWithStores, NewBattlesCountTheirVotesAndKeepTheirResults) {
  back_up();
  for (int battle = 0; battle < 2; ++battle) finish(start(100));
  restore(GetParam());
  for (uint32_t gift = 1; gift <= 3; ++gift) {
    const BattleId id = finish(start(gift));
    expect_final(id, gift);
    expect_on_every_member(id);
  }
}

INSTANTIATE_TEST_SUITE_P(OldStores, RewoundWithStores, testing::Range<size_t>(0, 4));

TEST_F(Rewound, AReopenedBattleKeepsItsPublishedFinalAndIsPostedAgain) {
  for (const size_t old_stores : {0, 2}) {
    const BattleId id = start(5);
    back_up();
    vote(id, 1, 1, 100);
    finish(id);
    std::vector<Battle> posted;
    webhook = [&](const Battle& battle, auto done) {
      posted.push_back(battle);
      done(true);
    };
    restore(old_stores);
    must(id, command::Close{});
    expect_final(id, 105);
    EXPECT_EQ(must(id, command::Read{}).phase, Phase::ended);
    ASSERT_EQ(posted.size(), 1U);
    EXPECT_EQ(posted[0].points.at(1).gift, 105U);
    mixers[1]->refusals.clear();
    mixers[1]->source.follow(id);
    sim.run_for(1s);
    EXPECT_THAT(mixers[1]->refusals, ElementsAre(testing::Pair(std::nullopt, Code::ended)));
    webhook = [](auto& /*battle*/, auto done) { done(true); };
  }
}

TEST_F(Rewound, ABattleThatWasVotingAndHasNoStoredResultIsNotCalledExact) {
  const BattleId id = start(5);
  back_up();
  must(id, command::UnseatHost{"host1", true});
  finish(start(100));
  restore();
  EXPECT_EQ(must(finish(id), command::Read{}).outcome, Outcome::lost);
}

TEST_F(Rewound, ABattleThatIsCreatedAgainListsOnlyItsOwnGifts) {
  back_up();
  const BattleId id = start(100);
  must(id, command::Close{});
  sim.run_for(2s);
  restore();
  must(id, command::Create{small_spec()});
  vote(id, 1, 1, 7);
  finish(id);
  for (const NodeId member : members_)
    EXPECT_THAT(stores[member].list_gifts(id, {}, 9).gifts, ElementsAre(testing::Field(&Gift::points, 7)));
}

TEST_F(Rewound, ARestartThatLosesNothingChangesNothing) {
  const BattleId id = start(5);
  const BattleId ended = finish(start(100));
  back_up();
  restore();
  expect_final(ended, 100);
  expect_final(finish(id), 5);
}

}  // namespace
}  // namespace duelcast::test
