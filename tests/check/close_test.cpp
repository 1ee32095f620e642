// The rules of a timed close.
#include "check/show.h"

namespace duelcast::test {
namespace {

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

TEST_F(TimedClose, AStoppedCountdownGoesOnShowingTime) {
  flags_ = CutHeader::kClockStopped;
  play(1);
  now_ += 20s;
  refuse_after_the_close(send_vote(0));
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

TEST_F(TimedClose, OnlyAnOutageOfOverAMinuteExcusesAVote) {
  play(1);
  const client::Cast cast = send_vote(0);
  recorder_.begin_outage(check::Fault::Kind::tally, now_);
  now_ += 61s;
  refuse_after_the_close(cast);
  EXPECT_EQ(broken(), "");
  recorder_.end_outage(check::Fault::Kind::tally, now_ - 2s);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, AVoteThatWasFirstSentAfterTheCloseMustNotCount) {
  now_ = close_;
  phase_ = Phase::counting;
  play(1);
  now_ += 1ms;
  vote(0);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, AFinalCountsFromALateCloseOnlyIfAFaultCanHaveDelayedIt) {
  play(1);
  now_ = close_ + 4s;
  recorder_.read_final(kBattle, {0, 0}, recorder_.wall(now_));
  witness_.on_join(now_, kBattle, kGrid, {now_});
  play(1, kGrid, 0ms);
  phase_ = Phase::result;
  play(1);
  EXPECT_NEAR(findings().timings.final_on_screen.maximum(), 4.8, 0.06);
  recorder_.begin_outage(check::Fault::Kind::tally, close_ - 2s);
  recorder_.end_outage(check::Fault::Kind::tally, close_ - 1s);
  EXPECT_NEAR(findings().timings.final_on_screen.maximum(), 0.8, 0.02);
  EXPECT_NEAR(findings().timings.close_delay.maximum(), 4, 0.05);
}

}  // namespace
}  // namespace duelcast::test
