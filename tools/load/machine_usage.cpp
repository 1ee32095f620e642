#include "load/machine_usage.h"

#include <boost/json.hpp>
#include <cmath>

namespace duelcast::load {
namespace {

namespace json = boost::json;

constexpr int64_t kTenths = 10;

// A list for each figure, with null for a second that lacks it.
json::object columns_of(const std::map<int64_t, Reading>& seconds) {
  if (seconds.empty()) return {};
  const int64_t first = seconds.begin()->first;
  json::object columns{{"from_s", first}};
  for (const auto& [second, figures] : seconds) {
    for (const auto& [key, value] : figures) {
      if (!columns.contains(key)) columns[key] = json::array(seconds.rbegin()->first - first + 1);
      columns[key].as_array()[second - first] =
          value < 100 ? std::round(value * 100) / 100 : std::round(value);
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
      for (const auto& [key, value] : figures) sum[key] += value;
    }
  }
  for (auto& [second, sum] : seconds) {
    for (auto& [key, value] : sum) value /= key == "machines" ? 1 : sum.at("machines");
  }
  return seconds;
}

}  // namespace

double MachineUsage::mean(std::initializer_list<std::string_view> summed, int64_t first, int64_t end) const {
  double sum = 0;
  double count = 0;
  for (auto second = seconds.lower_bound(first); second != seconds.end() && second->first < end; ++second) {
    ++count;
    for (const std::string_view key : summed) sum += second->second.at(std::string(key));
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
    for (int64_t tenth = 0; tenth < kTenths; ++tenth) {
      const int64_t first = tenth * end / kTenths;
      course[tenth] += machine.packets_per_s(first, std::max(first + 1, (tenth + 1) * end / kTenths)) / count;
    }
    for (const auto& [key, value] : own) {
      mean[key] += value / count;
      most[key] = std::max(most[key], value);
    }
    each[machine.name] = json::value_from(own);
    each[machine.name].as_object()["by_second"] = columns_of(machine.seconds);
  }
  return {{"count", machines.size()},
          {"mean", json::value_from(mean)},
          {"most", json::value_from(most)},
          {"packets_per_s_by_tenth", json::value_from(course)},
          {"by_second", columns_of(mean_seconds(machines))},
          {"each", each}};
}

}  // namespace duelcast::load
