#pragma once

#include "load/report.h"
#include "load/sizing.h"

namespace duelcast::load {

struct LocalOptions {
  Sizing sizing;
  // Kept afterwards. Without it, a temporary folder is used and removed.
  std::filesystem::path folder;
  bool tls = false;
};

// Starts a cluster and the parts, each a process, and plays the scenario with its faults. Call it while the
// process has one thread.
Evidence run_locally(const Scenario& scenario, const LocalOptions& options);

}  // namespace duelcast::load
