#include "runtime/net/machine_use.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>

#include "base/temp_folder.h"

namespace duelcast::test {
namespace {

TEST(MachineUse, CountsStolenTimeButNotNicedWorkNorOtherCores) {
  const TempFolder folder;
  const auto path = folder.path() / "stat";
  const auto write = [&](int times) {
    std::ofstream file(path);
    file << "cpu  9 9 9 9 9 9 9 9 0 0\ncpu" << sched_getcpu();
    for (const int ticks : {20, 15, 10, 20, 5, 1, 4, 25, 0, 0}) file << ' ' << ticks * times;
    file << "\ncpu" << CPU_SETSIZE - 1 << ' ' << 100 * times << " 0 0 0 0 0 0 0 0 0\nintr 5 0\n";
  };
  net::MachineUse use(path);
  write(1);
  EXPECT_EQ(use.share(Time(1s)), 0);
  write(2);
  EXPECT_DOUBLE_EQ(use.share(Time(2s)), 0.6);
  write(0);
  EXPECT_DOUBLE_EQ(use.share(Time(3s)), 0.6);
}

}  // namespace
}  // namespace duelcast::test
