// usage: fleet_bench [quarter] [half] [whole]
#include <fmt/format.h>

#include <numeric>

#include "common/finale.h"
#include "common/play.h"
#include "fleet/admin_client.h"

namespace duelcast::bench {
namespace {

// 504 nodes.
constexpr FleetShape kWhole{.edges = 288, .relays = 36, .mixers = 120, .stage_cells = 16, .tally_cells = 4};
constexpr Duration kFrom = 3s;
constexpr Duration kWindow = 14s;
constexpr Duration kIdleWindow = 5s;

// Every node's metrics at one moment.
class Census {
 public:
  explicit Census(const FleetFile& fleet) {
    std::vector<std::string> names;
    names.reserve(fleet.nodes.size());
    for (const NodeEntry& node : fleet.nodes) names.push_back(node.member.name);
    const auto answers = ask_nodes(fleet, names, "/metrics", 5s);
    for (size_t i = 0; i < names.size(); ++i) {
      if (!answers[i]) throw std::runtime_error(names[i] + " gave no metrics");
      nodes_[fleet.nodes[i].member.role].push_back(load::parse_metrics(answers[i]->body));
    }
  }

  double count(Role role) const { return nodes_.at(role).size(); }
  double sum(Role role, const std::string& metric) const {
    const std::vector<double> all = values(role, metric);
    return std::accumulate(all.begin(), all.end(), 0.0);
  }
  double most(Role role, const std::string& metric) const { return std::ranges::max(values(role, metric)); }
  // The busiest node over the mean.
  double spread(Role role, const std::string& metric) const {
    return most(role, metric) * count(role) / sum(role, metric);
  }

 private:
  std::vector<double> values(Role role, const std::string& metric) const {
    std::vector<double> all;
    for (const load::Reading& node : nodes_.at(role)) all.push_back(node.at("duelcast_" + metric));
    return all;
  }

  std::map<Role, std::vector<load::Reading>> nodes_;
};

double idle_cores(const FleetShape& shape) {
  Cluster cluster(shape);
  const auto used = [&] {
    double total = 0;
    for (const auto& [role, cpu_s] : cluster.cpu_s()) total += cpu_s;
    return total;
  };
  std::this_thread::sleep_for(kFrom);
  const double before = used();
  std::this_thread::sleep_for(kIdleWindow);
  return (used() - before) / to_seconds(kIdleWindow);
}

void add_rates(Report& report, const Census& before, const Census& after) {
  const auto rate = [&](Role role, const std::string& metric) {
    return (after.sum(role, metric) - before.sum(role, metric)) / to_seconds(kWindow);
  };
  for (const Role role : kRoles) {
    const std::string name(name_of(role));
    report["nodes"] += after.count(role);
    report[name + "_cores"] = rate(role, "cpu_seconds");
    report[name + "_links"] = after.sum(role, "links_open") / after.count(role);
    report[name + "_pings_per_s"] = rate(role, "link_pings_total") / after.count(role);
    report["link_resets"] += after.sum(role, "link_resets_total") - before.sum(role, "link_resets_total");
  }
  const double votes = rate(Role::tally, "tally_votes_total");
  report["votes_per_edge_batch"] = votes / rate(Role::edge, "vote_batches_sent_total");
  report["relay_batches_per_vote"] = rate(Role::relay, "vote_batches_sent_total") / votes;
  report["count_reports_per_vote"] = rate(Role::tally, "tally_reports_total") / votes;
  report["cuts_per_s"] = rate(Role::stage, "stage_cuts_total");
  report["feeds"] = after.sum(Role::edge, "feeds");
  report["edge_spread"] = after.spread(Role::edge, "client_connections");
  report["mixer_spread"] = after.spread(Role::mixer, "renditions");
}

void measure(Report& all, const std::string& prefix, size_t divisor) {
  const FleetShape shape{kWhole.edges / divisor, kWhole.relays / divisor, kWhole.mixers / divisor,
                         kWhole.stage_cells / divisor, kWhole.tally_cells / divisor};
  Report report = {{"idle_cores", idle_cores(shape)}};
  Play play(
      read_scenario_file("bench/fleet/fleet.toml"),
      {fmt::format("--scale={}", 1.0 / divisor), fmt::format("--edges={}", shape.edges),
       fmt::format("--relays={}", shape.relays), fmt::format("--mixers={}", shape.mixers),
       fmt::format("--stage-cells={}", shape.stage_cells), fmt::format("--tally-cells={}", shape.tally_cells),
       fmt::format("--parts={}", 16 / divisor), "--segment-ms=1000"});
  play.sleep_until(kFrom);
  const Census before(play.fleet());
  play.sleep_until(kFrom + kWindow);
  add_rates(report, before, Census(play.fleet()));
  fmt::print(stderr, "{}\n", to_json(report));
  play.finish();
  for (const std::string key :
       {"battles", "generator_kept_up", "stall_share", "vote_ack_p99_s", "final_p99_s"}) {
    report[key] = play["/" + key];
  }
  report["generator_cores"] = play["/generator/cpu_s"] / play["/duration_s"];
  for (const auto& [key, value] : report) all[prefix + key] = value;
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  using namespace duelcast::bench;
  return run_main([&] {
    return run_parts({{"quarter", [](Report& report) { measure(report, "quarter_", 4); }},
                      {"half", [](Report& report) { measure(report, "half_", 2); }},
                      {"whole", [](Report& report) { measure(report, "whole_", 1); }}},
                     {argv + 1, argv + argc});
  });
}
