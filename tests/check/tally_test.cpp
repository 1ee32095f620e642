// The promises about votes and the bar.
#include "check/show.h"

namespace duelcast::test {
namespace {

using Kind = check::Fault::Kind;

TEST_F(Show, AFlawlessBattleChecksEveryPromiseAndBreaksNone) {
  play(2);
  vote(0);
  vote(1, Verdict::already_counted);
  play(5);
  bar_ = {1, 1};
  witness_.on_switched(now_ + 500ms, tap(kBig), Code::ok);
  play(30, kBig);
  for (const char* mixer : {"mixer0", "mixer1"}) recorder_.sample(kBattle, mix(cut(next_ - 1), kBig), mixer);
  recorder_.schedule_close(kBattle, now_);
  vote(0, Verdict::closed);
  phase_ = Phase::result;
  play(2, kBig);
  recorder_.read_final(kBattle, {1, 1}, 0);

  const check::Findings found = findings();
  EXPECT_EQ(found.scores.examples(), "");
  for (const auto promise : check::kPromises) EXPECT_GT(found.scores[promise].checked, 0) << name_of(promise);
  EXPECT_EQ(found.votes_counted, 2);
  EXPECT_EQ(found.segments_watched, 39);
  EXPECT_NEAR(found.timings.final_on_screen.maximum(), 0.8, 0.011);
  EXPECT_NEAR(found.timings.camera_to_screen.maximum(), 0.9, 0.001);
}

TEST_F(Show, AFinalWithoutASavedVoteFails) {
  vote(0);
  recorder_.read_final(kBattle, {0, 0}, 0);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(Show, AFinalWithAVoteAnsweredClosedFails) {
  recorder_.schedule_close(kBattle, now_);
  vote(0, Verdict::closed);
  recorder_.read_final(kBattle, {1, 0}, 0);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(Show, AFinalThatChangesFails) {
  send_vote(0);
  recorder_.read_final(kBattle, {0, 0}, 0);
  EXPECT_EQ(findings().votes_unanswered, 1);
  EXPECT_EQ(broken(), "");
  recorder_.read_final(kBattle, {1, 0}, 0);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(Show, AnAnswerOfClosedBeforeTheCloseFails) {
  recorder_.schedule_close(kBattle, now_ + 1ms);
  vote(0, Verdict::closed);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(Show, EveryOtherLastingAnswerToAValidVoteFails) {
  for (const Verdict verdict : {Verdict::unknown_battle, Verdict::unknown_host, Verdict::forbidden,
                                Verdict::expired, Verdict::full}) {
    vote(0, verdict);
  }
  EXPECT_EQ(findings().scores[check::Promise::votes].violations, 5);
}

TEST_F(Show, AVoteCountedTwiceFails) {
  client::Cast again = vote(0);
  again.duplicate = true;
  witness_.on_vote_answered(now_, again, {Verdict::counted, 0});
  EXPECT_EQ(broken(), "votes");
}

TEST_F(Show, AVoteCountedForAnotherHostFails) {
  witness_.on_vote_answered(now_, send_vote(0), {Verdict::counted, 1});
  EXPECT_EQ(broken(), "votes");
}

TEST_F(Show, ABarThatFallsFails) {
  vote(0);
  bar_ = {1, 0};
  play(1);
  bar_ = {0, 0};
  play(1);
  EXPECT_EQ(broken(), "bar_monotonic");
}

TEST_F(Show, ABarAheadOfTheVotesSentFails) {
  bar_ = {0, 1};
  play(1);
  now_ += 10ms;
  vote(1);
  EXPECT_EQ(broken(), "bar_monotonic");
}

TEST_F(Show, ABarAboveTheFinalFails) {
  send_vote(0);
  bar_ = {1, 0};
  play(1);
  recorder_.read_final(kBattle, {0, 0}, 0);
  EXPECT_EQ(broken(), "bar_monotonic");
}

TEST_F(Show, ABarThatMovesWithoutAMajorityFails) {
  recorder_.begin_outage(Kind::tally, now_);
  play(1);
  send_vote(0);
  bar_ = {1, 0};
  play(1);
  EXPECT_EQ(broken(), "bar_monotonic");
}

TEST_F(Show, ABarThatTrailsByMoreThanThreeSecondsFails) {
  vote(0);
  play(6);
  EXPECT_EQ(broken(), "");
  play(1);
  EXPECT_EQ(broken(), "bar_fresh");
}

TEST_F(Show, TheBarMayFreezeWithoutAMajorityButMustThaw) {
  vote(0);
  recorder_.begin_outage(Kind::tally, now_);
  play(10);
  recorder_.end_outage(Kind::tally, now_ + 1ms);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(findings().scores[check::Promise::bar_fresh].excused, 10);
  play(1);
  EXPECT_EQ(broken(), "bar_fresh");
}

TEST_F(Show, NoOutageOfThePictureExcusesALateBar) {
  play(1);
  const std::string late = mix(cut(next_));
  vote(0);
  recorder_.begin_outage(Kind::role, now_);
  recorder_.end_outage(Kind::role, now_ += 4s);
  deliver(witness_, late);
  EXPECT_EQ(broken(), "bar_fresh");
}

TEST_F(Show, ACutThatClaimsToBeOlderThanItsFramesExcusesNothing) {
  play(1);
  vote(0);
  const WallMs before = recorder_.wall(now_);
  witness_.set_stalled(now_, true);
  now_ += 4s;
  Cut backdated = cut(next_);
  backdated.header.cut_ms = before;
  witness_.set_stalled(now_ += 2s, false);
  deliver(witness_, mix(backdated));
  EXPECT_EQ(broken(), "bar_fresh");
}

TEST_F(Show, OnlyAViewerThatItsOwnLinkPutBehindIsJudgedAsOfTheCut) {
  play(1);
  const std::string late = mix(cut(next_));
  vote(0);
  witness_.set_stalled(now_, true);
  now_ += 4s;
  witness_.set_stalled(now_, false);
  deliver(witness_, late);
  EXPECT_EQ(broken(), "");

  check::Witness healthy(recorder_);
  join(healthy);
  deliver(healthy, late);
  EXPECT_EQ(broken(), "bar_fresh");
}

}  // namespace
}  // namespace duelcast::test
