#include "runtime/net/usable_cores.h"

#include <absl/strings/str_split.h>
#include <sched.h>

#include <algorithm>
#include <fstream>
#include <vector>

namespace duelcast::net {
namespace {

size_t most_cores = SIZE_MAX;

// Version 2 has both numbers in one file, and "max" for no quota. Version 1 has two files, and -1.
size_t quota_in(const std::filesystem::path& group) {
  int64_t quota = 0;
  int64_t period = 0;
  std::ifstream(group / "cpu.max") >> quota >> period;
  std::ifstream(group / "cpu.cfs_quota_us") >> quota;
  std::ifstream(group / "cpu.cfs_period_us") >> period;
  return quota > 0 && period > 0 ? (quota + period - 1) / period : SIZE_MAX;
}

}  // namespace

// A container may see its own group as the top one, so each height counts that exists.
size_t quota_of_cores(const std::filesystem::path& root) {
  size_t cores = SIZE_MAX;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() < 3) continue;
    std::filesystem::path group = root / "sys/fs/cgroup" / fields[1];
    cores = std::min(cores, quota_in(group));
    for (const std::filesystem::path& name : std::filesystem::path(fields[2]).relative_path())
      cores = std::min(cores, quota_in(group /= name));
  }
  return cores;
}

size_t usable_cores() {
  static const size_t quota = quota_of_cores();
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  return std::clamp<size_t>(CPU_COUNT(&allowed), 1, std::min(quota, most_cores));
}

void limit_usable_cores(size_t cores) { most_cores = cores > 0 ? cores : SIZE_MAX; }

}  // namespace duelcast::net
