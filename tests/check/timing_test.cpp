#include <cmath>

#include "check/show.h"

namespace duelcast::test {
namespace {

TEST(Histogram, MergedQuantilesAreNeverLowAndWithinOnePercent) {
  std::array<check::Histogram, 2> halves;
  for (int ms = 1; ms <= 1000; ++ms) halves[ms % 2].add(std::chrono::milliseconds(ms));
  halves[0].merge(halves[1]);
  for (const double share : {0.01, 0.5, 0.99}) {
    EXPECT_GE(halves[0].quantile(share), share);
    EXPECT_LE(halves[0].quantile(share), share * 1.01);
  }
  EXPECT_EQ(halves[0].maximum(), 1);
  halves[0].infinite = 11;
  EXPECT_TRUE(std::isinf(halves[0].quantile(0.99)));
}

TEST(Player, StallsForALateSegmentAndThenRunsFast) {
  check::Player player;
  const Time start{1h};
  EXPECT_EQ(player.play(start, 500ms).at, start + 300ms);
  EXPECT_EQ(player.play(start + 790ms, 500ms).at, start + 800ms);
  const auto late = player.play(start + 1400ms, 500ms);
  EXPECT_EQ(late.at, start + 1700ms);
  EXPECT_EQ(late.stall, 400ms);
  EXPECT_EQ(player.play(start + 1500ms, 500ms).at, start + 2200ms);
  EXPECT_EQ(player.play(start + 2000ms, 500ms).at, start + 2200ms + 476'190us);
}

TEST_F(Show, TapsAreTimedToDisplayInTheirGroups) {
  play(1);
  witness_.on_switched(now_, tap(kBig, check::kStorm | check::kSmall), Code::ok);
  play(1, kBig);
  const client::Tap first = tap(kGrid, check::kStorm);
  const client::Tap second = tap(kGrid, check::kCold);
  witness_.on_switched(now_, first, Code::superseded);
  witness_.on_switched(now_, second, Code::overloaded);

  const check::Timings timings = findings().timings;
  EXPECT_EQ(timings.small.to_arrival.maximum(), 0.5);
  EXPECT_EQ(timings.storm.to_display.maximum(), 0.8);
  EXPECT_EQ(timings.storm.untimed, 1);
  EXPECT_TRUE(std::isinf(timings.cold.to_display.maximum()));
  EXPECT_EQ(timings.join.maximum(), 0.5);
}

TEST_F(Show, AnOutageIsLeftOutOnlyForItsBattlesAndForFiveSeconds) {
  const check::Scope others{.all = false, .stage_cells = {2}};
  const check::Scope own{.all = false, .stage_cells = {kBattle.shard.cell}};
  recorder_.begin_outage(check::Fault::Kind::role, now_, others);
  vote(0);
  recorder_.begin_outage(check::Fault::Kind::role, now_, own);
  vote(0);
  recorder_.end_outage(check::Fault::Kind::role, now_, own);
  for (int i = 0; i < 2; ++i) {
    now_ += 3s;
    vote(0);
  }
  EXPECT_EQ(findings().timings.vote_ack.count(), 2);
}

TEST_F(Show, AJoinThatIsGivenUpCountsWithItsWaitSoFar) {
  now_ += 1800ms;
  EXPECT_EQ(findings().timings.join.maximum(), 1.8);
}

TEST_F(Show, StallsAndBrokenRunsCount) {
  play(17);
  play(1, kGrid, 1500ms);
  witness_.on_run_ended(now_, Code::out_of_window, {});
  EXPECT_EQ(recorder_.record().timings.stall_share(), 0.1);
  EXPECT_EQ(recorder_.record().timings.broken_runs, 1);
}

TEST_F(Show, ARunMayLackItsLastSegmentOnlyAfterAnInterruptionAndOnceItsBattleIsOver) {
  witness_.set_impaired();
  play(1);
  witness_.on_run_ended(now_, Code::ended, {});
  EXPECT_EQ(findings().timings.broken_runs, 1);
  join(witness_);
  play(1);
  witness_.hold(now_, now_ + 1s);
  witness_.on_run_ended(now_ += 1s, Code::ended, {});
  EXPECT_EQ(findings().timings.broken_runs, 1);
  join(witness_);
  play(1);
  EXPECT_EQ(findings().timings.broken_runs, 2);
}

TEST_F(Show, SegmentsThatTheClientReadLateStillCountForTheBitrate) {
  play(1);
  const Time last_read = now_;
  recorder_.unread_for = [&](Time now) { return now - last_read; };
  now_ += 2s;
  play(4, kGrid, 0ms);
  EXPECT_EQ(broken(), "");
  play(3, kGrid, 0ms);
  EXPECT_EQ(broken(), "bitrate");
}

TEST_F(Show, AnAnswerAndABarThatTheClientReadLateCountFromTheirEarliestArrival) {
  for (const Duration unread : {1600ms, 400ms}) {
    join(witness_);
    play(1);
    vote(0);
    const client::Tap made = tap(kBig);
    recorder_.unread_for = [=](Time) { return unread; };
    const std::string segment = mix(cut(next_), kBig);
    witness_.on_bytes(now_ += 3500ms, 6);
    witness_.on_switched(now_, made, Code::ok);
    deliver(witness_, segment);
    EXPECT_EQ(broken(), unread > 1s ? "" : "bar_fresh switch");
    ++next_;
    ++bar_[0];
  }
}

TEST_F(Show, RefusalsBeforeTheFirstJoinDoNotCountAsOneBurst) {
  check::Witness newcomer(recorder_);
  for (int i = 0; i < 200; ++i) newcomer.on_bytes(now_ += 1s, 12);
  join(newcomer);
  deliver(newcomer, mix(cut(0)));
  EXPECT_EQ(broken(), "");
}

TEST(Record, OfAnotherVersionIsRefused) {
  std::string bytes = check::encode_record({});
  ++bytes[0];
  EXPECT_THROW(check::decode_record(bytes), Refusal);
}

}  // namespace
}  // namespace duelcast::test
