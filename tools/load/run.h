// A whole run: the nodes, the parts, the faults and what came of them.
#pragma once

#include <set>

#include "load/breakdown.h"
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
  // For a machine to call or to answer, and for a part to show that it lives.
  double patience_s = 120;
  // A setup that misses time 0 is not made again. The run then fails, but is played and judged in a known
  // time. Turn it on where machines are paid by the second. See journal/whole-peak.md.
  bool one_setup = false;
  // The nodes already run, and are left alone.
  bool running = false;
  // For the nodes' logs and disks, and the parts' records.
  std::filesystem::path folder;
  // Each second's figures say what the machine's link carried, by a sample of its packets. That shows who
  // fills a link, and is off because it needs root and costs the kernel a look at every packet. See
  // journal/load-rig.md.
  bool watch_packets = false;
  // Trusted for the edges' TLS.
  std::filesystem::path ca;

  bool local() const { return machine.empty(); }
  Duration patience() const { return from_seconds(patience_s); }
  // All that take part.
  std::set<std::string> machines() const;
};

struct RunResult {
  // It has no judgement after a breakdown.
  Evidence evidence;
  std::optional<Breakdown> breakdown;
};

// Call it while the process has one thread. Only the first machine gets the result.
std::optional<RunResult> play_run(const Scenario& scenario, const RunOptions& options);

}  // namespace duelcast::load
