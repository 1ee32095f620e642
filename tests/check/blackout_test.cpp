// What a blackout and a lag excuse, and what they do not.
#include "check/show.h"

namespace duelcast::test {
namespace {

using Kind = check::Fault::Kind;

// After a blackout of 3 s, the usual limit on these low rungs is 3 s.
class Hiccup : public Show {
 protected:
  void SetUp() override {
    Show::SetUp();
    play(2);
  }

  void begin(Kind kind, Duration span = 3s) {
    now_ += 500ms;
    recorder_.begin_outage(kind, now_);
    recorder_.end_outage(kind, end_ = now_ + span);
  }
  void add_viewers_who_are_never_late(uint64_t count) {
    recorder_.record().runs.add(recorder_.wall(now_), 0, count);
  }
  void come_back_after(Duration wait) { play(1, kGrid, end_ + wait - now_); }
  void give_up_a_tap() {
    const client::Tap ignored = tap(kBig);
    witness_.on_switched(now_ += 1900ms, ignored, Code::timeout);
  }
  // Cut at the usual pace from now on, and all handed over at the hiccup's end.
  void deliver_held_segments(bool on_a_new_connection) {
    std::vector<std::string> held;
    for (; now_ < end_; now_ += 500ms) held.push_back(mix(cut(next_++)));
    now_ += 1s;
    if (on_a_new_connection) witness_.on_connection_lost(now_, {});
    for (const std::string& segment : held) deliver(witness_, segment);
  }
  double excess_s() { return to_seconds(findings().way_back.excess); }

  Time end_;
};

TEST_F(Hiccup, AfterABlackoutEverybodyHasTwoSecondsMore) {
  begin(Kind::blackout);
  come_back_after(5s);
  EXPECT_EQ(excess_s(), 0);
}

TEST_F(Hiccup, MoreThanOneViewerInAHundredMayNotTakeLonger) {
  add_viewers_who_are_never_late(98);
  begin(Kind::blackout);
  come_back_after(6s);
  EXPECT_NEAR(excess_s(), 1, 0.05);
}

TEST_F(Hiccup, OneInAHundredHasSevenSecondsMore) {
  add_viewers_who_are_never_late(99);
  begin(Kind::blackout);
  come_back_after(10s);
  EXPECT_EQ(excess_s(), 0);
  join(witness_);
  play(1);
  begin(Kind::blackout);
  come_back_after(11s);
  EXPECT_NEAR(excess_s(), 1, 0.05);
}

TEST_F(Hiccup, AViewerWhoIsBackGetsNoSecondHelpingOfTheExtraTime) {
  begin(Kind::blackout);
  come_back_after(4s);
  play(1, kGrid, 3500ms);
  EXPECT_NEAR(excess_s(), 1, 0.05);
}

TEST_F(Hiccup, ABarThatIsCutInABlackoutIsAsFreshAsAnyOther) {
  vote(0);
  now_ += 3s;
  begin(Kind::blackout);
  play(1);
  EXPECT_EQ(broken(), "bar_fresh");
}

TEST_F(Hiccup, ABlackoutExcusesTapsUntilTheViewerHasToBeBack) {
  begin(Kind::blackout);
  give_up_a_tap();
  now_ = end_ + 9s;
  give_up_a_tap();
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(excused(check::Promise::switching, check::Excuse::blackout), 2);
  give_up_a_tap();
  EXPECT_EQ(broken(), "switch");
}

TEST_F(Hiccup, AViewerWhoIsBackHasNoStragglersTimeForItsTaps) {
  begin(Kind::blackout);
  come_back_after(1s);
  play(10);
  give_up_a_tap();
  EXPECT_EQ(broken(), "switch");
}

TEST_F(Hiccup, ABlackoutIsAStallForTheBarAndTheBitrate) {
  vote(0);
  begin(Kind::blackout);
  deliver_held_segments(false);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(excused(check::Promise::bitrate, check::Excuse::blackout), 6);
  bar_ = {1, 0};
  join(witness_);
  play(3);
  play(2, kGrid, 0ms);
  EXPECT_EQ(broken(), "bitrate");
}

TEST_F(Hiccup, ABlackoutExcusesNothingOnANewConnection) {
  vote(0);
  begin(Kind::blackout);
  deliver_held_segments(true);
  EXPECT_EQ(broken(), "bar_fresh bitrate");
}

TEST_F(Hiccup, EveryPromiseHoldsInALag) {
  vote(0);
  begin(Kind::lag);
  deliver_held_segments(false);
  give_up_a_tap();
  EXPECT_EQ(broken(), "bar_fresh switch bitrate");
}

TEST_F(Hiccup, ALagExplainsBridges) {
  begin(Kind::lag);
  bridge_over(500ms);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(excused(check::Promise::gapless, check::Excuse::fault), 1);
}

TEST_F(Hiccup, ALagEarnsNoTimeForTheWayBack) {
  begin(Kind::lag);
  come_back_after(0s);
  EXPECT_NEAR(excess_s(), 1, 0.05);
}

TEST_F(Hiccup, TheBarLeavesOutALagAndFiveSecondsButNotTheRestOfAWait) {
  begin(Kind::lag);
  vote(0);
  const client::Cast slow = send_vote(0);
  check::Witness newcomer(recorder_);
  join(newcomer);
  now_ = end_ + 7s;
  witness_.on_vote_answered(now_, slow, {Verdict::counted, 0});
  const std::string segment = mix(cut(next_));
  for (check::Witness* witness : {&witness_, &newcomer}) deliver(*witness, segment);

  const check::Timings timings = findings().timings;
  EXPECT_EQ(timings.vote_ack.count(), 1);
  EXPECT_NEAR(timings.vote_ack.maximum(), 2, 0.01);
  EXPECT_NEAR(timings.join.maximum(), 2, 0.01);
  EXPECT_NEAR(timings.stalled_us, 2'300'000, 10'000);
}

}  // namespace
}  // namespace duelcast::test
