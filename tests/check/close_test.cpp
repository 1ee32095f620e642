// The rules of a timed close.
#include "check/show.h"

namespace duelcast::test {
namespace {

using Kind = check::Fault::Kind;

// Voting lasts for 2 s, and the grace for 5 s more.
class TimedClose : public Show {
 protected:
  TimedClose() {
    countdown_ = 4;
    recorder_.create(kBattle, {.media = kThin, .voting_ms = 2000}, now_);
    recorder_.schedule_close(kBattle, close_, check::Close::clock);
  }

  void refuse_after_the_close(const client::Cast& cast) {
    now_ = std::max(now_, close_ + 1s);
    witness_.on_vote_answered(now_, cast, {Verdict::closed});
  }

  void close_late_by(Duration delay) {
    now_ = close_ + delay;
    recorder_.record().battles[kBattle].close.stated = recorder_.wall(now_);
  }

  void add(Kind kind, Time from, Duration span) {
    recorder_.begin_outage(kind, from);
    recorder_.end_outage(kind, from + span);
  }

  Duration excess() { return findings().close_delay.excess; }

  Time close_ = now_ + 7s;
};

TEST_F(TimedClose, ACountdownThatStartsShortFails) {
  countdown_ = 3;
  play(1);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, AVoteInTheCountdownsLastMomentMustCount) {
  play(4);
  now_ += 799ms;
  refuse_after_the_close(send_vote(0));
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, AVoteAfterTheCountdownMayBeRefused) {
  play(4);
  now_ += 800ms;
  refuse_after_the_close(send_vote(0));
  EXPECT_EQ(broken(), "");
}

TEST_F(TimedClose, SegmentsThatSetTheCountdownBackKeepItShowingTime) {
  for (; now_ < close_; ++countdown_) play(1);
  refuse_after_the_close(send_vote(0));
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, AVoteMustCountWhileOnlyTheClientsOwnCountdownShowsTime) {
  FakeTransport edge;
  client::ViewerListener nobody;
  client::Viewer viewer(edge, four_edges(), 1, nobody);
  viewer.join(now_, kBattle, kGrid, {now_});
  edge.accept(viewer);
  edge.say(viewer, protocol::Joined{edge.take<protocol::Join>().request, kGrid, kThin});
  edge.say(viewer, Segment{kGrid, {.countdown = 20}});
  witness_.follow(viewer);
  play(8);
  refuse_after_the_close(send_vote(0));
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, ALostVoteIsNotForgottenWhenTheCountdownShowsTimeAgain) {
  play(4);
  const client::Cast lost = send_vote(0);
  now_ += 1s;
  vote(0);
  countdown_ = 8;
  play(1);
  vote(0);
  refuse_after_the_close(lost);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, ACallAfterTheCloseHidesNoLostVote) {
  play(1);
  const client::Cast cast = send_vote(0);
  close_late_by(0s);
  recorder_.schedule_close(kBattle, now_ += 500ms);
  refuse_after_the_close(cast);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, ItMayBeEarlyOnlyByWhatClocksMayDiffer) {
  now_ = close_ - 101ms;
  vote(0, Verdict::closed);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, ACallDoesNotWait) {
  play(1);
  const client::Cast cast = send_vote(0);
  recorder_.schedule_close(kBattle, now_);
  refuse_after_the_close(cast);
  EXPECT_EQ(broken(), "");
}

TEST_F(TimedClose, TheViewersOwnLinkExcusesItsVote) {
  play(1);
  const client::Cast cast = send_vote(0);
  witness_.set_stalled(now_, true);
  refuse_after_the_close(cast);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(findings().scores[check::Promise::votes].excused, 1);
}

TEST_F(TimedClose, ALinkThatFailsAfterTheCloseExcusesNoVote) {
  play(1);
  const client::Cast cast = send_vote(0);
  close_late_by(0s);
  witness_.set_stalled(now_ += 500ms, true);
  refuse_after_the_close(cast);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, SpellsThatMadeTheCloseAMinuteLateExcuseAVote) {
  play(1);
  const client::Cast cast = send_vote(0);
  close_late_by(60s);
  refuse_after_the_close(cast);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(excused(check::Promise::votes, check::Excuse::late_close), 1);
}

TEST_F(TimedClose, ALongOutageExcusesNoVoteIfTheCloseDidNotWaitAMinute) {
  play(1);
  const client::Cast cast = send_vote(0);
  add(Kind::tally, now_, 70s);
  close_late_by(59s);
  refuse_after_the_close(cast);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, ACloseThatIsAMinuteLateForNoReasonExcusesNoVote) {
  for (; now_ < close_ + 59s; ++countdown_) play(1);
  const client::Cast cast = send_vote(0);
  close_late_by(60s);
  refuse_after_the_close(cast);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, ItMayBeOneSecondLate) {
  close_late_by(1200ms);
  EXPECT_EQ(excess(), 200ms);
}

TEST_F(TimedClose, AShortSpellEarnsItsLengthAndTwoSecondsAndALongOneFive) {
  close_late_by(20s);
  add(Kind::spell, close_ - 6s, 2s);
  EXPECT_EQ(excess(), 15s);
  add(Kind::lanes, close_, 3s);
  EXPECT_EQ(excess(), 7s);
}

TEST_F(TimedClose, OverlappingSpellsAreOne) {
  close_late_by(20s);
  add(Kind::spell, close_ - 5s, 1s);
  add(Kind::spell, close_ - 3s, 1s);
  add(Kind::blackout, close_ - 4500ms, 2s);
  EXPECT_EQ(excess(), 11s);
}

TEST_F(TimedClose, OtherFaultsAndTimesEarnNothing) {
  close_late_by(20s);
  for (const Kind kind : {Kind::picture, Kind::lag, Kind::minority}) add(kind, close_ - 5s, 10s);
  add(Kind::role, close_ - 20s, 10s);
  add(Kind::role, close_ + 2s, 10s);
  recorder_.begin_outage(Kind::role, close_, {.all = false, .nonces = {kBattle.nonce + 1}});
  EXPECT_EQ(excess(), 19s);
}

TEST_F(TimedClose, AVoteThatWaitsOverASecondOnAWorkingLinkIsASpell) {
  for (const auto& [wait, stalled] : {std::pair(1000ms, false), {1500ms, false}, {3000ms, true}}) {
    const client::Cast cast = send_vote(0);
    witness_.set_stalled(now_, stalled);
    witness_.on_vote_answered(now_ += wait, cast, {Verdict::counted, 0});
    now_ += 10ms;
  }
  close_late_by(20s);
  EXPECT_EQ(excess(), 15500ms);
}

TEST_F(TimedClose, OnlyAnEdgeWithItsViewersMakesASpellAndForTwoSecondsAtMost) {
  play(1);
  fail_edge(1, 1s);
  close_late_by(20s);
  EXPECT_EQ(excess(), 19s);
  now_ = close_;
  fail_edge(0, 30s);
  EXPECT_EQ(excess(), 15s);
}

TEST_F(TimedClose, ItIsNeverMoreThan65SecondsLate) {
  add(Kind::tally, now_, 100s);
  close_late_by(66s);
  EXPECT_EQ(excess(), 1s);
}

TEST_F(TimedClose, ACloseThatIsNeverStatedIsAsLateAsTheLastSignOfVoting) {
  now_ = close_ + 2500ms;
  play(1);
  EXPECT_EQ(excess(), 2s);
}

TEST_F(TimedClose, ACallHidesNoDelayBeforeIt) {
  recorder_.schedule_close(kBattle, close_ + 4s);
  close_late_by(5s);
  EXPECT_EQ(excess(), 3s);
}

TEST_F(TimedClose, TheClockStartsWhenTheBattleComesToBe) {
  recorder_.confirm(kBattle, now_ + 2s);
  close_late_by(4s);
  EXPECT_EQ(excess(), 1s);
}

TEST_F(TimedClose, AVoteThatWasFirstSentAfterTheCloseMustNotCount) {
  now_ = close_;
  phase_ = Phase::counting;
  play(1);
  now_ += 1ms;
  vote(0);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, AFinalCountsFromALateCloseOnlyIfAnOutageDelayedIt) {
  play(1);
  now_ = close_ + 4s;
  recorder_.read_final(kBattle, {0, 0}, recorder_.wall(now_));
  witness_.on_join(now_, kBattle, kGrid, {now_});
  play(1, kGrid, 0ms);
  phase_ = Phase::result;
  play(1);
  EXPECT_NEAR(findings().timings.final_on_screen.maximum(), 4.8, 0.06);
  add(Kind::spell, close_ - 6s, 1s);
  add(Kind::minority, close_ - 1s, 1s);
  EXPECT_NEAR(findings().timings.final_on_screen.maximum(), 4.8, 0.06);
  add(Kind::tally, close_ - 6s, 1s);
  EXPECT_NEAR(findings().timings.final_on_screen.maximum(), 0.8, 0.02);
  EXPECT_NEAR(findings().timings.close_delay.maximum(), 4, 0.05);
}

}  // namespace
}  // namespace duelcast::test
