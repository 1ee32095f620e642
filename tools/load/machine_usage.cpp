#include "load/machine_usage.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <cmath>

namespace duelcast::load {
namespace {

namespace json = boost::json;

constexpr int64_t kTenths = 10;
// A larger fleet's machines keep their own seconds, which would fill megabytes.
constexpr size_t kMostMachinesBySecond = 24;
// With less than this share of its cores idle, a machine's work waits for them.
constexpr double kLeastIdle = 1.0 / 8;
constexpr double kLeastStolen = 0.5;
// A violation may show so long after its cause.
constexpr int64_t kAftermathS = 2;

// A list for each figure, with null for a second that lacks it.
json::object columns_of(const std::map<int64_t, Reading>& seconds) {
  if (seconds.empty()) return {};
  const int64_t first = seconds.begin()->first;
  json::object columns{{"from_s", first}};
  for (const auto& [second, figures] : seconds) {
    for (const auto& [key, value] : figures) {
      if (key.starts_with(kBusyShareOf)) continue;
      if (!columns.contains(key)) columns[key] = json::array(seconds.rbegin()->first - first + 1);
      columns[key].as_array()[second - first] = rounded(value);
    }
  }
  return columns;
}

// Of the machines that reported each second.
std::map<int64_t, Reading> mean_seconds(const std::vector<MachineUsage>& machines) {
  std::map<int64_t, Reading> seconds;
  for (const MachineUsage& machine : machines) {
    for (const auto& [second, figures] : machine.seconds) {
      Reading& sum = seconds[second];
      ++sum["machines"];
      for (const auto& [key, value] : figures) {
        if (!key.starts_with(kBusyShareOf)) sum[key] += value;
      }
    }
  }
  for (auto& [second, sum] : seconds) {
    for (auto& [key, value] : sum) value /= key == "machines" ? 1 : sum.at("machines");
  }
  return seconds;
}

std::map<int64_t, Reading> most_seconds(const std::vector<MachineUsage>& machines) {
  std::map<int64_t, Reading> seconds;
  for (const MachineUsage& machine : machines) {
    for (const auto& [second, figures] : machine.seconds) {
      Reading& most = seconds[second];
      for (const auto& [key, value] : figures) {
        if (!key.starts_with(kBusyShareOf)) most[key] = std::max(most[key], value);
      }
    }
  }
  return seconds;
}

// The seconds from 0 to `end` in which it had too few idle cores, and its means in those. Empty if there were
// none.
Reading shortage_of(const MachineUsage& machine, int64_t end) {
  Reading sums;
  for (int64_t second = 0; second < end; ++second) {
    const auto figure = [&](std::string_view key) { return machine.mean({key}, second, second + 1); };
    const double cores = figure("busy_cores") + figure("idle_cores") + figure("stolen_cores");
    if (figure("idle_cores") >= kLeastIdle * cores) continue;
    sums.try_emplace("first_s", second);
    sums["last_s"] = static_cast<double>(second);
    ++sums["seconds"];
    sums["cores"] = std::round(cores);
    for (const char* key : {"busy_cores", "stolen_cores", "generator_cores"}) sums[key] += figure(key);
  }
  if (sums.empty()) return sums;
  for (const char* key : {"busy_cores", "stolen_cores", "generator_cores"}) sums[key] /= sums["seconds"];
  return sums;
}

// The longest shortage first.
json::object short_of_cpu(const std::vector<MachineUsage>& machines, int64_t end) {
  std::multimap<double, std::pair<std::string, Reading>, std::greater<>> by_length;
  for (const MachineUsage& machine : machines) {
    const Reading shortage = shortage_of(machine, end);
    if (!shortage.empty()) by_length.emplace(shortage.at("seconds"), std::pair(machine.name, shortage));
  }
  json::object named;
  for (const auto& [seconds, machine] : by_length) named[machine.first] = load::rounded(machine.second);
  return named;
}

// Of each node and part, from time 0 to `end`.
json::object busy_shares(const std::vector<MachineUsage>& machines, int64_t end) {
  json::object all;
  for (const MachineUsage& machine : machines) {
    std::map<std::string_view, Reading> processes;
    for (auto second = machine.seconds.lower_bound(0); second != machine.seconds.lower_bound(end); ++second) {
      for (const auto& [key, share] : second->second) {
        if (!key.starts_with(kBusyShareOf)) continue;
        Reading& own = processes[std::string_view(key).substr(kBusyShareOf.size())];
        own["mean"] += share / static_cast<double>(end);
        if (share > own["most"]) own["most_at_s"] = static_cast<double>(second->first);
        own["most"] = std::max(own["most"], share);
      }
    }
    for (const auto& [name, own] : processes)
      (all[name] = load::rounded(own)).as_object()["machine"] = machine.name;
  }
  return all;
}

// What the mean machine's nodes sent to other machines in a second, from time 0 to `end`.
json::object sent_by_kind(const std::vector<MachineUsage>& machines, int64_t end) {
  std::map<std::string, Reading> kinds;
  const std::map<int64_t, Reading> seconds = mean_seconds(machines);
  for (auto second = seconds.lower_bound(0); second != seconds.lower_bound(end); ++second) {
    for (const auto& [key, value] : second->second) {
      for (const std::string unit : {"mbit", "writes"}) {
        if (const std::string prefix = "sent_" + unit + "_of_"; key.starts_with(prefix))
          kinds[key.substr(prefix.size())][unit + "_per_s"] += value / static_cast<double>(end);
      }
    }
  }
  json::object all;
  for (const auto& [kind, figures] : kinds) all[kind] = load::rounded(figures);
  return all;
}

// The generator's actions, those of them that were late, and those of these that met stolen cores.
Reading late_actions(const std::vector<MachineUsage>& machines) {
  Reading sums = {{"all", 0}, {"late", 0}, {"late_while_stolen", 0}};
  for (const MachineUsage& machine : machines) {
    for (const auto& [second, figures] : machine.seconds) {
      const double late = machine.mean({"late_actions"}, second, second + 1);
      sums["all"] += machine.mean({"actions"}, second, second + 1);
      sums["late"] += late;
      if (machine.was_stolen_from(second)) sums["late_while_stolen"] += late;
    }
  }
  return sums;
}

}  // namespace

json::value rounded(double value) {
  if (!std::isfinite(value)) return nullptr;
  const double steps = value < 1 ? 1000 : value < 100 ? 100 : 1;
  return std::round(value * steps) / steps + 0.0;  // That turns -0 into 0.
}

bool MachineUsage::was_stolen_from(int64_t second) const {
  for (int64_t earlier = second - kAftermathS; earlier <= second; ++earlier) {
    if (mean({"stolen_cores"}, earlier, earlier + 1) >= kLeastStolen) return true;
  }
  return false;
}

std::string progress_of(const std::map<std::string, MachineUsage>& machines) {
  Reading sums;
  for (const auto& [name, machine] : machines) {
    if (machine.seconds.empty()) continue;
    ++sums["machines"];
    for (const auto& [key, value] : machine.seconds.rbegin()->second) sums[key] += value;
  }
  if (sums.empty()) return "";
  const std::string edges =
      sums.contains("edge_viewers")
          ? fmt::format("{:.0f} viewers, {:.0f} bridges, ", sums["edge_viewers"], sums["edge_bridges"])
          : "";
  const auto each = [&sums](const char* key) { return sums[key] / sums["machines"]; };
  return fmt::format(
      "{}{:.0f} pictures and {:.0f} late actions a second. A machine has {:.1f} cores busy, {:.1f} idle and "
      "{:.1f} stolen",
      edges, sums["pictures"], sums["late_actions"], each("busy_cores"), each("idle_cores"),
      each("stolen_cores"));
}

json::object rounded(const Reading& figures) {
  json::object object;
  for (const auto& [key, value] : figures) object[key] = rounded(value);
  return object;
}

Reading waits_of(const check::Timings& timings, const check::Histogram& lateness) {
  return {{"join_p99_s", timings.join.quantile(0.99)},
          {"vote_ack_p99_s", timings.vote_ack.quantile(0.99)},
          {"stall_share", timings.stall_share()},
          {"generator_late_p99_s", lateness.quantile(0.99)}};
}

double MachineUsage::mean(std::initializer_list<std::string_view> summed, int64_t first, int64_t end) const {
  double sum = 0;
  double count = 0;
  for (auto second = seconds.lower_bound(first); second != seconds.end() && second->first < end; ++second) {
    ++count;
    for (const std::string_view key : summed) {
      if (const auto figure = second->second.find(key); figure != second->second.end()) sum += figure->second;
    }
  }
  return count == 0 ? 0 : sum / count;
}

json::object report_machines(const std::vector<MachineUsage>& machines, Duration duration) {
  const auto count = static_cast<double>(machines.size());
  const int64_t end = std::max<int64_t>(1, std::chrono::ceil<std::chrono::seconds>(duration).count());
  std::array<double, kTenths> course{};
  Reading mean;
  Reading most;
  json::object each;
  for (const MachineUsage& machine : machines) {
    Reading own = {{"links", machine.links}, {"pings_per_s", machine.pings / to_seconds(duration)}};
    const auto add = [&](const std::string& key, std::initializer_list<std::string_view> summed) {
      own[key] = machine.mean(summed, 0, end);
      double& peak = own["peak_" + key];
      for (int64_t second = 0; second < end; ++second)
        peak = std::max(peak, machine.mean(summed, second, second + 1));
    };
    add("packets_per_s", {"packets_in", "packets_out"});
    add("mbit_per_s", {"mbit_in", "mbit_out"});
    add("busy_cores", {"busy_cores"});
    add("stolen_cores", {"stolen_cores"});
    add("viewers", {"edge_viewers"});
    for (int64_t tenth = 0; tenth < kTenths; ++tenth) {
      const int64_t first = tenth * end / kTenths;
      course[tenth] += machine.packets_per_s(first, std::max(first + 1, (tenth + 1) * end / kTenths)) / count;
    }
    for (const auto& [key, value] : own) {
      mean[key] += value / count;
      most[key] = std::max(most[key], value);
    }
    own.insert(machine.waits.begin(), machine.waits.end());
    each[machine.name] = rounded(own);
    if (machines.size() <= kMostMachinesBySecond)
      each[machine.name].as_object()["by_second"] = columns_of(machine.seconds);
  }
  return {{"count", machines.size()},
          {"mean", rounded(mean)},
          {"most", rounded(most)},
          {"short_of_cpu", short_of_cpu(machines, end)},
          {"busy_shares", busy_shares(machines, end)},
          {"sent_by_kind", sent_by_kind(machines, end)},
          {"actions", rounded(late_actions(machines))},
          {"packets_per_s_by_tenth", json::value_from(course)},
          {"by_second", columns_of(mean_seconds(machines))},
          {"most_by_second", columns_of(most_seconds(machines))},
          {"each", each}};
}

}  // namespace duelcast::load
