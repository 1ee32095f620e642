// Which battles' finals were slow or whose closes were too late, and why.
#pragma once

#include <boost/json/object.hpp>
#include <istream>

#include "load/juror.h"

namespace duelcast::load {

// Adds what a stage node's log says of its late closes.
void read_late_closes(std::istream& log, const std::string& node, LateCloses& closes);

// A viewer is slow if it waited over `limit_s`, or as long as the slowest 1% of all.
boost::json::object report_slow_ends(const check::Findings& findings, const LateCloses& closes,
                                     const Docket& docket, double limit_s);

}  // namespace duelcast::load
