#pragma once

#include <thread>

#include "fleet/fleet_file.h"
#include "load/delay_line.h"
#include "load/scenario.h"

namespace duelcast::load {

// Carries out a scenario's blackouts and lags on the packets that reach one machine. Its kernel begins and
// ends each one by a timer, so all machines strike together however full their links and cores are. Only the
// nodes' link and client ports are touched.
class Hiccups {
 public:
  // On "lo", all nodes are here, and each counts as a machine. Throws if the system refuses.
  Hiccups(const Scenario& scenario, const FleetFile& fleet, const std::string& interface);
  Hiccups(const Hiccups&) = delete;
  Hiccups& operator=(const Hiccups&) = delete;
  ~Hiccups();

  // With a lag, it has a thread from here on. Throws if the system refuses.
  void start(Time zero);
  // What could not be carried out, once all events are over.
  std::vector<std::string> failures() const;

 private:
  // Gives how long that took.
  Duration set_timers(Time zero) const;
  void carry(Time zero, const std::stop_token& stop);

  std::vector<Event> events_;
  std::optional<DelayLine> delay_line_;
  std::vector<std::string> failures_;
  std::jthread carrier_;
};

}  // namespace duelcast::load
