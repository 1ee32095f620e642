#include "load/throttle.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "load/usage.h"

namespace duelcast::load {
namespace {

class Spinner {
 public:
  Spinner() : pid_(fork()) {
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    while (true) getppid();
  }
  ~Spinner() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
  pid_t pid() const { return pid_; }

 private:
  pid_t pid_;
};

// A busy machine gives them less, so the share is only an upper limit.
TEST(Throttle, ProcessesShareTheirCoresAndRunFreelyAfterwards) {
  const Spinner one;
  const Spinner other;
  const auto used_s = [&] { return cpu_s_of(one.pid()) + cpu_s_of(other.pid()); };
  {
    const auto began = std::chrono::steady_clock::now();
    const Throttle throttle({{"one", one.pid()}, {"other", other.pid()}}, 0.1);
    const double before = used_s();
    std::this_thread::sleep_for(2s);
    EXPECT_GT(used_s() - before, 0.02);
    EXPECT_LT(used_s() - before,
              0.15 * std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
  }
  const double after = used_s();
  std::this_thread::sleep_for(500ms);
  EXPECT_GT(used_s(), after + 0.01);
}

}  // namespace
}  // namespace duelcast::load
