#include "edge/sending/pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace duelcast {
namespace {

constexpr uint32_t kVotesPerS = 30;

struct Sent {
  Time when;
  size_t bytes;
};

Media thin(uint16_t segment_ms) {
  return {.segment_ms = segment_ms, .fps = 8, .rung_bits_per_s = {10'000, 15'000, 20'000, 40'000}};
}

// A viewer far behind, with an endless supply of answers: everything goes as early as the pacer allows.
std::vector<Sent> send_greedily(const Media& media, bool answers, bool deep = false) {
  Pacer pacer(Time(1h), kVotesPerS);
  pacer.set_rendition(media, 0);
  pacer.set_deep(Time(1h), deep);
  std::mt19937 random(1);
  std::vector<Sent> sent;
  for (Time now{1h}; now < Time(1h + 60s); now += 1ms) {
    if (pacer.picture_time(media.segment_budget(0)) <= now) {
      pacer.sent_segment(now, media.segment_budget(0), true);
      sent.push_back({now, media.segment_budget(0)});
    }
    const size_t bytes = 8 + random() % 40;
    if (answers && pacer.message_time(bytes) <= now) {
      pacer.sent_message(now, bytes);
      sent.push_back({now, bytes});
    }
  }
  return sent;
}

class PacerAtDuration : public testing::TestWithParam<uint16_t> {};
INSTANTIATE_TEST_SUITE_P(Segments, PacerAtDuration, testing::Values(250, 500, 1000));

TEST_P(PacerAtDuration, NoWindowExceedsTheCapEvenWhenTheNetworkSqueezesIt) {
  const Media media = thin(GetParam());
  const double bytes_per_s = media.rung_bits_per_s[0] / 8.0;
  const std::vector<Sent> sent = send_greedily(media, true);
  for (size_t first = 0; first < sent.size(); ++first) {
    double bytes = 0;
    for (size_t last = first; last < sent.size(); ++last) {
      bytes += static_cast<double>(sent[last].bytes);
      const double span = std::max(0.0, to_seconds(sent[last].when - sent[first].when - 190ms));
      ASSERT_LE(bytes, 1.1 * bytes_per_s * std::max(span, 10.0));
      ASSERT_LE(bytes, 1.1 * bytes_per_s * (span + 0.25) + static_cast<double>(media.segment_budget(0)));
    }
  }
}

TEST(Pacer, LongSegmentsThatCatchUpLeaveRoomForSomeJitter) {
  const Media media = thin(500);
  const std::vector<Sent> sent = send_greedily(media, false, /*deep=*/true);
  const Duration gap = sent[1].when - sent[0].when;
  EXPECT_LT(gap, 400ms);
  EXPECT_LE(static_cast<double>(sent[1].bytes),
            1.1 * media.rung_bits_per_s[0] / 8 * (to_seconds(gap - 100ms) + 0.25));
}

TEST_P(PacerAtDuration, AnswersNeverHoldSegmentsBelowTheirRate) {
  const Media media = thin(GetParam());
  const auto segments = std::ranges::count(send_greedily(media, true), media.segment_budget(0), &Sent::bytes);
  EXPECT_GE(segments, 60s / media.segment());
}

TEST_P(PacerAtDuration, AConnectionBesideTheRunsKeepsToWhatItsSegmentsLeaveOver) {
  const auto bytes_in_10s = [](const Media& media) {
    Pacer pacer(Time(1h), kVotesPerS);
    pacer.keep_beside(media);
    size_t bytes = 0;
    for (Time now = pacer.message_time(8); now < Time(1h) + 10s; now = pacer.message_time(8), bytes += 8)
      pacer.sent_message(now, 8);
    return bytes;
  };
  const Media media = thin(GetParam());
  EXPECT_LE(bytes_in_10s(media) + 10s / media.segment() * media.segment_budget(0),
            11 * media.rung_bits_per_s[0] / 8);
  EXPECT_GE(bytes_in_10s(Media{.segment_ms = GetParam()}), 8 * 10 * kVotesPerS);
}

TEST(Pacer, AViewerWhoIsBehindCatchesUpByFivePercent) {
  EXPECT_EQ(send_greedily(thin(500), false).size(), 126);
}

TEST(Pacer, AResumedConnectionWaitsOutItsLastSegmentAndABurstOfMessages) {
  Pacer pacer(Time(1h), kVotesPerS);
  pacer.set_rendition(thin(500), 0);
  const Time last{1h};
  pacer.resume(last, last);
  EXPECT_GE(pacer.picture_time(593), last + 555ms);
  EXPECT_LE(pacer.picture_time(593), last + 560ms);
}

}  // namespace
}  // namespace duelcast
