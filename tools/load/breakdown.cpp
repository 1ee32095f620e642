#include "load/breakdown.h"

#include <fmt/format.h>

#include <boost/json.hpp>

namespace duelcast::load {

namespace json = boost::json;

json::object report_breakdown(const Scenario& scenario, const Breakdown& breakdown,
                              const Evidence& evidence) {
  const std::string when = breakdown.at && *breakdown.at >= 0s
                               ? fmt::format("at {:.1f} s", to_seconds(*breakdown.at))
                               : "in its setup";
  std::vector<std::string> failures = {fmt::format("the run broke down {}: {}", when, breakdown.reason)};
  std::ranges::copy(evidence.failures, std::back_inserter(failures));
  json::object report = {{"passed", false},
                         {"broke_down", true},
                         {"scale", scenario.scale},
                         {"viewers", scenario.viewers.count},
                         {"battles", scenario.battles.count},
                         {"duration_s", to_seconds(scenario.duration)},
                         {"failures", json::value_from(failures)}};
  if (breakdown.at) report["broke_down_at_s"] = to_seconds(*breakdown.at);
  if (!evidence.machines.empty()) report["machines"] = report_machines(evidence.machines, scenario.duration);
  return report;
}

std::string summarize_breakdown(const json::object& report) {
  std::string text;
  for (const json::value& line : report.at("failures").as_array())
    text += fmt::format("Failed: {}\n", line.as_string().c_str());
  return text + "FAILED\n";
}

}  // namespace duelcast::load
