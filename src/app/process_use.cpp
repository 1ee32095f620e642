#include "app/process_use.h"

#include <sys/times.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <vector>

namespace duelcast {
namespace {

// And theirs.
std::vector<pid_t> child_processes(const std::string& process = "self") {
  std::vector<pid_t> children;
  std::error_code gone;
  for (std::filesystem::directory_iterator thread("/proc/" + process + "/task", gone); thread != end(thread);
       thread.increment(gone)) {
    std::ifstream list(thread->path() / "children");
    for (pid_t child = 0; list >> child;) {
      children.push_back(child);
      std::ranges::copy(child_processes(std::to_string(child)), std::back_inserter(children));
    }
  }
  return children;
}

// It is 0 for a process that has gone.
double cpu_seconds_of(pid_t process) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(process, &clock) == 0) clock_gettime(clock, &used);
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) * 1e-9;
}

struct Pages {
  uint64_t mapped = 0;
  uint64_t resident = 0;
  uint64_t of_files = 0;
};

Pages pages_of(const std::string& process) {
  Pages pages;
  std::ifstream("/proc/" + process + "/statm") >> pages.mapped >> pages.resident >> pages.of_files;
  return pages;
}

}  // namespace

double cpu_seconds() {
  // A child that ends during the count is missed once.
  static double highest = 0;
  tms ended{};
  times(&ended);
  double sum =
      static_cast<double>(ended.tms_cutime + ended.tms_cstime) / static_cast<double>(sysconf(_SC_CLK_TCK));
  sum += cpu_seconds_of(getpid());
  for (const pid_t child : child_processes()) sum += cpu_seconds_of(child);
  highest = std::max(highest, sum);
  return highest;
}

uint64_t resident_bytes() {
  uint64_t count = pages_of("self").resident;
  for (const pid_t child : child_processes()) {
    const Pages pages = pages_of(std::to_string(child));
    count += pages.resident - pages.of_files;
  }
  return count * getpagesize();
}

}  // namespace duelcast
