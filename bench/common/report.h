// A benchmark's figures, and its way in and out.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

namespace duelcast::bench {

using Report = std::map<std::string, double>;

double median(std::vector<double> values);
// Of windows that were measured next to each other.
double median_ratio(const std::vector<double>& above, const std::vector<double>& below);
// One line of JSON, in plain decimals. A figure that is not finite is null.
std::string to_json(const Report& report);
// The whole of a `main`: prints the report as the last line, or else what was thrown, and gives the status.
int run_main(const std::function<Report()>& measure);

}  // namespace duelcast::bench
