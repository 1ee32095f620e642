#include "runtime/net/machine_use.h"

#include <sched.h>

#include <fstream>
#include <sstream>
#include <utility>

namespace duelcast::net {
namespace {

// It holds a whole segment's work, and enough of the kernel's ticks.
constexpr Duration kShortestSpan = 500ms;

}  // namespace

MachineUse::MachineUse(std::filesystem::path stat) : stat_(std::move(stat)) {}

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
    sum = {sum.working + working, sum.stolen + stolen, sum.all + working + stolen + nice + idle + disk};
  }
  return sum;
}

}  // namespace duelcast::net
