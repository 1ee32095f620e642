// usage: overload_bench [viewers] [cpu] [handshakes] [bytes] [layouts]
#include <future>

#include "client/net/web_socket.h"
#include "client/viewer.h"
#include "common/finale.h"
#include "common/play.h"
#include "contracts/protocol/battle_json.h"
#include "fleet/admin_client.h"

namespace duelcast::bench {
namespace {

// While the overload of each scenario is at its height.
constexpr Duration kFrom = 12s;
constexpr Duration kTo = 20s;
constexpr Duration kProbeEvery = 100ms;

// A new viewer, who times its first attempt. That ends in a segment, or in its turning to another edge.
class Probe : client::ViewerListener {
 public:
  Probe(tools::Gateway& gateway, const FleetFile& fleet, const BattleId& battle)
      : socket_(gateway.network(), "/v1/watch", tools::own_token(fleet.secrets.keys, battle)),
        viewer_(socket_, gateway.network().edges_of(fleet.edge_urls()), tools::random_number(), *this) {
    socket_.drive(viewer_);
    const Time asked = client::steady_now();
    viewer_.join(asked, battle, {}, {asked});
    gateway.run_until(
        [this, first = viewer_.edge()] { return viewer_.watching() || viewer_.edge() != first; }, 5s);
    wait_s = to_seconds(client::steady_now() - asked);
    refused = !viewer_.watching();
  }

  double wait_s = 0;
  bool refused = false;

 private:
  client::WebSocket socket_;
  client::Viewer viewer_;
};

void probe(Report& report, const std::string& prefix, const Play& play) {
  tools::Gateway gateway;
  gateway.set_edges(play.fleet().edge_urls());
  const auto list =
      gateway.call({.target = "/v1/battles", .bearer = play.fleet().secrets.keys.platform.at(0)});
  const BattleId battle = parse_battle_id(list.at_pointer("/battles/0/id").as_string());
  double& longest = report[prefix + "refusal_max_s"];
  double& refusals = report[prefix + "probes_refused"];
  for (play.sleep_until(kFrom); play.elapsed() < kTo; std::this_thread::sleep_for(kProbeEvery)) {
    const Probe probe(gateway, play.fleet(), battle);
    ++report[prefix + "probes"];
    refusals += probe.refused ? 1 : 0;
    if (probe.refused) longest = std::max(longest, probe.wait_s);
  }
}

// The edges' limits are then far more than they can carry.
void put_edges_on_one_core(const FleetFile& fleet) {
  cpu_set_t core{};
  CPU_SET(sched_getcpu(), &core);
  for (const NodeEntry& node : fleet.nodes) {
    if (node.member.role != Role::edge) continue;
    const Result<HttpAnswer> status = ask_nodes(fleet, {node.member.name}, "/status").at(0);
    if (!status ||
        sched_setaffinity(parse_json(status->body).at("pid").to_number<pid_t>(), sizeof core, &core) != 0) {
      throw std::runtime_error("cannot move " + node.member.name);
    }
  }
}

void measure(Report& report, const std::string& name, std::vector<std::string> options) {
  options.emplace_back("--picture-first");
  const std::string prefix = name + "_";
  Play play(read_scenario_file("bench/overload/" + name + ".toml"), options);
  if (name == "cpu") put_edges_on_one_core(play.fleet());
  auto before = std::async([&] { return play.usage_between(0s, 4s); });
  auto during = std::async([&] { return play.usage_between(kFrom, kTo); });
  // A lone edge's probe has no other to turn to.
  if (name != "layouts" && name != "handshakes") probe(report, prefix, play);
  report[prefix + "mbit_per_s_before"] = before.get().client_bytes * 8e-6 / 4;
  const load::FleetUsage usage = during.get();
  report[prefix + "mbit_per_s"] = usage.client_bytes * 8e-6 / to_seconds(kTo - kFrom);
  report[prefix + "origin_requests_per_s"] = usage.origin_requests / to_seconds(kTo - kFrom);
  play.finish();
  report[prefix + "taps_refused"] = play["/switches/all/refusals"];

  // The service bar, without the waits of those who were refused.
  bool kept = true;
  for (const std::string key : {"stall_share", "broken_runs", "camera_to_screen_p99_s", "vote_ack_p99_s",
                                "votes_unanswered", "final_p99_s"}) {
    kept &= (report[prefix + key] = play["/" + key]) <= play["/limits/" + key];
  }
  if (name != "layouts")
    kept &= (report[prefix + "tap_to_display_p99_s"] = play["/tap_to_display_p99_s"]) <= 1;
  report[prefix + "running_viewers_kept_the_bar"] = kept ? 1 : 0;
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  using namespace duelcast::bench;
  const Parts parts = {
      {"viewers",
       [](Report& report) {
         measure(report, "viewers", {"--edges", "2", "--parts", "6", "--segment-ms", "500"});
       }},
      {"cpu",
       [](Report& report) {
         measure(report, "cpu", {"--edges", "6", "--parts", "6", "--segment-ms", "500"});
       }},
      {"handshakes",
       [](Report& report) {
         measure(report, "handshakes", {"--edges", "1", "--parts", "6", "--tls", "--segment-ms", "250"});
       }},
      {"bytes",
       [](Report& report) {
         measure(report, "bytes", {"--edges", "2"});
       }},
      {"layouts", [](Report& report) {
         measure(report, "layouts", {"--mixers", "4"});
       }}};
  return run_main([&] { return run_parts(parts, {argv + 1, argv + argc}); });
}
