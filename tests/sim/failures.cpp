#include "sim/failures.h"

#include "contracts/placement/homes.h"

namespace duelcast::test {
namespace {

using Kind = check::Fault::Kind;

constexpr Duration kLookPeriod = 100ms;

void add(check::Scope& scope, const BattleId& battle) {
  if (!scope.holds(battle))
    scope.nonces.insert(std::ranges::lower_bound(scope.nonces, battle.nonce), battle.nonce);
}

}  // namespace

client::EdgeNumber edge_number(const Member& edge) {
  return std::stoul(edge.name.substr(std::string_view("edge").size()));
}

uint64_t load_of(Sim& sim, NodeId id, const BattleId& battle) {
  uint64_t load = 0;
  for (const Part* part : sim.node(id).parts()) load += part->load_of(battle);
  return load;
}

Failures::Failures(Sim& sim, check::Recorder& recorder) : sim_(sim), recorder_(recorder) {
  sim.before_crash = [this](NodeId id) { begin(id); };
  sim.on_fault = [this](NodeId id) {
    begin(id);
    if (sim_.failing(id)) return;
    const auto [first, end] = open_.equal_range(id);
    for (auto fault = first; fault != end; ++fault) {
      recorder_.record().faults[fault->second].until = recorder_.wall(sim_.now());
    }
    open_.erase(id);
  };
  touch_placed_battles();
}

void Failures::stop() {
  sim_.before_crash = sim_.on_fault = [](NodeId) {};
}

void Failures::begin(NodeId id) {
  const Member* member = sim_.fleet().find(id);
  if (member == nullptr || member->role == Role::tally || open_.contains(id)) return;
  check::Record& record = recorder_.record();
  check::Fault fault{Kind::minority, recorder_.wall(sim_.now()), check::kStillOpen, {.all = false}};
  if (!record.regions.of_cells.empty()) fault.region = sim_.fleet().homes().region_of(id);
  if (member->role == Role::edge) {
    fault.edges = {edge_number(*member)};
  } else if (member->role == Role::stage) {
    fault.battles.stage_cells = {member->cell};
  } else if (sim_.running(id)) {
    for (const auto& [battle, seen] : record.battles) {
      if (load_of(sim_, id, battle) > 0) add(fault.battles, battle);
    }
  }
  open_.emplace(id, record.faults.size());
  record.faults.push_back(fault);
  if (member->role != Role::relay) return;
  fault.kind = Kind::watcher;
  open_.emplace(id, record.faults.size());
  record.faults.push_back(fault);
}

void Failures::touch_placed_battles() {
  check::Record& record = recorder_.record();
  for (const auto& [id, place] : open_) {
    const Member* member = sim_.fleet().find(id);
    if (member == nullptr || (member->role != Role::relay && member->role != Role::mixer)) continue;
    if (record.faults[place].kind != Kind::minority) continue;
    for (const auto& [battle, seen] : record.battles) {
      const Homes& homes = sim_.fleet().homes();
      const RegionNumber region =
          member->role == Role::relay ? homes.region_of(id) : homes.region_of(battle.shard.cell);
      const bool first = homes.ranked_in(region, battle, member->role, 1).front() == id;
      if (first || (sim_.running(id) && load_of(sim_, id, battle) > 0))
        add(record.faults[place].battles, battle);
    }
  }
  sim_.after(kLookPeriod, [this] { touch_placed_battles(); });
}

}  // namespace duelcast::test
