#include "samples.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <fstream>

#include "base/files.h"

namespace duelcast::bench {
namespace {

namespace fs = std::filesystem;

// The heap and memory files, but not the program's own pages, which come and go with other processes' needs.
double memory_mib(const fs::path& process) {
  std::ifstream status(process / "status");
  double total = 0;
  for (std::string word; status >> word;) {
    double kibibytes = 0;
    if (word == "RssAnon:" || word == "RssShmem:" || word == "VmSwap:") status >> kibibytes;
    total += kibibytes;
  }
  return total / 1024;
}

double disk_mib(const fs::path& folder) {
  double bytes = 0;
  if (!exists(folder)) return 0;
  for (const fs::directory_entry& file : fs::directory_iterator(folder)) {
    if (file.is_regular_file()) bytes += static_cast<double>(file.file_size());
  }
  return bytes / (1U << 20U);
}

}  // namespace

std::vector<Sample> sample_nodes(pid_t parent) {
  std::vector<Sample> samples;
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", parent));
  for (pid_t pid = 0; children >> pid;) {
    const fs::path process = fmt::format("/proc/{}", pid);
    try {
      // duelcast node NAME --fleet FILE --data FOLDER
      const std::vector<std::string> words = absl::StrSplit(read_whole_file(process / "cmdline"), '\0');
      if (words.size() < 7 || words[1] != "node") continue;
      const auto descriptors = static_cast<double>(std::distance(fs::directory_iterator(process / "fd"), {}));
      samples.push_back(
          {words[2], pid, {memory_mib(process), disk_mib(fs::path(words[6]) / words[2]), descriptors}});
    } catch (const std::exception& error) {
      fmt::print(stderr, "no sample of process {}: {}\n", pid, error.what());
    }
  }
  return samples;
}

}  // namespace duelcast::bench
