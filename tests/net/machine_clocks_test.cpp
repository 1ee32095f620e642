#include "runtime/net/machine_clocks.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

namespace {

std::atomic<bool> stops_after_a_nap;

}  // namespace

// It stands in for the C library's, to have a stop come just after a nap, as it can on busy cores.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int sigtimedwait(const sigset_t* signals, siginfo_t* info, const timespec* nap) {
  const auto result = static_cast<int>(syscall(SYS_rt_sigtimedwait, signals, info, nap, _NSIG / 8));
  if (stops_after_a_nap.exchange(false)) raise(SIGSTOP);
  return result;
}

namespace duelcast::test {
namespace {

[[noreturn]] void exit_with_the_halts_of_a_stop() {
  const pid_t stopped = fork();
  if (stopped == 0) {
    keep_news_of_stops();
    stops_after_a_nap = true;
    machine_halted();
    while (stops_after_a_nap) std::this_thread::sleep_for(10ms);
    std::this_thread::sleep_for(500ms);
    _exit(machine_halted() == 0s ? 0 : 1);
  }
  int status = 0;
  waitpid(stopped, &status, WUNTRACED);
  std::this_thread::sleep_for(1200ms);
  kill(stopped, SIGCONT);
  waitpid(stopped, &status, 0);
  _exit(WIFEXITED(status) ? WEXITSTATUS(status) : 2);
}

TEST(MachineHalted, CountsNoStopThatComesBetweenTwoNaps) {
  // The process must be new, and have no threads yet.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_with_the_halts_of_a_stop(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace duelcast::test
