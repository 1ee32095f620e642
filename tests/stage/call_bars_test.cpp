// Nothing that a host says under a bar reaches a call later: from each source, for each end of the bar, and
// after any stall that a connection outlasts.
#include <fmt/format.h>

#include "stage/call_rig.h"

namespace duelcast::test {
namespace {

enum class BarsEnd : uint8_t { lifting, battles_end, lifting_and_end, unseen_by_her_node };

// The first says whether she publishes by WHIP. The last is in seconds.
class CallBars : public CallRig, public testing::WithParamInterface<std::tuple<bool, BarsEnd, int>> {
 protected:
  CallBars() : CallRig(1, 1) {
    media = {.codec = CodecKind::h264, .codec_version = newest_codec_version(sim.format)};
  }

  void mute(const BattleId& battle, bool on) { must(battle, command::MuteHost{"host0", on}); }

  static void expect_nothing_from(const SimCaller& listener, Time from, Time until) {
    for (const auto& [said, kind, slot, run] : listener.heard) {
      ASSERT_FALSE(kind == call::kSound && said.said() > from && said.said() < until)
          << (until - said.said()) / 1ms << " ms before the bar's end";
    }
  }
};

TEST_P(CallBars, KeepBackAllThatWasSaidUnderThem) {
  const auto [by_whip, end, stall_s] = GetParam();
  const BattleId next = open_battle(2);
  const BattleId battle = open_battle(2, next);
  SimCaller& ana = join_with("host0", {.battle = by_whip ? BattleId() : battle, .token = token_of(0)});
  ana.most_at_once = 40;
  const SimCaller& bo = join("host1", battle);
  const SimCaller& in_the_lobby = join_with("moderator", {.battle = next});
  sim.run_for(2s);
  ASSERT_EQ(gets(bo), "host0");

  // Her node then learns of the bar and of its end together.
  if (end == BarsEnd::unseen_by_her_node) part_from_stage(ingests[0], true);
  ana.is_stalled = end == BarsEnd::unseen_by_her_node;
  mute(battle, true);
  const Time from = sim.now() + 400ms;
  sim.run_for(1s);
  ana.is_stalled = true;
  sim.run_for(stall_s * 900ms);
  const Time until = sim.now();
  if (end == BarsEnd::lifting || end == BarsEnd::lifting_and_end) mute(battle, false);
  if (end != BarsEnd::lifting) must(battle, command::TakeDown{});
  part_from_stage(ingests[0], false);
  if (end == BarsEnd::unseen_by_her_node) wait_for([&] { return bo.state.battle == next; });
  sim.run_for(stall_s * 100ms + (stall_s > 2 || end == BarsEnd::unseen_by_her_node ? 1500ms : 0ms));
  ana.is_stalled = false;
  sim.run_for(4s);

  EXPECT_EQ(gets(bo), "host0");
  expect_nothing_from(bo, from, until);
  if (by_whip) expect_nothing_from(in_the_lobby, from, until);
}

INSTANTIATE_TEST_SUITE_P(Each, CallBars,
                         testing::Combine(testing::Bool(),
                                          testing::Values(BarsEnd::lifting, BarsEnd::battles_end,
                                                          BarsEnd::lifting_and_end,
                                                          BarsEnd::unseen_by_her_node),
                                          testing::Values(0, 2, 4, 9, 13)),
                         [](const auto& each) {
                           return fmt::format("{}End{}Stall{}", std::get<0>(each.param) ? "Whip" : "Page",
                                              static_cast<int>(std::get<1>(each.param)),
                                              std::get<2>(each.param));
                         });

// The parameter is the most packets that come in 20 ms, in which she makes two. With 0 they come in bursts.
class CallBarsOfANewConnection : public CallRig, public testing::WithParamInterface<size_t> {};

TEST_P(CallBarsOfANewConnection, KeepBackABacklogThatItBeginsWith) {
  const BattleId battle = open_battle(2);
  const SimCaller& bo = join("host1", battle);
  must(battle, command::MuteHost{"host0"});
  SimCaller& ana =
      callers.emplace_back(*this, "host0", call::Dial{.battle = battle, .token = token_of(0)}, NodeId::none);
  ana.is_stalled = true;
  sim.run_for(2s);
  const Time lifted = sim.now();
  must(battle, command::MuteHost{"host0", false});
  sim.run_for(1s);
  ana.most_at_once = GetParam() == 0 ? 40 : GetParam();
  for (int turn = 0; turn < 400; ++turn) {
    ana.is_stalled = GetParam() == 0 && turn < 200 && turn % 15 != 0;
    sim.run_for(20ms);
  }
  EXPECT_EQ(gets(bo), "host0");
  for (const SimCaller::Heard& each : bo.heard)
    ASSERT_TRUE(each.kind != call::kSound || each.utterance.said() >= lifted);
}

INSTANTIATE_TEST_SUITE_P(Each, CallBarsOfANewConnection, testing::Values(SIZE_MAX, 3, 0));

}  // namespace
}  // namespace duelcast::test
