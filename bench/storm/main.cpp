// usage: storm_bench [tenth] [full]
#include "common/finale.h"
#include "common/play.h"

namespace duelcast::bench {
namespace {

// Around the two storms of storm.toml.
constexpr std::array kStorms = {std::tuple("leader", 5500ms, 9000ms), std::tuple("any", 10500ms, 14000ms)};

void measure(Report& report, const std::string& prefix, const std::string& scale) {
  Play play(read_scenario_file("bench/storm/storm.toml"),
            {"--scale", scale, "--edges", "16", "--relays", "3", "--mixers", "2", "--parts", "16"});
  for (const auto& [name, from, to] : kStorms) {
    const double requests = play.usage_between(from, to).origin_requests;
    report[prefix + "origin_requests_" + name] = requests;
    report[prefix + "origin_requests"] += requests;
  }
  play.finish();
  for (const std::string key : {"passed", "generator_kept_up", "tap_to_display_p99_s", "vote_ack_p99_s",
                                "stall_share", "votes_counted"}) {
    report[prefix + key] = play["/" + key];
  }
  report[prefix + "taps"] = play["/switches/storm/count"];
  report[prefix + "cold_taps"] = play["/switches/cold/count"];
}

void measure_full(Report& report) {
  measure(report, "", "1");
  if (report.contains("tenth_origin_requests")) {
    report["origin_growth"] = report["origin_requests"] / report["tenth_origin_requests"];
  }
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  using namespace duelcast::bench;
  const Parts parts = {{"tenth", [](Report& report) { measure(report, "tenth_", "0.1"); }},
                       {"full", measure_full}};
  return run_main([&] { return run_parts(parts, {argv + 1, argv + argc}); });
}
