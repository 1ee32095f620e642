#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

namespace duelcast {

// One node's metrics, used on its thread only. A name has no "duelcast_" prefix, and may end in labels:
// `segments_mixed_total{for="audit"}`. Declaring a counter again gives the same one.
class Metrics {
 public:
  uint64_t& counter(const std::string& name, const std::string& help);
  // `read` is called at each scrape, so what it reads must live as long as the node.
  void gauge(const std::string& name, const std::string& help, std::function<double()> read);

  // 0 for a name that was never declared.
  double value(const std::string& name) const;
  std::string prometheus_text() const;

 private:
  struct Series {
    std::string help;
    uint64_t count = 0;
    std::function<double()> read;
  };
  std::map<std::string, Series> series_;
};

}  // namespace duelcast
