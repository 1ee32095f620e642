#include "runtime/net/machine_clocks.h"

#include <atomic>
#include <cerrno>
#include <csignal>
#include <thread>

namespace duelcast {
namespace {

constexpr timespec kNap{.tv_sec = 0, .tv_nsec = 200'000'000};
constexpr Duration kShortestHalt = 1s;

std::atomic<Duration> sleeper_woke;
std::atomic<Duration> halts;

sigset_t only_sigcont() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCONT);
  return signals;
}

// The machine runs while its process is stopped or frozen. Linux then ends a nap with EINTR, and a stop that
// comes between two naps leaves its SIGCONT pending.
[[noreturn]] void sleep_and_count_halts() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const sigset_t resumed = only_sigcont();
  for (;;) {
    const bool woken = sigtimedwait(&resumed, nullptr, &kNap) >= 0 || errno == EINTR;
    const Duration now = read_clock(CLOCK_MONOTONIC_RAW);
    sigpending(&signals);
    const bool stopped = woken || sigismember(&signals, SIGCONT) == 1;
    if (const Duration gap = now - sleeper_woke.load(); gap > kShortestHalt && !stopped)
      halts = halts.load() + gap;
    sleeper_woke = now;
  }
}

}  // namespace

void keep_news_of_stops() {
  const sigset_t resumed = only_sigcont();
  pthread_sigmask(SIG_BLOCK, &resumed, nullptr);
}

Duration machine_halted() {
  [[maybe_unused]] static const bool started = [] {
    sleeper_woke = read_clock(CLOCK_MONOTONIC_RAW);
    std::thread(sleep_and_count_halts).detach();
    return true;
  }();
  // After a gap both threads wake at once, and only the sleeper knows its cause.
  while (read_clock(CLOCK_MONOTONIC_RAW) - sleeper_woke.load() > kShortestHalt)
    std::this_thread::sleep_for(1ms);
  return halts;
}

}  // namespace duelcast
