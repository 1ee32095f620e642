// Each way into an ingest node, against each reason to keep somebody out or to end her connection.
#include "stage/call_rig.h"

namespace duelcast::test {
namespace {

enum class Door : uint8_t { rtmp, srt, whip, call, moderator };

class IngestGate : public CallRig {
 protected:
  IngestGate() : CallRig(1, 2) {}

  BattleId open_real_battle(const std::optional<BattleId>& next = {}) {
    media = {.codec = CodecKind::h264, .codec_version = newest_codec_version(sim.format)};
    return open_battle(2, next);
  }
  void set_keys(const Keys& others) {
    for (const NodeId id : ingests) sim.after(0s, id, [=, this] { senders[id]->gate().set_keys(others); });
    sim.run_for(10ms);
  }

  const BattleId battle = open_real_battle();
};

class IngestDoors : public IngestGate, public testing::WithParamInterface<Door> {
 protected:
  static bool is_stream() { return GetParam() == Door::rtmp || GetParam() == Door::srt; }

  // WebRTC's dials go where the edge sends them.
  Code dial(Duration wait = 500ms) {
    Code code = Code::ok;
    if (is_stream()) {
      sim.after(0s, node, [&] { code = dial_stream(); });
    } else {
      const bool is_moderator = GetParam() == Door::moderator;
      callers.emplace_back(*this, "host0",
                           call::Dial{.battle = GetParam() == Door::whip ? BattleId() : battle,
                                      .token = is_moderator ? "" : token,
                                      .feed = is_moderator ? call::key_mark("first") : 0},
                           NodeId::none);
    }
    sim.run_for(wait);
    return is_stream() ? code : callers.back().answer;
  }

  Code dial_stream() {
    try {
      if (GetParam() == Door::srt) senders[node]->gate().check_sender(token, sim.wall_ms());
      senders[node]->take(senders[node]->admit(token), SenderProtocol::rtmp, new_source(node));
      return Code::ok;
    } catch (const Refusal& refusal) {
      return refusal.code();
    }
  }

  size_t processes() const {
    size_t count = open_sources;
    for (const SimCaller& caller : callers) count += caller.lines();
    return count;
  }

  std::string token = token_of(0);
  const NodeId node = ingests[0];
};

TEST_P(IngestDoors, ARemovedKeyEndsHerAndKeepsHerOut) {
  ASSERT_EQ(dial(2s), Code::ok);
  set_keys({.platform = {"first"}, .tokens = keys.tokens});
  sim.run_for(300ms);
  ASSERT_GT(processes(), 0);
  set_keys({.platform = {"second"}, .tokens = {{"key", "another secret"}}});
  sim.run_for(300ms);
  EXPECT_EQ(processes(), 0);
  EXPECT_EQ(dial(), GetParam() == Door::moderator ? Code::unavailable : Code::unauthorized);
  EXPECT_EQ(processes(), 0);
}

TEST_P(IngestDoors, ADrainingNodeTakesNobody) {
  for (const NodeId id : ingests) sim.after(0s, id, [=, this] { senders[id]->on_drain(); });
  sim.run_for(10ms);
  EXPECT_EQ(dial(), Code::draining);
}

TEST_P(IngestDoors, ANodeThatAloneHasLostTheStageSendsHerElsewhereAndLaterTakesHerAgain) {
  ASSERT_EQ(dial(2s), Code::ok);
  const NodeId cut_off = is_stream() ? node : callers[0].node;
  part_from_stage(cut_off, true);
  sim.run_for(8s);
  if (is_stream()) {
    EXPECT_EQ(dial(), Code::unavailable);
  } else {
    EXPECT_NE(callers[0].node, cut_off);
    EXPECT_EQ(dial(), Code::ok);
    EXPECT_THAT(callers.back().node, testing::Not(testing::AnyOf(cut_off, NodeId::none)));
  }
  part_from_stage(cut_off, false);
  sim.run_for(3s);
  EXPECT_EQ(dial(), Code::ok);
  EXPECT_EQ(is_stream() ? node : callers.back().node, cut_off);
}

INSTANTIATE_TEST_SUITE_P(Each, IngestDoors,
                         testing::Values(Door::rtmp, Door::srt, Door::whip, Door::call, Door::moderator));

using HostsDoors = IngestDoors;

TEST_P(HostsDoors, AnExpiredTokenFinishesItsBattleAndEntersNoneThatIsCreatedLater) {
  token = token_of(0, {}, 10s);
  const BattleId next = mint();
  must(battle, command::NameNext{next});
  ASSERT_EQ(dial(2s), Code::ok);
  must(battle, command::TakeDown{});
  sim.run_for(2s);
  ASSERT_GT(processes(), 0);
  sim.run_for(20s);
  EXPECT_EQ(processes(), 0);
  EXPECT_EQ(dial(), Code::unauthorized);
}

TEST_P(HostsDoors, AFloodOfDialsIsRefusedAndKeepsNoOtherHostOut) {
  int taken = 0;
  for (int count = 0; count < 40; ++count) {
    taken += dial(150ms) == Code::ok ? 1 : 0;
    ASSERT_LE(processes(), 12);
    if (!is_stream()) callers.back().ending = Code::ok;
  }
  EXPECT_EQ(taken, 12);
  EXPECT_EQ(dial(), Code::rate_limited);
  token = token_of(1);
  EXPECT_EQ(dial(), Code::ok);
}

INSTANTIATE_TEST_SUITE_P(Each, HostsDoors, testing::Values(Door::rtmp, Door::srt, Door::whip, Door::call));

TEST_F(IngestGate, AModeratorWhoseKeyIsNotKnownGoesWithAnyPlatformKey) {
  const SimCaller& moderator = join_with("moderator", {.battle = battle});
  set_keys({.platform = {"first", "second", "third"}, .tokens = keys.tokens});
  ASSERT_EQ(moderator.lines(), 1);
  set_keys({.platform = {"first", "third"}, .tokens = keys.tokens});
  EXPECT_EQ(moderator.lines(), 0);
}

TEST_F(IngestGate, AFeedsLobbiesTakeNoCallersPlace) {
  for (int count = 0; count < 20; ++count) open_real_battle();
  const SimCaller& ana = join_with("host0", {.token = token_of(0)});
  sim.run_for(3s);
  EXPECT_EQ(sim.node(ana.node).metrics().value("call_callers"), 0);
  EXPECT_EQ(gets(join("host1", battle)), "host0");
}

TEST_F(IngestGate, DialsThatWaitMakeWayForEachOtherAndNotAsAnotherDevice) {
  join("host0", battle);
  for (const NodeId id : ingests) part_from_stage(id, true);
  sim.run_for(4s);
  for (int count = 0; count < 10; ++count) {
    callers.emplace_back(*this, "host0", call::Dial{.battle = battle, .token = token_of(0)}, NodeId::none);
    sim.run_for(100ms);
  }
  for (const SimCaller& caller : callers) EXPECT_EQ(caller.ending, std::nullopt);
}

}  // namespace
}  // namespace duelcast::test
