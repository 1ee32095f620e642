#include "load/usage.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "client/net/network.h"
#include "contracts/placement/homes.h"
#include "contracts/protocol/battle_json.h"
#include "fleet/admin_client.h"

namespace duelcast::load {
namespace {

constexpr const char* kCpu = "duelcast_cpu_seconds";
constexpr const char* kMemory = "duelcast_resident_bytes";
constexpr Duration kReadCrossingsEvery = 2s;

double peak_rss_of(int pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  double kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kibibytes;
  }
  return kibibytes * 1024;
}

std::vector<std::string> names_in(const FleetFile& fleet) {
  std::vector<std::string> names(fleet.nodes.size());
  std::ranges::transform(fleet.nodes, names.begin(), [](const NodeEntry& node) { return node.member.name; });
  return names;
}

}  // namespace

double cpu_s_of(int pid) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &used);
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) * 1e-9;
}

Reading parse_metrics(const std::string& text) {
  Reading values;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    const size_t space = line.rfind(' ');
    double value = 0;
    if (line.starts_with('#') || space == std::string::npos) continue;
    if (absl::SimpleAtod(line.substr(space), &value)) values[line.substr(0, space)] = value;
  }
  return values;
}

UsageMeter::UsageMeter(const FleetFile& fleet) : UsageMeter(fleet, names_in(fleet), {}) {}

UsageMeter::UsageMeter(const FleetFile& fleet, std::vector<std::string> names,
                       std::function<int(const std::string&)> pid_of)
    : fleet_(fleet), pid_of_(std::move(pid_of)), names_(std::move(names)) {
  // What the nodes did before is not this run's.
  sample_all();
  usage_ = {};
  peak_rss_.clear();
}

void UsageMeter::sample(const std::vector<std::string>& names) {
  const std::vector<Result<HttpAnswer>> answers = ask_nodes(fleet_, names, "/metrics", 1s);
  for (size_t i = 0; i < names.size(); ++i) {
    Reading reading = answers[i] ? parse_metrics(answers[i]->body) : last_[names[i]];
    if (const int pid = pid_of_ ? pid_of_(names[i]) : 0; pid != 0) {
      reading[kCpu] = cpu_s_of(pid);
      reading[kMemory] = peak_rss_of(pid);
    }
    add(names[i], std::move(reading));
  }
  if (placed_->homes().regions().size() > 1) read_crossings(names);
}

void UsageMeter::keep_up_with_crossings(const std::vector<std::string>& names) {
  if (client::steady_now() >= crossings_read_ + kReadCrossingsEvery) read_crossings(names);
}

void UsageMeter::read_crossings(std::vector<std::string> names) {
  crossings_read_ = client::steady_now();
  std::erase_if(names,
                [this](const std::string& name) { return fleet_.node(name).member.role > Role::relay; });
  std::vector<HttpCall> calls;
  calls.reserve(names.size());
  for (const std::string& name : names)
    calls.push_back(
        {fmt::format("{}/crossings?after={}", fleet_.node(name).admin_url(), crossings_[name]), {}, {}, 1s});
  const std::vector<Result<HttpAnswer>> answers = call_http(calls);
  for (size_t i = 0; i < names.size(); ++i) {
    if (!answers[i] || answers[i]->status != 200) continue;
    const boost::json::value answer = parse_json(answers[i]->body);
    crossings_[names[i]] = answer.at("total").to_number<uint64_t>();
    const RegionNumber region = placed_->homes().region_of(node_id(names[i]));
    for (const boost::json::value& key : answer.at("segments").as_array())
      usage_.crossings.emplace_back(region, key.to_number<uint64_t>());
  }
}

void UsageMeter::add(const std::string& name, Reading reading) {
  Reading& last = last_[name];
  const bool restarted = reading[kCpu] < last[kCpu];
  const auto growth = [&](const std::string& key) { return reading[key] - (restarted ? 0 : last[key]); };
  const Role role = fleet_.node(name).member.role;
  if (running_) {
    usage_.cpu_s[role] += growth(kCpu);
    usage_.pings[role] += growth("duelcast_link_pings_total");
    usage_.links[role] +=
        reading["duelcast_links_open"] - std::exchange(links_[name], reading["duelcast_links_open"]);
    usage_.link_bytes += growth("duelcast_link_sent_bytes_total");
    usage_.client_bytes += growth("duelcast_client_sent_bytes_total");
  }
  usage_.segments_mixed += growth(R"(duelcast_segments_mixed_total{for="viewers"})");
  usage_.origin_requests += growth("duelcast_origin_requests_total");
  usage_.origin_requests_peak_per_s =
      std::max(usage_.origin_requests_peak_per_s, reading["duelcast_origin_requests_peak_per_second"]);
  const double more_memory = std::max(reading[kMemory] - peak_rss_[name], 0.0);
  peak_rss_[name] += more_memory;
  usage_.peak_rss_bytes[role] += more_memory;
  last = std::move(reading);
}

void FleetUsage::add(const FleetUsage& other) {
  for (const auto by_role :
       {&FleetUsage::cpu_s, &FleetUsage::pings, &FleetUsage::links, &FleetUsage::peak_rss_bytes}) {
    for (const auto& [role, value] : other.*by_role) (this->*by_role)[role] += value;
  }
  std::ranges::copy(other.crossings, std::back_inserter(crossings));
  late_packets += other.late_packets;
  link_bytes += other.link_bytes;
  client_bytes += other.client_bytes;
  segments_mixed += other.segments_mixed;
  origin_requests += other.origin_requests;
  origin_requests_peak_per_s = std::max(origin_requests_peak_per_s, other.origin_requests_peak_per_s);
}

}  // namespace duelcast::load
