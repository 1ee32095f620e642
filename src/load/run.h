// A whole run: the nodes, the parts, the faults and what came of them.
#pragma once

#include <set>

#include "load/report.h"
#include "load/roster.h"

namespace duelcast::load {

struct RunOptions {
  FleetFile fleet;
  std::filesystem::path fleet_path;
  // This machine's name in the fleet file. Empty if all nodes and `parts` parts run here.
  std::string machine;
  size_t parts = 1;
  RosterOptions roster;
  // On which the machine of the fleet's first node waits for the others.
  uint16_t port = 6900;
  // The nodes already run, and are left alone.
  bool running = false;
  // For the nodes' logs and disks, and the parts' records.
  std::filesystem::path folder;
  // Trusted for the edges' TLS.
  std::filesystem::path ca;

  bool local() const { return machine.empty(); }
  // All that take part.
  std::set<std::string> machines() const;
};

// Call it while the process has one thread. Only the first machine gets the evidence.
std::optional<Evidence> play_run(const Scenario& scenario, const RunOptions& options);

}  // namespace duelcast::load
