// Every member's log goes back, and the lanes and result stores do not.
#include "runtime/log/preference.h"
#include "stage/rig.h"
#include "stage/state/steps.h"
#include "tally/tally.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;

class Rewound : public StageTest {
 protected:
  explicit Rewound(Settings settings = {.cut_window = 2s, .keep_vote_ids = 3s}) : StageTest(settings) {}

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
  void restore(size_t old_stores = 0, Duration then = 3s) {
    for (const NodeId id : members_) sim.crash(id);
    for (const NodeId id : members_) disks[id] = old_logs_[id];
    for (size_t turn = 0; turn < old_stores; ++turn) {
      const NodeId id = members_[(shard_.log + turn) % members_.size()];
      stores[id] = old_stores_[id].copy();
    }
    for (const NodeId id : members_) start_stage(id);
    sim.run_for(then);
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
  const NodeId preferred_ = raft::preference_for(*sim.fleet().find_cell(kStageCell), shard_.log).front();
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

TEST_F(Rewound, ACallWithATagOfTheLostHistoryUndoesNothing) {
  const BattleId id = start(1);
  const auto ask = [&](const command::Command& command, const std::optional<command::Tag>& seen = {}) {
    std::optional<StageClient::Ruling> ruling;
    edges[0]->client.run(id, command, seen, [&](const StageClient::Ruling& given) { ruling = given; });
    wait_for([&] { return ruling.has_value(); });
    return *ruling;
  };
  const command::Tag kept = ask(command::MuteHost{"host0"}).tag;
  back_up();
  ask(command::MuteHost{"host1"});
  const command::Tag lost = ask(command::BlankHost{"host0"}).tag;
  restore();
  must(id, command::BlankHost{"host0"});
  for (int other = 0; other < 3; ++other) {
    EXPECT_EQ(ask(command::BlankHost{"host0", false}, lost).error.code, Code::precondition_failed);
    must(id, command::MuteHost{"host1"});
  }
  EXPECT_EQ(ask(command::MuteHost{"host0", false}, kept).error.code, Code::ok);
}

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

TEST_F(Rewound, StoredFinalsOfBattlesThatTheLogHasForgottenArePosted) {
  for (const size_t old_stores : {0, 2}) {
    finish(start(5));
    back_up();
    webhook = [](auto& /*battle*/, auto done) { done(false); };
    const std::array forgotten = {finish(start(7)), finish(start(8))};
    std::map<BattleId, uint64_t> posted;
    for (const NodeId id : members_) sim.crash(id);
    webhook = [&](const Battle& battle, auto done) {
      posted[battle.id] = battle.points.at(1).gift;
      done(true);
    };
    restore(old_stores);
    sim.run_for(5s);
    EXPECT_EQ(posted, (std::map<BattleId, uint64_t>{{forgotten[0], 7}, {forgotten[1], 8}}));
    EXPECT_EQ(sim.node(leader(forgotten[0])).metrics().value("stage_webhooks_waiting"), 0);
    webhook = [](auto& /*battle*/, auto done) { done(true); };
  }
}

TEST_F(Rewound, AReopenedBattleThatItsLanesHaveSealedClosesAgainWithAllItsVotes) {
  const BattleId id = start(5);
  back_up();
  vote(id, 1, 20, 100);
  must(id, command::Close{});
  sim.run_for(1s);
  restore(members_.size());
  expect_final(id, 2005);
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

TEST_F(Rewound, StoresThatGotTheLogsOwnResultsInALostEraStayInUse) {
  const BattleId ended = finish(start(100));
  back_up();
  for (const NodeId id : members_) {
    old_stores_[id] = ResultStore();
    old_stores_[id].add(shard_, stores[id].page(shard_, 0, 9), 1, 0, sim.wall_ms());
  }
  restore(members_.size());
  expect_final(ended, 100);
  expect_final(finish(start(7)), 7);
}

TEST_F(Rewound, ARestartThatLosesNothingChangesNothing) {
  const BattleId id = start(5);
  const BattleId ended = finish(start(100));
  back_up();
  restore();
  expect_final(ended, 100);
  expect_final(finish(id), 5);
}

TEST_F(Rewound, NewBattlesCountTheirVotesThoughTheClocksHaveGoneBackToo) {
  back_up();
  finish(start(100));
  for (const NodeId id : members_) sim.step_wall_clock(id, -1h);
  restore(members_.size());
  expect_final(finish(start(7)), 7);
}

// The clocks go back with the logs, and the tally is cut off just as it is about to tell of its serials.
TEST_F(Rewound, ABattleThatIsCreatedBeforeTheLanesAreHeardIsNotLost) {
  const auto part = [&](bool parted) {
    for (const NodeId tally : sim.fleet().with_role(Role::tally)) {
      for (const NodeId id : members_) sim.block(tally, id, parted);
    }
  };
  back_up();
  finish(start(100));
  for (const NodeId id : members_) sim.step_wall_clock(id, -1h);
  sim.tap = [&](NodeId /*from*/, NodeId /*to*/, const Bytes& message) {
    const auto type = type_in(message);
    if (type == tally::Holdings::kType || type == tally::AskSerials::kType) part(true);
  };
  restore(members_.size());
  const BattleId id{shard_, 1};
  sim.after(1s, [&] {
    sim.tap = nullptr;
    part(false);
  });
  for (int attempt = 0; attempt < 500 && !run(id, command::Create{small_spec()}); ++attempt)
    sim.run_for(10ms);
  vote(id, 1, 1, 7);
  expect_final(finish(id), 7);
}

class RewoundWithOneLaneEach : public Rewound {
 protected:
  RewoundWithOneLaneEach() : Rewound(settings()) {}

  static Settings settings() {
    Settings settings{.cut_window = 2s, .keep_vote_ids = 3s};
    settings.lanes_per_battle = 1;
    return settings;
  }
};

// It is created before the other lane shows its holdings, which would make it `lost`.
TEST_F(RewoundWithOneLaneEach, ANewBattleIsAboveTheSerialsOfLanesThatItDoesNotUse) {
  for (uint64_t round = 1; round <= 8; ++round) {
    back_up();
    finish(start(100));
    for (const NodeId id : members_) sim.step_wall_clock(id, -1h);
    sim.run_for(static_cast<int>(round) * 250ms);
    restore(members_.size(), 0s);
    const BattleId id{shard_, round};
    for (int attempt = 0; attempt < 500 && !run(id, command::Create{small_spec()}); ++attempt)
      sim.run_for(10ms);
    vote(id, 1, 1, 7);
    sim.run_for(5s);
    expect_final(finish(id), 7);
  }
}

// The parameter says whether the whole stage restarts once more.
class RewoundBesideASilentLane : public Rewound, public testing::WithParamInterface<bool> {};

// The tally cell of the forgotten battle is paused, so the new one goes to another.
TEST_P(RewoundBesideASilentLane, ANewBattleIsNotLost) {
  sim.change_fleet(make_fleet(
      {.edges = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 2, .settings = sim.fleet().settings()}));
  boot_cell<Tally>(sim, kTallyCell + 1, disks);
  back_up();
  const CellNumber silent = must(finish(start(100)), command::Read{}).ballot.lanes.at(0).cell;
  const std::vector<NodeId> tallies = sim.fleet().find_cell(silent)->members;
  for (const NodeId id : tallies) sim.pause(id, true);
  for (const NodeId id : members_) sim.step_wall_clock(id, -1h);
  restore(members_.size());
  const BattleId id = start(7);
  ASSERT_NE(must(id, command::Read{}).ballot.lanes.at(0).cell, silent);
  if (GetParam()) {
    back_up();
    restore();
  }
  for (const NodeId member : tallies) sim.pause(member, false);
  sim.run_for(10s);
  // A lane shows its holdings to a shard that uses it.
  for (int later = 0; later < 4; ++later) start(1);
  sim.run_for(5s);
  expect_final(finish(id), 7);
}

INSTANTIATE_TEST_SUITE_P(Rewound, RewoundBesideASilentLane, testing::Bool());

TEST_F(Rewound, OnceTheLanesAreHeardAnyLeaderCreatesBattlesWithoutThem) {
  back_up();
  restore();
  for (const NodeId tally : sim.fleet().with_role(Role::tally)) sim.pause(tally, true);
  kill_leader({shard_, 1});
  sim.run_for(2s);
  EXPECT_TRUE(run({shard_, 1}, command::Create{small_spec()}));
}

// All members go back. Later one is restored from a backup of the time that was given up.
class AbandonedStore : public Rewound,
                       public testing::WithParamInterface<std::tuple<int, bool, bool, bool>> {};

TEST_P(AbandonedStore, IsCopiedAnewAndSpoilsNoBattle) {
  const auto [later_results, of_the_leader, all_restart, clocks_go_back] = GetParam();
  const size_t place = shard_.log + (of_the_leader ? 0 : 1);
  const NodeId odd = members_[place % members_.size()];
  back_up();
  if (clocks_go_back) restore();
  const std::array abandoned = {finish(start(100)), finish(start(100))};
  const SimDisk late_log = disks[odd];
  const ResultStore late_store = stores[odd].copy();
  for (const NodeId id : members_) sim.step_wall_clock(id, clocks_go_back ? -1h : 0h);
  restore(members_.size());
  std::vector<BattleId> ended(later_results);
  for (BattleId& id : ended) id = finish(start(7));
  const BattleId voting = start(5);

  const std::vector<NodeId> stopped = all_restart ? members_ : std::vector{odd};
  for (const NodeId id : stopped) sim.crash(id);
  disks[odd] = late_log;
  stores[odd] = late_store.copy();
  for (const NodeId id : stopped) start_stage(id);
  sim.run_for(10s);
  if (all_restart && clocks_go_back) {
    // It has the latest terms, so the operator chooses.
    EXPECT_THAT(replica_of(sim, odd).waiting_for(), testing::HasSubstr("is of another history than most"));
    sim.crash(odd);
    disks[odd] = SimDisk();
    stores[odd] = ResultStore();
    start_stage(odd);
    sim.run_for(10s);
  }
  expect_final(finish(voting), 5);
  expect_on_every_member(voting);
  for (const BattleId& id : abandoned) EXPECT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
  for (const BattleId& id : ended) {
    expect_on_every_member(id);
    EXPECT_EQ(stores[odd].list_gifts(id, {}, 9).gifts.size(), 1U);
  }
}

INSTANTIATE_TEST_SUITE_P(Rewound, AbandonedStore,
                         testing::Combine(testing::Values(0, 2, 3), testing::Bool(), testing::Bool(),
                                          testing::Bool()));

// Format 5 has no eras, so the upgrade gives both histories the same one.
TEST_F(Rewound, AStoreThatWasAbandonedUnderFormat5IsCopiedAnew) {
  const NodeId odd = members_[shard_.log % members_.size()];
  back_up();
  const BattleId abandoned = finish(start(100));
  const std::vector<StoredResult> late = stores[odd].page(shard_, 0, 9);
  restore(members_.size());
  const BattleId present = finish(start(7));

  sim.crash(odd);
  const Era era = stores[odd].marks().at(shard_).era;
  stores[odd] = ResultStore();
  stores[odd].add(shard_, late, late.size(), 0, era);
  start_stage(odd);
  sim.run_for(10s);
  EXPECT_FALSE(run(abandoned, command::Read{})) << "it is served";
  EXPECT_FALSE(stores[odd].find(abandoned));
  expect_on_every_member(present);
}

// The odd store has fewer results of the two histories, as many, or more. It may be the leader's.
class StoreOfTheSameEra : public Rewound, public testing::WithParamInterface<std::tuple<int, bool, bool>> {
 protected:
  // Gives the battle that only the odd store has.
  BattleId forge_odd_store(int results) {
    std::vector<StoredResult> others(results, stores[odd_].page(shard_, 0, 1).at(0));
    for (uint64_t number = 1; number <= others.size(); ++number)
      others[number - 1].sequence = others[number - 1].battle.id.nonce = number;
    for (StoredResult& other : others) other.battle.ledger = Ledger::missing;
    const Era era = stores[odd_].marks().at(shard_).era;
    stores[odd_] = ResultStore();
    stores[odd_].add(shard_, others, others.size(), 0, era);
    return {shard_, 1};
  }

  NodeId odd_ = members_[shard_.log % members_.size()];
  const std::array<BattleId, 2> ended_{finish(start(7)), finish(start(7))};
};

TEST_P(StoreOfTheSameEra, NeverAnswersAndIsCopiedAnew) {
  const auto [results, all_restart, of_the_leader] = GetParam();
  if (of_the_leader) odd_ = preferred_;
  const BattleId voting = start(5);
  const std::vector<NodeId> stopped = all_restart ? members_ : std::vector{odd_};
  for (const NodeId id : stopped) sim.crash(id);
  const BattleId abandoned = forge_odd_store(results);
  for (const NodeId id : stopped) start_stage(id);
  for (const Time end = sim.now() + 5s; sim.now() < end; sim.run_for(10ms))
    ASSERT_FALSE(run(abandoned, command::Read{}));
  expect_final(finish(voting), 5);
  for (const BattleId& id : {ended_[0], ended_[1], voting}) expect_on_every_member(id);
  EXPECT_FALSE(stores[odd_].find(abandoned));
}

INSTANTIATE_TEST_SUITE_P(Rewound, StoreOfTheSameEra,
                         testing::Combine(testing::Values(1, 2, 3), testing::Bool(), testing::Bool()));

using StoreThatIsOutvoted = StoreOfTheSameEra;

TEST_F(StoreThatIsOutvoted, GivesNoResultsToALogThatHasGoneBack) {
  const BattleId id = start(5);
  back_up();
  vote(id, 1, 1, 100);
  finish(id);
  for (const NodeId member : members_) sim.crash(member);
  odd_ = preferred_;
  forge_odd_store(4);
  restore();
  sim.run_for(5s);
  expect_final(id, 105);
}

// An earlier release has added the present results behind an abandoned one.
using ContinuedStore = StoreOfTheSameEra;

TEST_F(ContinuedStore, IsCopiedAnew) {
  sim.crash(odd_);
  const StoredResult newest = stores[odd_].page(shard_, 1, 1).at(0);
  const BattleId abandoned = forge_odd_store(1);
  stores[odd_].add(shard_, {&newest, 1}, newest.sequence, 0, stores[odd_].marks().at(shard_).era);
  start_stage(odd_);
  sim.run_for(10s);
  EXPECT_FALSE(stores[odd_].find(abandoned));
  for (const BattleId& id : ended_) expect_on_every_member(id);
}

// Each store has 5,000 results, and some have an odd battle in the place of one far down.
class LongStores : public StoreOfTheSameEra {
 protected:
  static constexpr uint64_t kResults = 5000;
  static constexpr uint64_t kOdd = 100;

  BattleId odd_battle(NodeId member) const { return {shard_, kResults + static_cast<uint64_t>(member)}; }
  void restart_with_odd_ones(const std::vector<NodeId>& odd, std::optional<uint64_t> gap = {}) {
    webhook = [](auto& /*battle*/, auto /*done*/) {};
    for (const NodeId member : members_) sim.crash(member);
    for (const NodeId member : members_) {
      ResultStore& store = stores[member];
      std::vector<StoredResult> more;
      StoredResult result = store.page(shard_, 0, 1).at(0);
      result.battle.ledger = Ledger::missing;
      const bool is_odd = std::ranges::count(odd, member) > 0;
      for (result.sequence = ended_.size() + 1; result.sequence <= kResults; ++result.sequence) {
        result.battle.id =
            is_odd && result.sequence == kOdd ? odd_battle(member) : BattleId{shard_, result.sequence};
        if (!is_odd || result.sequence != gap) more.push_back(result);
      }
      store.add(shard_, more, kResults, 0, store.marks().at(shard_).era);
    }
    for (const NodeId member : members_) start_stage(member);
  }
};

TEST_F(LongStores, AnOddResultIsNeverGivenAndItsStoreIsCopiedAnew) {
  sim.work_time = [this](NodeId id, Workers /*workers*/) { return id == odd_ ? 100us : 5000us; };
  restart_with_odd_ones({odd_});
  for (const Time end = sim.now() + 15s; sim.now() < end; sim.run_for(10ms))
    ASSERT_FALSE(run(odd_battle(odd_), command::Read{}));
  EXPECT_FALSE(stores[odd_].find(odd_battle(odd_)));
  expect_on_every_member({shard_, kOdd});
}

TEST_F(LongStores, AnOddResultIsFoundBelowAGap) {
  restart_with_odd_ones({odd_}, 2 * kOdd);
  sim.run_for(15s);
  EXPECT_FALSE(stores[odd_].find(odd_battle(odd_)));
  expect_on_every_member({shard_, kOdd});
}

TEST_F(LongStores, NoneIsGivenUpOrBelievedIfAllDiffer) {
  restart_with_odd_ones(members_);
  sim.run_for(15s);
  for (const NodeId member : members_) {
    EXPECT_TRUE(stores[member].find(odd_battle(member)));
    EXPECT_FALSE(run(odd_battle(member), command::Read{}));
  }
  expect_final(ended_[0], 7);
  expect_on_every_member(finish(start(7)));
}

TEST_F(LongStores, OnceComparedOneGivesItsResultsAlone) {
  restart_with_odd_ones({});
  sim.run_for(15s);
  sim.work_time = [this](NodeId id, Workers /*workers*/) -> Duration { return id == preferred_ ? 1ms : 5s; };
  expect_final(ended_[0], 7);
}

// The log says that all those results are from before 0.6.0. Then all restart, one with an empty store.
class LongStoresOfEarlierReleases : public LongStores {
 protected:
  LongStoresOfEarlierReleases() {
    restart_with_odd_ones({});
    sim.run_for(5s);
    for (Part* part : sim.node(leader(ended_[0])).parts()) {
      auto* replica = dynamic_cast<Replica*>(part);
      if (replica == nullptr) continue;
      const stage::Step next = stage::step::BeginEra{replica->status()[shard_.log].term + 1};
      replica->propose(shard_.log, Bytes(wire::encode(kFormat, sim.wall_ms(),
                                                      stage::Step(stage::step::BeginEra{0}), next)));
    }
    sim.run_for(1s);
    for (const NodeId member : members_) sim.crash(member);
    stores[empty_] = ResultStore();
  }

  const NodeId empty_ = members_[(shard_.log + 1) % members_.size()];
  const NodeId sound_ = members_[(shard_.log + 2) % members_.size()];
};

TEST_F(LongStoresOfEarlierReleases, AreCopiedOnceTheyAreCompared) {
  for (const NodeId member : members_) start_stage(member);
  sim.run_for(15s);
  EXPECT_EQ(stores[empty_].page(shard_, 0, kResults).size(), kResults);
}

TEST_F(LongStoresOfEarlierReleases, AreNotCopiedWhileTwoDifferAndSayWhy) {
  std::vector<StoredResult> results = stores[odd_].page(shard_, 0, kResults);
  results[kOdd - 1].battle.id = odd_battle(odd_);
  const Era era = stores[odd_].marks().at(shard_).era;
  stores[odd_] = ResultStore();
  stores[odd_].add(shard_, results, kResults, 0, era);
  for (const NodeId member : members_) start_stage(member);
  for (int disk = 0; disk < 6; ++disk) {
    sim.crash(empty_);
    stores[empty_] = ResultStore();
    start_stage(empty_);
    sim.run_for(15s);
    ASSERT_FALSE(run(odd_battle(odd_), command::Read{})) << "it is served";
    ASSERT_TRUE(stores[sound_].find({shard_, kOdd}));
    ASSERT_FALSE(stores[empty_].stretch(shard_, kOdd, 1).identities.contains(kOdd)) << "it has guessed";
  }
  EXPECT_THAT(sim.node(odd_).parts(),
              testing::Contains(testing::Property(&Part::fault, testing::HasSubstr("rename its folder"))));
  sim.crash(odd_);
  stores[odd_] = ResultStore();
  start_stage(odd_);
  sim.run_for(15s);
  expect_on_every_member({shard_, kOdd});
  EXPECT_THAT(sim.node(sound_).parts(), testing::Each(testing::Property(&Part::fault, "")));
}

using StoresThatTie = StoreOfTheSameEra;

TEST_F(StoresThatTie, WaitAndSayWhy) {
  const NodeId empty = members_[(shard_.log + 1) % members_.size()];
  for (const NodeId id : members_) sim.crash(id);
  const BattleId abandoned = forge_odd_store(2);
  stores[empty] = ResultStore();
  for (const NodeId id : members_) start_stage(id);
  sim.run_for(10s);
  EXPECT_EQ(refusal(abandoned, command::Read{}).code, Code::unavailable);
  EXPECT_THAT(sim.node(odd_).parts(), testing::Contains(testing::Property(
                                          &Part::waiting_for, testing::HasSubstr("rename its folder"))));
  sim.crash(odd_);
  stores[odd_] = ResultStore();
  start_stage(odd_);
  sim.run_for(10s);
  for (const BattleId& id : ended_) expect_on_every_member(id);
}

TEST_F(Rewound, ABattleThatClosesAgainListsTheGiftsOfItsSecondFinal) {
  const BattleId id = start(5);
  back_up();
  const std::vector<NodeId> tallies = sim.fleet().find_cell(kTallyCell)->members;
  const SimDisks early = disks;
  vote(id, 1, 1, 100);
  must(id, command::Close{});
  sim.run_for(2s);
  for (const NodeId tally : tallies) sim.crash(tally);
  for (const NodeId tally : tallies) disks[tally] = early.at(tally);
  for (const NodeId member : members_) sim.crash(member);
  for (const NodeId tally : tallies) sim.start<Tally>(tally, disks[tally]);
  restore();
  vote(id, 1, 1, 7);
  expect_final(finish(id), 12);
  for (const NodeId member : members_) {
    EXPECT_THAT(
        stores[member].list_gifts(id, {}, 9).gifts,
        testing::UnorderedElementsAre(testing::Field(&Gift::points, 5), testing::Field(&Gift::points, 7)));
  }
}

}  // namespace
}  // namespace duelcast::test
