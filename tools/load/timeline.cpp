#include "load/timeline.h"

#include <sched.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <fstream>
#include <sstream>

#include "client/net/network.h"
#include "load/machine_usage.h"

namespace duelcast::load {
namespace {

constexpr WallMs kNoteEveryMs = 250;

// Its cores are taken to have spent their time evenly between two notes.
CoreTime spent_by(const std::map<WallMs, CoreTime>& spent, WallMs at) {
  const auto after = spent.lower_bound(at);
  if (after == spent.begin()) return spent.empty() ? CoreTime() : after->second;
  const auto before = std::prev(after);
  if (after == spent.end()) return before->second;
  const double way =
      static_cast<double>(at - before->first) / static_cast<double>(after->first - before->first);
  CoreTime between;
  between.add(before->second, 1 - way);
  between.add(after->second, way);
  return between;
}

Reading shares_of(const CoreTime& time) {
  const double all = std::max(time.all(), 1e-9);
  return {{"computing", time.computing / all},
          {"sending", time.sending / all},
          {"on_disk", time.on_disk / all},
          {"waiting", time.waiting / all},
          {"stolen", time.stolen / all}};
}

}  // namespace

CoreTime CoreTime::now() {
  cpu_set_t usable;
  sched_getaffinity(0, sizeof usable, &usable);
  const auto ticks = static_cast<double>(sysconf(_SC_CLK_TCK));
  CoreTime sums;
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream row(line.substr(3));
    size_t core = 0;
    std::array<double, 8> spent{};
    row >> core;
    for (double& number : spent) row >> number;
    if (!CPU_ISSET(core, &usable)) continue;
    const auto [user, nice, system, idle, disk, irq, softirq, steal] = spent;
    sums.add({user + nice, system + irq + softirq, disk, idle, steal}, 1 / ticks);
  }
  return sums;
}

void CoreTime::add(const CoreTime& other, double times) {
  for (const auto kind :
       {&CoreTime::computing, &CoreTime::sending, &CoreTime::on_disk, &CoreTime::waiting, &CoreTime::stolen})
    this->*kind += other.*kind * times;
}

void Timeline::keep_up() {
  const WallMs now = client::wall_now();
  if (spent.empty() || now >= spent.rbegin()->first + kNoteEveryMs) spent[now] = CoreTime::now();
}

void Timeline::finish(RunPhase phase) {
  const WallMs now = client::wall_now();
  if (ends.contains(phase)) return;
  spent[now] = CoreTime::now();
  for (uint8_t earlier = 0; earlier <= static_cast<uint8_t>(phase); ++earlier)
    ends.emplace(RunPhase{earlier}, now);
}

Timeline Timeline::shifted(Duration by) const {
  Timeline later;
  for (const auto& [phase, at] : ends) later.ends[phase] = at + by / 1ms;
  for (const auto& [at, time] : spent) later.spent[at + by / 1ms] = time;
  return later;
}

CoreTime Timeline::spent_between(WallMs from, WallMs until) const {
  CoreTime time = spent_by(spent, until);
  time.add(spent_by(spent, from), -1);
  return time;
}

boost::json::array report_phases(const std::map<std::string, Timeline>& machines, WallMs zero) {
  const auto seconds = [](WallMs at, WallMs origin) {
    return static_cast<double>(static_cast<int64_t>(at - origin)) / 1000;
  };
  WallMs began = check::kStillOpen;
  for (const auto& [name, timeline] : machines) {
    if (!timeline.spent.empty()) began = std::min(began, timeline.spent.begin()->first);
  }
  boost::json::array rows;
  for (size_t phase = 0; phase < kRunPhaseNames.size(); ++phase) {
    std::vector<std::pair<WallMs, std::string>> ends;
    for (const auto& [name, timeline] : machines) {
      const auto end = timeline.ends.find(static_cast<RunPhase>(phase));
      if (end != timeline.ends.end()) ends.emplace_back(std::max(end->second, began), name);
    }
    if (ends.empty() || ends.size() < machines.size()) continue;
    std::ranges::sort(ends);
    const WallMs most = ends[(9 * ends.size() - 1) / 10].first;
    const auto& [ended, last] = ends.back();
    CoreTime all;
    double ahead_s = 0;
    for (const auto& [end, name] : ends) {
      all.add(machines.at(name).spent_between(began, most));
      ahead_s += seconds(most, std::min(end, most)) / static_cast<double>(ends.size());
    }
    rows.push_back(
        {{"phase", kRunPhaseNames[phase]},
         {"from_s", seconds(began, zero)},
         {"half_s", seconds(ends[(ends.size() - 1) / 2].first, began)},
         {"most_s", seconds(most, began)},
         {"last_s", seconds(ended, began)},
         {"waited_for_others_s", rounded(ahead_s)},
         {"shares", rounded(shares_of(all))},
         {"last_machine", last},
         {"last_machines_shares", rounded(shares_of(machines.at(last).spent_between(began, ended)))}});
    began = ended;
  }
  return rows;
}

}  // namespace duelcast::load
