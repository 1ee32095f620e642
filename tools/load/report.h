#pragma once

#include <boost/json/object.hpp>

#include "load/juror.h"
#include "load/machine_usage.h"
#include "load/timeline.h"

namespace duelcast::load {

// All that is known of a run once it is over.
struct Evidence {
  Docket docket;
  // Of all jurors.
  Judgement judgement;
  std::vector<Notice> notices;
  FleetUsage usage;
  std::vector<MachineUsage> machines;
  // What fails the run apart from the records, such as a fault that could not be carried out.
  std::vector<std::string> failures;
  // By machine.
  std::map<std::string, Timeline> timelines;
  uint64_t traded_bytes = 0;
};

// Holds the judgement against the service bar. Throws Refusal unless it has each part of the run once.
boost::json::object make_report(const Scenario& scenario, Evidence evidence);

// The report in a few lines.
std::string summarize(const boost::json::object& report);

}  // namespace duelcast::load
