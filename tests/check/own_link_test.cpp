// How long a slow link excuses the system.
#include "check/show.h"

namespace duelcast::test {
namespace {

constexpr Layout kLowest{kGridFocus, 0};

class SlowLink : public Show {
 protected:
  void join_at(uint32_t bits_per_s, Layout asked = kGrid) {
    witness_.set_slow(bits_per_s / 8);
    witness_.on_join(now_, kBattle, asked, {now_});
    witness_.on_joined(now_, kGrid, kThin);
  }
  // Whether three segments at once now go unnoticed.
  bool burst_is_excused(Layout layout) {
    const auto violations = [&] { return recorder_.record().scores[check::Promise::bitrate].violations; };
    const uint64_t before = violations();
    play(3, layout, 0ms);
    return violations() == before;
  }
};

TEST_F(SlowLink, ThatIsAsFastAsItsRungExcusesNothing) {
  join_at(15'000);
  play(2);
  EXPECT_FALSE(burst_is_excused(kGrid));
}

TEST_F(SlowLink, IsAStallUntilFiveSecondsAfterTheViewerAskedForARungThatFits) {
  join_at(12'000);
  play(40);
  EXPECT_TRUE(burst_is_excused(kGrid));
  witness_.on_switched(now_, tap(kLowest), Code::ok);
  play(9, kLowest);
  EXPECT_TRUE(burst_is_excused(kLowest));
  play(2, kLowest);
  EXPECT_FALSE(burst_is_excused(kLowest));
}

TEST_F(SlowLink, DoesNotExcuseASystemThatNeverBringsItBackOnTime) {
  join_at(12'000);
  play(1);
  std::vector<std::string> behind;
  for (int i = 0; i < 40; ++i) {
    now_ += 500ms;
    if (i == 8) witness_.on_switched(now_, tap(kLowest), Code::ok);
    vote(0);
    behind.push_back(mix(cut(next_++), kLowest));
    ++bar_[0];
    if (i >= 8) deliver(witness_, behind[i - 8]);
  }
  EXPECT_EQ(broken(), "bar_fresh");
  EXPECT_GT(findings().way_back.excess, 0us);
}

TEST_F(SlowLink, GivesAnAutomaticSizeThreeSecondsToStepDown) {
  join_at(12'000, {kGridFocus, kGrid.size | protocol::kAutoSize});
  play(6);
  EXPECT_TRUE(burst_is_excused(kGrid));
  play(2);
  EXPECT_FALSE(burst_is_excused(kGrid));
}

TEST_F(SlowLink, ThatNoRungFitsIsAStallForAnAutomaticSizeToo) {
  join_at(8'000, {kGridFocus, kGrid.size | protocol::kAutoSize});
  play(40, kLowest);
  EXPECT_TRUE(burst_is_excused(kLowest));
}

TEST_F(SlowLink, ThatFitsIsExcusedAfterAStallOnlyWhileItReadsWhatWaited) {
  join_at(30'000);
  play(2);
  witness_.set_stalled(now_, true);
  witness_.set_stalled(now_ += 4s, false);
  play(2);
  EXPECT_TRUE(burst_is_excused(kGrid));
  play(1);
  EXPECT_FALSE(burst_is_excused(kGrid));
}

// Each message is one packet, which entered the path when the test says.
struct QueuedPath : check::Path {
  explicit QueuedPath(const Time& clock) : now(clock) {}
  std::vector<check::Piece> pieces(size_t bytes) const override {
    return {{now, static_cast<uint32_t>(bytes), std::min(entered, now)}};
  }
  Duration held_twice(Time /*from*/, Time /*until*/) const override { return 0us; }
  Time last_drop() const override { return Time::min(); }

  const Time& now;
  Time entered = kNever;
};

TEST_F(SlowLink, BytesThatWereQueuedAsADipEndedCountFromWhenTheyEntered) {
  QueuedPath path(now_);
  witness_.set_path(&path, 0us);
  const auto release_queue = [&](Duration apart) {
    for (int left = 3; left > 0; --left) {
      path.entered = now_ - left * apart;
      play(1, kGrid, 0ms);
    }
    return recorder_.record().scores[check::Promise::bitrate].violations;
  };
  for (const Duration apart : {500ms, 10ms}) {
    witness_.begin_dip(now_, 15'000 / 8);
    witness_.end_dip(now_ += 20s);
    EXPECT_EQ(release_queue(apart) > 0, apart == 10ms);
  }
}

TEST_F(SlowLink, AHoldIsAStallThatEndsByItself) {
  play(2);
  witness_.hold(now_, now_ + 2s);
  now_ += 2s;
  EXPECT_TRUE(burst_is_excused(kGrid));
  play(4);
  EXPECT_FALSE(burst_is_excused(kGrid));
}

TEST_F(SlowLink, ADipIsAStallForAFixedSizeUntilFiveSecondsAfterIt) {
  play(2);
  witness_.begin_dip(now_, 12'000 / 8);
  play(20);
  witness_.end_dip(now_);
  play(9);
  EXPECT_TRUE(burst_is_excused(kGrid));
  play(2);
  EXPECT_FALSE(burst_is_excused(kGrid));
}

TEST_F(SlowLink, ADipGivesAnAutomaticSizeThreeSecondsOnce) {
  join_at(0, {kGridFocus, kGrid.size | protocol::kAutoSize});
  play(2);
  witness_.begin_dip(now_, 12'000 / 8);
  play(5);
  EXPECT_TRUE(burst_is_excused(kGrid));
  play(4, kLowest);
  play(1);
  EXPECT_FALSE(burst_is_excused(kGrid));
}

TEST_F(SlowLink, ADipAndFifteenSecondsAreLeftOutOfTheAutomaticShare) {
  join_at(0, {kGridFocus, kGrid.size | protocol::kAutoSize});
  witness_.begin_dip(now_, 12'000 / 8);
  play(20, kLowest);
  witness_.end_dip(now_);
  play(32, kLowest);
  const check::Timings timings = findings().timings;
  EXPECT_EQ(timings.auto_bits_asked, 2 * 15'000);
  EXPECT_EQ(timings.auto_bits_given, 2 * 10'000);
}

}  // namespace
}  // namespace duelcast::test
