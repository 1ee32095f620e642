// usage: switching_bench [peak] [full] [faults] [phones] [bits] [browser]
#include <boost/json/parse.hpp>
#include <thread>

#include "base/files.h"
#include "common/finale.h"
#include "common/peak_video.h"
#include "common/play.h"
#include "common/process.h"

namespace duelcast::bench {
namespace {

void measure(Report& report, const std::string& prefix, toml::table scenario,
             const std::vector<std::string>& options) {
  Play play(std::move(scenario), options);
  play.finish();
  for (const std::string key :
       {"passed", "generator_kept_up", "tap_to_display_p99_s", "camera_to_screen_p99_s", "stall_share",
        "mixed_per_watched", "viewers_per_core"}) {
    report[prefix + key] = play["/" + key];
  }
  if (const double hit = play["/fault_hit_tap_to_display_p99_s"]; hit > 0)
    report[prefix + "hit_tap_to_display_p99_s"] = hit;
}

// The default form, and then segments of 500 ms.
void compare(Report& report, const std::string& prefix, const std::string& profile,
             const std::string& scale) {
  toml::table peak = read_scenario_file("scenarios/peak.toml");
  peak["media"].as_table()->insert_or_assign("profile", profile);
  measure(report, prefix, peak, {"--scale", scale});
  measure(report, prefix + "long_", peak, {"--scale", scale, "--segment-ms", "500"});
  report[prefix + "viewers_per_core_ratio"] =
      report[prefix + "viewers_per_core"] / report[prefix + "long_viewers_per_core"];
}

void measure_faults(Report& report) {
  measure(report, "faults_", read_scenario_file("scenarios/peak-faults.toml"), {"--scale", "0.001"});
}

void measure_phones(Report& report) {
  measure(report, "phones_", read_scenario_file("scenarios/phones.toml"), {});
  for (const std::string kind : {"policed", "weak", "rough"})
    measure(report, kind + "_", read_scenario_file("scenarios/" + kind + "-phones.toml"), {});
}

void run_script(Report& report, const std::string& name) {
  const Process node(
      {"sh", "-c", "exec node \"$0\" >browser.json", DUELCAST_SOURCE "/bench/switching/" + name});
  while (node.running()) std::this_thread::sleep_for(std::chrono::milliseconds(100));
  const boost::json::value figures = boost::json::parse(read_whole_file("browser.json"));
  for (const auto& [key, value] : figures.as_object()) report[std::string(key)] = value.to_number<double>();
}

void measure_browser(Report& report) {
  for (const char* name : {"browser.js", "first-picture.js"}) run_script(report, name);
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  using namespace duelcast::bench;
  const Parts parts = {
      {"peak", [](Report& report) { compare(report, "", "thin", "0.001"); }},
      {"full", [](Report& report) { compare(report, "full_", "full", "0.0002"); }},
      {"faults", measure_faults},
      {"phones", measure_phones},
      {"browser", measure_browser},
      {"bits", [](Report& report) { report["bits_ratio"] = measure_peak_video().at("bits_ratio"); }}};
  return run_main([&] { return run_parts(parts, {argv + 1, argv + argc}); });
}
