// What a host captures while she is muted or blanked stays off the air when the bar is lifted.
#include "common/media/feed_size.h"
#include "common/media/h264/test_picture.h"
#include "common/media/sound/test_sound.h"
#include "common/media/tracks.h"
#include "stage/studio.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

// The parameter says whether she is blanked, or only muted.
class Lifting : public Studio, public testing::WithParamInterface<bool> {
 protected:
  static constexpr Duration kSegment = 250ms;
  static constexpr auto kTimeTrack = static_cast<TrackKind>(9);

  Lifting() : Studio(1, 1) {}

  void bar() {
    set(true);
    bars.emplace_back(sim.now(), kNever);
  }
  void lift() {
    bars.back().second = sim.now();
    set(false);
  }
  void set(bool on) {
    must(battle,
         GetParam() ? command::Command(command::BlankHost{"host0", on}) : command::MuteHost{"host0", on});
  }

  static bool airs(const Tile& tile) { return tile.state == TileState::live && (GetParam() || !tile.muted); }
  bool is_back_within(Duration limit) {
    const size_t before = cuts(battle).size();
    return sim.run_until([&] { return cuts(battle).size() > before && airs(newest(battle).tiles[0]); },
                         limit);
  }

  // A chunk has what was captured from its time on, for a segment's duration.
  void expect_nothing_barred_on_air(std::optional<BattleId> other = {}) {
    for (const auto& seen : cuts(other.value_or(battle))) {
      const Tile& tile = seen.cut->tiles[0];
      if (!airs(tile)) continue;
      const auto own = find_track(tile.chunk.view(), kTimeTrack);
      const Time began = own ? wire::decode<Frame>(*own).made() : frame_in(tile.chunk).made();
      for (const auto& [from, until] : bars)
        ASSERT_FALSE(began + kSegment > from && began < until)
            << (until - began) / 1ms << " ms before the lifting";
    }
  }

  // Her app, at a real edge.
  void go_live(std::optional<Grant> grant = {}) {
    app = &connect(battle, "host0", 0, std::move(grant));
    const Media& media = app->started->media;
    tracks = wire::decode<std::vector<Track>>(chunk_within(
        media, feed_size_for(media), {h264::test_picture(64, 64, 0, 0)}, sound::test_sound(media, 0, 0)));
    tracks.push_back({kTimeTrack, {}});
    film();
    ASSERT_TRUE(is_back_within(2s));
  }

  // A chunk is ready 0.1 s after its end.
  void film() {
    sim.after(kSegment, [this] { film(); });
    tracks.back().data =
        Bytes(wire::encode(Frame{"app", static_cast<uint64_t>(sim.now().time_since_epoch() / 1us)}));
    const protocol::Chunk chunk{filmed++, Bytes(wire::encode(tracks)),
                                names_marks ? std::optional(app->mark) : std::nullopt};
    sim.after(kSegment + 100ms, [this, chunk] {
      unsent.push_back(chunk);
      if (!stalled) send(unsent.size());
    });
  }

  void send(size_t count) {
    for (; count > 0; --count) {
      if (unsent.front().mark && unsent.front().number < first_of_connection) unsent.front().mark = 0;
      app->session->on_message(protocol::encode(unsent.front()));
      unsent.pop_front();
    }
  }

  // The lifting meets every moment of a segment.
  void lift_often(Duration limit) {
    for (Duration time = 1s; time < 1s + kSegment; time += 30ms) {
      bar();
      sim.run_for(time);
      lift();
      ASSERT_TRUE(is_back_within(limit));
    }
    expect_nothing_barred_on_air();
  }

  void lift_in_a_stall(Duration after) {
    bar();
    stalled = true;
    sim.run_for(1s);
    lift();
    sim.run_for(after);
  }

  // From then on her app's feed is copied to the next battle.
  void show_the_result(const BattleId& next) {
    must(battle, command::Start{});
    must(battle, command::End{next});
  }

  void put_newest_first() {
    std::rotate(unsent.begin(), unsent.end() - 1, unsent.end());
    const uint32_t first = unsent[1].number;
    for (uint32_t place = 0; place < unsent.size(); ++place) unsent[place].number = first + place;
  }

  void expect_backlog_to_stay_off_air() {
    for (size_t ahead = unsent.size(); ahead > 0; --ahead) {
      send(1);
      sim.run_for(kSegment);
    }
    stalled = false;
    ASSERT_TRUE(is_back_within(3s));
    expect_nothing_barred_on_air();
  }

  const Grant for_her_room{{}, "room0", "host0"};
  BattleId battle = open_battle(true);
  std::vector<std::pair<Time, Time>> bars;
  TestHost* app = nullptr;
  std::vector<Track> tracks;
  std::deque<protocol::Chunk> unsent;
  uint32_t filmed = 0;
  // A mark holds only on the connection that brought it.
  uint32_t first_of_connection = 0;
  bool names_marks = true;
  bool stalled = false;
};

TEST_P(Lifting, AirsNothingEarlierOfAnApp) {
  go_live();
  lift_often(1200ms);
}

TEST_P(Lifting, AirsNothingEarlierOfAnAppThatKnowsNoMarks) {
  names_marks = false;
  go_live();
  lift_often(2500ms);
}

TEST_P(Lifting, AirsNothingThatAnAppsStallHasKept) {
  go_live();
  for (const bool names : {true, false}) {
    names_marks = names;
    // With the longer, the edge holds her first chunks.
    for (const Duration after : {100ms, 1500ms}) {
      lift_in_a_stall(after);
      stalled = false;
      ASSERT_TRUE(is_back_within(3s));
    }
  }
  expect_nothing_barred_on_air();
}

// `duelcast host` fills its sender's stall with new chunks, and then sends what the stall has kept.
TEST_P(Lifting, AirsNothingOldThatFollowsANewChunk) {
  go_live();
  lift_in_a_stall(1s);
  put_newest_first();
  expect_backlog_to_stay_off_air();
}

TEST_P(Lifting, AirsNothingOldThatFollowsANewChunkAndASecondLifting) {
  go_live();
  lift_in_a_stall(1s);
  put_newest_first();
  send(1);
  sim.run_for(kSegment);
  for (const bool on : {true, false}) must(battle, command::MuteHost{"host0", on});
  expect_backlog_to_stay_off_air();
}

TEST_P(Lifting, AirsNothingOfABacklogThatANarrowUplinkGivesOutSlowly) {
  names_marks = false;
  go_live();
  app->answers_pings = false;
  bar();
  stalled = true;
  sim.run_for(1500ms);
  for (int turn = 0; turn < 3; ++turn) {
    send(1);
    sim.run_for(1500ms);
  }
  lift();
  for (size_t ahead = unsent.size(); ahead > 0; --ahead) {
    send(1);
    sim.run_for(200ms);
  }
  app->answers_pings = true;
  stalled = false;
  ASSERT_TRUE(is_back_within(3s));
  expect_nothing_barred_on_air();
}

TEST_P(Lifting, AirsNothingThatAnAppBringsToANewConnection) {
  go_live();
  lift_in_a_stall(5s);
  app = &connect(battle, "host0", 1, {}, app->started->since);
  unsent = {unsent.at(3)};
  stalled = false;
  send(1);
  ASSERT_TRUE(is_back_within(2s));
  expect_nothing_barred_on_air();
}

// Her app keeps no account of bars, and may go to any edge.
TEST_P(Lifting, KeepsAnAppsBarredTimeOutOfTheNextBattle) {
  go_live(for_her_room);
  for (const bool names : {true, false}) {
    for (const bool is_lifted : {false, true}) {
      names_marks = names;
      const BattleId next = open_battle(true);
      show_the_result(next);
      ASSERT_TRUE(sim.run_until([&] { return !cuts(next).empty() && airs(newest(next).tiles[0]); }, 3s));
      bar();
      sim.run_for(1s);
      stalled = true;
      sim.run_for(300ms);
      is_lifted ? lift() : void(bars.back().second = sim.now());
      must(battle, command::TakeDown{});
      battle = next;
      app = &connect(next, "host0", names ? 1 : 0, for_her_room, app->started->since);
      first_of_connection = filmed;
      stalled = false;
      ASSERT_TRUE(is_back_within(names ? 1200ms : 2500ms));
      bars.back().first += 2 * kSegment;
      expect_nothing_barred_on_air();
    }
  }
}

TEST_P(Lifting, CostsAnAppThatWasNotBarredNoChunkInTheNextBattle) {
  go_live(for_her_room);
  const BattleId next = open_battle(true);
  show_the_result(next);
  sim.run_for(2s);
  must(battle, command::TakeDown{});
  for (const size_t edge : {1, 0}) {
    app = &connect(next, "host0", edge, for_her_room, app->started->since);
    sim.run_for(1s);
    EXPECT_THAT(app->answers, testing::Each(testing::Field(&protocol::ChunkAnswer::code, Code::ok)));
  }
}

TEST_P(Lifting, AirsNothingEarlierOfAnEncoder) {
  SimEncoder& obs = encoder("obs");
  obs.encoding = 900ms;
  obs.group = 8;
  ASSERT_TRUE(is_back_within(3s));
  lift_often(2s);
  obs.held_up = 2s;
  lift_often(4s);
}

TEST_P(Lifting, KeepsAnEncodersBarredTimeOutOfTheNextBattle) {
  bar();
  const BattleId next = open_battle(true);
  must(battle, command::NameNext{next});
  encoder("obs").encoding = 900ms;
  sim.run_for(4s);
  lift();
  ASSERT_TRUE(comes_on(next, "obs", 2s));
  sim.run_for(1s);
  // What is on its way at the bar's start is from before it.
  bar();
  sim.run_for(2s);
  end_battle(battle);
  bars.back().second = sim.now();
  ASSERT_TRUE(comes_on(next, "obs", 2s));
  expect_nothing_barred_on_air(next);
}

// It may be named at the last moment, or lie behind a `next` that is called off.
TEST_P(Lifting, KeepsAnEncodersBarredTimeOutOfEveryLobbyAndOfNoOtherBattle) {
  const BattleId lobby = open_battle(true);
  const BattleId other = open_battle(true);
  encoder("obs").encoding = 900ms;
  ASSERT_TRUE(comes_on(lobby, "obs"));
  bar();
  ASSERT_TRUE(comes_on(lobby, "obs", 500ms));
  lift();
  sim.run_for(5s);
  for (const BattleId& id : {battle, other}) must(id, command::Start{});
  sim.run_for(5s);
  bars.clear();
  bar();
  const size_t before = cuts(other).size();
  sim.run_for(4s);
  must(battle, command::NameNext{lobby});
  must(battle, command::TakeDown{});
  bars.back().second = sim.now();
  ASSERT_TRUE(comes_on(lobby, "obs", 2s));
  expect_nothing_barred_on_air(lobby);
  EXPECT_THAT(states(other, 0).substr(before), testing::MatchesRegex("L+"));
}

// Only the first battle's shard knows of the bar, or that the other battle follows it.
TEST_P(Lifting, KeepsAnEncoderOutOfTheNextBattleThoughTheFirstOnesShardIsSilent) {
  BattleId next = open_battle(true);
  while (leader(next) == leader(battle)) next = open_battle(true, next.shard.log + 1);
  must(battle, command::NameNext{next});
  bar();
  sim.block(ingests[0], leader(battle), true);
  encoder("obs");
  sim.run_for(4s);
  EXPECT_KNOWN_BUG(expect_nothing_barred_on_air(next), "before the lifting");
}

// The bar and the battle's end both fall into the outage, and her links come back one by one.
TEST_P(Lifting, KeepsAnEncodersBacklogOutOfTheNextBattleAfterItsNodesOutage) {
  BattleId next = open_battle(true);
  while (leader(next) == leader(battle)) next = open_battle(true, next.shard.log + 1);
  must(battle, command::NameNext{next});
  SimEncoder& obs = encoder("obs");
  ASSERT_TRUE(comes_on(next, "obs"));
  sim.isolate(ingests[0], true);
  sim.block(ingests[0], leader(battle), true);
  sim.run_for(300ms);
  bar();
  sim.run_for(7s);
  must(battle, command::TakeDown{});
  bars.back().second = sim.now();
  obs.held_up = 6s;
  sim.isolate(ingests[0], false);
  sim.run_for(3s);
  sim.block(ingests[0], leader(battle), false);
  sim.run_for(3s);
  obs.held_up = {};
  ASSERT_TRUE(comes_on(next, "obs"));
  expect_nothing_barred_on_air(next);
}

TEST_P(Lifting, AirsNothingOfAnEncoderThatIsStillCatchingUp) {
  bar();
  sim.run_for(6s);
  lift();
  SimEncoder& obs = encoder("obs");
  for (obs.unseen_lag = 6s; obs.unseen_lag > 0s; obs.unseen_lag -= 500ms) sim.run_for(1s);
  ASSERT_TRUE(is_back_within(1s));
  expect_nothing_barred_on_air();
}

TEST_P(Lifting, AirsNothingOfSuchAnEncoderInABattleThatKnowsOfNoBar) {
  bars.emplace_back(sim.now() - 6s, sim.now());
  SimEncoder& obs = encoder("obs");
  for (obs.unseen_lag = 6s; obs.unseen_lag > 0s; obs.unseen_lag -= 500ms) sim.run_for(1s);
  ASSERT_TRUE(is_back_within(1s));
  expect_nothing_barred_on_air();
}

TEST_P(Lifting, AirsARedialsBacklogOnlyInAVotingThatHasLongHadHer) {
  SimEncoder& obs = encoder("obs");
  const auto is_back_with_a_backlog = [&] {
    obs.unseen_lag = {};
    EXPECT_TRUE(is_back_within(2s));
    sim.run_for(2s);
    obs.break_connection();
    obs.unseen_lag = 2s;
    sim.run_for(2s);
    return is_back_within(2s);
  };
  // Either backlog may be from under a bar in the battle before.
  EXPECT_FALSE(is_back_with_a_backlog());
  must(battle, command::Start{});
  EXPECT_FALSE(is_back_with_a_backlog());
  obs.unseen_lag = {};
  sim.run_for(60s);
  EXPECT_TRUE(is_back_with_a_backlog());
}

TEST_P(Lifting, LeavesASpareASpareInTheNextBattle) {
  const BattleId next = open_battle(true);
  must(battle, command::NameNext{next});
  const std::string token = new_token();
  encoder("obs", token);
  ASSERT_TRUE(comes_on(next, "obs"));
  bar();
  sim.run_for(4s);
  SimEncoder& spare = encoder("spare", token);
  sim.run_for(8s);
  end_battle(battle);
  sim.run_for(5s);
  EXPECT_EQ(showing(next), "obs");
  EXPECT_EQ(shown_since(next), "obs");
  EXPECT_EQ(spare.dials, 1);
}

// It may get the two seats in either order.
TEST_P(Lifting, KeepsASpareThatTakesOverOutOfTheNextBattle) {
  const BattleId next = open_battle(true);
  must(battle, command::NameNext{next});
  const std::string token = new_token();
  bar();
  SimEncoder* live = &encoder("obs", token);
  for (Duration time = 4s; time < 6s; time += 130ms) {
    sim.run_for(3s);
    SimEncoder& spare = encoder("spare", token);
    sim.run_for(time);
    live->break_connection(true);
    std::exchange(live, &spare)->switch_off();
  }
  sim.run_for(4s);
  lift();
  ASSERT_TRUE(comes_on(next, "spare", 2s));
  expect_nothing_barred_on_air(next);
}

TEST_P(Lifting, AirsNothingEarlierIfTheStagesLeaderDiesAtOnce) {
  go_live();
  bar();
  sim.run_for(1s);
  lift();
  kill_leader(battle);
  ASSERT_TRUE(is_back_within(5s));
  expect_nothing_barred_on_air();
}

INSTANTIATE_TEST_SUITE_P(Bars, Lifting, testing::Bool(),
                         [](const auto& each) { return each.param ? "Blanked" : "Muted"; });

using Unmuting = Studio;

TEST_F(Unmuting, CostsNoPicture) {
  const BattleId battle = open_battle(true);
  encoder("obs");
  ASSERT_TRUE(comes_on(battle, "obs"));
  must(battle, command::MuteHost{"host0"});
  sim.run_for(1s);
  const size_t before = cuts(battle).size();
  must(battle, command::MuteHost{"host0", false});
  sim.run_for(3s);
  EXPECT_THAT(states(battle, 0).substr(before), testing::MatchesRegex("L+"));
}

}  // namespace
}  // namespace duelcast::test
