#include "check/meter.h"

#include <gtest/gtest.h>

#include <random>

namespace duelcast::check {
namespace {

struct Sent {
  Time at;
  size_t bytes;
  size_t rung;
};

// The rule as worded, tried on every window that ends with the last arrival.
bool breaks_the_rule(const std::vector<Sent>& all, const Media& media) {
  double sum = 0;
  size_t top = 0;
  for (auto first = all.rbegin(); first != all.rend(); ++first) {
    sum += first->bytes;
    top = std::max(top, first->rung);
    const double window = to_seconds(all.back().at - first->at);
    const double rate = 1.1 * media.rung_bits_per_s[top] / 8;
    if (sum > rate * std::max(window, 10.0)) return true;
    if (window < 10 && sum > rate * (window + 0.25) + media.segment_budget(top)) return true;
  }
  return false;
}

TEST(Meter, AgreesWithTryingEveryWindow) {
  const Media media{.segment_ms = 500};
  std::mt19937_64 random(1);
  std::array<int, 2> verdicts{};
  for (int run = 0; run < 300; ++run) {
    Meter meter;
    std::vector<Sent> all;
    Sent next{Time(1h), 0, 0};
    const auto pace = 400'000 + random() % 80'000;
    for (int i = 0; i < 150; ++i) {
      if (random() % 40 == 0) next.rung = random() % kRungs;
      next.at += Duration(random() % 50 == 0 ? random() % 3'000'000 : pace + random() % 30'000);
      next.bytes = media.segment_budget(next.rung);
      all.push_back(next);
      const bool broken = meter.add(next.at, next.bytes, next.rung, media).has_value();
      ASSERT_EQ(broken, breaks_the_rule(all, media)) << "run " << run << ", arrival " << i;
      ++verdicts[broken ? 1 : 0];
    }
  }
  EXPECT_GT(std::min(verdicts[0], verdicts[1]), 5000);
}

}  // namespace
}  // namespace duelcast::check
