// The promises about runs, switches and bytes.
#include "check/show.h"

namespace duelcast::test {
namespace {

TEST_F(Show, ASkippedIndexFails) {
  play(2);
  ++next_;
  play(1);
  EXPECT_EQ(broken(), "gapless");
}

TEST_F(Show, ARepeatedIndexFails) {
  const std::string segment = mix(cut(0));
  deliver(witness_, segment);
  now_ += 500ms;
  deliver(witness_, segment);
  EXPECT_EQ(broken(), "gapless");
}

TEST_F(Show, ALayoutThatChangesAfterARefusalFails) {
  play(1);
  witness_.on_switched(now_, tap(kBig), Code::overloaded);
  play(1, kBig);
  EXPECT_EQ(broken(), "gapless");
}

TEST_F(Show, FramesOfAnotherLayoutFail) {
  std::string segment = mix(cut(0), kBig);
  segment[1] = kGridFocus;
  deliver(witness_, segment);
  EXPECT_EQ(broken(), "gapless");
}

TEST_F(Show, ADamagedFrameFails) {
  std::string segment = mix(cut(0));
  segment[segment.size() - 9] ^= 1;
  deliver(witness_, segment);
  EXPECT_EQ(broken(), "gapless");
}

TEST_F(Show, FramesFromAnotherBattleFail) {
  Cut doctored = cut(0);
  doctored.tiles[1].chunk = recorder_.capture({kBattle.shard, 43}, 1, kThin, now_);
  deliver(witness_, mix(doctored));
  EXPECT_EQ(broken(), "gapless");
}

TEST_F(Show, HeldAndMissingPicturesPassButAreNotTimed) {
  Cut quiet = cut(0);
  quiet.tiles[0].state = TileState::held;
  quiet.tiles[1] = {};
  deliver(witness_, mix(quiet));
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(findings().timings.camera_to_screen.count(), 0);
}

TEST_F(Show, AnAnswerAfterTwoSecondsFails) {
  play(1);
  const client::Tap late = tap(kBig);
  play(4);
  witness_.on_switched(now_ + 1ms, late, Code::overloaded);
  EXPECT_EQ(broken(), "switch");
}

TEST_F(Show, ATapThatAHealthyEdgeIgnoresFails) {
  play(1);
  const client::Tap ignored = tap(kBig);
  play(3);
  witness_.on_connection_lost(now_ += 400ms, {});
  witness_.on_switched(now_, ignored, Code::timeout);
  EXPECT_EQ(broken(), "switch");
  fail_edge(1, 1s);
  EXPECT_EQ(broken(), "switch");
  fail_edge(0, 1s);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(findings().scores[check::Promise::switching].excused, 1);
}

TEST_F(Show, AnEdgeThatHasRecoveredMayIgnoreNoTap) {
  fail_edge(0, 1s);
  play(4);
  const client::Tap ignored = tap(kBig);
  play(3);
  witness_.on_connection_lost(now_ += 400ms, {});
  witness_.on_switched(now_, ignored, Code::timeout);
  EXPECT_EQ(broken(), "switch");
}

TEST_F(Show, AKeptConnectionExcusesATapOnlyUntilItsEdgeIsHeardAgain) {
  play(1);
  fail_edge(0, 1s);
  for (const bool heard : {false, true}) {
    heard ? witness_.on_bytes(now_ += 100ms, 6) : witness_.on_second_bytes(now_ += 1100ms, 6);
    const client::Tap ignored = tap(kBig);
    witness_.on_switched(now_ += 1900ms, ignored, Code::timeout);
    EXPECT_EQ(broken(), heard ? "switch" : "");
  }
}

TEST_F(Show, AnEdgesFaultExcusesNoBacklogOfAKeptConnection) {
  play(1);
  vote(0);
  fail_edge(0, 3s);
  std::vector<std::string> backlog;
  for (int i = 0; i < 3; ++i, now_ += 500ms) backlog.push_back(mix(cut(next_++)));
  now_ += 2s;
  for (const std::string& segment : backlog) deliver(witness_, segment);
  EXPECT_EQ(broken(), "bar_fresh bitrate");
}

TEST_F(Show, TheSecondConnectionsBytesCount) {
  for (int i = 0; i < 30; ++i) {
    play(1);
    witness_.on_second_bytes(now_ + 250ms, 140);
  }
  EXPECT_EQ(broken(), "bitrate");
}

TEST_F(Show, AnEdgeMayRefuseATapInTime) {
  play(1);
  const client::Tap refused = tap(kBig);
  play(3);
  witness_.on_bytes(now_ += 100ms, 6);
  witness_.on_switched(now_, refused, Code::timeout);
  EXPECT_EQ(broken(), "");
}

// A viewer leaves its edge with an open tap. The next says Ready in good time, and nothing more.
class MovedTap : public Show {
 protected:
  std::string broken_if(bool next_fails) {
    FakeTransport edge;
    client::ViewerListener nobody;
    client::Viewer viewer(edge, four_edges(), 1, nobody);
    witness_.follow(viewer);
    viewer.join(now_, kBattle, kGrid, {now_});
    edge.accept(viewer);
    play(1);
    const client::Tap open = tap(kBig);
    edge.accept(viewer);
    edge.say(viewer, protocol::Ready{});
    fail_edge(edge.attempts.at(next_fails ? 1 : 0), 3s);
    witness_.on_second_bytes(now_ += 1s, 3);
    witness_.on_connection_lost(now_, {Code::timeout, "the edge is silent"});
    witness_.on_switched(now_ += 900ms, open, Code::timeout);
    return broken();
  }
};

TEST_F(MovedTap, MayBeGivenUpIfTheNextEdgeHasFailed) { EXPECT_EQ(broken_if(true), ""); }

TEST_F(MovedTap, MustBeAnsweredByAHealthyNextEdge) { EXPECT_EQ(broken_if(false), "switch"); }

TEST_F(Show, AStallExcusesATapOnlyUntilTwoSecondsAfterIt) {
  play(1);
  witness_.set_stalled(now_, true);
  const client::Tap late = tap(kBig);
  witness_.set_stalled(now_ += 1s, false);
  play(5);
  witness_.on_switched(now_, late, Code::overloaded);
  EXPECT_EQ(broken(), "switch");
}

TEST_F(Show, TheBitrateHoldsAcrossLadders) {
  play(3);
  Media other = kThin;
  other.rung_bits_per_s.front() /= 2;
  witness_.on_run_ended(now_, Code::ok, {});
  witness_.on_join(now_, kBattle, kGrid, {now_});
  witness_.on_joined(now_, kGrid, other);
  play(1, kGrid, 50ms);
  EXPECT_EQ(broken(), "bitrate");
}

// Every message comes in one packet, which reached the viewer this long before TCP handed it over.
struct LossyPath final : check::Path {
  explicit LossyPath(const Time& clock) : now(clock) {}
  std::vector<check::Piece> pieces(size_t bytes) const override {
    return {{now - early, static_cast<uint32_t>(bytes)}};
  }
  Duration held_twice(Time /*from*/, Time /*until*/) const override { return held; }
  Time last_drop() const override { return now; }

  const Time& now;
  Duration early{};
  Duration held{};
};

TEST_F(Show, OnALossyPathTheShortWindowsCountPacketsAsTheyArrive) {
  LossyPath path(now_);
  witness_.set_path(&path, 0ms);
  play(3);
  now_ += 1s;
  for (path.early = 500ms; path.early >= 0ms; path.early -= 500ms) play(1, kGrid, 0ms);
  EXPECT_EQ(broken(), "");
  join(witness_);
  path.early = 0ms;
  play(1, kGrid, 50ms);
  EXPECT_EQ(broken(), "bitrate");
}

TEST_F(Show, OnALossyPathOnlyBytesDroppedTwiceExcuseATap) {
  LossyPath path(now_);
  witness_.set_path(&path, 0ms);
  play(1);
  for (const Duration held : {600ms, 0ms}) {
    path.held = held;
    const client::Tap late = tap(kBig);
    play(5);
    witness_.on_switched(now_, late, Code::overloaded);
    EXPECT_EQ(recorder_.record().scores[check::Promise::switching].violations, held == 0ms ? 1 : 0);
  }
}

TEST_F(Show, BytesDroppedTwiceExcuseALateBarOnlyForAsLongAsTheyWereMissing) {
  LossyPath path(now_);
  witness_.set_path(&path, 0ms);
  play(1);
  vote(0);
  const std::string late = mix(cut(next_));
  now_ += 4s;
  for (const Duration held : {1500ms, 500ms}) {
    path.held = held;
    join(witness_);
    deliver(witness_, late);
    EXPECT_EQ(findings().scores[check::Promise::bar_fresh].violations > 0, held < 1s);
  }
}

TEST_F(Show, BytesDroppedTwiceExcuseNoTimelyVote) {
  LossyPath path(now_);
  path.held = 600ms;
  witness_.set_path(&path, 0ms);
  countdown_ = 4;
  recorder_.schedule_close(kBattle, now_ + 7s, check::Close::clock);
  play(1);
  const client::Cast cast = send_vote(0);
  witness_.on_vote_answered(now_ += 8s, cast, {Verdict::closed});
  EXPECT_EQ(broken(), "votes");
}

TEST_F(Show, AYesFollowedByTheOldLayoutFails) {
  play(1);
  witness_.on_switched(now_, tap(kBig), Code::ok);
  play(1);
  EXPECT_EQ(broken(), "gapless switch");
}

TEST_F(Show, TheNewestTapCannotBeSuperseded) {
  play(1);
  witness_.on_switched(now_, tap(kBig), Code::superseded);
  EXPECT_EQ(broken(), "switch");
}

TEST_F(Show, AViewersOwnStallExcusesItsSwitchAndItsBytes) {
  play(1);
  witness_.set_stalled(now_, true);
  const client::Tap late = tap(kBig);
  now_ += 4s;
  witness_.set_stalled(now_, false);
  witness_.on_switched(now_, late, Code::ok);
  play(8, kBig, 0ms);
  play(4, kBig);
  EXPECT_EQ(broken(), "");
}

TEST_F(Show, AStallExcusesNoBytesOfAConnectionThatIsMadeAfterIt) {
  for (const bool during : {true, false}) {
    play(2);
    witness_.set_stalled(now_, true);
    if (during) witness_.on_connection_lost(now_, {});
    witness_.set_stalled(now_ += 1s, false);
    if (!during) witness_.on_connection_lost(now_, {});
    play(3, kGrid, 0ms);
    play(2);
    EXPECT_EQ(recorder_.record().scores[check::Promise::bitrate].violations > 0, !during);
  }
}

TEST_F(Show, MixersThatDisagreeFail) {
  Cut other = cut(0);
  recorder_.sample(kBattle, mix(other), "mixer0");
  other.tiles[0].state = TileState::held;
  recorder_.sample(kBattle, mix(other), "mixer1");
  EXPECT_EQ(broken(), "identical");
}

TEST_F(Show, CopiesFromOneMixerAreNotCountedAsChecked) {
  for (int i = 0; i < 2; ++i) recorder_.sample(kBattle, mix(cut(0)), "mixer0");
  EXPECT_EQ(findings().scores[check::Promise::identical].checked, 0);
}

TEST_F(Show, CopiesThatDifferBetweenMachinesFail) {
  Cut other = cut(0);
  deliver(witness_, mix(other));
  check::Recorder elsewhere(now_, recorder_.wall(now_), 7);
  check::Witness witness(elsewhere);
  join(witness);
  other.tiles[0].state = TileState::held;
  deliver(witness, mix(other));

  recorder_.record().merge(elsewhere.record());
  EXPECT_EQ(broken(), "identical");
}

TEST_F(Show, TwoSegmentsAtOnceFail) {
  play(3);
  play(1, kGrid, 50ms);
  EXPECT_EQ(broken(), "bitrate");
}

TEST_F(Show, AnIgnoredSegmentChangesTheSizeOnlyToOneThatWasAskedFor) {
  constexpr Layout kLargest{kGridFocus, 3};
  for (const bool asked : {true, false}) {
    check::Witness witness(recorder_);
    join(witness);
    if (asked) witness.on_tap(now_, {1, kLargest, now_, {now_}});
    witness.on_bytes(now_, kThin.segment_budget(kLargest.rung()));
    witness.on_ignored(now_, {.layout = kLargest});
    witness.on_run_ended(now_, Code::ok, {});
    EXPECT_EQ(broken(), asked ? "" : "bitrate");
  }
}

TEST_F(Show, BytesOfOtherMessagesCount) {
  for (int i = 0; i < 30; ++i) {
    play(1);
    witness_.on_bytes(now_ + 250ms, 140);
  }
  EXPECT_EQ(broken(), "bitrate");
}

TEST_F(Show, CatchingUpAtFivePercentPasses) {
  play(100, kGrid, 477ms);
  EXPECT_EQ(broken(), "");
}

}  // namespace
}  // namespace duelcast::test
