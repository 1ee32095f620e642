// The report of a run that gave no verdict.
#pragma once

#include "load/report.h"

namespace duelcast::load {

struct Breakdown {
  std::string reason;
  // Absent if time 0 was never fixed. The machines' seconds then count back from the breakdown.
  std::optional<Duration> at;
};

// The evidence needs no judgement.
boost::json::object report_breakdown(const Scenario& scenario, const Breakdown& breakdown,
                                     const Evidence& evidence);
std::string summarize_breakdown(const boost::json::object& report);

}  // namespace duelcast::load
