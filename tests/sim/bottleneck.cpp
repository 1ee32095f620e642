#include "sim/bottleneck.h"

namespace duelcast::test {

Bottleneck::Bottleneck(Machines& machines, Role role, Resource resource, double share)
    : machines_(machines), resource_(resource), nodes_(machines.with_role(role)) {
  const Use unlimited = measure(3s);
  capacity_per_s_ = unlimited.busiest / share;
  steady_ = {.busiest = share, .mean = unlimited.mean / capacity_per_s_};
  for (const NodeId id : nodes_) limit(id);
}

Bottleneck::Use Bottleneck::measure(Duration span) {
  std::map<NodeId, double> before;
  for (const NodeId id : nodes_) before[id] = used(id);
  machines_.sim().run_for(span);
  Use use;
  for (const NodeId id : nodes_) {
    const double share = (used(id) - before[id]) / to_seconds(span) / capacity_per_s_;
    use.busiest = std::max(use.busiest, share);
    use.mean += share / static_cast<double>(nodes_.size());
  }
  return use;
}

double Bottleneck::used(NodeId id) const {
  Sim& sim = machines_.sim();
  if (resource_ == Resource::cpu) return sim.hardware(id).work_s;
  return static_cast<double>(resource_ == Resource::link ? sim.network().machine_of(id)->bytes
                                                         : sim.hardware(id).disk_bytes());
}

void Bottleneck::limit(NodeId id) const {
  Sim& sim = machines_.sim();
  switch (resource_) {
    case Resource::link:
      sim.network().machine_of(id)->budget = {.bytes_per_s = capacity_per_s_};
      break;
    case Resource::disk:
      sim.hardware(id).disk_bytes_per_s = capacity_per_s_;
      break;
    case Resource::cpu:
      sim.hardware(id).slowness = 1 / capacity_per_s_;
      break;
  }
}

}  // namespace duelcast::test
