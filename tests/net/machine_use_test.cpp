#include "runtime/net/machine_use.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <fstream>

#include "base/temp_folder.h"

namespace duelcast::test {
namespace {

using testing::DoubleEq;
using testing::FieldsAre;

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
  EXPECT_THAT(use.shares(Time(1s)), FieldsAre(0, 0));
  write(2);
  EXPECT_THAT(use.shares(Time(2s)), FieldsAre(DoubleEq(0.35), DoubleEq(0.25)));
  write(0);
  EXPECT_THAT(use.shares(Time(3s)), FieldsAre(DoubleEq(0.35), DoubleEq(0.25)));
}

TEST(MachineUse, TakesBusyCoresForFullOnlyWhileItWaitsForOne) {
  const TempFolder folder;
  net::MachineUse use(folder.path() / "stat", folder.path() / "schedstat");
  const auto working = [&](int second, int waited_ms) {
    std::ofstream(folder.path() / "stat")
        << "cpu  0\ncpu" << sched_getcpu() << ' ' << 95 * second << " 0 " << 5 * second << " 0 0 0 0 0\n";
    std::ofstream(folder.path() / "schedstat") << "0 " << waited_ms << "000000 " << 100 * second;
    return use.shares(Time(second * 1s)).working;
  };
  working(1, 0);
  EXPECT_DOUBLE_EQ(working(2, 1), 0.05);
  EXPECT_DOUBLE_EQ(working(3, 100), 1);
}

}  // namespace
}  // namespace duelcast::test
