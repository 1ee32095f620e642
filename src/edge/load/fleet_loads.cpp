#include "edge/load/fleet_loads.h"

#include <algorithm>
#include <cmath>

#include "contracts/messages/basics.h"
#include "contracts/placement/balance.h"

namespace duelcast {
namespace {

constexpr size_t kGroup = 1 + Homes::kNeighbours;
constexpr Duration kTradeEvery = 500ms;
constexpr Duration kWantedFor = 10s;
constexpr Duration kKept = 5s;

// Both have a reading for each machine of the region, in the circle's order.
struct AskLoads {
  static constexpr uint16_t kType = 507 | kNotice;
  static constexpr Format kSince = 11;
  std::vector<FleetLoads::Reading> readings;
};

struct LoadsTold {
  static constexpr uint16_t kType = 507 | kReply;
  static constexpr Format kSince = 11;
  std::vector<FleetLoads::Reading> readings;
};

}  // namespace

FleetLoads::FleetLoads(Node& node, const EdgeLoads& posts) : Part(node), posts_(posts) {
  node.on<AskLoads>([this](NodeId from, const AskLoads& ask) {
    merge(ask.readings);
    want();
    node_.send(from, LoadsTold{readings()});
  });
  node.on<LoadsTold>([this](NodeId, const LoadsTold& told) { merge(told.readings); });
  FleetLoads::on_fleet_change();
}

void FleetLoads::on_fleet_change() {
  const Homes& homes = node_.fleet().homes();
  const Homes::Region& region = homes.regions()[homes.region_of(node_.id())];
  first_ = region.first;
  known_.assign(region.machines, {});
  // The first edge of each machine that has any, and this one's place among them.
  std::vector<NodeId> firsts;
  size_t own = 0;
  for (MachineNumber machine = first_; machine < first_ + region.machines; ++machine) {
    if (machine == homes.machine_of(node_.id())) own = firsts.size();
    const auto edges = homes.machines()[machine].with_role(Role::edge);
    if (!edges.empty()) firsts.push_back(edges.front());
  }
  above_ = NodeId::none;
  is_head_ = false;
  if (firsts.size() <= kGroup) return;
  const auto head_of = [&](size_t group) {
    return firsts[std::min(group * kGroup + kGroup / 2, firsts.size() - 1)];
  };
  const size_t group = own / kGroup;
  is_head_ = head_of(group) == node_.id();
  if (!is_head_ || group > 0) above_ = head_of(is_head_ ? (group - 1) / Homes::kNeighbours : group);
  if (is_head_) trade_.set_by(node_.now() + kTradeEvery);
}

std::optional<double> FleetLoads::of(MachineNumber machine) const {
  const Known& known = known_.at(machine - first_);
  return node_.now() < known.at + kKept ? std::optional(known.load) : std::nullopt;
}

void FleetLoads::want() {
  wanted_until_ = node_.now() + kWantedFor;
  if (!trade_.pending()) trade();
}

// A head also speaks up unasked for a group that has work, so that others can spare it or use it.
void FleetLoads::trade() {
  read_posts();
  const bool wanted = node_.now() < wanted_until_;
  if (wanted || is_head_) trade_.set_in(kTradeEvery);
  const bool has_news = is_head_ && posts_.mean() >= Balance::kLeastLoad;
  if ((wanted || has_news) && above_ != NodeId::none && node_.healthy(above_))
    node_.send(above_, AskLoads{is_head_ ? readings() : std::vector<Reading>()});
}

// An edge that is silent or closed says nothing of its machine, as the trouble may be here.
void FleetLoads::read_posts() {
  const Homes& homes = node_.fleet().homes();
  std::vector<MachineNumber> machines = homes.neighbours(homes.machine_of(node_.id()), Role::edge);
  machines.push_back(homes.machine_of(node_.id()));
  for (const MachineNumber machine : machines) {
    double sum = 0;
    int open = 0;
    for (const NodeId edge : homes.machines()[machine].with_role(Role::edge)) {
      if (!std::isfinite(posts_.of(edge))) continue;
      sum += posts_.of(edge);
      ++open;
    }
    if (open > 0) known_[machine - first_] = {sum / open, node_.now()};
  }
}

std::vector<FleetLoads::Reading> FleetLoads::readings() const {
  std::vector<Reading> all;
  all.reserve(known_.size());
  for (const Known& known : known_) {
    const Duration age = node_.now() - std::max(known.at, node_.now() - kKept);
    all.push_back({static_cast<uint16_t>(std::min(known.load, 60.0) * 1000),
                   static_cast<uint16_t>(std::chrono::ceil<std::chrono::milliseconds>(age).count())});
  }
  return all;
}

// A node with another fleet file numbers the machines differently.
void FleetLoads::merge(const std::vector<Reading>& readings) {
  if (readings.size() != known_.size()) return;
  for (size_t machine = 0; machine < known_.size(); ++machine) {
    const Time at = node_.now() - readings[machine].age_ms * 1ms;
    if (at > known_[machine].at) known_[machine] = {readings[machine].permille / 1000.0, at};
  }
}

}  // namespace duelcast
