// The upper limits of the service bar. Waits are in seconds.
#pragma once

#include "load/scenario.h"

namespace duelcast::load {

struct Limits {
  double tap = 1.0;
  double fault_hit_tap = 2.0;
  double join = 1.0;
  double camera = 2.5;
  double stall_share = 0.001;
  double vote = 0.25;
  double final = 2.0;
  double mixed = 1.1;
  double crossings = 1.05;
};

// For viewers in their battle's region, if it has nobody abroad.
Limits limits_of(const Scenario& scenario, bool faults);
// For viewers in another. `tap` is for a rendition that their region was not receiving.
Limits limits_abroad(const Scenario& scenario, Limits at_home);

}  // namespace duelcast::load
