#include "load/limits.h"

namespace duelcast::load {

Limits limits_of(const Scenario& scenario, bool faults) {
  const Scenario::Viewers& path = scenario.viewers;
  const double r = to_seconds(path.round_trip);
  Limits limits;
  if (faults || (scenario.has_regions() && scenario.regions.loss_share > 0) || path.lose_packets()) {
    limits = {.join = 1.5,
              .camera = 3.0,
              .stall_share = 0.015,
              .vote = 1.5,
              .final = 3.0,
              .mixed = 1.15,
              .crossings = 1.2};
  }
  if (path.lose_packets()) {
    limits.tap = 1.2 + 3 * r;
    limits.join = 1.5 + 5 * r;
    limits.vote = 0.75 + 2 * r;
    limits.stall_share = 0.02;
    return limits;
  }
  const double sending = path.link_ratio == 0 ? 0 : to_seconds(scenario.media.segment()) / path.link_ratio;
  for (double* wait : {&limits.tap, &limits.fault_hit_tap, &limits.camera, &limits.vote, &limits.final}) {
    *wait += r + sending;
  }
  limits.join += 5 * r + sending;
  return limits;
}

Limits limits_abroad(const Scenario& scenario, Limits at_home) {
  const double g = to_seconds(scenario.regions.round_trip);
  Limits limits = at_home;
  for (double* wait : {&limits.tap, &limits.fault_hit_tap}) *wait += 1.5 * g;
  for (double* wait : {&limits.join, &limits.vote, &limits.final}) *wait += g;
  limits.camera += 2 * g;
  limits.stall_share = std::max(limits.stall_share, 0.0025);
  return limits;
}

}  // namespace duelcast::load
