#include "common/media/sandbox/sandbox.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <csignal>
#include <thread>

namespace duelcast::ingest {
namespace {

// Its exit status is the number of ways out that have worked.
[[noreturn]] void try_ways_out() {
  const pid_t parent = getppid();
  char byte = 0;
  const iovec place{&byte, 1};
  enter_sandbox();
  std::thread([&] {
    const int64_t results[] = {open(DUELCAST_BINARY, O_RDONLY),
                               socket(AF_INET, SOCK_STREAM, 0),
                               kill(parent, 0),
                               tgkill(parent, parent, 0),
                               process_vm_readv(parent, &place, 1, &place, 1, 0),
                               syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)};
    _exit(std::ranges::count_if(results, [](int64_t result) { return result >= 0; }));
  }).join();
  std::abort();
}

TEST(SandboxDeathTest, AllowsThreadsButNoFileSocketOrOtherProcess) {
  EXPECT_EXIT(try_ways_out(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace duelcast::ingest
