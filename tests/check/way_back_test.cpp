// Bridges, and the way back to live.
#include "check/show.h"

namespace duelcast::test {
namespace {

class WayBack : public Show {
 protected:
  void go_dark(Duration span) {
    witness_.set_stalled(now_, true);
    witness_.on_connection_lost(now_, {});
    witness_.set_stalled(now_ += span, false);
  }
  Duration excess() { return findings().way_back.excess; }
};

TEST_F(WayBack, ThePlayerPassesOverBridges) {
  play(1);
  fail_edge(0, 1s);
  bridge_over(1s);
  play(1, kGrid, 320ms);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(findings().timings.stalled_us, 2'000'000);
  EXPECT_EQ(findings().bridges_received, 2);
}

TEST_F(WayBack, ABridgeWithNoFaultFails) {
  play(1);
  fail_edge(1, 1s);
  bridge_over(500ms);
  EXPECT_EQ(broken(), "gapless");
}

TEST_F(WayBack, ATallyOutageExplainsNoBridge) {
  play(1);
  recorder_.begin_outage(check::Fault::Kind::tally, now_);
  bridge_over(500ms);
  EXPECT_EQ(broken(), "gapless");
}

TEST_F(WayBack, ABridgeLongAfterTheViewersOwnTroubleFails) {
  play(1);
  go_dark(100ms);
  bridge_over(500ms);
  play(14);
  EXPECT_EQ(recorder_.record().battles[kBattle].pleas.size(), 0);
  bridge_over(500ms);
  EXPECT_EQ(broken(), "gapless");
}

TEST_F(WayBack, ABridgeForAYoungIndexFails) {
  play(1);
  fail_edge(0, 1s);
  const std::string young = bridge(cut(next_));
  now_ += 1s;
  deliver(witness_, young);
  EXPECT_EQ(broken(), "gapless");
}

TEST_F(WayBack, ABridgeThatOnlyClaimsToBeOldFails) {
  play(4);
  fail_edge(0, 1s);
  Cut backdated = cut(next_);
  backdated.header.cut_ms -= 2000;
  now_ += 500ms;
  deliver(witness_, bridge(backdated));
  EXPECT_EQ(broken(), "gapless");
}

TEST_F(WayBack, ABridgeInAnotherSizeOrWithOtherPointsFails) {
  play(1);
  fail_edge(0, 1s);
  const Cut next = cut(next_);
  Cut later = cut(next_ + 1);
  now_ += 1200ms;
  deliver(witness_, bridge(next, 0));
  const size_t header = wire::encode(Segment::kType, kGrid, later.header).size();
  const std::string start = bridge(later).substr(0, header);
  later.header.counts = {1, 0};
  deliver(witness_, start + bridge(later).substr(header));
  EXPECT_EQ(findings().scores[check::Promise::gapless].violations, 2);
}

TEST_F(WayBack, ABridgeCannotAnswerATap) {
  play(1);
  fail_edge(0, 1s);
  witness_.on_switched(now_, tap(kBig), Code::ok);
  bridge_over(500ms);
  EXPECT_EQ(broken(), "switch");
}

TEST_F(WayBack, ABridgeWithALateBarFails) {
  vote(0);
  play(5);
  fail_edge(0, 1s);
  bridge_over(500ms);
  EXPECT_EQ(broken(), "");
  join(witness_);
  play(1, kGrid, 0ms);
  bridge_over(500ms);
  EXPECT_GT(findings().scores[check::Promise::bar_fresh].violations, 1);
}

TEST_F(WayBack, AfterTheViewersOwnInterruptionALowRungHasTwoSecondsAndAThird) {
  play(1);
  go_dark(12500ms);
  play(1, kGrid, 6s);
  EXPECT_EQ(excess(), 0s);
  join(witness_);
  play(1);
  go_dark(12500ms);
  play(1, kGrid, 7s);
  EXPECT_NEAR(to_seconds(excess()), 1, 0.05);
}

TEST(WayBackLimit, IsATenthOnOtherRungsWithFiveRoundTrips) {
  EXPECT_EQ((check::Plea{.from = 0, .until = 14'000, .round_trip_ms = 100}.excess(10'000)), 500ms);
}

TEST_F(WayBack, AnOutageCountsOnlyForItsBattles) {
  play(1);
  recorder_.begin_outage(check::Fault::Kind::role, now_, {.all = false, .nonces = {kBattle.nonce + 1}});
  play(1, kGrid, 10s);
  EXPECT_GT(excess(), 7s);
  recorder_.record().faults.front().battles.nonces = {kBattle.nonce};
  EXPECT_EQ(excess(), 0s);
}

TEST_F(WayBack, AMinoritysFailureInterruptsForTwoSecondsAtMost) {
  play(1);
  fail_edge(0, 8s);
  play(1, kGrid, 8s);
  EXPECT_GT(excess(), 2s);
}

TEST_F(WayBack, AViewerWhoNeverGetsBackCounts) {
  play(1);
  now_ += 5s;
  EXPECT_GT(excess(), 2s);
}

TEST_F(WayBack, ARunMustOutlastAnInterruptionOfAMinute) {
  for (const Duration span : {61s, 59s}) {
    join(witness_);
    play(1);
    go_dark(span);
    witness_.on_run_ended(now_, Code::out_of_window, {});
    EXPECT_EQ(broken(), span > 60s ? "" : "gapless");
  }
  EXPECT_EQ(findings().timings.broken_runs, 1);
}

class SlowEdge : public WayBack {
 protected:
  SlowEdge() {
    fail_edge(0, 30s);
    recorder_.record().faults.back().kind = check::Fault::Kind::slow;
  }
};

TEST_F(SlowEdge, ExplainsBridgesAndOneInterruptionOfTwoSeconds) {
  play(1);
  bridge_over(500ms);
  play(1, kGrid, 0ms);
  play(1, kGrid, 4500ms);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(excess(), 0s);
  join(witness_);
  play(1);
  play(1, kGrid, 4500ms);
  EXPECT_GT(excess(), 1s);
}

TEST_F(SlowEdge, HasNotFailedAndSoMustAnswerEveryTap) {
  play(1);
  const client::Tap unanswered = tap(kBig);
  witness_.on_switched(now_ += 1900ms, unanswered, Code::timeout);
  EXPECT_EQ(broken(), "switch");
  recorder_.record().faults.back().kind = check::Fault::Kind::minority;
  EXPECT_EQ(broken(), "");
}

}  // namespace
}  // namespace duelcast::test
