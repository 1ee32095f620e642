#pragma once

#include <mutex>
#include <thread>

#include "load/packet_watch.h"

namespace duelcast::load {

inline constexpr const char* kSecondsFile = "seconds.jsonl";

// Notes what a machine's link, cores and nodes did in each whole second of the fleet's clock. It has a
// thread, and so goes on while the machine waits for another.
class MachineMeter {
 public:
  struct Options {
    std::string interface;
    // Their metrics are summed by role.
    std::vector<std::string> nodes;
    Duration clock_offset{};
    // Further totals, which the thread reads.
    std::function<Reading()> totals;
    // Gets a line for each second, which is all that is left of a machine that could not be reached.
    std::filesystem::path file;
    // Only the file gets those figures.
    bool watch_packets = false;
  };

  MachineMeter(const FleetFile& fleet, Options options);

  // From now on, the figures have the busy share of each of these processes, by its name.
  void follow(std::map<std::string, pid_t> processes);
  // Those since the last call, by their start.
  std::map<int64_t, Reading> take_seconds();

 private:
  void run(const std::stop_token& stop);
  Reading totals() const;
  void add_processes(double passed_s, Reading& figures);
  void add_nodes(double passed_s, Reading& figures);

  const FleetFile& fleet_;
  Options options_;
  std::map<std::string, Reading> last_metrics_;
  std::optional<PacketWatch> packets_;
  std::map<pid_t, double> last_busy_s_;
  std::mutex mutex_;
  std::map<std::string, pid_t> processes_;
  std::map<int64_t, Reading> seconds_;
  std::jthread thread_;
};

}  // namespace duelcast::load
