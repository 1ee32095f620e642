#include "runtime/net/core_use.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace duelcast::test {
namespace {

Duration thread_cpu() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return Duration(time.tv_sec * 1'000'000 + time.tv_nsec / 1000);
}

TEST(CoreUse, CountsTheWaitForACoreThatOthersUse) {
  std::jthread([] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    const auto spin = [](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
      }
    };
    const std::array rivals = {std::jthread(spin), std::jthread(spin), std::jthread(spin)};

    net::CoreUse use;
    constexpr Duration kWork = 50ms;
    for (const Duration until = thread_cpu() + kWork; thread_cpu() < until;) {
    }
    const auto [busy, on_timers] = use.add_turn(Time(1h), {.all = kWork, .on_timers = kWork / 2});
    EXPECT_GT(busy, 2 * kWork);
    EXPECT_NEAR(to_seconds(on_timers), to_seconds(busy) / 2, 1e-3);
    EXPECT_EQ(use.cores(), 1);
  }).join();
}

TEST(CoreUse, CountsAWakeUpThatAHypervisorHasHeldBackButNotAWholePause) {
  net::CoreUse use;
  EXPECT_GE(use.add_turn(Time(1h), {}, 42ms).all, 40ms);
  EXPECT_LT(use.add_turn(Time(2h), {}, 10s).all, 1s);
}

TEST(CoreUse, TellsALongTurnThatWasDeniedItsCoreFromOneOfWork) {
  net::CoreUse use;
  use.add_turn(Time(1h), {.all = 100ms}, 200ms);
  EXPECT_GT(use.take_denied(), 250ms);
  for (const Duration until = thread_cpu() + 100ms; thread_cpu() < until;) {
  }
  use.add_turn(Time(2h), {.all = 100ms});
  EXPECT_LT(use.take_denied(), 50ms);
}

}  // namespace
}  // namespace duelcast::test
