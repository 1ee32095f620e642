// Plays a scenario with random faults for a long time, and checks that what the nodes hold levels off.
#include <fmt/format.h>
#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "base/files.h"
#include "common/process.h"
#include "common/report.h"
#include "contracts/protocol/battle_json.h"
#include "faults.h"
#include "fleet/fleet_file.h"
#include "samples.h"

namespace duelcast::bench {
namespace {

namespace fs = std::filesystem;

// With the default of 16 MiB, this load would not fill a tally's logs to their level within the run.
constexpr uint32_t kSnapshotBytes = 512U << 10U;
// Vote IDs are kept for two minutes, so nothing can level off sooner.
constexpr size_t kWarmUpS = 300;

// A node's samples, one a second.
using History = std::map<std::string, std::vector<Sample>>;

bool running(const Process& process) {
  siginfo_t ended{};
  waitid(P_PID, process.pid(), &ended, WEXITED | WNOHANG | WNOWAIT);
  return ended.si_pid == 0;
}

void shrink_snapshots(const fs::path& path) {
  FleetFile fleet = FleetFile::load(path);
  fleet.settings.log_snapshot_bytes = kSnapshotBytes;
  fleet.save(path);
}

// Clients move between edges, so only the edges' total of descriptors can be level.
std::vector<Sample> pool_edge_descriptors(std::vector<Sample> samples) {
  double total = 0;
  for (const Sample& sample : samples) total += sample.node.starts_with("edge") ? sample.held.back() : 0;
  for (Sample& sample : samples) {
    if (sample.node.starts_with("edge")) sample.held.back() = total;
  }
  return samples;
}

History play(size_t duration_s, std::ostream& table) {
  const std::string nodes = std::to_string(kNodesOfRole);
  const Process load({fs::read_symlink("/proc/self/exe").replace_filename("duelcast"), "load", "soak.toml",
                      "--local", "--data", "run", "--report", "report.json", "--edges", nodes, "--relays",
                      nodes, "--mixers", nodes, "--cell-size", nodes});
  while (running(load) && !fs::exists("run/notices.jsonl")) std::this_thread::sleep_for(10ms);
  shrink_snapshots("run/fleet.toml");

  History history;
  table << "second,node,pid,memory_mib,disk_mib,descriptors\n";
  const auto start = std::chrono::steady_clock::now();
  for (size_t second = 0; second < duration_s && running(load); ++second) {
    std::this_thread::sleep_until(start + std::chrono::seconds(second));
    for (const Sample& sample : pool_edge_descriptors(sample_nodes(load.pid()))) {
      table << fmt::format("{},{},{},{:.2f}\n", second, sample.node, sample.pid, fmt::join(sample.held, ","))
            << std::flush;
      if (second >= kWarmUpS) history[sample.node].push_back(sample);
    }
  }
  while (running(load)) std::this_thread::sleep_for(100ms);
  return history;
}

double level(std::span<const Sample> samples, size_t resource) {
  std::vector<double> values;
  for (const Sample& sample : samples) values.push_back(sample.held.at(resource));
  return median(values);
}

// Compares the first and last thirds of the judged time, for each node that lived through it. A role's
// figures are those of its node that grew most.
void judge_growth(const History& history, size_t judged_s, Report& report) {
  report["leaks"] = 0;
  for (const auto& [node, samples] : history) {
    if (samples.size() < judged_s * 9 / 10 || samples.front().pid != samples.back().pid) continue;
    const std::string role = node.substr(0, node.find_first_of("0123456789"));
    ++report[role + "_nodes_judged"];
    for (size_t resource = 0; resource < kResources.size(); ++resource) {
      const double early = level(std::span(samples).first(samples.size() / 3), resource);
      const double late = level(std::span(samples).last(samples.size() / 3), resource);
      const std::string key = fmt::format("{}_{}", role, kResources.at(resource).name);
      if (late - early > kResources.at(resource).share * early + kResources.at(resource).slack)
        ++report["leaks"];
      if (report.contains(key) && report[key + "_growth"] >= late - early) continue;
      report[key] = late;
      report[key + "_growth"] = late - early;
    }
  }
  for (const Role role : kRoles) {
    if (!report.contains(fmt::format("{}_nodes_judged", name_of(role)))) {
      throw std::runtime_error(fmt::format("no {} lived through the run", name_of(role)));
    }
  }
}

Report soak(const std::vector<std::string>& arguments) {
  const size_t duration_s = arguments.size() > 2 ? std::stoul(arguments[2]) : 1200;
  const uint64_t seed = arguments.size() > 3 ? std::stoull(arguments[3]) : 1;
  if (duration_s < 2 * kWarmUpS) throw std::runtime_error("a run must last at least 600 s");
  replace_file("soak.toml", fmt::format("seed = {}\nduration_s = {}\n{}{}", seed, duration_s,
                                        read_whole_file(arguments[0]),
                                        random_faults(static_cast<double>(duration_s), seed)));
  std::ofstream table(arguments[1]);
  Report report;
  judge_growth(play(duration_s, table), duration_s - kWarmUpS, report);
  const boost::json::value played = parse_json(read_whole_file("report.json"));
  for (const auto& promise : played.at("promises").as_object()) {
    report["violations"] += promise.value().at("violations").to_number<double>();
  }
  if (report["leaks"] + report["violations"] > 0) throw std::runtime_error("failed: " + to_json(report));
  return report;
}

}  // namespace
}  // namespace duelcast::bench

int main(int count, char** words) {
  return duelcast::bench::run_main([&] {
    if (count < 3) throw std::runtime_error("usage: soak_bench SCENARIO SAMPLES_FILE [SECONDS [SEED]]");
    return duelcast::bench::soak({words + 1, words + count});
  });
}
