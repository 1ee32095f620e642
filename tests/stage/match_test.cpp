// A battle's lobby, added time, forfeit and teams.
#include "common/battles/rules.h"
#include "contracts/protocol/battle_json.h"
#include "stage/rig.h"
#include "stage/state/bar_lengths.h"
#include "stage/state/shard_state.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

class Match : public StageTest {
 protected:
  // Hosts a and b against c and d.
  static constexpr const char* kTeams = R"("hosts": [{"id": "a"}, {"id": "b"}, {"id": "c"}, {"id": "d"}],
      "teams": [{"id": "red", "hosts": ["a", "b"]}, {"id": "blue", "name": "Blue", "hosts": ["c", "d"]}])";
  static constexpr const char* kDuel = R"("hosts": [{"id": "a"}, {"id": "b"}])";

  static BattleSpec spec_of(const std::string& hosts, const std::string& more = "") {
    return spec_from_json(parse_json(R"({"voting_s": 4, "result_s": 60, )" + hosts + more + "}"));
  }
  void play(const std::string& hosts, const std::string& more = "") { id = create(spec_of(hosts, more)); }
  boost::json::object read() { return battle_to_json(must(id, command::Read{})); }
  Battle timed_final() {
    wait_for([this] { return newest(id).header.phase == Phase::result; }, 60s);
    return must(id, command::Read{});
  }
  // For how long cuts with just these flags have shown time.
  Duration shown(uint8_t flags) {
    return newest(id).media.segment() * std::ranges::count_if(cuts(id), [flags](const auto& seen) {
             return (seen.cut->header.flags & ~CutHeader::kStale) == flags && seen.cut->header.countdown > 0;
           });
  }

  BattleId id;
};

TEST_F(Match, ALongLobbyUsesUpNoVotingTimeAndNoTimeForWaiting) {
  play(R"("hosts": [{"id": "a"}], "start": "manual")");
  EXPECT_EQ(refusal(id, command::Start{}).code, Code::conflict);
  sim.run_for(50s);
  kill_leader(id);
  sim.run_for(70s);
  EXPECT_EQ(read().at("phase"), "lobby");
  EXPECT_TRUE(battle_from_json(read()).in_lobby());
  EXPECT_EQ(newest(id).header.flags, CutHeader::kLobby | CutHeader::kClockStopped);
  must(id, command::SeatHost{{"b"}});
  const WallMs started = must(id, command::Start{}).started_ms;
  const Battle final = timed_final();
  EXPECT_EQ(must(id, command::Start{}).started_ms, started);
  EXPECT_EQ(final.outcome, Outcome::exact);
  EXPECT_EQ(shown(0), 4s);
  EXPECT_GE(final.closed_ms, started + 9000);
  EXPECT_LE(final.closed_ms, started + 10'000);
}

TEST_F(Match, ALateCutAfterTheStartCostsNoVotingTime) {
  for (Duration lobby = 2s; lobby < 3s; lobby += 100ms) {
    play(kDuel, R"(, "start": "manual", "media": {"segment_ms": 1000})");
    const NodeId slow = leader(id);
    sim.run_for(lobby);
    sim.pause(slow, true);
    sim.after(250ms, [&] { sim.pause(slow, false); });
    const WallMs started = must(id, command::Start{}).started_ms;
    wait_for([this] { return newest(id).header.countdown == 0; });
    EXPECT_GE(newest(id).header.cut_ms, started + 3900);
  }
}

TEST_F(Match, NobodyWinsALobbyUnlessTheOtherSideGivesUp) {
  play(kDuel, R"(, "start": "manual")");
  must(id, command::Close{});
  EXPECT_EQ(wait_for_final(id).winners(), 0);
  EXPECT_EQ(refusal(id, command::Start{}).code, Code::conflict);
  play(kDuel, R"(, "start": "manual")");
  must(id, command::Close{.forfeit = "a"});
  EXPECT_EQ(wait_for_final(id).winners(), 0b10);
}

TEST_F(Match, AnExtensionAddsItsTimeOnceAndOnlyBeforeZero) {
  play(kDuel);
  for (int repeat = 0; repeat < 3; ++repeat) must(id, command::Extend{{"glove", 3000}});
  EXPECT_EQ(refusal(id, command::Extend{{"glove", 4000}}).code, Code::conflict);
  EXPECT_EQ(refusal(id, command::Extend{{"none", 0}}).code, Code::malformed);
  wait_for([this] { return newest(id).header.countdown == 0; });
  EXPECT_THAT(refusal(id, command::Extend{{"late", 1000}}).message, HasSubstr("run out"));
  EXPECT_EQ(timed_final().outcome, Outcome::exact);
  EXPECT_EQ(shown(0), 7s);
  EXPECT_EQ(must(id, command::Extend{{"glove", 3000}}).added_ms(), 3000);
}

TEST_F(Match, OnlyATieBetweenSidesGetsOvertimeAndOnlyOnce) {
  for (const uint32_t points : {30, 31}) {
    play(kTeams, R"(, "overtime_s": 3)");
    vote(id, 0, 1, 15);
    vote(id, 1, 1, 15);
    vote(id, 2, 1, points);
    const Battle final = timed_final();
    EXPECT_EQ(final.outcome, Outcome::exact);
    EXPECT_EQ(shown(CutHeader::kOvertime), points == 30 ? 3s : 0s);
    EXPECT_EQ(final.winners(), points == 30 ? 0b1111 : 0b1100);
  }
}

TEST_F(Match, ARepeatedSignOffDoesNotCoverTheOvertime) {
  play(kDuel, R"(, "overtime_s": 2, "await_sign_off": true)");
  must(id, command::SignOff{});
  sim.run_for(30s);
  EXPECT_EQ(refusal(id, command::SignOff{}).code, Code::conflict);
  vote(id, 1, 1, 5);
  must(id, command::SignOff{2000});
  EXPECT_EQ(timed_final().winners(), 0b10);
}

// The late gift would have won without overtime.
TEST_F(Match, AResultIsForcedIfTheTieBeforeItsOvertimeWas) {
  play(kDuel, R"(, "overtime_s": 4, "await_sign_off": true)");
  wait_for([this] { return newest(id).header.has(CutHeader::kOvertime); }, 80s);
  vote(id, 0, 1, 100);
  vote(id, 1, 1, 101);
  must(id, command::SignOff{4000});
  EXPECT_EQ(timed_final().outcome, Outcome::forced);
}

TEST_F(Match, AHostWhoLeavesTheLobbyWinsOnlyIfSheIsBackBeforeTheClose) {
  for (const bool back : {false, true}) {
    play(kTeams, R"(, "start": "manual")");
    must(id, command::UnseatHost{"b"});
    must(id, command::Start{});
    if (back) must(id, command::SeatHost{{"b"}});
    must(id, command::UnseatHost{"b"});
    vote(id, 0, 1);
    must(id, command::Close{});
    must(id, command::SeatHost{{"b"}});
    EXPECT_EQ(wait_for_final(id).winners(), back ? 0b11 : 0b01);
  }
  play(kDuel, R"(, "start": "manual")");
  must(id, command::UnseatHost{"b"});
  must(id, command::SeatHost{{"c"}});
  must(id, command::Close{.forfeit = "c"});
  EXPECT_EQ(wait_for_final(id).winners(), 0b001);
}

TEST_F(Match, ATeamWinsByItsTotalWithItsGuestsAndWithoutItsRemovedHosts) {
  play(kTeams);
  vote(id, 0, 1, 100);
  vote(id, 2, 1, 60);
  vote(id, 3, 1, 50);
  EXPECT_THAT(refusal(id, command::SeatHost{{"e"}}).message, HasSubstr("teams"));
  must(id, command::SeatHost{{.id = "e", .team = "blue"}});
  EXPECT_EQ(refusal(id, command::SeatHost{{.id = "e", .team = "red"}}).code, Code::conflict);
  run(id, command::UnseatHost{"c", true});
  must(id, command::Close{});
  EXPECT_EQ(wait_for_final(id).winners(), 0b11000);
  EXPECT_EQ(newest(id).teams.at(1).hosts, 0b11100);
  EXPECT_EQ(read().at("teams").at(1),
            parse_json(R"({"id": "blue", "name": "Blue", "hosts": ["c", "d", "e"], "points": 110})"));
}

TEST_F(Match, AForfeitLosesForTheWholeSideAndCannotFollowAClose) {
  play(kTeams);
  vote(id, 0, 1, 100);
  EXPECT_EQ(refusal(id, command::Close{.forfeit = "x"}).code, Code::unknown_host);
  must(id, command::Close{.forfeit = "b"});
  EXPECT_EQ(wait_for_final(id).winners(), 0b1100);
  must(id, command::Close{.forfeit = "b"});
  EXPECT_EQ(refusal(id, command::Close{.forfeit = "c"}).code, Code::conflict);
  EXPECT_EQ(read().at("forfeit"), "b");
}

TEST_F(Match, AHostWhoIsCreatedBlankedAndMutedIsSoInTheFirstCut) {
  play(R"("hosts": [{"id": "a", "blanked": true}, {"id": "b", "muted": true}])");
  EXPECT_EQ(cuts(id).front().cut->tiles[0].state, TileState::blanked);
  EXPECT_TRUE(cuts(id).front().cut->tiles[1].muted);
  const Battle shown = must(id, command::BlankHost{"a", false});
  EXPECT_FALSE(must(id, command::Create{shown.spec}).hosts[0].blanked);
}

TEST_F(Match, AHostIsInTheRematchBeforeSheMovesThereAndHerOwnFeedTakesOver) {
  const std::string rooms = R"("hosts": [{"id": "a", "room": "r"}, {"id": "b"}])";
  const BattleId rematch = create(spec_of(rooms, R"(, "start": "manual")"));
  BattleSpec spec = spec_of(rooms);
  spec.result_ms = 1000;
  id = create(spec);
  must(id, command::NameNext{rematch});
  const Grant grant{.room = "r", .host = "a"};
  TestHost& first = connect(id, "a", 0, grant);
  stream(first);
  sim.run_for(3s);
  EXPECT_EQ(newest(rematch).tiles[0].state, TileState::placeholder);
  wait_for([&] { return first.goodbye.has_value(); });
  EXPECT_EQ(first.goodbye->code, Code::ended);
  const size_t from = cuts(rematch).size();
  sim.run_for(1s);
  TestHost& second = connect(rematch, "a", 1, grant, first.started->since);
  stream(second);
  sim.run_for(5s);
  EXPECT_FALSE(second.goodbye);
  EXPECT_THAT(states(rematch, 0).substr(from), testing::MatchesRegex("[LH]+L"));
}

TEST_F(Match, ItsHistoryHasEachChangeOnceAndIsStoredWithTheResult) {
  using enum History::Kind;
  play(kDuel, R"(, "start": "manual")");
  must(id, command::Extend{{"long", 600'000}});
  for (int repeat = 0; repeat < 2; ++repeat) must(id, command::Start{});
  for (int second = 0; second < 200; ++second, sim.run_for(1s)) vote(id, 0, 1);
  for (const Role role : {Role::tally, Role::stage}) {
    for (const bool paused : {true, false}) {
      for (const NodeId member : sim.fleet().with_role(role)) sim.pause(member, paused);
      sim.run_for(4s);
    }
  }
  must(id, command::MuteHost{"b"});
  must(id, command::Close{.forfeit = "a"});
  sim.run_for(5min);
  EXPECT_TRUE(stores.at(leader(id)).find(id));
  const History kept = history(id);
  EXPECT_THAT(events(id), testing::ElementsAre(extended, started, clock_stopped, clock_resumed, clock_stopped,
                                               clock_resumed, muted, closed));
  EXPECT_EQ(kept.events.back().subject, "a");
  EXPECT_THAT(kept.scores.size(), testing::AllOf(testing::Gt(32), testing::Le(64)));
  EXPECT_LE(kept.scores.front().counts[0], 4);
  EXPECT_THAT(kept.scores.back().counts, testing::ElementsAre(200, 0));
}

TEST_F(Match, ItsHistoryHasAnEndAfterTheCloseAndTellsABanThatFailedApart) {
  using enum History::Kind;
  play(kDuel);
  for (int repeat = 0; repeat < 2; ++repeat) must(id, command::Ban{.people = {7}, .here_only = true});
  must(id, command::Ban{{7}});
  must(id, command::Close{});
  for (int repeat = 0; repeat < 2; ++repeat) must(id, command::End{});
  ASSERT_THAT(events(id), testing::ElementsAre(banned, banned, closed, end));
  EXPECT_EQ(history(id).events[0].subject, "here");
  EXPECT_EQ(history(id).events[1].subject, "");
}

TEST_F(Match, AFullHistoryStillGetsTheClose) {
  id = create();
  for (int call = 0; call < 4100; ++call) must(id, command::MuteHost{"host0", call % 2 == 0});
  must(id, command::Close{});
  EXPECT_EQ(events(id).back(), History::Kind::closed);
  EXPECT_EQ(history(id).omitted, 4);
}

TEST(Chronicle, AStopForMissedCutsIsListedAtTheCutBeforeThem) {
  using namespace stage;
  using enum History::Kind;
  ShardState state;
  const BattleId id{{1, 1, 0}, 1};
  const auto apply = [&](WallMs now, const Step& step) {
    state.apply(Bytes(wire::encode(kFormat, now, step)), {}, {});
  };
  const auto cut = [&](uint64_t age_ms) { apply(1 + age_ms, step::MakeCut{.serial = 1, .age_ms = age_ms}); };
  apply(1, step::RunCommand{.battle = id, .command = command::Create{small_spec()}, .window = 4});
  cut(500);
  apply(4001, step::RunCommand{.battle = id, .command = command::MuteHost{"host0"}});
  cut(4500);
  std::vector<std::tuple<History::Kind, uint64_t, Index>> listed;
  for (const History::Event& event : state.find(id)->chronicle.history.events)
    listed.emplace_back(event.kind, event.when.after_ms, event.when.index);
  EXPECT_EQ(listed, (decltype(listed){{clock_stopped, 500, 1}, {muted, 4000, 1}, {clock_resumed, 4500, 2}}));
}

TEST_F(Match, TheBarsGoByTheSidesThatStillPlay) {
  const std::string three = R"("hosts": [{"id": "a"}, {"id": "b"}, {"id": "c"}], "media": {"codec": "h264"})";
  for (const char* teams : {"", R"(, "teams": [{"id": "x", "hosts": ["a"]}, {"id": "y", "hosts": ["b"]},
                                              {"id": "z", "hosts": ["c"]}])"}) {
    play(three, teams);
    vote(id, 0, 1, 100'000);
    must(id, command::UnseatHost{"a", true});
    vote(id, 1, 1, 400);
    vote(id, 2, 1, 100);
    timed_final();
    EXPECT_THAT(newest(id).bars, testing::ElementsAre(235, 235, 58));
  }
}

TEST_F(Match, ABannerShowsForItsTimeAndARepeatDoesNotLengthenThat) {
  play(kDuel);
  for (int repeat = 0; repeat < 2; ++repeat, sim.run_for(1s))
    must(id, command::ShowBanner{"Double points", 2000});
  sim.run_for(2s);
  const auto shows = [](const auto& seen) { return seen.cut->banner == "Double points"; };
  EXPECT_EQ(std::ranges::count_if(cuts(id), shows) * newest(id).media.segment(), 2s);
  must(id, command::ShowBanner{"A mistake", 60'000});
  must(id, command::ShowBanner{"", 1});
  sim.run_for(1s);
  EXPECT_EQ(newest(id).banner, "");
}

TEST_F(Match, ABadStyleIsRefusedByName) {
  const auto why = [this](const std::string& style) -> std::string {
    try {
      const std::string three =
          R"("hosts": [{"id": "a"}, {"id": "b"}, {"id": "c"}], "media": {"codec": "h264"})";
      return refusal(mint(), command::Create{spec_of(three, R"(, "style": )" + style)}).message;
    } catch (const Refusal& refused) {
      return refused.what();
    }
  };
  EXPECT_THAT(why(R"({"panel": "strip"})"), HasSubstr("two hosts or two teams"));
  EXPECT_THAT(why(R"({"colours": ["red"]})"), HasSubstr("style.colours[0]"));
  EXPECT_THAT(why(R"({"words": {"final": "Fin"}})"), HasSubstr("Counting, Final"));
  EXPECT_THAT(why(R"({"logo": "R0lGODlh"})"), HasSubstr("PNG"));
}

TEST(BarLengths, ShowAThreefoldLeadAtAnyScaleAndNeverShrinkOrMislead) {
  for (const uint64_t scale : {1, 1000, 1'000'000'000}) {
    std::vector<uint8_t> bars;
    for (uint64_t elapsed = 0; elapsed <= 255; ++elapsed)
      stage::grow_bars(
          bars, rank_sides(std::array{35 * scale * elapsed / 255, 12 * scale * elapsed / 255}, {}, 0b11, 0),
          elapsed);
    EXPECT_GT(bars[0], 2.8 * bars[1]);
  }
  std::mt19937_64 random(1);
  std::vector<uint8_t> bars(3);
  std::array<uint64_t, 3> counts{};
  for (int elapsed = 0; elapsed <= 255; ++elapsed) {
    counts[random() % 3] += random() % (uint64_t{2} << (elapsed / 8));
    const std::vector<uint8_t> before = bars;
    stage::grow_bars(bars, rank_sides(counts, {}, 0b111, 0), elapsed);
    for (size_t host = 0; host < 3; ++host) {
      EXPECT_GE(bars[host], before[host]);
      for (size_t other = 0; other < 3; ++other)
        EXPECT_TRUE(counts[host] < counts[other] || bars[host] >= bars[other]);
    }
  }
}

TEST(ChainOfBattles, CanAlwaysBanOneMore) {
  Battle battle = stage::new_battle({}, small_spec(), 1);
  battle.created_in = kFormat;
  while (battle.banned.size() < 20'000) battle.banned.push_back(battle.banned.size());
  EXPECT_KNOWN_BUG(EXPECT_NO_THROW(stage::amend(battle, command::Ban{{UINT64_MAX}}, 1)),
                   "a battle can ban 20000 viewers");
}

TEST_F(Match, BadTeamsAreRefusedByName) {
  const auto why = [this](const std::string& teams) -> std::string {
    try {
      return refusal(mint(), command::Create{spec_of(kDuel, R"(, "teams": )" + teams)}).message;
    } catch (const Refusal& refused) {
      return refused.what();
    }
  };
  EXPECT_THAT(why(R"([{"id": "r", "hosts": ["a", "b"]}])"), HasSubstr("teams"));
  EXPECT_THAT(why(R"([{"id": "r", "hosts": ["a"]}, {"id": "r", "hosts": ["b"]}])"), HasSubstr("the id 'r'"));
  EXPECT_THAT(why(R"([{"id": "r", "hosts": ["a"]}, {"id": "s", "hosts": []}])"), HasSubstr("host 'b'"));
  EXPECT_THAT(why(R"([{"id": "r", "hosts": ["a", "b"]}, {"id": "s", "hosts": []}])"), HasSubstr("team 's'"));
  EXPECT_THAT(why(R"([{"id": "r", "hosts": ["a"]}, {"id": "s", "hosts": ["a"]}])"),
              HasSubstr("teams[1].hosts[0]"));
}

}  // namespace
}  // namespace duelcast::test
