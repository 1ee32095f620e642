#include "edge/transit.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <random>

#include "check/meter.h"
#include "edge/terms.h"

namespace duelcast {
namespace {

constexpr Duration kPeriod = 500ms;

// A sender with every segment in hand at its slot, and a path that delays each as `delay_of` says.
class Path {
 public:
  explicit Path(Duration round_trip) : flight_{.least_round_trip = round_trip} {
    pacer_.set_rendition(media_, 3);
  }

  void play(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 1ms) step();
  }
  Duration behind() const { return now_ - slot_; }
  protocol::Terms terms(bool late = false, bool pooled = false) const {
    return terms_for(now_, transit, kPeriod, bytes_, late, pooled);
  }

  // Beyond half a round trip. Messages stay in order.
  std::function<Duration(size_t)> delay_of = [](size_t) { return 0ms; };
  uint32_t resends_of_each = 0;
  bool restarts = false;
  Transit transit;
  uint64_t speed_limit = UINT64_MAX;
  size_t most_in_flight = 0;
  std::optional<std::string> excess;

 private:
  void step() {
    const Duration one_way = flight_.least_round_trip / 2;
    if (!arrivals_.empty()) flight_.waited += 1ms;
    for (; !arrivals_.empty() && arrivals_.front() + one_way <= now_; arrivals_.pop_front())
      flight_.unsent -= bytes_;
    if (now_ < next_look_) return;
    const bool due = now_ >= std::max(slot_, pacer_.picture_time(bytes_));
    if (!due && !transit.overlapping()) return;
    transit.look(now_, flight_, pacer_);
    if (now_ >= std::max(slot_, pacer_.picture_time(bytes_)) && transit.has_room(bytes_, pacer_))
      send(one_way);
    next_look_ = now_ >= slot_ ? now_ + 20ms : std::min(now_ + kPeriod / 8, slot_);
  }
  void send(Duration one_way) {
    pacer_.sent_segment(now_, bytes_, true);
    speed_limit = transit.new_speed_limit(bytes_, kPeriod, restarts).value_or(speed_limit);
    transit.sent_segment(now_, bytes_, true);
    arrived_ = std::max(arrived_, now_ + one_way + delay_of(sent_++));
    arrivals_.push_back(arrived_);
    most_in_flight = std::max(most_in_flight, arrivals_.size());
    flight_.unsent += bytes_;
    flight_.resends += resends_of_each;
    flight_.packets += 100;
    slot_ += kPeriod;
    if (auto over = meter_.add(arrived_, bytes_, 3, media_); over && !excess) excess = over;
  }

  Media media_;
  size_t bytes_ = media_.segment_budget(3);
  Time now_{1h};
  Time slot_ = now_;
  Time next_look_;
  Time arrived_;
  size_t sent_ = 0;
  Pacer pacer_{now_ - 1s, 30};
  Flight flight_;
  std::deque<Time> arrivals_;
  check::Meter meter_;
};

TEST(Transit, NoRoundTripAndNoLinkWithRoomPutsAViewerBehind) {
  for (const Duration round_trip : {0ms, 80ms, 200ms, 480ms, 600ms}) {
    for (const Duration delay : {0ms, 240ms, 340ms}) {
      Path path(round_trip);
      path.delay_of = [&](size_t) { return delay; };
      path.play(60s);
      EXPECT_LE(path.behind(), 0ms) << round_trip / 1ms << " ms and " << delay / 1ms;
      EXPECT_EQ(path.excess, std::nullopt);
    }
  }
}

TEST(Transit, SegmentsThatAreHeldUpAtRandomNeverBreakTheCap) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Path path(seed % 5 * 80ms);
    path.delay_of = [&](size_t index) {
      return index % 3 == 0 ? static_cast<int>(random() % 2000) * 1ms : 0ms;
    };
    path.play(60s);
    EXPECT_EQ(path.excess, std::nullopt) << "seed " << seed;
  }
}

// As on a machine that is nearly full.
TEST(Transit, AFewLateSegmentsInARowDoNotExcuseTheNext) {
  for (size_t late = 1; late <= 4; ++late) {
    for (Duration delay = 100ms; delay <= 700ms; delay += 50ms) {
      Path path(0ms);
      path.delay_of = [&](size_t index) { return index % 10 >= 10 - late ? delay : 0ms; };
      path.play(20s);
      EXPECT_EQ(path.excess, std::nullopt) << late << " by " << delay / 1ms;
    }
  }
}

TEST(Transit, AStallDoesNotSlowTheSegmentsAfterIt) {
  Path path(220ms);
  path.delay_of = [](size_t index) { return index == 10 ? 6s : 200ms; };
  path.restarts = true;
  uint64_t least_speed = UINT64_MAX;
  for (int i = 0; i < 200; ++i) {
    path.play(100ms);
    least_speed = std::min(least_speed, path.speed_limit);
  }
  EXPECT_GE(least_speed, Media().segment_budget(3) * 1s / 200ms);
}

TEST(Transit, OnlyHeavyLossesLimitTheSpeedAndThatWearsOff) {
  Path path(80ms);
  path.resends_of_each = 2;
  path.play(10s);
  EXPECT_EQ(path.speed_limit, UINT64_MAX);
  path.resends_of_each = 60;
  path.play(10s);
  EXPECT_EQ(path.speed_limit, Media().segment_budget(3) * 1s / 350ms);
  path.resends_of_each = 0;
  path.play(40s);
  EXPECT_EQ(path.speed_limit, UINT64_MAX);
}

TEST(Transit, ASmallPictureOfAHigherRungDoesNotGoAtTheLowerRungsLimit) {
  constexpr size_t kSmall = Transit::kFirstFlightBytes / 2;
  Path path(80ms);
  path.play(5s);
  EXPECT_FALSE(path.transit.needs_restart(kSmall, true));
  path.resends_of_each = 60;
  path.play(5s);
  EXPECT_TRUE(path.transit.needs_restart(kSmall, true));
  EXPECT_FALSE(path.transit.needs_restart(kSmall, false));
}

TEST(Transit, TheLimitOfAFreshStartDoesNotOutlastIt) {
  Path path(80ms);
  path.restarts = true;
  path.delay_of = [](size_t) { return 300ms; };
  path.play(5s);
  EXPECT_LT(path.speed_limit, Media().segment_budget(3) * 1s / 190ms);
  path.restarts = false;
  path.play(1s);
  EXPECT_EQ(path.speed_limit, UINT64_MAX);
}

TEST(Transit, ItsOwnSpeedLimitIsNotTakenForThePaths) {
  const size_t bytes = Media().segment_budget(3);
  Path path(80ms);
  path.resends_of_each = 60;
  path.delay_of = [](size_t) { return 350ms; };
  path.play(10s);
  EXPECT_LT(path.transit.delay_of(bytes), 50ms);
  path.delay_of = [](size_t) { return 450ms; };
  path.play(10s);
  EXPECT_GT(path.transit.delay_of(bytes), 440ms);
}

TEST(Transit, BridgesThatFollowAStalledPictureDoNotHoldTheNextOneBack) {
  const Time start(1h);
  Pacer pacer(start - 1s, 30);
  pacer.set_rendition({}, 0);
  Transit transit;
  pacer.sent_segment(start, 17'000, true);
  transit.sent_segment(start, 17'000, true);
  for (int i = 0; i < 3; ++i) transit.sent_segment(start + 2s, 1000, false);
  transit.look(start + 2s, {.unsent = 3000, .resends = 1}, pacer);
  EXPECT_LT(pacer.picture_time(17'000), start + 2500ms);
}

TEST(Transit, ALinkThatIsTooSlowHoldsTwoSegmentsAtMost) {
  Path path(100ms);
  path.delay_of = [](size_t index) { return 50ms * static_cast<int64_t>(index); };
  path.play(60s);
  EXPECT_EQ(path.most_in_flight, 2);
}

TEST(Terms, ACleanPathBearsTheLeastSilenceOnceASegmentHasCrossedIt) {
  Path path(10ms);
  EXPECT_EQ(path.terms(), (protocol::Terms{1300, 0}));
  path.play(1s);
  EXPECT_EQ(path.terms(), (protocol::Terms{800, 0}));
  path.delay_of = [](size_t) { return 199ms; };
  path.play(1s);
  EXPECT_NEAR(path.terms().silence_ms, 1000, 5);
}

TEST(Terms, LossesLengthenTheSilenceUntilTheyStop) {
  Path path(80ms);
  path.resends_of_each = 1;
  path.play(2s);
  EXPECT_EQ(path.terms(), (protocol::Terms{1380, 0}));
  path.resends_of_each = 0;
  path.play(6s);
  EXPECT_EQ(path.terms(), (protocol::Terms{800, 0}));
}

TEST(Terms, AnEdgeUnderPressureAsksForPatienceAndThenForPooledVotes) {
  Path path(0ms);
  path.play(1s);
  EXPECT_EQ(path.terms(/*late=*/true), (protocol::Terms{1300, 0}));
  EXPECT_EQ(path.terms(/*late=*/true, /*pooled=*/true), (protocol::Terms{1300, 600}));
}

}  // namespace
}  // namespace duelcast
