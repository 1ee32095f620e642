#include "runtime/node/metrics.h"

#include <fmt/format.h>

namespace duelcast {

uint64_t& Metrics::counter(const std::string& name, const std::string& help) {
  return series_.try_emplace(name, Series{help}).first->second.count;
}

void Metrics::gauge(const std::string& name, const std::string& help, std::function<double()> read) {
  series_[name] = {help, 0, std::move(read)};
}

double Metrics::value(const std::string& name) const {
  const auto found = series_.find(name);
  if (found == series_.end()) return 0;
  return found->second.read ? found->second.read() : static_cast<double>(found->second.count);
}

std::string Metrics::prometheus_text() const {
  std::string text;
  std::string_view last_family;
  for (const auto& [name, series] : series_) {
    const std::string_view family = std::string_view(name).substr(0, name.find('{'));
    if (family != last_family) {
      text += fmt::format("# HELP duelcast_{0} {1}\n# TYPE duelcast_{0} {2}\n", family, series.help,
                          series.read ? "gauge" : "counter");
    }
    last_family = family;
    text += fmt::format("duelcast_{} {}\n", name, value(name));
  }
  return text;
}

}  // namespace duelcast
