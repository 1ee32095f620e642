#include "load/machine_meter.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <condition_variable>
#include <cstring>
#include <fstream>
#include <sstream>

#include "base/json_text.h"
#include "client/net/network.h"
#include "fleet/admin_client.h"
#include "load/machine_usage.h"
#include "load/timeline.h"

namespace duelcast::load {
namespace {

constexpr double kMbitPerByte = 8e-6;
constexpr Duration kMetricsLimit = 500ms;

struct NodeFigure {
  std::string_view name;
  const char* metric;
  // For each unit that a counter grows. It is 0 for a gauge.
  double rate;
  // The role's worst node counts, and not their sum.
  bool worst = false;
};
constexpr auto kNodeFigures =
    std::to_array<NodeFigure>({{"cores", "duelcast_cpu_seconds", 1},
                               {"link_mbit", "duelcast_link_sent_bytes_total", kMbitPerByte},
                               {"client_mbit", "duelcast_client_sent_bytes_total", kMbitPerByte},
                               {"pings", "duelcast_link_pings_total", 1},
                               {"links", "duelcast_links_open", 0},
                               {"viewers", "duelcast_viewers", 0},
                               {"viewers_shed", "duelcast_viewers_shed_total", 1},
                               {"bridges", "duelcast_bridges_sent_total", 1},
                               {"starved", "duelcast_starved", 0},
                               {"link_resets", "duelcast_link_resets_total", 1},
                               {"upstream_moves", "duelcast_upstream_moves_total", 1},
                               {"renditions", "duelcast_renditions", 0},
                               {"missed_periods", "duelcast_stage_missed_periods_total", 1},
                               {"late_segments", "duelcast_segments_late_total", 1},
                               {"slow_taps", R"(duelcast_switches_total{outcome="later_boundary"})", 1},
                               {"prompt_taps", R"(duelcast_switches_total{outcome="next_boundary"})", 1},
                               {"refused_taps", R"(duelcast_switches_total{outcome="refused"})", 1},
                               {"refused_joins", R"(duelcast_joins_total{outcome="refused"})", 1},
                               {"level", "duelcast_edge_level", 0, true},
                               {"leads", "duelcast_log_leading", 0},
                               {"waiting_votes", "duelcast_edge_waiting_votes", 0},
                               {"waiting_votes", "duelcast_relay_waiting_votes", 0},
                               {"waiting_votes", "duelcast_tally_waiting_votes", 0},
                               {"queued_votes", "duelcast_edge_queued_votes", 0},
                               {"votes", "duelcast_edge_lane_votes_total", 1},
                               {"votes", "duelcast_tally_votes_total", 1},
                               {"lane_wait_s", "duelcast_edge_lane_wait_milliseconds_total", 1e-3},
                               {"stage_wait_s", "duelcast_edge_stage_wait_milliseconds_total", 1e-3},
                               {"vote_detours", "duelcast_vote_detours_total", 1},
                               {"backlog_bytes", "duelcast_log_backlog_bytes", 0},
                               {"held_answers", "duelcast_tally_held_answers", 0},
                               {"commit_s", "duelcast_tally_commit_seconds", 0, true},
                               {"lateness_s", "duelcast_edge_lateness_seconds", 0, true},
                               {"longest_turn_s", "duelcast_loop_longest_turn_seconds", 0, true}});

// These have a series for each kind of message, and count for the whole machine.
constexpr auto kKindFigures =
    std::to_array<NodeFigure>({{"sent_mbit", "duelcast_link_remote_bytes_total{kind=\"", kMbitPerByte},
                               {"sent_writes", "duelcast_link_remote_writes_total{kind=\"", 1}});

// The numbers on the last line of a kernel's table that starts with `label`, or zeros.
std::array<double, 12> row_of(const char* table, const std::string& label) {
  std::array<double, 12> numbers{};
  std::ifstream file(table);
  for (std::string line; std::getline(file, line);) {
    line.erase(0, line.find_first_not_of(' '));
    if (!line.starts_with(label)) continue;
    std::istringstream rest(line.substr(label.size()));
    for (double& number : numbers) rest >> number;
  }
  return numbers;
}

// Lets a thread sleep for the span. False if it was told to stop.
bool pause_for(Duration span, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, span, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace

MachineMeter::MachineMeter(const FleetFile& fleet, Options options)
    : fleet_(fleet),
      options_(std::move(options)),
      packets_(options_.watch_packets ? std::make_optional<PacketWatch>(fleet, options_.interface)
                                      : std::nullopt),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

std::map<int64_t, Reading> MachineMeter::take_seconds() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(seconds_, {});
}

Reading MachineMeter::totals() const {
  const auto link = row_of("/proc/net/dev", options_.interface + ":");
  const auto tcp = row_of("/proc/net/snmp", "Tcp:");
  Reading all = {{"packets_in", link[1]},
                 {"packets_out", link[9]},
                 {"mbit_in", link[0] * kMbitPerByte},
                 {"mbit_out", link[8] * kMbitPerByte},
                 {"packets_dropped", link[3] + link[11]},
                 {"tcp_dials", tcp[4]},
                 {"tcp_resent", tcp[11]}};
  const CoreTime cores = CoreTime::now();
  all["busy_cores"] = cores.computing + cores.sending;
  all["idle_cores"] = cores.waiting + cores.on_disk;
  all["stolen_cores"] = cores.stolen;
  all.merge(options_.totals());
  return all;
}

void MachineMeter::follow(std::map<std::string, pid_t> processes) {
  const std::scoped_lock lock(mutex_);
  processes_ = std::move(processes);
}

// A process is busy while its main thread runs or waits for a core. The kernel knows that of a silent node
// too.
void MachineMeter::add_processes(double passed_s, Reading& figures) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, pid] : processes_) {
    double ran_ns = 0;
    double waited_ns = 0;
    if (!(std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> ran_ns >> waited_ns)) continue;
    const double busy_s = (ran_ns + waited_ns) * 1e-9;
    figures[std::string(kBusyShareOf) + name] =
        std::min(1.0, (busy_s - std::exchange(last_busy_s_[pid], busy_s)) / passed_s);
  }
}

// What a node did in a second in which it gave no answer is counted in a later one.
void MachineMeter::add_nodes(double passed_s, Reading& figures) {
  const std::vector<Result<HttpAnswer>> answers =
      ask_nodes(fleet_, options_.nodes, "/metrics", kMetricsLimit);
  for (size_t i = 0; i < answers.size(); ++i) {
    const NodeEntry& node = fleet_.node(options_.nodes[i]);
    figures["silent_nodes"] += answers[i] ? 0 : 1;
    if (!answers[i]) continue;
    const Reading metrics = parse_metrics(answers[i]->body);
    const auto growth = [&, &last = last_metrics_[node.member.name]](const Reading::value_type& now) {
      return std::max(now.second - std::exchange(last[now.first], now.second), 0.0) / passed_s;
    };
    for (const auto& [name, family, rate, worst] : kKindFigures) {
      for (auto now = metrics.lower_bound(family); now != metrics.end() && now->first.starts_with(family);
           ++now) {
        const std::string kind = now->first.substr(std::strlen(family));
        figures[fmt::format("{}_of_{}", name, kind.substr(0, kind.find('"')))] += growth(*now) * rate;
      }
    }
    for (const auto& [name, metric, rate, worst] : kNodeFigures) {
      const auto now = metrics.find(metric);
      if (now == metrics.end()) continue;
      const double value = rate == 0 ? now->second : growth(*now) * rate;
      double& figure = figures[fmt::format("{}_{}", name_of(node.member.role), name)];
      figure = worst ? std::max(figure, value) : figure + value;
    }
  }
}

void MachineMeter::run(const std::stop_token& stop) {
  const auto wall = [this] { return 1ms * static_cast<int64_t>(client::wall_now()) + options_.clock_offset; };
  std::ofstream file(options_.file, std::ios::app);
  Reading last;
  for (Duration read_at{}; pause_for(1s - wall() % 1s, stop);) {
    const Duration now = wall();
    if (now / 1s <= read_at / 1s) continue;
    const Duration before = std::exchange(read_at, now);
    const double passed_s = to_seconds(now - before);
    Reading figures = totals();
    for (auto& [key, value] : figures) value = (value - std::exchange(last[key], value)) / passed_s;
    add_processes(passed_s, figures);
    add_nodes(passed_s, figures);
    boost::json::object line{{"wall_s", 0}, {"figures", rounded(figures)}};
    if (packets_) line["packets"] = rounded(packets_->take());
    if (before == 0s) continue;
    // A thread that was held up gives the same rates to each second that it missed.
    for (int64_t second = before / 1s; second < now / 1s; ++second) {
      line["wall_s"] = second;
      file << json_text(line) << '\n' << std::flush;
      const std::scoped_lock lock(mutex_);
      seconds_[second] = figures;
    }
  }
}

}  // namespace duelcast::load
