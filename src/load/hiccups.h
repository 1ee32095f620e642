#pragma once

#include <thread>

#include "load/delay_line.h"
#include "load/scenario.h"
#include "server/fleet_file.h"

namespace duelcast::load {

// Carries out a scenario's blackouts and lags on the packets that reach one machine. Each machine goes by its
// own clock, so they strike together however full the links are. Only the nodes' link and client ports are
// touched, and the kernel ends each event by itself, even if this process is killed.
class Hiccups {
 public:
  // On "lo", all nodes are here, and each counts as a machine. Throws if the system refuses.
  Hiccups(const Scenario& scenario, const FleetFile& fleet, const std::string& interface);
  Hiccups(const Hiccups&) = delete;
  Hiccups& operator=(const Hiccups&) = delete;
  ~Hiccups();

  // It has threads from here on.
  void start(Time zero);
  // The events that could not be carried out, once all are over.
  std::vector<std::string> finish();

 private:
  void strike(size_t number, Time zero);

  std::vector<Event> events_;
  std::optional<DelayLine> delay_line_;
  std::vector<std::string> failures_;
  std::jthread carrier_;
  std::jthread striker_;
};

}  // namespace duelcast::load
