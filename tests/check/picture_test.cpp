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

TEST_F(Show, ThePlayerPassesOverBridges) {
  play(1);
  now_ += 2s;
  for (int i = 0; i < 3; ++i) deliver(witness_, bridge(cut(next_++)));
  play(1, kGrid, 0ms);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(findings().timings.stalled_us, 1'500'000);
}

TEST_F(Show, AnAnswerAfterTwoSecondsFails) {
  play(1);
  const client::Tap late = tap(kBig);
  play(4);
  witness_.on_switched(now_ + 1ms, late, Code::timeout);
  EXPECT_EQ(broken(), "switch");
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
