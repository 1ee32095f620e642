#include "load/machine_usage.h"

#include <ifaddrs.h>
#include <netdb.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <fstream>
#include <sstream>

namespace duelcast::load {
namespace {

namespace json = boost::json;

std::string interface_with(const std::string& address) {
  ifaddrs* all = nullptr;
  if (getifaddrs(&all) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot list interfaces");
  std::string name;
  for (const ifaddrs* one = all; one != nullptr; one = one->ifa_next) {
    std::array<char, NI_MAXHOST> host{};
    if (one->ifa_addr == nullptr) continue;
    getnameinfo(one->ifa_addr, sizeof(sockaddr_in6), host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
    if (!address.empty() && address == host.data()) name = one->ifa_name;
  }
  freeifaddrs(all);
  return name;
}

// The numbers on the line of a kernel's table that starts with `label`, or zeros.
std::array<double, 10> row_of(const char* table, const std::string& label) {
  std::array<double, 10> numbers{};
  std::ifstream file(table);
  for (std::string line; std::getline(file, line);) {
    line.erase(0, line.find_first_not_of(' '));
    if (!line.starts_with(label)) continue;
    std::istringstream rest(line.substr(label.size()));
    for (double& number : numbers) rest >> number;
  }
  return numbers;
}

}  // namespace

MachineMeter::MachineMeter(const std::string& address)
    : interface_(interface_with(address)), last_(totals()) {}

MachineRates MachineMeter::totals() const {
  const auto traffic = row_of("/proc/net/dev", interface_ + ":");
  const auto [user, nice, system, idle, waiting, irq, softirq, stolen, guest, nice_guest] =
      row_of("/proc/stat", "cpu ");
  return {traffic[1] + traffic[9], (traffic[0] + traffic[8]) * 8e-6,
          (user + nice + system + irq + softirq) / static_cast<double>(sysconf(_SC_CLK_TCK))};
}

void MachineMeter::sample(std::vector<MachineRates>& seconds) {
  const auto now = std::chrono::steady_clock::now();
  const double passed = std::chrono::duration<double>(now - sampled_).count();
  if (passed < 1) return;
  const MachineRates total = totals();
  seconds.push_back({(total.packets_per_s - last_.packets_per_s) / passed,
                     (total.mbit_per_s - last_.mbit_per_s) / passed,
                     (total.busy_cores - last_.busy_cores) / passed});
  last_ = total;
  sampled_ = now;
}

json::object report_machines(const std::vector<MachineUsage>& machines, Duration duration) {
  constexpr size_t kTenths = 10;
  const auto count = static_cast<double>(machines.size());
  std::array<double, kTenths> course{};
  std::map<std::string, double> mean;
  std::map<std::string, double> most;
  json::object each;
  for (const auto& [name, links, pings, seconds] : machines) {
    std::map<std::string, double> own = {{"links", links}, {"pings_per_s", pings / to_seconds(duration)}};
    for (const auto& [key, rate] : {std::pair("packets_per_s", &MachineRates::packets_per_s),
                                    {"mbit_per_s", &MachineRates::mbit_per_s},
                                    {"busy_cores", &MachineRates::busy_cores}}) {
      double& peak = own[std::string("peak_") + key];
      for (const MachineRates& second : seconds) {
        own[key] += second.*rate / static_cast<double>(seconds.size());
        peak = std::max(peak, second.*rate);
      }
    }
    // Each second falls into ten slices, so that a tenth has as many slices as the run has seconds.
    for (size_t slice = 0; slice < seconds.size() * kTenths; ++slice) {
      course[slice / seconds.size()] +=
          seconds[slice / kTenths].packets_per_s / static_cast<double>(seconds.size()) / count;
    }
    for (const auto& [key, value] : own) {
      mean[key] += value / count;
      most[key] = std::max(most[key], value);
    }
    each[name] = json::value_from(own);
  }
  return {{"count", machines.size()},
          {"mean", json::value_from(mean)},
          {"most", json::value_from(most)},
          {"packets_per_s_by_tenth", json::value_from(course)},
          {"each", each}};
}

}  // namespace duelcast::load
