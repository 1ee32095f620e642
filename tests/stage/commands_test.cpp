#include <ranges>

#include "stage/rig.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Commands = StageTest;

TEST_F(Commands, CreatingAgainGivesTheSameBattleAndOtherSettingsConflict) {
  const BattleId id = create();
  const Battle first = must(id, command::Read{});
  const Battle again = *run(id, command::Create{small_spec()}, 1).value();
  EXPECT_EQ(again.ballot.poll, first.ballot.poll);
  EXPECT_EQ(again.version, first.version);
  EXPECT_EQ(refusal(id, command::Create{small_spec(3)}).code, Code::conflict);
}

TEST_F(Commands, ABadSpecIsRefusedWithItsCause) {
  const std::vector<std::pair<std::string, std::function<void(BattleSpec&)>>> cases = {
      {"six seats", [](BattleSpec& spec) { spec = small_spec(7); }},
      {"2 to 6", [](BattleSpec& spec) { spec.hosts.pop_back(); }},
      {"two hosts have the id 'host0'", [](BattleSpec& spec) { spec.hosts[1].id = "host0"; }},
      {"share the room 'room0'", [](BattleSpec& spec) { spec.hosts[1].room = "room0"; }},
      {"name has 129 bytes", [](BattleSpec& spec) { spec.hosts[0].name.assign(129, 'x'); }},
      {"id is empty", [](BattleSpec& spec) { spec.hosts[0].id.clear(); }},
      {"24 hours", [](BattleSpec& spec) { spec.voting_ms = 86'400'001; }},
      {"segment_ms", [](BattleSpec& spec) { spec.media.segment_ms = 249; }},
      {"segment_ms", [](BattleSpec& spec) { spec.media.segment_ms = 1001; }},
      {"version 99", [](BattleSpec& spec) { spec.media.codec_version = 99; }},
      {"sizes", [](BattleSpec& spec) { spec.sizes = 0; }},
  };
  const BattleId id = mint();
  for (const auto& [cause, spoil] : cases) {
    BattleSpec spec = small_spec();
    spoil(spec);
    EXPECT_THAT(refusal(id, command::Create{spec}).message, HasSubstr(cause));
  }
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unknown_battle);
}

TEST_F(Commands, IdsOfOtherEpochsAndOfImpossibleShardsAreUnknown) {
  BattleId old_epoch = create();
  ++old_epoch.shard.epoch;
  for (const BattleId& id : {old_epoch, BattleId{{1, 77, kMaxLogs}, 1}, BattleId{{1, kTallyCell, 0}, 1}}) {
    EXPECT_EQ(refusal(id, command::Create{small_spec()}).code, Code::unknown_battle);
    edges[0]->watched.clear();
    mixers[0]->refusals.clear();
    edges[0]->client.watch(id);
    mixers[0]->source.follow(id);
    wait_for([&] { return !edges[0]->watched.empty() && !mixers[0]->refusals.empty(); });
    EXPECT_EQ(edges[0]->watched[0].error().code, Code::unknown_battle);
    EXPECT_EQ(mixers[0]->refusals[0].second, Code::unknown_battle);
  }
}

TEST_F(Commands, HostsComeAndGoWithinSixSeatsAndThirtyTwoNumbers) {
  const BattleId id = create(small_spec(6));
  const std::vector<HostSpec> all = small_spec(33).hosts;
  EXPECT_THAT(refusal(id, command::SeatHost{all[6]}).message, HasSubstr("six seats"));
  for (size_t next = 6; next < 32; ++next) {
    must(id, command::UnseatHost{all[next - 1].id});
    EXPECT_EQ(must(id, command::SeatHost{all[next]}).hosts[next].seat, 5);
  }
  must(id, command::UnseatHost{"host1", true});
  EXPECT_THAT(refusal(id, command::SeatHost{all[32]}).message, HasSubstr("32 hosts"));
  EXPECT_EQ(refusal(id, command::SeatHost{all[1]}).code, Code::forbidden);
  EXPECT_EQ(refusal(id, command::BlankHost{"nobody"}).code, Code::unknown_host);
  const Battle returned = must(id, command::SeatHost{all[5]});
  EXPECT_EQ(returned.hosts[5].seat, 1);
  EXPECT_EQ(must(id, command::SeatHost{all[5]}).version, returned.version);
  sim.run_for(600ms);
  EXPECT_THAT(newest(id).header.seating, ElementsAre(0, 5, 2, 3, 4, 31));
  EXPECT_EQ(newest(id).tiles[1].name, "Host 5");
}

TEST_F(Commands, AWatcherGetsEachVersionOnceAcrossAFailover) {
  const BattleId id = create();
  edges[1]->client.watch(id);
  sim.run_for(100ms);
  must(id, command::BlankHost{"host0"});
  kill_leader(id);
  must(id, command::BlankHost{"host1"});
  sim.run_for(1s);
  std::vector<uint64_t> versions;
  for (const auto& news : edges[1]->watched) versions.push_back(news.value()->version);
  EXPECT_THAT(versions, ElementsAre(1, 2, 3));
}

TEST_F(Commands, PagesListEachRunningBattleOnce) {
  std::multiset<BattleId> running;
  while (running.size() < 11) running.insert(create());
  must(create(), command::TakeDown{});
  std::multiset<BattleId> listed;
  std::string cursor;
  do {
    std::optional<StageClient::Page> page;
    edges[1]->client.list(cursor, 3, [&](const Result<StageClient::Page>& reply) { page = reply.value(); });
    wait_for([&] { return page.has_value(); });
    EXPECT_LE(page->battles.size(), 3U);
    for (const BattlePtr& battle : page->battles) listed.insert(battle->id);
    cursor = page->cursor;
  } while (!cursor.empty());
  EXPECT_EQ(listed, running);
}

TEST_F(Commands, ALeaderThatIsCutOffFromItsCellCallsNoBattleUnknown) {
  const BattleId id = mint();
  const NodeId old = leader(id);
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    if (member != old) sim.crash(member, true);
  }
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unavailable);
  EXPECT_FALSE(try_mint());
}

TEST_F(Commands, AFullShardRefusesNewBattlesAndMintingAvoidsIt) {
  const BattleId first = create();
  std::map<Code, size_t> codes;
  size_t answered = 0;
  for (uint64_t nonce = 1; nonce <= 4200; ++nonce) {
    edges[1]->client.run({first.shard, nonce}, command::Create{small_spec()},
                         [&](const Result<BattlePtr>& reply) {
                           ++codes[reply ? Code::ok : reply.error().code];
                           ++answered;
                         });
    if (nonce % 600 == 0) wait_for([&] { return answered == nonce; });
  }
  EXPECT_EQ(codes[Code::ok], 4095U);
  EXPECT_EQ(codes[Code::overloaded], 105U);
  sim.run_for(1100ms);
  for (int i = 0; i < 20; ++i) EXPECT_NE(mint().shard, first.shard);
  EXPECT_EQ(must(first, command::Create{small_spec()}).id, first);
  EXPECT_LT(sim.now() - cuts(first).back().when, 600ms);

  const LogId other = mint().shard;
  for (uint64_t nonce = 1; nonce <= 3072; ++nonce) {
    edges[1]->client.run({other, nonce}, command::Create{small_spec()},
                         [&](const auto& /*reply*/) { ++answered; });
    if (nonce % 512 == 0) wait_for([&] { return answered == 4200 + nonce; });
  }
  sim.run_for(1100ms);
  EXPECT_EQ(try_mint().error().code, Code::overloaded);
  EXPECT_TRUE(std::ranges::any_of(sim.node(leader(first)).parts(),
                                  [](const Part* part) { return !part->fault().empty(); }));
}

TEST_F(Commands, APageOfLargeBattlesIsShortAndItsCursorLeadsToTheRest) {
  BattleSpec spec = small_spec();
  spec.rooms.assign(BattleSpec::kMaxRooms, std::string(128, 'r'));
  std::set<BattleId> unlisted;
  while (unlisted.size() < 80) unlisted.insert(must(mint(), command::Create{spec}).id);
  std::optional<StageClient::Page> page = StageClient::Page{};
  do {
    edges[0]->client.list(std::exchange(page, {})->cursor, 1000,
                          [&](const Result<StageClient::Page>& result) { page = result.value(); });
    wait_for([&] { return page.has_value(); });
    EXPECT_LE(page->battles.size(), 32);
    for (const BattlePtr& battle : page->battles) EXPECT_EQ(unlisted.erase(battle->id), 1);
  } while (!page->cursor.empty());
  EXPECT_TRUE(unlisted.empty());
}

TEST_F(Commands, AnEdgeWhoseFileLacksAStageCellGivesNoList) {
  const FleetPtr larger = make_fleet({.edges = 2, .mixers = 2, .stage_cells = 2, .tally_cells = 1});
  create();
  for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.node(member).change_fleet(larger);
  std::optional<Result<StageClient::Page>> page;
  edges[0]->client.list("", 10, [&](const Result<StageClient::Page>& result) { page = result; });
  wait_for([&] { return page.has_value(); });
  ASSERT_FALSE(*page);
  EXPECT_EQ(page->error().code, Code::unavailable);
}

TEST_F(Commands, AnEdgeWhoseFileGivesACellTooFewLogsDeniesNoBattle) {
  const FleetPtr right = make_fleet({.edges = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  const auto members = std::views::values(right->members());
  std::vector<Cell> cells{*right->find_cell(kStageCell), *right->find_cell(kTallyCell)};
  const BattleId id =
      must({{create().shard.epoch, kStageCell, --cells[0].logs}, 1}, command::Create{small_spec()}).id;
  sim.node(node_id("edge0"))
      .change_fleet(std::make_shared<Fleet>(std::vector(members.begin(), members.end()), cells));
  EXPECT_EQ(refusal(id, command::Read{}).code, Code::unavailable);
  std::optional<Result<StageClient::Page>> page;
  edges[0]->client.list("", 10, [&](const Result<StageClient::Page>& result) { page = result; });
  wait_for([&] { return page.has_value(); });
  EXPECT_FALSE(*page);
}

TEST_F(Commands, AWatcherHearsOfChangesAfterTheLogHasGoneBack) {
  const BattleId id = create();
  edges[1]->client.watch(id);
  const std::span<const NodeId> members = sim.fleet().with_role(Role::stage);
  const auto restart = [&](const std::function<void(NodeId)>& meanwhile) {
    for (const NodeId member : members) sim.crash(member);
    for (const NodeId member : members) meanwhile(member);
    for (const NodeId member : members) start_stage(member);
    sim.run_for(3s);
  };
  SimDisks backups;
  restart([&](NodeId member) { backups[member] = disks[member]; });
  for (const bool muted : {true, false, true}) must(id, command::MuteHost{"host0", muted});
  sim.run_for(1s);
  mixers[0]->source.unfollow(id);
  restart([&](NodeId member) { disks[member] = backups[member]; });
  must(id, command::UnseatHost{"host1", true});
  sim.run_for(1s);
  EXPECT_TRUE(edges[1]->watched.back().value()->hosts[1].removed);
}

TEST_F(Commands, ARestartBringsBackNoCutsOfABattleThatEndedLongAgo) {
  const BattleId id = create();
  must(id, command::End{});
  sim.run_for(100s);
  mixers[0]->source.unfollow(id);
  for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.crash(member);
  for (const NodeId member : sim.fleet().with_role(Role::stage)) start_stage(member);
  sim.run_for(25s);
  mixers[1]->source.follow(id);
  sim.run_for(1s);
  EXPECT_THAT(mixers[1]->refusals, ElementsAre(std::pair(std::optional<Index>(), Code::ended)));
}

}  // namespace
}  // namespace duelcast::test
