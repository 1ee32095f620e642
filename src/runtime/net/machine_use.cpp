#include "runtime/net/machine_use.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <utility>

namespace duelcast::net {
namespace {

// It holds a whole segment's work, and enough of the kernel's ticks.
constexpr Duration kShortestSpan = 500ms;
// Work that gives way takes all that is left of its cores.
constexpr double kSeemsFull = 0.8;
// In the mean. A thread gets a core that is idle, or whose work gives way, in a few microseconds.
constexpr uint64_t kPromptNs = 50'000;

}  // namespace

MachineUse::MachineUse(std::filesystem::path stat, std::filesystem::path schedstat)
    : stat_(std::move(stat)), schedstat_(std::move(schedstat)) {}

CoreShares MachineUse::shares(Time now) {
  if (now < read_at_ + kShortestSpan) return shares_;
  const bool first = std::exchange(read_at_, now) == kLongAgo;
  const Ticks before = std::exchange(ticks_, read());
  // The sums can go back, as when the process loses a core.
  if (first || ticks_.all <= before.all || ticks_.working < before.working || ticks_.stolen < before.stolen)
    return shares_;
  const auto all = static_cast<double>(ticks_.all - before.all);
  shares_ = {static_cast<double>(ticks_.working - before.working) / all,
             static_cast<double>(ticks_.stolen - before.stolen) / all};
  const uint64_t turns = ticks_.turns - before.turns;
  const bool is_prompt =
      ticks_.turns > before.turns && ticks_.waited_ns - before.waited_ns < turns * kPromptNs;
  if (is_prompt && shares_.working + shares_.stolen > kSeemsFull)
    shares_.working = std::min(shares_.working, static_cast<double>(ticks_.kernel - before.kernel) / all);
  return shares_;
}

MachineUse::Ticks MachineUse::read() const {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  Ticks sum;
  std::ifstream file(stat_);
  std::string line;
  // The first line is of all cores together.
  std::getline(file, line);
  while (std::getline(file, line) && line.starts_with("cpu")) {
    size_t core = 0;
    uint64_t user = 0, nice = 0, system = 0, idle = 0, disk = 0, irq = 0, softirq = 0, stolen = 0;
    std::istringstream(line.substr(3)) >> core >> user >> nice >> system >> idle >> disk >> irq >> softirq >>
        stolen;
    if (!CPU_ISSET(core, &allowed)) continue;
    const uint64_t working = user + system + irq + softirq;
    sum = {sum.working + working, sum.stolen + stolen, sum.all + working + stolen + nice + idle + disk,
           sum.kernel + working - user};
  }
  uint64_t ran_ns = 0;
  std::ifstream(schedstat_) >> ran_ns >> sum.waited_ns >> sum.turns;
  return sum;
}

}  // namespace duelcast::net
