// What the nodes hold, as the kernel sees it.
#pragma once

#include <sys/types.h>

#include <array>
#include <filesystem>
#include <vector>

namespace duelcast::bench {

struct Resource {
  const char* name;
  // Growth is allowed up to a tenth of the earlier level, plus this.
  double slack;
};
// Stored results are not part of the disk's figure.
inline constexpr std::array kResources = {Resource{"memory_mib", 1}, Resource{"disk_mib", 2},
                                          Resource{"descriptors", 10}};

struct Sample {
  std::string node;
  pid_t pid = 0;
  std::array<double, kResources.size()> held{};
};

// Of the nodes that `parent` runs. One that dies meanwhile is left out.
std::vector<Sample> sample_nodes(pid_t parent);

}  // namespace duelcast::bench
