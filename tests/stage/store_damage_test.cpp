#include <fmt/format.h>

#include <fstream>

#include "base/files.h"
#include "common/battles/rules.h"
#include "stage/results/archive.h"
#include "stage/results/marks.h"
#include "stage/rig.h"
#include "stage/state/steps.h"
#include "support/known_bug.h"
#include "support/system.h"

namespace duelcast::test {
namespace {

// What a node would answer from this file: the points, no such battle, or an error.
Result<std::optional<StoredResult>> read_from(const std::string& path, const BattleId& id) {
  try {
    return ResultStore(path).find(id);
  } catch (const std::runtime_error& error) {
    return Error{Code::unavailable, error.what()};
  }
}

TEST(Store, AFlippedBitInAResultIsAnErrorAndNeverAnotherResult) {
  const TempFolder folder;
  const BattleId id{{1, 2, 3}, 4};
  StoredResult result{1, stage::new_battle(id, small_spec(), 5)};
  result.battle.points = {{1234, 56}, {789, 0}};
  ResultStore(folder / "sound").add(id.shard, {&result, 1}, 1);
  const std::string file = read_whole_file(folder / "sound");
  const std::string battle = wire::encode_in(kOldestFormat, result.battle);
  const size_t start = file.find(battle);
  ASSERT_NE(start, std::string::npos);

  for (size_t at = start; at < start + battle.size(); ++at) {
    std::string damaged = file;
    damaged[at] ^= 1;
    std::ofstream(folder / "damaged") << damaged;
    const auto read = read_from(folder / "damaged", id);
    ASSERT_TRUE(read.has_error()) << "byte " << at - start;
    EXPECT_THAT(read.error().message, testing::HasSubstr("is damaged"));
  }
}

TEST(Store, DroppingResultsFreesTheirSpaceAlsoInAFileOfFormat2) {
  for (const bool old : {false, true}) {
    const TempFolder folder;
    const auto bytes = [&] { return file_size(folder / "results") + file_size(folder / "results-journal"); };
    const LogId shard{1, 2, 3};
    std::vector<StoredResult> results;
    for (uint64_t number = 1; number <= 3000; ++number)
      results.push_back(
          {number, stage::new_battle({shard, number * 0x9e3779b97f4a7c15}, small_spec(), 5), number});
    ResultStore(folder / "results").add(shard, results, 3000);
    if (old) {
      sqlite::Database(folder / "results")
          .execute(
              "ALTER TABLE marks DROP COLUMN floor; ALTER TABLE marks DROP COLUMN checksum; "
              "DROP TABLE gifts; DROP TABLE ledgers; PRAGMA user_version = 2; PRAGMA auto_vacuum = NONE; "
              "VACUUM");
    }
    ResultStore store(folder / "results");
    EXPECT_EQ(store.names(shard, 0, 3000).size(), 3000U);
    const size_t before = bytes();
    for (bool more = true; more;) more = store.prune(store.names(shard, 0, 2899, 1000), 0, 1000);
    EXPECT_LT(bytes(), before / 2) << old;
    EXPECT_EQ(store.page(shard, 0, 3000).size(), 101U);
  }
}

TEST(Store, OnlyALaterReleasesFileIsRefused) {
  const TempFolder folder;
  ResultStore(folder / "results").add({}, {}, 1);
  sqlite::Database(folder / "results").execute("PRAGMA user_version = 68");
  EXPECT_EQ(ResultStore(folder / "results").marks().size(), 1U) << "one flipped bit";
  sqlite::Database(folder / "results").execute("PRAGMA application_id = 68");
  EXPECT_THROW(ResultStore(folder / "results").marks(), Refusal);
}

// Results 1 to 5 of one shard, each kept from its number.
class FiveResults : public testing::Test {
 protected:
  FiveResults() {
    for (uint64_t number = 1; number <= 5; ++number)
      results.push_back({number, stage::new_battle({shard, number}, small_spec(), 5), number});
    ResultStore(path).add(shard, results, 5);
  }
  ResultStore after(const std::string& change) {
    sqlite::Database(path).execute(change);
    return ResultStore(path);
  }

  void remove(ResultStore& store, uint64_t first, uint64_t last) {
    store.prune(store.names(shard, first - 1, last), 0, 10);
  }
  // Up to which sequence they are due at that time, if they are kept for 10.
  uint64_t due_at(WallMs now, const std::vector<WallMs>& kept_from) {
    for (size_t number = 0; number < results.size(); ++number) results[number].kept_from = kept_from[number];
    ResultStore store;
    store.add(shard, results, 5);
    return store.age(shard, {}, now - 10, now, 10).due;
  }

  const TempFolder folder;
  const std::string path = folder / "results";
  const LogId shard{1, 2, 3};
  std::vector<StoredResult> results;
};

TEST_F(FiveResults, AChangedMarkIsDamage) {
  EXPECT_THROW(after("UPDATE marks SET sequence = 4").marks(), sqlite::DamagedFile);
}

TEST_F(FiveResults, AMarkWithoutItsRowIsDamage) {
  EXPECT_THROW(after("DELETE FROM results WHERE sequence = 5").marks(), sqlite::DamagedFile);
}

TEST_F(FiveResults, NeitherACopyNorTheScrubPassesOverAGap) {
  ResultStore store = after("DELETE FROM results WHERE sequence = 3");
  EXPECT_THROW(store.page(shard, 0, 10), sqlite::DamagedFile);
  EXPECT_THROW(store.scrub(10), sqlite::DamagedFile);
}

TEST_F(FiveResults, AChangedAgeIsNotCopied) {
  EXPECT_THROW(after("UPDATE results SET kept_from = 0").page(shard, 0, 10), DamagedRow);
}

TEST_F(FiveResults, ADamagedOneIsStillNamed) {
  const auto names = after("UPDATE results SET kept_from = 0 WHERE sequence = 3").names(shard, 1, 4);
  ASSERT_EQ(names.size(), 3U);
  EXPECT_EQ(names[1].second.battle, results[2].battle.id);
}

TEST_F(FiveResults, OneFromAClockFarAheadKeepsNoLaterOne) {
  EXPECT_EQ(due_at(113, {100, 9000, 102, 103, 104}), 3U);
  EXPECT_EQ(due_at(113, {100, 9000, 103, 104, 105}), 1U);
}

TEST_F(FiveResults, OneFromAClockFarBehindDropsNoEarlierOne) {
  EXPECT_EQ(due_at(111, {100, 101, 1, 103, 104}), 1U);
}

TEST_F(FiveResults, DroppingOutOfOrderLeavesNoGapInACopy) {
  ResultStore store;
  store.add(shard, results, 5);
  remove(store, 2, 3);
  ResultStore copy;
  copy.add(shard, store.page(shard, 0, 10), 5);
  EXPECT_EQ(copy.page(shard, 0, 10).size(), 3U);
  EXPECT_NO_THROW(copy.scrub(10));
}

// The first has outlived the second, so it is below the floor.
TEST_F(FiveResults, OneWithAChangedSequenceIsMendedOnEitherSideOfTheFloor) {
  ResultStore pruned(path);
  remove(pruned, 2, 2);
  for (const auto& [from, to] : {std::pair(4, 0), {1, 0}, {1, 65}}) {
    const StoredResult& sound = results[from - 1];
    ResultStore store = after(fmt::format("UPDATE results SET sequence = {} WHERE sequence = {}", to, from));
    EXPECT_THROW(store.find(sound.battle.id), DamagedRow);
    store.mend(sound);
    EXPECT_NO_THROW(store.scrub(10)) << from << " to " << to;
  }
}

TEST_F(FiveResults, OneBelowTheFloorIsNotMendedWithADroppedBattleOfItsId) {
  ResultStore store = after("UPDATE results SET checksum = 0 WHERE sequence = 2");
  for (const uint64_t sequence : {1, 3}) remove(store, sequence, sequence);
  results[1].sequence = 1;
  store.mend(results[1]);
  EXPECT_THROW(store.find(results[1].battle.id), DamagedRow);
}

TEST_F(FiveResults, AFileOfFormat4IsProvedFromItsLastGapOn) {
  ResultStore store = after(
      "DELETE FROM results WHERE sequence = 2; ALTER TABLE marks DROP COLUMN floor; "
      "ALTER TABLE marks DROP COLUMN checksum; ALTER TABLE ledgers DROP COLUMN serial; "
      "PRAGMA journal_mode = WAL");
  EXPECT_EQ(store.page(shard, 0, 10).size(), 4U);
  EXPECT_THROW(after("DELETE FROM results WHERE sequence = 3").page(shard, 0, 10), sqlite::DamagedFile);
}

TEST_F(FiveResults, AFinalGivesWayToAnotherWithItsIdOnlyOnceItIsDropped) {
  ResultStore store(path);
  StoredResult again = results[2];
  again.sequence = 6;
  store.add(shard, {&again, 1}, 6);
  EXPECT_EQ(store.find(again.battle.id).value().sequence, 3U);
  again.sequence = 7;
  store.add(shard, {&again, 1}, 7, 4);
  EXPECT_EQ(store.find(again.battle.id).value().sequence, 7U);
  EXPECT_EQ(store.page(shard, 0, 10).size(), 5U);
}

TEST_F(FiveResults, ADroppedLedgerIsNotThatOfTheNextBattleWithItsId) {
  ResultStore store(path);
  const LedgerPart part{{shard, 9}, 1, {GiftPage{.gifts = {{{1, 1}, 0, 5}}}}};
  store.add_gifts({&part, 1}, 10, 0);
  EXPECT_TRUE(store.has_ledger(part.battle, 1, 20));
  EXPECT_FALSE(store.has_ledger(part.battle, 2, 20));
}

TEST_F(FiveResults, TheScrubGoesOnWhereItLeftALongLedger) {
  ResultStore store(path);
  LedgerPart part{{shard, 6}, 0};
  for (uint64_t page = 0; page < 9; ++page)
    part.pages.push_back({.from = {page, 0}, .next = VoteId{page + 1, 0}});
  store.add_gifts({&part, 1}, 6, 0);
  StoredResult result{6, stage::new_battle(part.battle, small_spec(), 5), 6};
  result.battle.ledger = Ledger::stored;
  store.add(shard, {&result, 1}, 6);
  EXPECT_FALSE(store.scrub(7));
  EXPECT_THROW(store.scrub(7), DamagedRow) << "its last page is missing";
}

// A full disk can refuse a write to a mapping only with SIGBUS.
TEST_F(FiveResults, NoFileIsMappedIntoMemory) {
  ResultStore store = after("PRAGMA journal_mode = WAL");
  store.add(shard, {}, 6);
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) EXPECT_THAT(line, testing::Not(testing::HasSubstr(path)));
}

// Each member's store is a file, which has one retired battle with three pages of gifts.
class DamagedStores : public StageTest {
 protected:
  explicit DamagedStores(Duration keep_results = Settings().keep_results)
      : StageTest({.cut_window = 2s, .keep_vote_ids = 1s, .keep_results = keep_results}) {
    for (const NodeId member : members) restart(member, [] {});
    id = create();
    play(3);
  }
  ~DamagedStores() override {
    for (const NodeId member : members) sim.crash(member);
  }

  void play(uint32_t each_gift) {
    vote(id, 1, 1200, each_gift);
    must(id, command::End{});
    // The lead goes back to its first member meanwhile.
    const auto retired = [&] {
      return leader(id) != NodeId::none && sim.node(leader(id)).metrics().value("stage_battles") == 0;
    };
    wait_for(retired, 20s);
  }
  std::filesystem::path path(NodeId member) const {
    return folder / sim.fleet().find(member)->name / "results";
  }
  void restart(NodeId member, const std::function<void()>& while_down) {
    sim.crash(member);
    stores[member] = ResultStore(path(member));
    while_down();
    start_stage(member);
    wait_for([&] { return settled(sim, kStageCell); });
  }
  void flip(NodeId member, const std::function<size_t(const std::string&)>& place) {
    restart(member, [&] {
      std::string file = read_whole_file(path(member));
      file.at(place(file)) ^= 1;
      replace_file(path(member), file);
    });
  }
  size_t listed() {
    std::optional<size_t> gifts;
    edges[0]->client.read_gifts(id, {.limit = 2000},
                                [&](auto read) { gifts = read ? read->page.gifts.size() : 0; });
    wait_for([&] { return gifts.has_value(); });
    return *gifts;
  }

  const TempFolder folder;
  const std::vector<NodeId> members = sim.fleet().find_cell(kStageCell)->members;
  BattleId id;
};

TEST_F(DamagedStores, EveryMemberHasAnotherRowDamagedAndAllAreAnswered) {
  const GiftPage all = stores[members[0]].list_gifts(id, {}, 2000);
  for (size_t number = 0; number < members.size(); ++number) {
    const std::string gift = wire::encode(all.gifts[number * ResultStore::kGiftsInPage + 9].id);
    flip(members[number], [&](const std::string& file) { return file.find(gift); });
  }
  flip(leader(id), [](const std::string& file) { return file.find("host1"); });
  sim.run_for(5s);
  for (int death = 0; death < 2; ++death) {
    EXPECT_EQ(must(id, command::Read{}).points.at(1).gift, 3600U);
    EXPECT_EQ(listed(), 1200U);
    EXPECT_GT(sim.node(leader(id)).metrics().value("stage_store_failures_total"), 0);
    if (death == 0) sim.crash(leader(id));
  }
}

TEST_F(DamagedStores, AFileWithADamagedHeadOrSchemaIsSetAsideAndCopiedAnew) {
  flip(members[0], [](const std::string& /*file*/) { return 0; });
  flip(members[1], [](const std::string& file) { return file.find("CREATE TABLE marks") + 2; });
  for (const NodeId member : {members[0], members[1]}) {
    wait_for([&] { return exists(path(member).concat(".damaged")) && stores[member].find(id); });
    EXPECT_EQ(stores[member].list_gifts(id, {}, 2000).gifts.size(), 1200U);
  }
}

TEST_F(DamagedStores, AResultThatTheIndexHasLostComesBackUnasked) {
  size_t page = 0;
  restart(members[0], [&] {
    page = sqlite::Database(path(members[0]))
               .number("SELECT rootpage FROM sqlite_schema WHERE name = 'sqlite_autoindex_results_1'");
  });
  flip(members[0],
       [&](const std::string& file) { return file.find(wire::encode(id), (page - 1) * 4096) + 12; });
  wait_for([&] { return exists(path(members[0]).concat(".damaged")) && stores[members[0]].find(id); });
}

TEST_F(DamagedStores, ALeaderThatHasLostAResultUnawaresDoesNotStartItAgain) {
  const NodeId ailing = leader(id);
  sqlite::Database(path(ailing)).execute("DELETE FROM results");
  EXPECT_EQ(must(id, command::Create{small_spec()}).phase, Phase::ended);
  wait_for([&] { return exists(path(ailing).concat(".damaged")) && stores[ailing].find(id); });
}

TEST_F(DamagedStores, AMarkThatIsTooHighLosesNoLaterResult) {
  const NodeId ailing = leader(id);
  restart(ailing, [&] { sqlite::Database(path(ailing)).execute("UPDATE marks SET sequence = 65"); });
  sim.run_for(5s);
  const BattleId later = must({id.shard, 1}, command::Create{small_spec()}).id;
  must(later, command::End{});
  for (const NodeId member : members) wait_for([&] { return stores[member].find(later).has_value(); });
}

TEST_F(DamagedStores, AMarkThatFlippedBeforeTheUpgradeEndsNoBattle) {
  const BattleId voting = must({id.shard, 1}, command::Create{small_spec()}).id;
  for (const NodeId member : members) sim.crash(member);
  stores[members[0]] = ResultStore(path(members[0]));
  // As the upgrade leaves it: a sound mark without rows, in the log's era.
  stores[members[0]].add(id.shard, {}, 65, 0, stores[members[0]].marks().at(id.shard).era);
  for (const NodeId member : members) start_stage(member);
  sim.run_for(5s);
  must(voting, command::End{});
  sim.run_for(1s);
  EXPECT_EQ(must(voting, command::Read{}).outcome, Outcome::exact);
  for (const NodeId member : members) wait_for([&] { return stores[member].find(voting).has_value(); });
  EXPECT_EQ(stores[members[0]].marks().at(id.shard).sequence, 2U);
}

// 1 flips to 3. The upgrade makes that a sound mark without rows, in the same era as the log's results.
TEST_F(DamagedStores, AMarkThatFlippedToASettledSequenceBeforeTheUpgradeSkipsNoResult) {
  const NodeId behind = members[(id.shard.log + 1) % members.size()];
  restart(behind, [&] {
    for (const uint64_t nonce : {1, 2}) {
      must({id.shard, nonce}, command::Create{small_spec()});
      must({id.shard, nonce}, command::End{});
    }
    sim.run_for(10s);
    stores[behind].add(id.shard, {}, 3, 0, stores[behind].marks().at(id.shard).era);
  });
  sim.run_for(20s);
  for (const uint64_t nonce : {1, 2}) EXPECT_TRUE(stores[behind].find({id.shard, nonce}));
  EXPECT_EQ(stores[behind].marks().at(id.shard).floor, 0U);
}

// The earlier release went on after the flip, so the gap is in the middle. The runbook then replaces the two
// other disks in turn.
TEST_F(DamagedStores, AGapIsFilledWithItsGiftsBeforeItsMemberIsReady) {
  must({id.shard, 1}, command::Create{small_spec()});
  must({id.shard, 1}, command::End{});
  sim.run_for(10s);
  for (const NodeId member : members) {
    restart(member, [&] {
      if (member != members[0]) return void(remove_all(path(member).parent_path()));
      const Era era = stores[member].marks().at(id.shard).era;
      sqlite::Database file(path(member));
      file.execute("DELETE FROM results WHERE sequence = 1; DELETE FROM gifts; DELETE FROM ledgers");
      stage::write_mark(file, id.shard, {2, 1, era});
    });
    wait_for([&] {
      return std::ranges::all_of(sim.node(member).parts(), &std::string::empty, &Part::waiting_for);
    });
    EXPECT_EQ(stores[member].list_gifts(id, {}, 2000).gifts.size(), 1200U);
    EXPECT_TRUE(stores[member].find(id));
  }
}

TEST_F(DamagedStores, TheScrubMendsALaterPageOfGiftsThatNobodyReads) {
  const Gift last = stores[members[0]].list_gifts(id, {}, 2000).gifts.back();
  flip(members[0], [&](const std::string& file) { return file.find(wire::encode(last.id)); });
  wait_for([&] { return stores[members[0]].page_at(id, last.id).has_value(); }, 20s);
}

// The battle is dropped and its ID used again, while one member can change nothing. The other is out of
// reach, so only that one answers the leader.
class DamagedAfterReuse : public DamagedStores {
 protected:
  DamagedAfterReuse() : DamagedStores(60s) {
    sqlite::Database(path(stuck)).execute(R"(
      CREATE TRIGGER full_results BEFORE DELETE ON results BEGIN SELECT RAISE(ABORT, 'full'); END;
      CREATE TRIGGER full_gifts BEFORE DELETE ON gifts BEGIN SELECT RAISE(ABORT, 'full'); END)");
    sim.run_for(80s);
    must(id, command::Create{small_spec()});
    play(5);
    sim.crash(other);
    sim.run_for(2s);
  }

  const NodeId stuck = members[(id.shard.log + 1) % members.size()];
  const NodeId other = members[(id.shard.log + 2) % members.size()];
};

TEST_F(DamagedAfterReuse, APageIsNotMendedWithTheDroppedBattlesGifts) {
  const NodeId ailing = leader(id);
  sqlite::Database(path(ailing)).execute("UPDATE gifts SET checksum = 0");
  sim.run_for(10s);
  EXPECT_FALSE(stores[ailing].page_at(id, {}));
  start_stage(other);
  wait_for([&] { return stores[ailing].page_at(id, {}).has_value(); }, 20s);
  EXPECT_EQ(stores[ailing].page_at(id, {})->gifts.at(0).points, 5U);
}

TEST_F(DamagedAfterReuse, AResultIsNotMendedWithTheDroppedBattles) {
  const NodeId ailing = leader(id);
  sqlite::Database(path(ailing)).execute("UPDATE results SET checksum = 0");
  for (int read = 0; read < 5; ++read, sim.run_for(100ms)) EXPECT_FALSE(run(id, command::Read{}));
  EXPECT_THROW(stores[ailing].find(id), DamagedRow);
  start_stage(other);
  sim.run_for(15s);
  EXPECT_EQ(stores[ailing].find(id).value().battle.points.at(1).gift, 6000U);
}

TEST_F(DamagedAfterReuse, AStoreThatIsBehindDoesNotAnswerAloneWhateverTheClocksSay) {
  StoredResult dropped = stores[stuck].find(id).value();
  dropped.kept_from = dropped.battle.changed_ms = sim.wall_ms();
  stores[stuck].add(id.shard, {&dropped, 1}, 0);
  sim.work_time = [this](NodeId node, Workers /*workers*/) { return node == stuck ? 100us : 20'000us; };
  EXPECT_EQ(must(id, command::Read{}).points.at(1).gift, 6000U);
}

class BrieflyKept : public DamagedStores {
 protected:
  BrieflyKept() : DamagedStores(60s) {}

  uint64_t dropped_through() {
    for (const Part* part : sim.node(leader(id)).parts()) {
      if (const auto* archive = dynamic_cast<const stage::Archive*>(part))
        return archive->board().state(id.shard.log).books().retention.dropped;
    }
    return 0;
  }
  void on_followers(const char* sql) {
    for (const NodeId member : members) {
      if (member != leader(id)) sqlite::Database(path(member)).execute(sql);
    }
  }
};

// The webhook takes it just after the drop of its sequence, while the followers cannot write.
TEST_F(BrieflyKept, AResultThatTheWebhookTakesAsItIsDroppedIsKeptByAll) {
  std::function<void(bool)> answer;
  webhook = [&](const Battle& /*battle*/, auto done) { answer = done; };
  sim.run_for(30s);
  id = must({id.shard, 1}, command::Create{small_spec()}).id;
  play(3);
  const uint64_t sequence = stores[leader(id)].find(id).value().sequence;
  on_followers("CREATE TRIGGER full BEFORE INSERT ON results BEGIN SELECT RAISE(ABORT, 'full'); END");
  wait_for([&] { return dropped_through() >= sequence; }, 80s);
  sim.run_for(1s);
  on_followers("DROP TRIGGER full");
  answer(true);
  sim.run_for(20s);
  for (const NodeId member : members) EXPECT_TRUE(stores[member].find(id));
  EXPECT_EQ(listed(), 1200U);
  sim.run_for(60s);
  for (const NodeId member : members) EXPECT_FALSE(stores[member].find(id));
}

// The followers' disks are full as the webhook takes it, for a moment or until after its first time is up.
TEST_F(BrieflyKept, AResultThatIsTakenLateIsKeptByThoseWhoCouldNotStoreThatAtOnce) {
  std::function<void(bool)> answer;
  webhook = [&](const Battle& /*battle*/, auto done) { answer = done; };
  for (const Duration full_for : {2s, 28s}) {
    id = must({id.shard, id.nonce + 1}, command::Create{small_spec()}).id;
    play(3);
    sim.run_for(45s);
    on_followers("CREATE TRIGGER full BEFORE INSERT ON results BEGIN SELECT RAISE(ABORT, 'full'); END");
    answer(true);
    sim.run_for(full_for);
    on_followers("DROP TRIGGER full");
    sim.run_for(40s - full_for);
    for (const NodeId member : members) EXPECT_TRUE(stores[member].find(id));
    EXPECT_EQ(listed(), 1200U);
    sim.run_for(45s);
    for (const NodeId member : members) EXPECT_FALSE(stores[member].find(id));
  }
}

TEST_F(BrieflyKept, AResultThatIsTakenLateIsKeptByAMemberThatWasDownThen) {
  std::function<void(bool)> answer;
  webhook = [&, late = BattleId{id.shard, id.nonce + 1}](const Battle& battle, auto done) {
    battle.id == late ? void(answer = done) : done(true);
  };
  id = must({id.shard, id.nonce + 1}, command::Create{small_spec()}).id;
  play(3);
  sim.run_for(35s);
  const NodeId away = members[members[0] == leader(id) ? 1 : 0];
  restart(away, [&] {
    answer(true);
    // Their cuts push that entry out of the log.
    for (uint64_t more = 1; more <= 5; ++more)
      must({id.shard, id.nonce + more}, command::Create{small_spec()});
    sim.run_for(10s);
  });
  sim.run_for(35s);
  EXPECT_EQ(listed(), 1200U);
  EXPECT_TRUE(stores[away].find(id));
  const NodeId other = members[2] == leader(id) ? members[members[0] == away ? 1 : 0] : members[2];
  restart(other, [&] { remove_all(path(other).parent_path()); });
  sim.run_for(3s);
  EXPECT_EQ(listed(), 1200U);
  for (const NodeId member : members) EXPECT_TRUE(stores[member].find(id));
}

// As if this one had stored the result late, and could delete nothing.
class KeptLongerByOne : public BrieflyKept {
 protected:
  KeptLongerByOne() {
    sim.run_for(45s);
    keep_longer(members[0]);
  }
  void keep_longer(NodeId member) {
    StoredResult result = stores[member].find(id).value();
    result.kept_from = sim.wall_ms();
    stores[member].add(id.shard, {&result, 1}, 0);
    sqlite::Database(path(member))
        .execute("CREATE TRIGGER full BEFORE DELETE ON results BEGIN SELECT RAISE(ABORT, 'full'); END");
  }
};

TEST_F(KeptLongerByOne, AResultThatMostHaveDroppedDoesNotComeBackWithARestart) {
  sim.run_for(30s);
  ASSERT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
  restart(members[1], [] {});
  sim.run_for(5s);
  ASSERT_TRUE(stores[members[0]].find(id));
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
}

TEST_F(KeptLongerByOne, AResultThatMostStillKeepIsCopiedBack) {
  keep_longer(members[2]);
  sim.run_for(30s);
  ASSERT_TRUE(stores[members[1]].find(id));
  stores[members[1]].prune(stores[members[1]].names(id.shard, 0, 1), 0, 100);
  restart(members[1], [] {});
  wait_for([&] { return stores[members[1]].find(id).has_value(); });
}

// One member has deleted it, so only the log tells the new disk this case from the next test's.
TEST_F(BrieflyKept, AResultThatMostKeptSurvivesTheLossOfOneOfTheirDisks) {
  std::function<void(bool)> answer;
  webhook = [&](const Battle& /*battle*/, auto done) { answer = done; };
  id = must({id.shard, id.nonce + 1}, command::Create{small_spec()}).id;
  play(3);
  sim.run_for(45s);
  answer(true);
  sim.run_for(30s);
  stores[members[2]].prune(stores[members[2]].names(id.shard, 0, 2), 0, 100);
  restart(members[1], [&] { remove_all(path(members[1]).parent_path()); });
  sim.run_for(5s);
  EXPECT_EQ(listed(), 1200U);
}

// Earlier releases noted a late take only in the dates of those members who were there.
class TakenLateBeforeTheUpgrade : public KeptLongerByOne {
 protected:
  TakenLateBeforeTheUpgrade() {
    const stage::Step old = stage::step::DropResults{};
    replica_of(sim, leader(id)).propose(id.shard.log, Bytes(wire::encode(Format{8}, sim.wall_ms(), old)));
    sim.run_for(100ms);
  }
};

TEST_F(TakenLateBeforeTheUpgrade, AResultThatMostKeptSurvivesTheLossOfOneOfTheirDisks) {
  keep_longer(members[1]);
  sim.run_for(30s);
  restart(members[1], [&] { remove_all(path(members[1]).parent_path()); });
  sim.run_for(5s);
  EXPECT_EQ(listed(), 1200U);
  sim.run_for(45s);
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
}

// One member missed the take, and a new disk has copied that one's date.
TEST_F(TakenLateBeforeTheUpgrade, AResultIsKeptForTheDateOfOneMember) {
  sim.run_for(35s);
  EXPECT_EQ(listed(), 1200U);
}

TEST_F(TakenLateBeforeTheUpgrade, AResultIsKeptByAMemberThatCopiedItAfterALaterOneWasDue) {
  const BattleId late = id;
  id = must({id.shard, id.nonce + 1}, command::Create{small_spec()}).id;
  play(3);
  const NodeId copier = members[1];
  sim.crash(copier);
  stores[copier] = ResultStore(path(copier));
  StoredResult later = stores[copier].find(id).value();
  later.kept_from -= 100'000;
  stores[copier].add(id.shard, {&later, 1}, 0);
  stores[copier].prune(stores[copier].names(id.shard, 0, 1), 0, 100);
  sqlite::Database file(path(copier));
  file.execute("CREATE TRIGGER full BEFORE INSERT ON results BEGIN SELECT RAISE(ABORT, 'full'); END");
  start_stage(copier);
  sim.run_for(5s);
  file.execute("DROP TRIGGER full");
  wait_for([&] { return stores[copier].find(late).has_value(); });
  ASSERT_EQ(stores[copier].find(late)->kept_from, stores[members[0]].find(late)->kept_from);
  sim.run_for(1s);
  restart(members[0], [&] { sim.run_for(15s); });
  id = late;
  EXPECT_EQ(listed(), 1200U);
}

TEST_F(TakenLateBeforeTheUpgrade, AMemberThatMissedItLearnsTheDateAsItStarts) {
  keep_longer(members[1]);
  const WallMs taken = stores[members[0]].find(id).value().kept_from;
  restart(members[2], [] {});
  sim.run_for(2s);
  EXPECT_GE(stores[members[2]].find(id).value().kept_from, taken);
  for (const NodeId member : {members[0], members[1]}) {
    restart(member, [&] { remove_all(path(member).parent_path()); });
    sim.run_for(2s);
  }
  sim.run_for(25s);
  EXPECT_EQ(listed(), 1200U);
  sim.run_for(45s);
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
}

// Only the member that missed the take keeps its disk, and it has compared nothing since.
TEST_F(TakenLateBeforeTheUpgrade, AResultOutlivesEveryDiskWithItsDate) {
  keep_longer(members[1]);
  for (const NodeId member : {members[0], members[1]}) sim.crash(member);
  for (const NodeId member : {members[0], members[1]}) {
    stores[member] = ResultStore(path(member));
    remove_all(path(member).parent_path());
    start_stage(member);
  }
  sim.run_for(55s);
  ASSERT_TRUE(run(id, command::Read{}));
  EXPECT_EQ(listed(), 1200U);
  sim.run_for(20s);
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
}

// The others have deleted the result after it, so all have the same floor.
TEST_F(TakenLateBeforeTheUpgrade, AMemberThatHasDeletedItCopiesItBack) {
  keep_longer(members[1]);
  const BattleId late = id;
  for (int more = 0; more < 2; ++more) {
    id = must({id.shard, id.nonce + 1}, command::Create{small_spec()}).id;
    play(3);
  }
  for (const NodeId member : members) {
    restart(member, [&] {
      sqlite::Database(path(member)).execute("DROP TRIGGER IF EXISTS full");
      stores[member].prune(stores[member].names(id.shard, member == members[2] ? 0 : 1, 2), 0, 100);
    });
  }
  sim.run_for(3s);
  EXPECT_TRUE(stores[members[2]].find(late));
}

TEST_F(TakenLateBeforeTheUpgrade, AResultKeepsNoLaterOne) {
  id = must({id.shard, id.nonce + 1}, command::Create{small_spec()}).id;
  play(3);
  for (const NodeId member : members) {
    StoredResult later = stores[member].find(id).value();
    later.kept_from -= 45'000;
    stores[member].add(id.shard, {&later, 1}, 0);
  }
  sim.run_for(35s);
  const Result<BattlePtr> read = run(id, command::Read{});
  EXPECT_KNOWN_BUG(EXPECT_FALSE(read) << "it is still there", "it is still there");
}

TEST_F(KeptLongerByOne, AResultThatMostHaveDroppedDoesNotComeBackWithANewDisk) {
  sim.run_for(30s);
  ASSERT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
  restart(members[1], [&] { remove_all(path(members[1]).parent_path()); });
  sim.run_for(5s);
  ASSERT_TRUE(stores[members[0]].find(id));
  EXPECT_FALSE(stores[members[1]].find(id));
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
}

TEST_F(BrieflyKept, AResultThatAnEarlierReleaseDroppedDoesNotComeBack) {
  sim.run_for(50s);
  const stage::Step drop = stage::step::DropResults{stores[members[0]].find(id).value().kept_from + 1000};
  replica_of(sim, leader_of(sim, kStageCell, 0))
      .propose(0, Bytes(wire::encode(Format{8}, sim.wall_ms(), drop)));
  for (const NodeId member : {members[1], members[2]})
    stores[member].prune(stores[member].names(id.shard, 0, 1), 0, 100);
  sim.run_for(15s);
  restart(members[1], [] {});
  sim.run_for(5s);
  ASSERT_TRUE(stores[members[0]].find(id));
  EXPECT_FALSE(stores[members[1]].find(id));
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
}

// As under an earlier release, if it was away when the webhook took the result late.
TEST_F(DamagedStores, ALeaderThatHasDroppedAResultAloneStillListsItsGifts) {
  sim.run_for(60s);
  stores[leader(id)].prune(stores[leader(id)].names(id.shard, 0, 1), 0, 100);
  ASSERT_FALSE(stores[leader(id)].page_at(id, {}));
  EXPECT_EQ(listed(), 1200U);
}

TEST_F(DamagedStores, FilesThatWereUnreadableForAWhileAreSoundAgainWithoutARestart) {
  const auto rename_all = [&](const char* from, const char* to) {
    for (const NodeId member : members)
      sqlite::Database(path(member)).execute(fmt::format("ALTER TABLE {} RENAME TO {}", from, to));
    sim.run_for(12s);
  };
  rename_all("results", "away");
  EXPECT_EQ(refusal({id.shard, 1}, command::Read{}).code, Code::unavailable);
  rename_all("away", "results");
  EXPECT_EQ(refusal({id.shard, 1}, command::Read{}).code, Code::unknown_battle);
}

TEST_F(DamagedStores, OneSoundStoreOfThreeGivesItsResultsButCallsNoBattleUnknown) {
  for (const NodeId member : {members[0], members[1]}) {
    restart(member, [&] {
      remove_all(path(member).parent_path());
      replace_file(path(member).parent_path(), "");
    });
  }
  sim.run_for(5s);
  EXPECT_EQ(leader(id), members[2]);
  EXPECT_EQ(listed(), 1200U);
  EXPECT_EQ(refusal({id.shard, 1}, command::Read{}).code, Code::unavailable);
}

TEST_F(DamagedStores, AListThatEveryMemberHasLostHoldsUpNoCopy) {
  for (const NodeId member : members) sqlite::Database(path(member)).execute("DELETE FROM gifts");
  restart(members[0], [&] { remove_all(path(members[0]).parent_path()); });
  wait_for([&] { return stores[members[0]].find(id).has_value(); });
  EXPECT_EQ(stores[members[0]].find(id)->battle.ledger, Ledger::missing);
}

TEST_F(DamagedStores, NoneIsSetAsideWhileAllAreDamagedAndNoBattleStartsAgain) {
  for (const NodeId member : members) sim.crash(member);
  for (const NodeId member : members) {
    stores[member] = ResultStore(path(member));
    replace_file(path(member), "x" + read_whole_file(path(member)).substr(1));
    start_stage(member);
  }
  sim.run_for(10s);
  EXPECT_EQ(refusal(id, command::Create{small_spec()}).code, Code::unavailable);
  for (const NodeId member : members) EXPECT_FALSE(exists(path(member).concat(".damaged")));
}

TEST_F(DamagedStores, AStoreThatCannotBeOpenedIsTakenUpOnceItCan) {
  const std::filesystem::path own = path(members[0]).parent_path();
  restart(members[0], [&] {
    std::filesystem::rename(own, folder / "away");
    replace_file(own, "");
  });
  const auto waits = [&] {
    return std::ranges::any_of(sim.node(members[0]).parts(),
                               [](const Part* part) { return !part->waiting_for().empty(); });
  };
  sim.run_for(2s);
  EXPECT_TRUE(waits());
  remove(own);
  std::filesystem::rename(folder / "away", own);
  wait_for([&] { return !waits(); });
  EXPECT_FALSE(exists(path(members[0]).concat(".damaged")));
}

}  // namespace
}  // namespace duelcast::test
