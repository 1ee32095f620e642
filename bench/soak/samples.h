// What the nodes hold, as the kernel sees it.
#pragma once

#include <sys/types.h>

#include <array>
#include <filesystem>
#include <vector>

namespace duelcast::bench {

struct Resource {
  const char* name;
  // Growth is allowed up to this share of the earlier level, plus the slack.
  double share;
  double slack;
};
// Stored results are not part of the disk's figure.
inline constexpr std::array kResources = {Resource{"memory_mib", 0.1, 1}, Resource{"disk_mib", 0.1, 2},
                                          Resource{"descriptors", 0.02, 10}};

struct Sample {
  std::string node;
  pid_t pid = 0;
  std::array<double, kResources.size()> held{};
};

// Of the nodes that `parent` runs. One that dies meanwhile is left out.
std::vector<Sample> sample_nodes(pid_t parent);

}  // namespace duelcast::bench
