#include <filesystem>

#include "base/temp_folder.h"
#include "common/battles/rules.h"
#include "contracts/messages/stage.h"
#include "stage/member_messages.h"
#include "stage/rig.h"
#include "stage/state/shard_state.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;

class Results : public StageTest {
 protected:
  Results() : StageTest({.cut_window = 2s, .keep_vote_ids = 3s, .keep_results = 60s}) {}

  void wait_until_retired(const BattleId& id) {
    wait_for([&] { return sim.node(leader(id)).metrics().value("stage_battles") == 0; }, 20s);
  }
  // Fills the shard's log until it no longer has the retired battles, which a replay would store again.
  void trim_log(const LogId& shard) {
    const BattleId filler{shard, sim.rng()()};
    must(filler, command::Create{small_spec()});
    stream(connect(filler, "host0"));
    sim.run_for(30s);
  }
  BattleId play() {
    const BattleId id = create();
    vote(id, 0, 4);
    must(id, command::End{});
    wait_until_retired(id);
    return id;
  }
};

TEST_F(Results, AnEndedBattleIsReadFromDiskAndNeverStartsAgain) {
  const BattleId id = play();
  const Battle again = must(id, command::Create{small_spec()});
  EXPECT_EQ(again.phase, Phase::ended);
  EXPECT_THAT(again.points, ElementsAre(Points{4, 0}, Points{}));
  EXPECT_EQ(refusal(id, command::Create{small_spec(3)}).code, Code::conflict);
  EXPECT_EQ(refusal(id, command::BlankHost{"host0"}).code, Code::ended);
  EXPECT_EQ(must(id, command::Close{}).version, again.version);
  EXPECT_EQ(connect(id, "host0").goodbye.value().code, Code::ended);
  edges[1]->client.watch(id);
  mixers[1]->source.follow(id);
  sim.run_for(1s);
  EXPECT_EQ(edges[1]->watched.at(0).value()->points, again.points);
  EXPECT_EQ(sim.node(leader(id)).metrics().value("stage_battles"), 0);
  EXPECT_TRUE(mixers[1]->live[id].at(0).cut->header.has(CutHeader::kLast));
}

TEST_F(Results, AResultIsDroppedAfterItsTime) {
  const BattleId id = play();
  sim.run_for(50s);
  EXPECT_TRUE(run(id, command::Read{}));
  sim.run_for(25s);
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
}

TEST_F(Results, AMemberThatStillHasADroppedFinalDoesNotAnswerForALaterBattle) {
  const BattleId id = play();
  const NodeId first = leader(id);
  const StoredResult dropped = stores[first].find(id).value();
  sim.run_for(75s);
  must(id, command::Create{small_spec()});
  vote(id, 0, 1);
  must(id, command::End{});
  wait_until_retired(id);
  const uint64_t mark = stores[first].marks().at(id.shard).sequence;
  stores[first] = ResultStore();
  stores[first].add(id.shard, {&dropped, 1}, mark);
  sim.work_time = [first](NodeId node, Workers /*workers*/) { return node == first ? 100us : 5000us; };
  EXPECT_EQ(must(id, command::Read{}).points.at(0).free, 1U);
}

TEST_F(Results, ALeaderWhoseClockIsFarAheadDropsNoResultEarly) {
  const BattleId id = play();
  sim.step_wall_clock(leader(id), std::chrono::days(400));
  sim.run_for(30s);
  EXPECT_EQ(must(id, command::Create{small_spec()}).phase, Phase::ended);
}

TEST_F(Results, AResultStampedByAClockFarBehindIsKeptForItsTime) {
  const BattleId id = create();
  const NodeId slow = leader(id);
  sim.step_wall_clock(slow, -std::chrono::days(400));
  must(id, command::End{});
  wait_until_retired(id);
  sim.step_wall_clock(slow, std::chrono::days(400));
  sim.run_for(30s);
  EXPECT_EQ(must(id, command::Create{small_spec()}).phase, Phase::ended);
  sim.run_for(45s);
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
}

TEST_F(Results, EveryDiskIsReplacedInTurnAndNoResultIsLost) {
  const LogId shard = mint().shard;
  constexpr uint64_t kBattles = 2400;
  uint64_t ended = 0;
  std::function<void(uint64_t)> create_and_end = [&](uint64_t nonce) {
    edges[0]->client.run({shard, nonce}, command::Create{small_spec()}, [&, nonce](const auto& created) {
      if (!created) return create_and_end(nonce);
      edges[0]->client.run({shard, nonce}, command::End{},
                           [&, nonce](const auto& reply) { reply ? void(++ended) : create_and_end(nonce); });
    });
  };
  for (uint64_t nonce = 0; nonce < kBattles; ++nonce) create_and_end(nonce);
  wait_for([&] { return ended == kBattles; });
  wait_until_retired({shard});
  trim_log(shard);
  size_t pages = 0;
  sim.tap = [&](NodeId /*from*/, NodeId /*to*/, const Bytes& message) {
    pages += type_in(message) == stage::ResultPage::kType;
  };
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    sim.crash(member);
    disks[member].wipe();
    stores[member] = ResultStore();
    start_stage(member);
    wait_for([&] { return settled(sim, kStageCell) && stores[member].marks()[shard].sequence == kBattles; });
    EXPECT_EQ(stores[member].page(shard, 0, 2 * kBattles).size(), kBattles);
  }
  EXPECT_EQ(pages, 6U);
  sim.tap = {};
  EXPECT_EQ(must({shard, 7}, command::Create{small_spec()}).phase, Phase::ended);
}

TEST_F(Results, LargeOnesReachANewDiskOverASlowLinkOnce) {
  const LogId shard = mint().shard;
  BattleSpec spec = small_spec();
  for (size_t room = 0; room < BattleSpec::kMaxRooms; ++room)
    spec.rooms.push_back(std::string(60, 'r') + std::to_string(room));
  constexpr uint64_t kBattles = 300;
  for (uint64_t nonce = 0; nonce < kBattles; ++nonce) {
    must({shard, nonce}, command::Create{spec});
    must({shard, nonce}, command::End{});
  }
  wait_until_retired({shard});
  const NodeId member = sim.fleet().with_role(Role::stage)[(shard.log + 1) % 3];
  sim.crash(member);
  stores[member] = ResultStore();
  sim.network().machine_of(member)->budget = {.bytes_per_s = 1'500'000};
  size_t sent = 0;
  size_t largest = 0;
  sim.tap = [&](NodeId /*from*/, NodeId /*to*/, const Bytes& message) {
    if (type_in(message) != stage::ResultPage::kType) return;
    sent += message.size();
    largest = std::max(largest, message.size());
  };
  start_stage(member);
  wait_for([&] { return stores[member].marks()[shard].sequence == kBattles; }, 60s);
  sim.tap = {};
  EXPECT_LT(largest, 1'200'000U);
  EXPECT_LT(sent, 6'000'000U);
}

TEST_F(Results, ALeaderWithAnOldStoreClaimsNoAbsence) {
  const BattleId id = play();
  trim_log(id.shard);
  const NodeId keeper = sim.fleet().with_role(Role::stage)[0];
  ResultStore complete = stores[keeper].copy();
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    sim.crash(member);
    stores[member] = ResultStore();
    start_stage(member);
  }
  wait_for([&] { return settled(sim, kStageCell); });
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unavailable);
  EXPECT_EQ(refusal(id, command::Create{small_spec()}).code, Code::unavailable);

  sim.crash(keeper);
  stores[keeper] = std::move(complete);
  start_stage(keeper);
  wait_for([&] { return settled(sim, kStageCell); });
  EXPECT_THAT(must(id, command::Create{small_spec()}).points, ElementsAre(Points{4, 0}, Points{}));
}

TEST_F(Results, AResultIsKeptUntilTheWebhookHasTakenIt) {
  bool works = false;
  std::vector<Points> posted;
  webhook = [&](const Battle& battle, const auto& done) {
    if (works) posted = battle.points;
    done(works);
  };
  const BattleId id = play();
  sim.run_for(100s);
  works = true;
  wait_for([&] { return !posted.empty(); }, 100s);
  EXPECT_THAT(posted, ElementsAre(Points{4, 0}, Points{}));
  EXPECT_EQ(sim.node(leader(id)).metrics().value("stage_webhooks_given_up_total"), 0);
  sim.run_for(80s);
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
}

TEST_F(Results, OneThatAMemberStoredLateDoesNotComeBackAfterItsDrop) {
  const BattleId id = play();
  const NodeId late = leader(id);
  StoredResult result = stores[late].find(id).value();
  result.kept_from += 50'000;
  stores[late].add(id.shard, {&result, 1}, 0);
  sim.run_for(75s);
  for (const bool slow : {true, false}) {
    sim.work_time = [=](NodeId node, Workers /*workers*/) { return (node == late) == slow ? 50ms : 1ms; };
    EXPECT_FALSE(run(id, command::Read{})) << slow;
  }
}

TEST_F(Results, OneThatIsTakenLateByASlowClockIsKeptForItsNewTime) {
  std::function<void(bool)> answer;
  webhook = [&](const Battle& /*battle*/, auto done) { answer = done; };
  const BattleId id = play();
  sim.run_for(70s);
  const NodeId slow = leader(id);
  sim.step_wall_clock(slow, -std::chrono::days(400));
  answer(true);
  sim.run_for(50s);
  EXPECT_TRUE(run(id, command::Read{}));
  sim.run_for(25s);
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
  for (const auto& [member, store] : stores) EXPECT_FALSE(store.find(id));
}

TEST_F(Results, OneThatWaitsForTheWebhookKeepsNoLaterOne) {
  std::optional<BattleId> refused;
  webhook = [&](const Battle& battle, auto done) {
    refused = refused.value_or(battle.id);
    done(battle.id != refused);
  };
  const BattleId waiting = play();
  const BattleId later = must({waiting.shard, 1}, command::Create{small_spec()}).id;
  must(later, command::End{});
  sim.run_for(85s);
  EXPECT_EQ(refusal(later, command::Read{}).code, Code::unknown_battle);
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    EXPECT_FALSE(stores[member].find(later));
    sim.crash(member);
    stores[member] = ResultStore();
    start_stage(member);
    wait_for([&] { return settled(sim, kStageCell) && stores[member].find(waiting); });
  }
  EXPECT_THAT(must(waiting, command::Read{}).points, ElementsAre(Points{4, 0}, Points{}));
}

TEST(Webhooks, InFormat9TheOldestIsGivenUpByNameWhenTooManyWait) {
  using namespace stage;
  struct : Observer {
    void on_given_up(const BattleId& battle) override { battles.push_back(battle.nonce); }
    std::vector<uint64_t> battles;
  } given_up;
  Observer* const observer = &given_up;
  ShardState state;
  for (uint64_t serial = 1; serial <= ShardState::kMaxUnnotified + 2; ++serial) {
    const std::string entry = wire::encode_in(9, Format{9}, WallMs{1},
                                              Step(step::RunCommand{.battle = {{1, 1, 0}, serial},
                                                                    .command = command::Create{small_spec()},
                                                                    .searched = serial,
                                                                    .window = 4}),
                                              Step(step::Finalize{.serial = serial, .notify = true}),
                                              Step(step::Settle{serial}), Step(step::Retire{serial}));
    state.apply(Bytes(entry), {}, {&observer, 1});
  }
  EXPECT_THAT(given_up.battles, ElementsAre(1, 2));
}

using WebhookBacklog = StageTest;

TEST_F(WebhookBacklog, StopsNewBattlesAndGivesNoFinalUp) {
  using namespace stage;
  webhook = [](auto& /*battle*/, auto /*done*/) {};
  const BattleId running = create();
  // The window of posts stays shut behind these.
  for (uint64_t nonce = 1; nonce <= 16; ++nonce)
    must(must({running.shard, nonce}, command::Create{small_spec()}).id, command::Close{});
  sim.run_for(1s);
  step::PostAgain more;
  while (more.finals.size() + 16 < ShardState::kMaxUnnotified)
    more.finals.push_back({{running.shard, 100 + more.finals.size()}, 0});
  replica_of(sim, leader(running))
      .propose(running.shard.log, Bytes(wire::encode(kFormat, sim.wall_ms(), Step(more))));
  sim.run_for(1s);
  must(running, command::Close{});
  wait_for_final(running);
  EXPECT_EQ(sim.node(leader(running)).metrics().value("stage_webhooks_waiting"),
            ShardState::kMaxUnnotified + 1);
  EXPECT_THAT(sim.node(leader(running)).parts(),
              testing::Contains(testing::Property(&Part::fault, testing::HasSubstr("webhook"))));
  std::optional<Result<BattlePtr>> created;
  edges[0]->client.run({running.shard, 17}, command::Create{small_spec()},
                       [&](const auto& result) { created = result; });
  wait_for([&] { return created.has_value(); });
  EXPECT_EQ(created->error().code, Code::overloaded);
  for (int more_ids = 0; more_ids < 8; ++more_ids) EXPECT_NE(mint().shard, running.shard);
}

TEST(Webhooks, AForgottenFinalSharesItsNumberWithNoOtherBattle) {
  using namespace stage;
  const auto id = [](uint64_t nonce) { return BattleId{{1, 1, 0}, nonce}; };
  const auto create = [&](uint64_t nonce) {
    return Step(step::RunCommand{.battle = id(nonce), .command = command::Create{small_spec()}, .window = 4});
  };
  const Step again = step::PostAgain{{{id(1), 1}, {id(2), 0}, {id(3), 1}, {id(4), 2}}};
  ShardState state;
  state.apply(Bytes(wire::encode(kFormat, WallMs{1}, create(1), again, create(5))), {}, {});
  EXPECT_THAT(state.books().unnotified,
              ElementsAre(testing::Pair(2, id(4)), testing::Pair(3, id(2)), testing::Pair(4, id(3))));
  EXPECT_EQ(state.find(id(5))->serial(), 5U);

  // Its result is kept under the serial that it has in the stores.
  const auto spared_after = [&](const Step& step) {
    state.apply(Bytes(wire::encode(kFormat, WallMs{1}, step)), {}, {});
    return state.books().spares({id(3), 1});
  };
  EXPECT_TRUE(spared_after(step::DropThrough{9, 10}));
  EXPECT_TRUE(spared_after(step::Notified{.serial = 4, .taken_ms = 20}));
  EXPECT_TRUE(spared_after(step::DropThrough{9, 20}));
  EXPECT_FALSE(spared_after(step::DropThrough{9, 21}));
}

TEST(Store, AFileKeepsItsResultsAndACopyIsIndependent) {
  const TempFolder folder;
  const BattleId id{{1, 2, 3}, 4};
  const StoredResult result{1, stage::new_battle(id, small_spec(), 5)};
  ResultStore(folder / "results").add(id.shard, {&result, 1}, 1);
  ResultStore reopened(folder / "results");
  const ResultStore copy = reopened.copy();
  reopened.prune(reopened.names(id.shard, 0, 1), 0, 10);
  EXPECT_FALSE(reopened.find(id));
  EXPECT_EQ(reopened.marks()[id.shard].sequence, 1U);
  EXPECT_EQ(copy.find(id).value().battle.spec, small_spec());
  EXPECT_THROW(ResultStore(folder / "results/in a file").marks(), std::runtime_error);
}

TEST(Store, ALedgerOfFormat4PassesForItsOwnBattleButNotForALaterOneWithItsId) {
  const TempFolder folder;
  const BattleId id{{1, 2, 3}, 4};
  const std::array parts{LedgerPart{id, 7, {GiftPage{}}}};
  ResultStore(folder / "results").add_gifts(parts, 1000, 0);
  sqlite::Database(folder / "results").execute("UPDATE ledgers SET serial = NULL");
  const ResultStore store(folder / "results");
  EXPECT_TRUE(store.has_ledger(id, 7, 2000));
  EXPECT_FALSE(store.has_ledger(id, 3000, 2000));
  EXPECT_FALSE(store.has_ledger(id, 3000, 0));
}

TEST(Snapshot, HoldsOnlyTheDigestsOfTheWindow) {
  using namespace stage;
  const BattleId id{{1, 1, 0}, 1};
  const auto apply = [](ShardState& state, const Step& step) {
    state.apply(Bytes(wire::encode(kFormat, WallMs{1}, step)), {}, {});
  };
  const auto advance = [&](ShardState& state, uint64_t sequence) {
    apply(state, step::TakeChunk{{id, 0, {.ticket = 1}}, sequence, {0, sequence}});
    apply(state, step::MakeCut{1});
  };
  ShardState state;
  apply(state, step::RunCommand{.battle = id, .command = command::Create{small_spec()}, .window = 4});
  for (uint64_t sequence = 1; sequence <= 20; ++sequence) advance(state, sequence);
  ShardState restored;
  restored.restore(state.snapshot(), {});
  const auto& chunks = restored.find(id)->timeline.chunks;
  ASSERT_EQ(chunks.size(), 4U);
  EXPECT_EQ(chunks.begin()->second.hash, 17U);
  for (const uint64_t sequence : {20, 21}) {
    advance(state, sequence);
    advance(restored, sequence);
  }
  EXPECT_EQ(restored.snapshot(), state.snapshot());
  EXPECT_EQ(restored.find(id)->timeline.cuts.at(21).states[0], TileState::held);
}

}  // namespace
}  // namespace duelcast::test
