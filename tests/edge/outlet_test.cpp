#include "edge/sending/outlet.h"

#include <gtest/gtest.h>

#include <random>

#include "check/meter.h"
#include "contracts/placement/fleet.h"

namespace duelcast {
namespace {

// The lowest bitrate that is promised, under a rung so high that a burst at it would break the cap.
Media ladder(uint16_t segment_ms) {
  return {.segment_ms = segment_ms, .rung_bits_per_s = {10'000, 15'000, 40'000, 300'000}};
}

// One viewer across its connections. It plays its runs' part, with every segment in hand, and meters all
// bytes against the rung of its latest segment.
class Watcher : private Socket {
 public:
  explicit Watcher(uint16_t segment_ms, uint32_t votes_per_s = Settings().viewer_votes_per_s)
      : media_(ladder(segment_ms)), votes_per_s_(votes_per_s) {
    connect();
  }

  void connect() {
    outlet_ = std::make_unique<Outlet>(static_cast<Socket&>(*this), now_, votes_per_s_);
    leave();
  }
  void join(size_t rung = 0) {
    asked_ = rung;
    prefix_ = protocol::framed(protocol::Joined{});
    outlet_->pacer().set_rendition(media_, rung);
    if (last_segment_) outlet_->pacer().resume(now_, *last_segment_);
  }
  void leave() { asked_.reset(); }
  void vote(size_t votes, Verdict verdict = Verdict::counted) {
    for (; votes > 0; --votes) outlet_->queue_answer(next_tag_++, {verdict});
  }

  void vote_elsewhere(size_t votes) { outlet_->expect_answers_elsewhere(now_, votes); }

  void run_for(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 1ms) step();
  }
  Duration await_segment() {
    return await([this, had = last_segment_] { return last_segment_ != had; });
  }
  Duration await_answers() {
    return await([this] { return outlet_->idle(); });
  }

  bool answered() const { return outlet_->idle(); }
  bool flooded() const { return outlet_->flooded(); }
  // The first window over the cap. The path brings its start 190 ms late, and its end on time.
  std::optional<std::string> excess() const {
    for (size_t late = 0; late < writes_.size(); late += 1 + writes_.size() / 100) {
      check::Meter meter;
      for (size_t i = 0; i < writes_.size(); ++i) {
        const Time arrival = std::max(writes_[i].when, writes_[std::min(i, late)].when + 190ms);
        if (auto over = meter.add(arrival, writes_[i].bytes, writes_[i].rung, media_)) return over;
      }
    }
    return std::nullopt;
  }

  // No segment is in hand.
  bool starved = false;
  // The process is stopped for this long just before it writes the next segment.
  Duration stop{};

 private:
  struct Write {
    Time when;
    size_t bytes;
    size_t rung;
  };

  void send(std::string_view frames, const SharedFrame* shared) override {
    if (shared != nullptr) now_ += std::exchange(stop, {});
    const size_t before = std::exchange(in_force_, shared != nullptr ? asked_.value_or(0) : in_force_);
    writes_.push_back(
        {now_, frames.size() + (shared != nullptr ? shared->bytes.size() : 0), std::max(before, in_force_)});
  }
  size_t unsent() override { return 0; }
  void close() override {}

  void step() {
    if (asked_ && !starved) {
      const size_t bytes = media_.segment_budget(*asked_);
      if (outlet_->pacer().picture_time(prefix_.size() + bytes) <= now_) {
        outlet_->send_segment(now_, std::exchange(prefix_, {}), {Bytes(std::string(bytes, 0))}, true,
                              [this] { return now_; });
        last_segment_ = now_;
      }
    }
    outlet_->flush(now_);
  }
  Duration await(const std::function<bool()>& done) {
    const Time start = now_;
    for (step(); !done() && now_ < start + 10s; step()) now_ += 1ms;
    return now_ - start;
  }

  Media media_;
  uint32_t votes_per_s_;
  Time now_{1h};
  std::unique_ptr<Outlet> outlet_;
  std::optional<size_t> asked_;
  size_t in_force_ = 0;
  std::string prefix_;
  std::optional<Time> last_segment_;
  uint16_t next_tag_ = 0;
  std::vector<Write> writes_;
};

class OutletAtDuration : public testing::TestWithParam<uint16_t> {
 protected:
  const Duration period = GetParam() * 1ms;
  Watcher viewer{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Segments, OutletAtDuration, testing::Values(250, 500, 1000));

TEST_P(OutletAtDuration, ABurstOfAnswersJustBeforeTheFirstJoinKeepsTheCap) {
  viewer.run_for(1s);
  viewer.vote(60);
  viewer.vote(40, Verdict::rate_limited);
  viewer.run_for(1ms);
  viewer.join();
  EXPECT_LT(viewer.await_segment(), 50ms);
  viewer.run_for(15s);
  EXPECT_EQ(viewer.excess(), std::nullopt);
}

TEST_P(OutletAtDuration, AnswersBeforeAResumingJoinKeepTheCap) {
  viewer.join();
  viewer.run_for(10s);
  viewer.await_segment();
  viewer.connect();
  viewer.vote(100);
  viewer.await_answers();
  viewer.join();
  EXPECT_LT(viewer.await_segment(), period);
  viewer.run_for(10s);
  EXPECT_EQ(viewer.excess(), std::nullopt);
}

TEST_P(OutletAtDuration, AnswersThatFollowedEachLostConnectionsLastSegmentKeepTheCap) {
  for (int connection = 0; connection < 50; ++connection) {
    viewer.join();
    EXPECT_LT(viewer.await_segment(), period + 100ms + period / 2);
    viewer.vote(30);
    viewer.run_for(period * 3 / 4);
    viewer.connect();
  }
  EXPECT_EQ(viewer.excess(), std::nullopt);
}

TEST_P(OutletAtDuration, AJoinForAHigherRungRaisesNothingUntilItsFirstSegment) {
  viewer.join();
  viewer.await_segment();
  viewer.starved = true;
  viewer.join(3);
  viewer.vote(400);
  viewer.run_for(1s);
  EXPECT_EQ(viewer.excess(), std::nullopt);
}

TEST_P(OutletAtDuration, NoOrderOfVotesJoinsAndResumesBreaksTheCap) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    Watcher anyone(GetParam());
    for (int turn = 0; turn < 200; ++turn) {
      const auto action = random() % 10;
      if (action < 3) anyone.vote(random() % 100, action == 0 ? Verdict::retry : Verdict::counted);
      if (action == 3 || action == 4) anyone.join(seed % 2 == 0 ? 0 : random() % kRungs);
      if (action == 5) anyone.leave();
      if (action == 6) anyone.connect();
      anyone.starved = action == 7;
      anyone.run_for(random() % 2 * (random() % 400) * 1ms);
    }
    EXPECT_EQ(anyone.excess(), std::nullopt) << "seed " << seed;
  }
}

TEST_P(OutletAtDuration, AStopJustBeforeAWriteLeavesThePathAllItsJitter) {
  viewer.join();
  for (Duration stop = 100ms; stop <= 500ms; stop += 100ms) {
    viewer.run_for(2s);
    viewer.stop = stop;
  }
  viewer.run_for(12s);
  EXPECT_EQ(viewer.excess(), std::nullopt);
}

TEST_P(OutletAtDuration, TheRoomForAnotherEdgesAnswersDoesNotStarveItsOwn) {
  viewer.join();
  viewer.await_segment();
  // The viewer sends its open votes through both edges each second.
  for (int second = 0; second < 15; ++second) {
    viewer.vote_elsewhere(20);
    if (second == 7) viewer.vote(8);
    viewer.run_for(1s);
  }
  EXPECT_TRUE(viewer.answered());
  EXPECT_EQ(viewer.excess(), std::nullopt);
}

TEST_P(OutletAtDuration, AViewerThatIsToldToRetryForLongStillCatchesUp) {
  viewer.join();
  Duration taken{};
  for (int segment = 0; segment < 100; ++segment) {
    viewer.vote(30, Verdict::retry);
    taken += viewer.await_segment();
  }
  EXPECT_LT(taken, period * 98);
  EXPECT_EQ(viewer.excess(), std::nullopt);
}

TEST_P(OutletAtDuration, AFreshJoinWaitsOnlyForTheBytesOfItsAnswer) {
  viewer.join();
  EXPECT_LT(viewer.await_segment(), 30ms);

  Watcher usual(GetParam());
  usual.join(3);
  EXPECT_LE(usual.await_segment(), 1ms);
}

TEST(Outlet, AHoldDoesNotWaitForLateBytesToBePaidFor) {
  const Time now(1h);
  Pacer pacer(now - 1s, 30);
  pacer.set_rendition(ladder(500), 0);
  pacer.sent_segment(now, 590, true);
  pacer.arrived_late(now + 3s, 2000, 2000);
  EXPECT_GT(pacer.message_time(8), now + 3500ms);
  EXPECT_LE(pacer.urgent_time(3), now + 3s);
}

TEST(Outlet, ANewConnectionOutlastsThousandsOfOpenVotes) {
  Watcher voter(500);
  voter.vote(4000, Verdict::rate_limited);
  voter.vote(60);
  EXPECT_FALSE(voter.flooded());
}

TEST(Outlet, AViewerThatOnlyVotesIsAnsweredPromptlyAtItsAllowedRate) {
  for (const uint32_t per_s : {30U, 100U, 250U}) {
    Watcher voter(500, per_s);
    voter.vote(1);
    EXPECT_LT(voter.await_answers(), 30ms);
    // Its whole allowance at once is answered before it would resend.
    voter.vote(2 * per_s);
    EXPECT_LT(voter.await_answers(), 900ms);
    voter.run_for(50ms);
    for (uint32_t vote = 0; vote < 20 * per_s; ++vote) {
      voter.vote(1);
      ASSERT_EQ(voter.await_answers(), 0ms) << "at " << per_s << " a second";
      voter.run_for(1000 / per_s * 1ms);
    }
  }
}

}  // namespace
}  // namespace duelcast
