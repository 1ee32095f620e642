// usage: votes_bench [throughput] [redis] [latency] [leader-kill] [leader-freeze] [four-cells] [spill]
#include <fmt/format.h>

#include <regex>

#include "common/finale.h"
#include "contracts/protocol/battle_json.h"
#include "redis.h"

namespace duelcast::bench {
namespace {

constexpr BurstPlan kFlatOut;
constexpr BurstPlan kPeak{.votes_per_s = 3e6};

void measure_throughput(Report& report) {
  Finale finale(kFlatOut);
  const BurstResult result = finale.run();
  report["votes_per_s"] = result.votes / result.seconds;
  report["cpu_ns_per_vote"] = finale.cpu_ns_per_vote();
}

// One battle in a fleet that has more cells than it uses.
void measure_among_cells(Report& report) {
  const BurstResult flat_out = Finale(kFlatOut, 4).run();
  report["four_cells_votes_per_s"] = flat_out.votes / flat_out.seconds;
  report["four_cells_ack_p99_s"] = Finale(kPeak, 4).run().acks.quantile(0.99);
}

// By name: the bytes that each tally node has sent and received.
std::map<std::string, double> tally_link_bytes(Finale& finale) {
  static const std::regex counter(R"(\nduelcast_link_(?:sent|received)_bytes_total\S* (\S+))");
  std::map<std::string, double> bytes;
  for (const NodeEntry& node : finale.cluster().file().nodes) {
    if (node.member.role != Role::tally) continue;
    const std::string text = finale.cluster().nodes().admin_get(node.member.name, "/metrics");
    for (std::sregex_iterator at(text.begin(), text.end(), counter), end; at != end; ++at)
      bytes[node.member.name] += std::stod((*at)[1]);
  }
  return bytes;
}

// The busiest member of five cells of five, in the finale's first second and in the next eight.
void measure_spill(Report& report) {
  Finale finale(kPeak, 5, 5);
  const auto busiest_mbit_per_s = [&](Duration span) {
    const Time began = client::steady_now();
    const auto before = tally_link_bytes(finale);
    std::this_thread::sleep_until(began + span);
    double most = 0;
    for (const auto& [name, bytes] : tally_link_bytes(finale)) most = std::max(most, bytes - before.at(name));
    return std::round(most * 8e-6 / to_seconds(span));
  };
  const BurstResult result = finale.run([&] {
    report["spill_first_mbit_per_s"] = busiest_mbit_per_s(1s);
    report["spill_mbit_per_s"] = busiest_mbit_per_s(8s);
  });
  report["spill_ack_p99_s"] = result.acks.quantile(0.99);
}

void measure_redis(Report& report) {
  Redis redis;
  const double before = redis.cpu_s();
  const BurstResult result = redis.run(kFlatOut);
  const double nanoseconds = (redis.cpu_s() - before) * 1e9 / result.votes;
  fmt::print(stderr, "{:.0f} s\n", result.seconds);
  report["redis_votes_per_s"] = result.votes / result.seconds;
  report["redis_cpu_ns_per_vote"] = nanoseconds;
  if (report.contains("cpu_ns_per_vote")) report["redis_cpu_ratio"] = nanoseconds / report["cpu_ns_per_vote"];
}

void measure_latency(Report& report) {
  Finale finale(kPeak);
  const BurstResult result = finale.run();
  report["ack_p50_s"] = result.acks.quantile(0.5);
  report["ack_p99_s"] = result.acks.quantile(0.99);
  report["peak_cpu_ns_per_vote"] = finale.cpu_ns_per_vote();
}

// A tally node's load is highest if it leads the most of the battle's lanes.
std::string busiest_tally(Finale& finale) {
  std::pair<uint64_t, std::string> busiest;
  for (const NodeEntry& node : finale.cluster().file().nodes) {
    if (node.member.role != Role::tally) continue;
    const std::string status = finale.cluster().nodes().admin_get(
        node.member.name, "/status?battle=" + to_string(finale.battles()[0]));
    busiest = std::max(busiest, {parse_json(status).at("load").to_number<uint64_t>(), node.member.name});
  }
  return busiest.second;
}

// SIGKILL closes the node's connections, so its peers know at once. SIGSTOP is as silent as a loss of power.
void measure_leader_loss(Report& report, const std::string& key, bool silent) {
  Finale finale(kPeak);
  const BurstResult result = finale.run([&] {
    std::this_thread::sleep_for(from_seconds(kPeak.votes / kPeak.votes_per_s / 2));
    LocalCluster& nodes = finale.cluster().nodes();
    silent ? nodes.pause(busiest_tally(finale)) : nodes.kill(busiest_tally(finale));
  });
  report[key] = result.acks.quantile(0.99);
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  using namespace duelcast::bench;
  const Parts parts = {
      {"throughput", measure_throughput},
      {"redis", measure_redis},
      {"latency", measure_latency},
      {"four-cells", measure_among_cells},
      {"spill", measure_spill},
      {"leader-kill", [](Report& report) { measure_leader_loss(report, "leader_kill_ack_p99_s", false); }},
      {"leader-freeze",
       [](Report& report) { measure_leader_loss(report, "leader_freeze_ack_p99_s", true); }}};
  return run_main([&] { return run_parts(parts, {argv + 1, argv + argc}); });
}
