#include "base/window.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "base/budget.h"

namespace duelcast {
namespace {

constexpr size_t kMessage = 500;
constexpr Window::Limits kLimits{
    .least_bytes = 1000, .most_bytes = 10'000'000, .most_messages = 100'000, .queue = 100ms};

// Senders that always have work, behind one bottleneck.
struct Path {
  explicit Path(size_t senders) : windows(senders, Window(kLimits)), carried(senders) {}

  // Returns the share of the bottleneck that was used.
  double run(Duration length) {
    longest = {};
    std::ranges::fill(carried, 0);
    size_t total = 0;
    for (const Time end = now + length; now < end; now += 1ms) {
      for (; !answers.empty() && answers.begin()->first <= now; answers.erase(answers.begin())) {
        const auto& [sender, ticket] = answers.begin()->second;
        windows[sender].answered(now, ticket);
        longest = std::max(longest, now - ticket.sent);
        carried[sender] += kMessage;
        total += kMessage;
      }
      for (size_t sender = 0; sender < windows.size(); ++sender) {
        while (windows[sender].open()) {
          free = std::max(free, now) + from_seconds(kMessage / bytes_per_s);
          answers.emplace(free + round_trip, std::pair(sender, windows[sender].send(now, kMessage)));
        }
      }
    }
    return static_cast<double>(total) / bytes_per_s / to_seconds(length);
  }

  double bytes_per_s = 2e6;
  Duration round_trip = 10ms;
  std::vector<Window> windows;
  std::vector<size_t> carried;
  Duration longest{};
  Time now{};
  Time free{};
  std::multimap<Time, std::pair<size_t, Window::Ticket>> answers;
};

TEST(Window, FillsAnyBottleneckAndKeepsItsQueueShort) {
  for (const size_t senders : {1, 16}) {
    for (const double bytes_per_s : {4e5, 2e6, 2e7}) {
      Path path(senders);
      path.bytes_per_s = bytes_per_s;
      path.run(1s);
      EXPECT_GT(path.run(10s), 0.95) << senders << " " << bytes_per_s;
      EXPECT_LT(path.longest, 250ms) << senders << " " << bytes_per_s;
    }
  }
}

TEST(Window, GivesALatecomerItsShare) {
  Path path(1);
  path.run(5s);
  path.windows.emplace_back(kLimits);
  path.carried.resize(2);
  path.run(20s);
  path.run(10s);
  EXPECT_GT(path.carried[1] * 2, path.carried[0]);
}

TEST(Window, FillsAPathThatHasBecomeLongAndDrainsItsQueueOnceItIsShortAgain) {
  Path path(4);
  path.run(2s);
  path.round_trip = 300ms;
  path.run(8s);
  EXPECT_GT(path.run(10s), 0.5);
  path.round_trip = 10ms;
  path.run(30s);
  EXPECT_GT(path.run(10s), 0.95);
  EXPECT_LT(path.longest, 350ms);
}

TEST(Window, KeepsItsSizeThroughAStall) {
  Path path(1);
  path.bytes_per_s = 2e7;
  path.round_trip = 60ms;
  path.run(500ms);
  const size_t before = path.windows[0].limit();
  path.free += 1s;
  path.run(1100ms);
  EXPECT_GE(path.windows[0].limit(), before);
}

TEST(Window, StaysShutWithoutAnswersAndDoesNotGrowUnused) {
  Window window({.least_bytes = 1000, .most_bytes = 9000, .most_messages = 3, .queue = 100ms});
  for (int i = 0; i < 100; ++i) window.answered(Time(i * 1s + 1ms), window.send(Time(i * 1s), 100));
  EXPECT_EQ(window.room(), 1000);
  const Window::Ticket large = window.send(Time(100s), 5000);
  EXPECT_FALSE(window.open());
  window.forget(large);
  for (int i = 0; i < 3; ++i) window.send(Time(100s), 1);
  EXPECT_FALSE(window.open());
}

TEST(Budget, AddsOnlyItsShareHoweverLongTheTroubleLasts) {
  Budget budget({.share = 0.1, .per_s = 10, .most = 1000});
  size_t extra = 0;
  for (Time now{}; now < Time(100s); now += 10ms) {
    budget.earn(100);
    while (budget.take(now, 100)) extra += 100;
  }
  EXPECT_NEAR(extra, 1000 + 100 * 10 + 100'000, 200);
}

TEST(Budget, KeepsHalfForUrgentWorkAndPaysOffALargeCost) {
  Budget budget({.per_s = 100, .most = 1000});
  EXPECT_TRUE(budget.take(Time(), 500, Budget::Reserve::half));
  EXPECT_FALSE(budget.take(Time(), 1, Budget::Reserve::half));
  EXPECT_TRUE(budget.take(Time(), 1500));
  EXPECT_FALSE(budget.take(Time(9s), 1));
  EXPECT_TRUE(budget.take(Time(11s), 1000));
  budget.refill();
  EXPECT_TRUE(budget.take(Time(11s), 1, Budget::Reserve::half));
}

}  // namespace
}  // namespace duelcast
