// What a run costs the nodes.
#pragma once

#include <map>

#include "fleet/fleet_file.h"

namespace duelcast::load {

// One node's metrics, by name with labels.
using Reading = std::map<std::string, double, std::less<>>;
Reading parse_metrics(const std::string& text);
// Of a process on this machine, or 0 if it is gone.
double cpu_s_of(int pid);

// A region, and a segment by its key in delivery::Crossings.
using Entry = std::pair<uint8_t, uint64_t>;

struct FleetUsage {
  // From time 0 to the last close.
  std::map<Role, double> cpu_s;
  std::map<Role, double> pings;
  // Open at the last close.
  std::map<Role, double> links;
  double link_bytes = 0;
  double client_bytes = 0;
  // The rest includes the setup. Memory is the sum of the role's nodes' peaks.
  std::map<Role, double> peak_rss_bytes;
  double segments_mixed = 0;
  double origin_requests = 0;
  double origin_requests_peak_per_s = 0;
  // Each time that a segment reached a node from another region.
  std::vector<Entry> crossings{};
  // Between regions: those that the generator passed on over 50 ms late.
  uint64_t late_packets = 0;

  void add(const FleetUsage& other);
};

// Adds up the nodes' counters across restarts.
class UsageMeter {
 public:
  // Of all nodes.
  explicit UsageMeter(const FleetFile& fleet);
  // Where `pid_of` is not 0, CPU and memory come from the kernel, and otherwise from the nodes' own metrics.
  UsageMeter(const FleetFile& fleet, std::vector<std::string> names,
             std::function<int(const std::string&)> pid_of);

  // Adds what these nodes have done since their last sample. One that does not answer is skipped.
  void sample(const std::vector<std::string>& names);
  void sample_all() { sample(names_); }
  // A node keeps only its latest. Call it at least every few seconds.
  void keep_up_with_crossings(const std::vector<std::string>& names);
  // Whether the next samples are between time 0 and the last close.
  void set_running(bool running) { running_ = running; }
  // Its counters start from 0 again.
  void forget(const std::string& name) {
    last_.erase(name);
    crossings_.erase(name);
  }

  const FleetUsage& usage() const { return usage_; }

 private:
  void add(const std::string& name, Reading reading);
  void read_crossings(std::vector<std::string> names);

  const FleetFile& fleet_;
  FleetPtr placed_ = fleet_.fleet();
  std::function<int(const std::string&)> pid_of_;
  std::vector<std::string> names_;
  std::map<std::string, Reading> last_;
  std::map<std::string, double> peak_rss_;
  std::map<std::string, double> links_;
  // How many of each node's are known.
  std::map<std::string, uint64_t> crossings_;
  Time crossings_read_;
  FleetUsage usage_;
  bool running_ = false;
};

}  // namespace duelcast::load
