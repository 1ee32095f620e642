#include "common/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <csignal>

#include "base/files.h"

namespace duelcast::bench {

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values.at(values.size() / 2);
}

double median_ratio(const std::vector<double>& above, const std::vector<double>& below) {
  std::vector<double> ratios;
  std::ranges::transform(above, below, std::back_inserter(ratios), std::divides());
  return median(ratios);
}

std::string to_json(const Report& report) {
  std::vector<std::string> fields;
  for (const auto& [key, value] : report) {
    const int decimals = std::abs(value) >= 100 || value == std::floor(value) ? 0 : value >= 10 ? 2 : 4;
    const std::string number = std::isfinite(value) ? fmt::format("{:.{}f}", value, decimals) : "null";
    fields.push_back(fmt::format("\"{}\": {}", key, number));
  }
  return fmt::format("{{{}}}", fmt::join(fields, ", "));
}

int run_main(const std::function<Report()>& measure) {
  try {
    std::signal(SIGPIPE, SIG_IGN);
    raise_descriptor_limit();
    fmt::print("{}\n", to_json(measure()));
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}

}  // namespace duelcast::bench
