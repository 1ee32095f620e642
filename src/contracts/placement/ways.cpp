#include "contracts/placement/ways.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "contracts/placement/homes.h"

namespace duelcast::tally {
namespace {

// A lane's leader hears from at most so many relays directly, and from one hub for each stretch of the rest.
constexpr size_t kDirectRelays = 40;
constexpr size_t kMachinesOfHub = 16;
constexpr size_t kHubChoices = 3;
constexpr size_t kStageChoices = 2;

// A home's battles use its first two tally cells: see LaneChoice.
bool is_near(const Fleet& fleet, NodeId node, CellNumber cell) {
  const Homes& homes = fleet.homes();
  if (homes.is_abroad(node, cell)) return false;
  const size_t relays = homes.regions()[homes.region_of(node)].with_role(Role::relay).size();
  const std::vector<CellNumber> cells = homes.cells_near(homes.machine_of(node), Role::tally);
  const bool own = std::ranges::find(cells, cell) - cells.begin() < 2;
  return relays <= kDirectRelays || (own && 2 * relays <= kDirectRelays * cells.size());
}

// The cells have different hubs in each stretch of the circle.
std::vector<NodeId> hubs_of(const Fleet& fleet, NodeId relay, CellNumber cell) {
  const Homes::Region& region = fleet.homes().regions()[fleet.homes().region_of(relay)];
  const size_t machines = region.machines;
  const size_t stretches = (machines + kMachinesOfHub - 1) / kMachinesOfHub;
  const size_t stretch = (fleet.homes().machine_of(relay) - region.first) * stretches / machines;
  const size_t hub = region.first + stretch * machines / stretches + cell % (machines / stretches);
  std::vector<NodeId> hubs = fleet.homes().apart(hub, Role::relay, cell, kHubChoices);
  // A machine with a member of the cell has its share of these votes already.
  const Cell* listed = fleet.find_cell(cell);
  const auto machine_of = [&](NodeId id) { return fleet.homes().machine_of(id); };
  std::ranges::stable_partition(hubs, [&](NodeId id) {
    return listed == nullptr || std::ranges::count(listed->members, machine_of(id), machine_of) == 0;
  });
  return hubs;
}

// One cut link has two ends, so only a third machine is sure to lead round it.
bool spans_three_machines(const Fleet& fleet, std::span<const NodeId> nodes) {
  std::set<MachineNumber> machines;
  for (const NodeId node : nodes) machines.insert(fleet.homes().machine_of(node));
  return machines.size() >= 3;
}

// A stretch's nodes agree on them, so that a lane's leader hears from one member of each stage cell.
std::vector<NodeId> stage_members_for(const Fleet& fleet, NodeId from, CellNumber cell,
                                      std::span<const NodeId> relays = {}) {
  const std::vector<CellNumber> near = fleet.homes().cells_near(fleet.homes().machine_of(from), Role::stage);
  if (near.empty()) return {};
  std::vector<NodeId> members = fleet.find_cell(near.front())->members;
  std::ranges::rotate(members, members.begin() + static_cast<ptrdiff_t>(cell % members.size()));
  members.resize(std::min(members.size(), kStageChoices + (spans_three_machines(fleet, relays) ? 0 : 1)));
  return members;
}

std::vector<NodeId> ways_of_edge(const Fleet& fleet, NodeId edge, CellNumber cell, Start start) {
  std::vector<NodeId> ways = fleet.own_relays(edge);
  const std::vector<NodeId> members = stage_members_for(fleet, edge, cell, ways);
  if (start == Start::direct) {
    ways.insert(ways.begin(), kLeader);
  } else if (ways.empty() || is_near(fleet, edge, cell)) {
    ways.push_back(kLeader);
  }
  std::ranges::copy(members, std::back_inserter(ways));
  return ways;
}

}  // namespace

size_t lanes_of_battle(const Cell& cell, const Settings& settings) {
  const size_t lanes = std::clamp<size_t>(settings.lanes_per_battle, 1, cell.logs);
  return lanes > cell.members.size() ? lanes - lanes % cell.members.size() : lanes;
}

std::vector<NodeId> ways_to(const Fleet& fleet, NodeId from, CellNumber cell, Start start) {
  const Role role = fleet.find(from)->role;
  if (role == Role::edge) return ways_of_edge(fleet, from, cell, start);
  if (role == Role::tally) {
    std::vector<NodeId> ways = stage_members_for(fleet, from, cell);
    ways.insert(ways.begin(), kLeader);
    return ways;
  }
  if (role != Role::relay || start == Start::direct || is_near(fleet, from, cell)) return {kLeader};
  std::vector<NodeId> hubs = hubs_of(fleet, from, cell);
  std::ranges::replace(hubs, from, kLeader);
  return hubs;
}

std::vector<CellNumber> cells_abroad_of_hub(const Fleet& fleet, NodeId relay) {
  std::vector<CellNumber> cells;
  for (const auto& [number, cell] : fleet.cells()) {
    if (cell.role != Role::tally || !fleet.homes().is_abroad(relay, number)) continue;
    const std::vector<NodeId> hubs = hubs_of(fleet, relay, number);
    if (std::ranges::count(hubs | std::views::take(2), relay) > 0) cells.push_back(number);
  }
  return cells;
}

}  // namespace duelcast::tally
