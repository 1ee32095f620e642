// What a run costs one machine of a fleet, its parts included.
#pragma once

#include <boost/json/object.hpp>

#include "load/usage.h"

namespace duelcast::load {

// Packets and bits are those of the interface that has the machine's address, both ways together.
struct MachineRates {
  double packets_per_s = 0;
  double mbit_per_s = 0;
  double busy_cores = 0;
};

struct MachineUsage {
  std::string name;
  // Of its nodes, at the last close.
  double links = 0;
  double pings = 0;
  // From time 0 to the last close, about one for each second.
  std::vector<MachineRates> seconds;
};

class MachineMeter {
 public:
  explicit MachineMeter(const std::string& address);

  // Adds to `seconds` if one has passed.
  void sample(std::vector<MachineRates>& seconds);

 private:
  MachineRates totals() const;

  std::string interface_;
  std::chrono::steady_clock::time_point sampled_ = std::chrono::steady_clock::now();
  MachineRates last_;
};

// Each machine, their mean, and the course of that mean.
boost::json::object report_machines(const std::vector<MachineUsage>& machines, Duration duration);

}  // namespace duelcast::load
