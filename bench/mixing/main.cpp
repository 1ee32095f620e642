// usage: mixing_bench [dear] [many]
#include "common/finale.h"
#include "common/play.h"
#include "contracts/protocol/battle_json.h"
#include "fleet/admin_client.h"

namespace duelcast::bench {
namespace {

// Of a battle with six hosts.
constexpr double kLayouts = 296;

// The most mixers that work on any one battle now.
size_t widest_battle(const FleetFile& fleet) {
  std::vector<std::string> mixers;
  for (const NodeEntry& node : fleet.nodes) {
    if (node.member.role == Role::mixer) mixers.push_back(node.member.name);
  }
  tools::Gateway gateway;
  gateway.set_edges(fleet.edge_urls());
  const auto list =
      gateway.call({.target = "/v1/battles?limit=1000", .bearer = fleet.secrets.keys.platform.at(0)});
  size_t widest = 0;
  for (const auto& battle : list.at("battles").as_array()) {
    const auto answers =
        ask_nodes(fleet, mixers, "/status?battle=" + std::string(battle.at("id").as_string()), 1s);
    widest = std::max<size_t>(widest, std::ranges::count_if(answers, [](const Result<HttpAnswer>& answer) {
                                return answer && parse_json(answer->body).at("load") != 0;
                              }));
  }
  return widest;
}

// Plays the scenario, and counts what two other designs would have mixed in the same run.
void measure(Report& report, const std::string& prefix, const toml::table& scenario,
             const std::string& scale) {
  Play play(scenario, {"--scale", scale});
  play.sleep_until(22s);
  const size_t widest = widest_battle(play.fleet());
  play.finish();
  report[prefix + "mixers_of_widest_battle"] = widest;
  for (const std::string key : {"passed", "tap_to_display_p99_s", "stall_share", "mixed_per_watched"}) {
    report[prefix + key] = play["/" + key];
  }
  const double indexes = play["/duration_s"] * 1000 / play["/media/segment_ms"];
  report[prefix + "mixers"] = play["/nodes/mixer"];
  report[prefix + "mixer_cores"] = play["/cpu_s/mixer"] / play["/duration_s"];
  report[prefix + "segments_mixed"] = play["/segments/mixed"];
  report[prefix + "segments_for_every_layout"] = play["/battles"] * kLayouts * indexes;
  report[prefix + "segments_for_each_viewer"] = play["/segments/received"];
  report["mixed_per_watched"] = std::max(report["mixed_per_watched"], play["/mixed_per_watched"]);
  report.try_emplace("passed", 1).first->second *= play["/passed"];
}

void measure_dear(Report& report) {
  measure(report, "dear_", read_scenario_file("scenarios/explosion.toml"), "0.00005");
}

void measure_many(Report& report) {
  toml::table scenario = read_scenario_file("scenarios/explosion.toml");
  scenario.insert_or_assign("media", toml::table{{"profile", "thin"}, {"mix_cpu_ms", 1}});
  measure(report, "many_", scenario, "0.005");
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  using namespace duelcast::bench;
  return run_main([&] {
    return run_parts({{"dear", measure_dear}, {"many", measure_many}}, {argv + 1, argv + argc});
  });
}
