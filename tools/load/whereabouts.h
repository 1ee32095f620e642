#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>

#include "load/juror.h"
#include "load/machine_usage.h"

namespace duelcast::load {

// For each kind of violation, the machines, edges, ranks and seconds that had the most of it, and how much of
// it came while cores were being stolen there.
boost::json::array report_whereabouts(const check::Scores& scores, const Docket& docket,
                                      const std::vector<MachineUsage>& machines);
// The same for each cause of a refused tap.
boost::json::object report_refused_taps(const check::Timings& timings, const Docket& docket,
                                        const std::vector<MachineUsage>& machines);

}  // namespace duelcast::load
