#include "contracts/model/deadlines.h"
#include "stage/rig.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;
using testing::Pair;
using Timeline = StageTest;

TEST_F(Timeline, CutsComeAtOnceAndThenEveryPeriodWithoutDrift) {
  const Time asked = sim.now();
  const BattleId id = create();
  sim.run_for(60s);
  const auto& seen = cuts(id);
  EXPECT_EQ(seen[0].cut->header.index, 0U);
  EXPECT_LT(seen[0].when - asked, 50ms);
  ASSERT_GE(seen.size(), 120U);
  for (int index = 1; index < 120; ++index) {
    EXPECT_LT(std::chrono::abs(seen[index].when - seen[1].when - (index - 1) * 500ms), 25ms) << index;
  }
}

TEST_F(Timeline, BattlesCreatedTogetherAreSpreadAndNoneClosesEarly) {
  BattleSpec spec = small_spec();
  spec.voting_ms = 2500;
  const LogId shard = mint().shard;
  const WallMs asked = sim.wall_ms();
  for (uint64_t nonce = 0; nonce < 40; ++nonce)
    edges[0]->client.run({shard, nonce}, command::Create{spec}, [](auto) {});
  sim.run_for(100ms);
  for (uint64_t nonce = 0; nonce < 40; ++nonce) mixers[0]->source.follow({shard, nonce});
  sim.run_for(9s);
  std::map<WallMs, int> by_tenth;
  for (const auto& [id, seen] : mixers[0]->live) {
    ++by_tenth[seen[4].cut->header.cut_ms % 500 / 100];
    const Battle battle = must(id, command::Read{});
    const WallMs closed = battle.closed_ms;
    EXPECT_GE(battle.created_ms, asked);
    EXPECT_LE(battle.created_ms, asked + 100);
    EXPECT_GE(closed, battle.created_ms + 7500);
    EXPECT_LE(closed, battle.created_ms + 7560);
    EXPECT_EQ(seen[1].cut->header.countdown + seen[1].cut->header.index, 5U);
    const auto zero = std::ranges::find_if(seen, [](auto& cut) { return cut.cut->header.countdown == 0; });
    EXPECT_GE(closed - zero->cut->header.cut_ms, 4950U);
    const auto result =
        std::ranges::find_if(seen, [](auto& cut) { return cut.cut->header.phase == Phase::result; });
    EXPECT_LE(result->cut->header.cut_ms - closed, 600U);
  }
  for (const auto& [tenth, battles] : by_tenth) EXPECT_LE(battles, 11);
}

TEST_F(Timeline, AfterAnOutageTheNextIndexComesAtOnceWithNoBacklog) {
  const BattleId id = create();
  sim.run_for(2s);
  for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.isolate(member, true);
  sim.run_for(5s);
  const size_t before = cuts(id).size();
  for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.isolate(member, false);
  wait_for([&] { return run(id, command::Read{}).has_value(); });
  sim.run_for(60ms);
  EXPECT_GT(cuts(id).size(), before);
  sim.run_for(cuts(id)[before].when + 2s - sim.now());
  EXPECT_LE(cuts(id).size(), before + 5);
}

TEST_F(Timeline, AClockStepSkipsNoIndexAndDoesNotMoveTheClose) {
  BattleSpec spec = small_spec();
  spec.voting_ms = 3000;
  const Time asked = sim.now();
  const BattleId id = create(spec);
  for (const auto step : {1h, -1h, -1h}) {
    sim.run_for(2s);
    for (const auto& [node, member] : sim.fleet().members()) sim.step_wall_clock(node, step);
  }
  sim.run_for(asked + 7990ms - sim.now());
  EXPECT_EQ(must(id, command::Read{}).phase, Phase::voting);
  sim.run_for(200ms);
  EXPECT_EQ(must(id, command::Read{}).phase, Phase::result);
}

TEST_F(Timeline, AFetchBringsTheSameCutAndTheEndBoundsFollowing) {
  const BattleId id = create();
  stream(connect(id, "host0"));
  sim.run_for(20s);
  CutRecorder& mixer = *mixers[0];
  mixer.source.fetch(id, 11);
  mixer.source.fetch(id, 1000);
  sim.run_for(100ms);
  ASSERT_EQ(mixer.fetched.size(), 1U);
  EXPECT_EQ(wire::encode(*mixer.fetched[0]), wire::encode(*cuts(id)[11].cut));

  const BattleId next = mint();
  must(id, command::End{next});
  wait_for([&] { return newest(id).header.has(CutHeader::kLast); }, 1s + 1ms * small_spec().result_ms);
  const auto shows_result = [](const auto& seen) { return seen.cut->header.phase == Phase::result; };
  EXPECT_EQ(std::ranges::count_if(cuts(id), shows_result),
            small_spec().result_ms / small_spec().media.segment_ms);
  const Battle ended = must(id, command::Read{});
  EXPECT_EQ(ended.phase, Phase::ended);
  EXPECT_EQ(ended.next, next);
  EXPECT_EQ(hosts[0].goodbye->code, Code::ended);
  mixer.source.fetch(id, *ended.newest + 1);
  sim.run_for(deadline::kCutsKept + 1s);
  EXPECT_THAT(mixer.refusals,
              ElementsAre(Pair(*ended.newest + 1, Code::ended), Pair(std::nullopt, Code::ended)));
  // By then the battle is only on disk.
  sim.run_for(5s);
  mixers[1]->source.follow(id);
  sim.run_for(1s);
  EXPECT_THAT(mixers[1]->refusals, ElementsAre(Pair(std::nullopt, Code::ended)));
}

TEST_F(Timeline, ANewNameOrAMuteActsFromTheNextCutAndChangesNoEarlierOne) {
  const BattleId id = create();
  HostSpec host = small_spec().hosts[1];
  const std::string first_name = host.name;
  for (const char* name : {"Second", "Third"}) {
    sim.run_for(10s);
    host.name = name;
    const Index before = *must(id, command::SeatHost{host}).newest;
    must(id, command::MuteHost{host.id, host.name == "Third"});
    sim.run_for(1s);
    EXPECT_NE(cuts(id)[before].cut->tiles[1].name, name);
    EXPECT_EQ(cuts(id)[before + 1].cut->tiles[1].name, name);
    EXPECT_EQ(newest(id).tiles[1].muted, host.name == "Third");
  }
  // The first has only its reel left.
  for (const Index index : {2, 35}) mixers[0]->source.fetch(id, index);
  sim.run_for(100ms);
  ASSERT_EQ(mixers[0]->fetched.size(), 2U);
  EXPECT_EQ(mixers[0]->fetched[0]->tiles[1].name, first_name);
  EXPECT_EQ(wire::encode(*mixers[0]->fetched[1]), wire::encode(*cuts(id)[35].cut));
}

TEST_F(Timeline, ACutKnowsWhoWasRemovedAlsoWhenOnlyItsReelIsLeft) {
  const BattleId id = create();
  sim.run_for(2s);
  const Index before = *must(id, command::Read{}).newest;
  const Index after = *must(id, command::UnseatHost{small_spec().hosts[1].id, true}).newest + 1;
  sim.run_for(30s);
  for (const Index index : {before, after}) mixers[0]->source.fetch(id, index);
  sim.run_for(100ms);
  ASSERT_EQ(mixers[0]->fetched.size(), 2U);
  EXPECT_EQ(mixers[0]->fetched[1]->chunks, Chunks::gone);
  EXPECT_EQ(mixers[0]->fetched[0]->removed, 0U);
  EXPECT_EQ(mixers[0]->fetched[1]->removed, 0b10U);
}

TEST_F(Timeline, ABridgeKeepsItsBarsAndStyleWhenOnlyItsReelIsLeft) {
  BattleSpec spec = small_spec();
  spec.media = {.codec = CodecKind::h264};
  spec.media.codec_version = 5;
  spec.style.background = 0x123456;
  const BattleId id = create(spec);
  sim.run_for(1s);
  vote(id, 0, 2);
  sim.run_for(1s);
  vote(id, 1, 5);
  sim.run_for(30s);
  constexpr Index kCuts = 12;
  for (Index index = 0; index < kCuts; ++index) mixers[0]->source.fetch(id, index, false);
  sim.run_for(100ms);
  ASSERT_EQ(mixers[0]->fetched.size(), kCuts);
  ASSERT_NE(cuts(id).at(0).cut->bars, cuts(id).at(kCuts - 1).cut->bars);
  for (const auto& old : mixers[0]->fetched) {
    EXPECT_EQ(old->chunks, Chunks::gone);
    EXPECT_EQ(old->bars, cuts(id).at(old->header.index).cut->bars);
    EXPECT_EQ(old->style.background, spec.style.background);
  }
}

TEST_F(Timeline, TheBattleSaysWhoIsFeedingAndWhatTheCountdownShows) {
  const BattleId id = create();
  TestHost& host = connect(id, "host1");
  stream(host);
  sim.run_for(2s);
  const Battle battle = must(id, command::Read{});
  EXPECT_EQ(battle.on_air.feeding, 0b10);
  EXPECT_EQ(battle.on_air.countdown, cuts(id).at(*battle.newest).cut->header.countdown);
  host.streaming = false;
  sim.run_for(4s);
  EXPECT_EQ(must(id, command::Read{}).on_air.feeding, 0);
}

TEST_F(Timeline, TakingDownStopsThePictureAndStillCountsTheVotes) {
  const BattleId id = create();
  vote(id, 1, 5);
  must(id, command::TakeDown{});
  const size_t before = cuts(id).size();
  mixers[1]->source.follow(id);
  sim.run_for(2s);
  EXPECT_EQ(cuts(id).size(), before);
  for (const CutRecorder* mixer : mixers) {
    EXPECT_THAT(mixer->refusals, ElementsAre(Pair(std::nullopt, Code::taken_down)));
  }
  EXPECT_THAT(must(id, command::Read{}).points, ElementsAre(Points{}, Points{5, 0}));
}

TEST_F(Timeline, WithoutATallyMajorityThePictureGoesOnAndSaysStale) {
  const BattleId id = create();
  vote(id, 0, 7);
  sim.run_for(600ms);
  EXPECT_THAT(newest(id).header.counts, ElementsAre(7, 0));
  EXPECT_FALSE(newest(id).header.has(CutHeader::kStale));
  const auto lost = sim.fleet().with_role(Role::tally).first(2);
  for (const NodeId member : lost) sim.isolate(member, true);
  const size_t before = cuts(id).size();
  sim.run_for(10s);
  EXPECT_EQ(cuts(id).size(), before + 20);
  EXPECT_TRUE(newest(id).header.has(CutHeader::kStale));
  EXPECT_EQ(newest(id).header.phase, Phase::voting);
  must(id, command::Close{});
  EXPECT_THAT(wait_for_final(id).points, ElementsAre(Points{7, 0}, Points{}));
}

TEST_F(Timeline, NeitherANewLeaderNorANewBattleMakesAStaleBarLookFresh) {
  const BattleId id = create();
  sim.run_for(1s);
  for (const NodeId member : sim.fleet().with_role(Role::tally)) sim.isolate(member, true);
  sim.run_for(2s);
  const size_t before = cuts(id).size();
  kill_leader(id);
  for (int battle = 0; battle < 30; ++battle, sim.run_for(200ms)) create();
  ASSERT_GT(cuts(id).size(), before + 8);
  for (const auto& [when, cut, cut_at] : std::span(cuts(id)).subspan(before))
    EXPECT_EQ(cut->header.flags, CutHeader::kStale | CutHeader::kClockStopped) << cut->header.index;
}

TEST_F(Timeline, AClockThatMissedItsCutsRunsOnlyOnceVotesCanBeTaken) {
  const BattleId id = create();
  sim.run_for(1s);
  for (const Role role : {Role::tally, Role::stage}) {
    for (const NodeId member : sim.fleet().with_role(role)) sim.isolate(member, true);
  }
  sim.run_for(3s);
  const size_t before = cuts(id).size();
  const WallMs healed = sim.wall_ms();
  for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.isolate(member, false);
  sim.run_for(5s);
  ASSERT_GT(cuts(id).size(), before + 4);
  for (const auto& [when, cut, cut_at] : std::span(cuts(id)).subspan(before)) {
    const bool from_first_second = cut->header.cut_ms < healed - 2000;
    EXPECT_TRUE(from_first_second || cut->header.has(CutHeader::kClockStopped)) << cut->header.index;
  }
}

}  // namespace
}  // namespace duelcast::test
