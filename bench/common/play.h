// One run of `duelcast load --local`, under a fresh seed.
#pragma once

#include <toml++/toml.h>

#include <boost/json/value.hpp>
#include <thread>

#include "common/process.h"
#include "load/usage.h"

namespace duelcast::bench {

// From the repository's root.
toml::table read_scenario_file(const std::string& path);

class Play {
 public:
  // Returns once the starting viewers are connected. `options` go to the command.
  Play(toml::table scenario, const std::vector<std::string>& options);

  const FleetFile& fleet() const { return fleet_; }
  // Both count from the scenario's time 0.
  Duration elapsed() const;
  void sleep_until(Duration at) const { std::this_thread::sleep_for(at - elapsed()); }
  // What all nodes do between these times.
  load::FleetUsage usage_between(Duration from, Duration to) const;

  // Waits for the end. Throws if the run has broken a promise or has written no report.
  void finish();
  // Throws only for want of a report.
  void finish_whatever_broke();
  // A number of the report by its JSON pointer, with 1 for true, and infinity for null.
  double operator[](std::string_view pointer) const;

 private:
  std::filesystem::path folder_;
  std::optional<Process> process_;
  FleetFile fleet_;
  WallMs zero_ms_ = 0;
  boost::json::value report_;
};

}  // namespace duelcast::bench
