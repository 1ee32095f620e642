// usage: peak_bench [search] [full] [tls]
#include <fmt/format.h>

#include "common/finale.h"
#include "common/play.h"

namespace duelcast::bench {
namespace {

constexpr std::array kScales = {0.0002, 0.001, 0.005, 0.01, 0.02, 0.03, 0.04, 0.05, 0.06, 0.08, 0.1};
constexpr double kFirstScale = 0.02;
// 8,000 viewers at full bitrates take about 10 Gbit/s.
constexpr auto kFullScale = "0.001";

// Adds the run's figures to the report, and says whether it passed.
bool measure(Report& report, const std::string& prefix, const std::string& profile,
             const std::vector<std::string>& options) {
  toml::table scenario = read_scenario_file("scenarios/peak.toml");
  scenario["media"].as_table()->insert_or_assign("profile", profile);
  Play play(scenario, options);
  play.finish();
  for (const std::string key : {"passed", "scale", "viewers", "viewers_per_core", "internal_bytes_share",
                                "tap_to_display_p99_s", "vote_ack_p99_s"}) {
    report[prefix + key] = play["/" + key];
  }
  for (const Role role : kRoles) {
    report[fmt::format("{}{}_cores", prefix, name_of(role))] =
        play[fmt::format("/cpu_s/{}", name_of(role))] / play["/duration_s"];
  }
  report[prefix + "generator_cores"] = play["/generator/cpu_s"] / play["/duration_s"];
  return play["/passed"] != 0;
}

// The report keeps the figures of the last run that passed.
bool passes(Report& report, double scale) {
  Report figures = report;
  try {
    if (!measure(figures, "", "thin", {"--scale", fmt::to_string(scale)})) return false;
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "at scale {}: {}\n", scale, error.what());
    ++report["runs_with_errors"];
    return false;
  }
  report = figures;
  return true;
}

// Goes up until a run fails, or if the first fails, down until one passes. No scale is tried twice.
void search(Report& report) {
  report["runs_with_errors"] = 0;
  const auto* scale = std::ranges::find(kScales, kFirstScale);
  if (passes(report, *scale)) {
    for (++scale; scale != kScales.end() && passes(report, *scale);) ++scale;
    return;
  }
  while (scale != kScales.begin()) {
    if (passes(report, *--scale)) return;
  }
  throw std::runtime_error("peak.toml passes at no scale");
}

void measure_full(Report& report) { measure(report, "full_", "full", {"--scale", kFullScale}); }

void measure_tls(Report& report) {
  measure(report, "plain_", "full", {"--scale", kFullScale, "--cell-size", "5"});
  measure(report, "tls_", "full", {"--scale", kFullScale, "--cell-size", "5", "--tls"});
  report["tls_cpu_ratio"] = report["plain_viewers_per_core"] / report["tls_viewers_per_core"];
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  using namespace duelcast::bench;
  return run_main([&] {
    return run_parts({{"search", search}, {"full", measure_full}, {"tls", measure_tls}},
                     {argv + 1, argv + argc});
  });
}
