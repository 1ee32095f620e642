// The rules of a timed close.
#include <numeric>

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

  void read_outcome(Outcome outcome) { recorder_.read_final(kBattle, {0, 0}, 0, outcome); }
  // A timely vote misses a close that an outage of that length has made 60 s late.
  void run_out_of_time(Duration outage) {
    play(1);
    const client::Cast cast = send_vote(0);
    add(Kind::tally, now_, outage);
    close_late_by(60s);
    refuse_after_the_close(cast);
  }
  // It was sent to edge 0, by a viewer of ten edges.
  void miss_after_losing(uint32_t edges, uint16_t round_trip_ms) {
    const client::Cast cast{kBattle, {{++votes_, 0}, 0}, now_};
    for (uint32_t edge = 0; edge < edges; ++edge) fail_edge(edge, 30s);
    auto known = std::make_shared<std::vector<client::EdgeNumber>>(10);
    std::iota(known->begin(), known->end(), 0);
    recorder_.vote_sent(cast);
    recorder_.vote_answered(close_ + 1s, cast, {Verdict::closed},
                            {.timely = true, .round_trip_ms = round_trip_ms, .edges = known});
  }
  uint64_t violations() { return findings().scores[check::Promise::votes].violations; }

  Duration excess() { return findings().close_delay.excess; }

  Time zero_ = now_ + 2s;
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

TEST_F(TimedClose, ALinkThatFailsAfterAHealthyEdgeHasReadTheVoteExcusesNothing) {
  play(1);
  const client::Cast cast = send_vote(0);
  witness_.set_stalled(now_ += 1100ms, true);
  refuse_after_the_close(cast);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, OnlyAScreenThatItsOwnLinkPutOverFourSecondsBehindExcusesAVote) {
  countdown_ = 40;
  recorder_.record().battles[kBattle].voting_ms = 20'000;
  play(1);
  const auto vote_behind_by = [&](Duration lag) {
    const std::string segment = mix(cut(next_++));
    witness_.set_stalled(now_, true);
    witness_.set_stalled(now_ += lag - 300ms, false);
    deliver(witness_, segment);
    now_ += 1ms;
    return send_vote(0);
  };
  const client::Cast near = vote_behind_by(3900ms);
  const client::Cast far = vote_behind_by(4100ms);
  close_late_by(3s);
  witness_.on_vote_answered(now_, far, {Verdict::closed});
  EXPECT_EQ(violations(), 0);
  EXPECT_EQ(excused(check::Promise::votes, check::Excuse::screen_behind), 1);
  EXPECT_FALSE(witness_.standing(near).screen_behind);
  EXPECT_TRUE(witness_.standing(near).timely);
}

TEST_F(TimedClose, ARunsFirstSegmentCanBeThatFarBehindToo) {
  const std::string segment = mix(cut(next_++));
  witness_.set_stalled(now_, true);
  witness_.set_stalled(now_ += 15s, false);
  now_ += 10ms;
  deliver(witness_, segment);
  EXPECT_TRUE(witness_.standing(send_vote(0)).screen_behind);
}

TEST_F(TimedClose, AMoveExcusesAVoteOnlyIfItTakesOverThreeAndAHalfSeconds) {
  miss_after_losing(5, 101);
  EXPECT_EQ(violations(), 0);
  EXPECT_EQ(excused(check::Promise::votes, check::Excuse::had_to_move), 1);
  miss_after_losing(5, 100);
  EXPECT_EQ(violations(), 1);
}

TEST_F(TimedClose, AViewerWhoseEdgeWorksHasNoMoveToPlead) {
  miss_after_losing(0, 800);
  EXPECT_EQ(violations(), 1);
}

TEST_F(TimedClose, SpellsThatMadeTheCloseAMinuteLateExcuseAVoteWhileAFaultIsOn) {
  run_out_of_time(63s);
  read_outcome(Outcome::forced);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(excused(check::Promise::votes, check::Excuse::late_close), 1);
}

TEST_F(TimedClose, TheyExcuseNoneOnceTheFaultHasBeenOverForFiveSeconds) {
  run_out_of_time(61s);
  read_outcome(Outcome::forced);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, AResultThatRanOutOfTimeAndLacksAVoteIsNeverExact) {
  run_out_of_time(70s);
  read_outcome(Outcome::exact);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, AResultThatDidNotRunOutOfTimeIsExact) {
  close_late_by(0s);
  read_outcome(Outcome::forced);
  EXPECT_EQ(broken(), "votes");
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

TEST_F(TimedClose, OnlyAShortSpellThatEndsByZeroEarnsTwoSecondsAndAnyOtherFive) {
  close_late_by(20s);
  add(Kind::spell, zero_ - 2s, 2s);
  EXPECT_EQ(excess(), 15s);
  add(Kind::spell, zero_ + 1s, 1s);
  EXPECT_EQ(excess(), 9s);
  add(Kind::lanes, close_, 3s);
  EXPECT_EQ(excess(), 1s);
  EXPECT_EQ(findings().scores.left_out[static_cast<size_t>(check::Excuse::spell)], 0);
  add(Kind::spell, close_ + 4s, 1s);
  EXPECT_EQ(findings().scores.left_out[static_cast<size_t>(check::Excuse::spell)], 1);
}

TEST_F(TimedClose, AClockThatStoodStillMovesZero) {
  countdown_ = 10;
  play(1);
  add(Kind::spell, zero_, 1s);
  close_late_by(20s);
  EXPECT_EQ(excess(), 16s);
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
  EXPECT_EQ(excess(), 12500ms);
}

TEST_F(TimedClose, AWatchersFailureIsASpellForItsFirstMomentsFromASecondBeforeZero) {
  recorder_.use_edge(kBattle, 0, now_);
  fail_edge(0, 900ms);
  now_ = zero_;
  fail_edge(1, 30s);
  recorder_.begin_outage(Kind::watcher, now_, {.all = false});
  close_late_by(20s);
  EXPECT_EQ(excess(), 19s);
  now_ = zero_ - 2s;
  fail_edge(0, 30s);
  EXPECT_EQ(excess(), 16500ms);
  add(Kind::watcher, close_, 30s);
  EXPECT_EQ(excess(), 10s);
}

TEST_F(TimedClose, AnEdgeThatHasOnlyHadADuplicateVoteHoldsVotes) {
  check::Witness elsewhere(recorder_);
  elsewhere.on_vote_answered(now_, {.battle = kBattle, .duplicate = true}, {Verdict::already_counted});
  now_ = zero_ + 1s;
  fail_edge(0, 30s);
  close_late_by(20s);
  EXPECT_EQ(excess(), 12500ms);
}

TEST_F(TimedClose, AnEdgeHoldsAViewerFromItsJoinOnAConnectionThatWorks) {
  const BattleId next{kBattle.shard, kBattle.nonce + 1};
  play(1);
  witness_.on_join(now_, next, kGrid, {now_});
  EXPECT_TRUE(recorder_.record().battles[next].close.edges.contains(0));
  const BattleId later{kBattle.shard, kBattle.nonce + 2};
  witness_.on_connection_lost(now_, {Code::timeout});
  witness_.on_join(now_, later, kGrid, {now_});
  EXPECT_TRUE(recorder_.record().battles[later].close.edges.empty());
}

TEST_F(TimedClose, AFailedEdgesViewerHasNoWayUntilItHearsAnEdgeAgain) {
  play(1, kGrid, 0ms);
  fail_edge(0, 500ms);
  play(1, kGrid, 900ms);
  close_late_by(20s);
  EXPECT_EQ(excess(), 16100ms);
}

TEST_F(TimedClose, AFullDoorIsASpellOnlyAfterZeroAndALoss) {
  close_late_by(20s);
  recorder_.turn_away(zero_ - 100ms);
  recorder_.turn_away(zero_ + 1s);
  EXPECT_EQ(excess(), 19s);
  add(Kind::watcher, zero_ - 2s, 100ms);
  EXPECT_EQ(excess(), 14s);
}

TEST_F(TimedClose, AFullDoorIsNoSpellAfterAFaultOfTheTally) {
  close_late_by(30s);
  for (const Kind kind : {Kind::lanes, Kind::tally, Kind::spell}) add(kind, zero_ - 2s, 1s);
  const Duration before = excess();
  recorder_.turn_away(zero_ + 1s);
  EXPECT_EQ(excess(), before);
}

TEST_F(TimedClose, AFullDoorIsASpellAfterTheLossOfTheStagesLeader) {
  close_late_by(30s);
  add(Kind::no_stage_leader, zero_ - 2s, 1s);
  EXPECT_EQ(excess(), 26s);
  recorder_.turn_away(zero_ + 1s);
  EXPECT_EQ(excess(), 21s);
}

TEST_F(TimedClose, AFullDoorsMinuteCountsFromTheLossAndNotFromTheReturn) {
  close_late_by(20s);
  recorder_.turn_away(zero_ + 1s);
  const WallMs zero = recorder_.wall(zero_);
  recorder_.record().faults.push_back({Kind::watcher, zero - 61'000, zero - 2000});
  EXPECT_EQ(excess(), 19s);
  recorder_.record().faults.back().from = zero - 58'000;
  EXPECT_EQ(excess(), 14s);
}

TEST_F(TimedClose, AnIgnoredDialIsAFullDoorOnlyAtAWorkingEdgeOfTheBattle) {
  recorder_.use_edge(kBattle, 7, zero_ - 3s);
  recorder_.use_edge(kBattle, 8, zero_ - 3s);
  close_late_by(20s);
  recorder_.record().faults.push_back(
      {Kind::minority, recorder_.wall(zero_ - 3s), check::kStillOpen, {.all = false}, {8}});
  recorder_.dial_ignored(8, zero_ + 1s);
  recorder_.dial_ignored(9, zero_ + 1s);
  EXPECT_EQ(excess(), 19s);
  recorder_.dial_ignored(7, zero_ + 1s);
  EXPECT_EQ(excess(), 14s);
  recorder_.dial_ignored(7, zero_ + 2s);
  EXPECT_EQ(excess(), 13s);
}

TEST_F(TimedClose, DialsThatCrowdAreKeptAsOneSpanWhichEarnsNoMoreThanTheyWould) {
  recorder_.use_edge(kBattle, 7, zero_ - 3s);
  recorder_.use_edge(kBattle, 8, zero_ - 3s);
  close_late_by(20s);
  std::vector<check::Fault>& faults = recorder_.record().faults;
  faults.push_back({Kind::minority, recorder_.wall(zero_ - 3s), check::kStillOpen, {.all = false}, {8}});
  for (Duration at = -2s; at <= 6s; at += 10ms) recorder_.dial_ignored(7, zero_ + at);
  EXPECT_EQ(recorder_.record().ignored_dials[7].ends.size(), 1);
  // They count from zero on, which would leave 8 s.
  EXPECT_EQ(excess(), 8100ms);
  // Now only until a clock's skew before the edge fails, which is a spell too. That would leave 5.11 s.
  faults.push_back(
      {Kind::minority, recorder_.wall(zero_ + 4s), recorder_.wall(zero_ + 4s), {.all = false}, {7}});
  EXPECT_EQ(excess(), 5301ms);
}

TEST_F(TimedClose, ItIsNeverMoreThan65SecondsLateUnlessItsStageHasNoMajorityThen) {
  add(Kind::tally, now_, 100s);
  add(Kind::no_stage, close_, 30s);
  add(Kind::no_stage, close_ + 66s, 30s);
  close_late_by(72s);
  EXPECT_EQ(excess(), 7s);
  recorder_.record().faults.pop_back();
  add(Kind::no_stage, close_ + 64s, 6s);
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

TEST_F(TimedClose, ASlowEdgeMakesNoSpell) {
  play(4);
  fail_edge(0, 10s);
  close_late_by(3s);
  EXPECT_EQ(excess(), 0s);
  recorder_.record().faults.back().kind = Kind::slow;
  EXPECT_EQ(excess(), 2s);
}

TEST_F(TimedClose, TheWinnersNeverChange) {
  for (int read = 0; read < 2; ++read) recorder_.read_winners(kBattle, {"a"});
  EXPECT_EQ(broken(), "");
  recorder_.read_winners(kBattle, {"b"});
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, AVoterWhoseTimelyVotesAreExcusedIsStillOneOfTheUnheard) {
  play(1);
  const std::array casts = {send_vote(0), send_vote(1)};
  witness_.set_stalled(now_ += 10ms, true);
  for (const client::Cast& cast : casts) refuse_after_the_close(cast);
  recorder_.read_unheard_voters(kBattle, 1);
  EXPECT_EQ(broken(), "");
  recorder_.read_unheard_voters(kBattle, 0);
  EXPECT_EQ(broken(), "votes");
}

TEST_F(TimedClose, NobodyIsUnheardUnlessAFaultStruckOrAVoterFellSilent) {
  play(1);
  close_late_by(0s);
  recorder_.read_unheard_voters(kBattle, 0);
  EXPECT_EQ(broken(), "");
  recorder_.read_unheard_voters(kBattle, 1);
  EXPECT_EQ(broken(), "votes");
  fail_edge(0, 1s);
  EXPECT_EQ(broken(), "");
  recorder_.record().faults.clear();
  witness_.set_stalled(now_, true);
  EXPECT_EQ(broken(), "");
}

TEST_F(TimedClose, AVoteThatAFullClientSkippedIsAnInfiniteWait) {
  play(1);
  witness_.on_vote_skipped(now_);
  EXPECT_EQ(findings().timings.vote_ack.infinite, 1);
}

}  // namespace
}  // namespace duelcast::test
