#include "runtime/net/usable_cores.h"

#include <gtest/gtest.h>

#include <map>

#include "base/files.h"
#include "base/temp_folder.h"

namespace duelcast::test {
namespace {

size_t quota_with(const std::string& groups, std::map<std::string, std::string> files) {
  const TempFolder root;
  files["../../../proc/self/cgroup"] = groups;
  for (const auto& [name, text] : files) {
    const std::filesystem::path path = (root.path() / "sys/fs/cgroup" / name).lexically_normal();
    create_directories(path.parent_path());
    replace_file(path, text);
  }
  return net::quota_of_cores(root.path());
}

TEST(UsableCores, TheLowestQuotaOfAProcesssGroupsCountsAndIsRoundedUp) {
  EXPECT_EQ(quota_with("0::/\n", {{"cpu.max", "max 100000\n"}}), SIZE_MAX);
  EXPECT_EQ(quota_with("0::/\n", {{"cpu.max", "250000 100000\n"}}), 3U);
  EXPECT_EQ(
      quota_with("0::/pod/box\n", {{"pod/cpu.max", "200000 100000\n"}, {"pod/box/cpu.max", "max 100000\n"}}),
      2U);
  EXPECT_EQ(quota_with("0::/pod\n", {{"other/cpu.max", "100000 100000\n"}}), SIZE_MAX);
}

TEST(UsableCores, AQuotaOfVersionOneCountsThoughAContainerSeesItsGroupAsTheTop) {
  const std::string groups = "4:memory:/docker/7\n3:cpu,cpuacct:/docker/7\n";
  const std::pair<std::string, std::string> period{"cpu,cpuacct/cpu.cfs_period_us", "100000\n"};
  EXPECT_EQ(quota_with(groups, {period, {"cpu,cpuacct/cpu.cfs_quota_us", "50000\n"}}), 1U);
  EXPECT_EQ(quota_with(groups, {period, {"cpu,cpuacct/cpu.cfs_quota_us", "-1\n"}}), SIZE_MAX);
}

}  // namespace
}  // namespace duelcast::test
