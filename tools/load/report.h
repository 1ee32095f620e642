#pragma once

#include <boost/json/object.hpp>

#include "load/machine_usage.h"
#include "load/part_record.h"

namespace duelcast::load {

// All that is known of a run once it is over.
struct Evidence {
  std::vector<PartRecord> parts;
  std::vector<Notice> notices;
  FleetUsage usage;
  // None for a local run.
  std::vector<MachineUsage> machines;
  // What fails the run apart from the records, such as a fault that could not be carried out.
  std::vector<std::string> failures;
  // By battle.
  std::vector<BattleId> ids;
};

// Merges and judges. Throws Refusal unless the parts are all those of one run of this scenario.
boost::json::object make_report(const Scenario& scenario, Evidence evidence);

// The report in a few lines.
std::string summarize(const boost::json::object& report);

}  // namespace duelcast::load
