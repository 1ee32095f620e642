#include "contracts/placement/homes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "base/hash.h"

namespace duelcast {
namespace {

// A battle takes about this part of each of its edges, so that many battles even out the edges' loads.
// With smaller parts more machines fetch its renditions. See journal/even-machines.md.
constexpr double kEdgeShare = 1.0 / 32;
// Of an edge's bitrate, if all its viewers took the highest rung. Each further edge fetches the renditions
// again.
constexpr double kBitrateShare = 0.5;

// A shard takes so many even shares of the battles from its leader's machine. Their chunks then load that
// machine's link no more than an even share from elsewhere would.
constexpr double kMostShardShares = 1.5;

// The lowest wins.
uint64_t score(uint64_t key, NodeId node) { return mix64(key, static_cast<uint32_t>(node)); }

uint64_t best_score(uint64_t key, std::span<const NodeId> nodes) {
  uint64_t best = UINT64_MAX;
  for (const NodeId node : nodes) best = std::min(best, score(key, node));
  return best;
}

// Appends the best of `nodes` until `ranked` has `count`.
void add_best(std::vector<NodeId>& ranked, std::span<const NodeId> nodes, uint64_t key, size_t count) {
  const auto by_score = [key](NodeId node) { return score(key, node); };
  const size_t before = ranked.size();
  ranked.resize(std::min(count, before + nodes.size()));
  std::ranges::partial_sort_copy(nodes, std::span(ranked).subspan(before), {}, by_score, by_score);
}

// The place that is `step`-th nearest to the gap before `next`, on a circle of `size`.
size_t outwards(size_t next, size_t step, size_t size) {
  return (step % 2 == 0 ? next + step / 2 : next + size - 1 - step / 2) % size;
}

// A machine without relays shares the arc of the next that has one.
size_t arc_of(MachineNumber machine, const std::vector<MachineNumber>& ports) {
  return static_cast<size_t>(std::ranges::lower_bound(ports, machine) - ports.begin()) % ports.size();
}

}  // namespace

size_t edges_for_audience(double viewers, uint32_t top_bits_per_s, const Settings& settings) {
  const double by_number = viewers / (kEdgeShare * std::max(settings.edge_viewers, 1U));
  const double by_bitrate =
      viewers * top_bits_per_s / (kBitrateShare * std::max(settings.edge_mbit_per_s, 1U) * 1e6);
  return 1 + static_cast<size_t>(std::max(by_number, by_bitrate));
}

// Each zone's machines stand at even distances all the way round.
std::vector<size_t> circle_of(std::span<const std::pair<std::string, std::string>> machines) {
  absl::btree_map<std::string, std::vector<std::pair<uint64_t, size_t>>> zones;
  for (size_t number = 0; const auto& [zone, name] : machines)
    zones[zone].emplace_back(hash64(name), number++);
  std::vector<double> places(machines.size());
  std::vector<size_t> circle;
  for (auto& [zone, its] : zones) {
    std::ranges::sort(its);
    for (double place = 0.5; const auto& [hash, number] : its)
      places[circle.emplace_back(number)] = place++ / static_cast<double>(its.size());
  }
  std::ranges::stable_sort(circle, {}, [&](size_t number) { return places[number]; });
  return circle;
}

Homes::Homes(const Fleet& fleet) {
  absl::btree_map<std::string, std::vector<const Member*>> regions;
  for (const auto& [id, member] : fleet.members()) regions[member.region].push_back(&member);
  if (regions.empty()) regions[""];
  for (const auto& [name, members] : regions) add_region(name, members);
  for (const auto& [number, cell] : fleet.cells()) {
    const RegionNumber region = region_of_cell_[number] = region_of(cell.members.front());
    OfRole& role = circles_[region].roles[static_cast<size_t>(cell.role)];
    (cell.draining ? role.draining_cells : role.cells).push_back(number);
  }
  staging_.resize(machines_.size());
  for (RegionNumber region = 0; region < regions_.size(); ++region) plan_staging(fleet, region);
}

void Homes::add_region(const std::string& region_name, std::span<const Member* const> all) {
  absl::btree_map<std::pair<std::string, std::string>, std::vector<const Member*>> members;
  for (const Member* member : all)
    members[{member->zone, member->machine.empty() ? member->name : member->machine}].push_back(member);
  std::vector<std::pair<std::string, std::string>> names;
  absl::btree_map<std::string, size_t> zones;
  for (const auto& [name, its] : members) zones.emplace(names.emplace_back(name).first, zones.size());
  Region& region =
      regions_.emplace_back(Region{.name = region_name, .first = machines_.size(), .machines = names.size()});
  Circle& circle = circles_.emplace_back(Circle{.zones = zones.size()});
  for (const size_t number : circle_of(names)) {
    const auto& [zone, name] = names[number];
    const MachineNumber machine = machines_.size();
    Site& site =
        machines_.emplace_back(Site{.name = name, .zone = zones[zone], .region = regions_.size() - 1});
    const std::vector<const Member*>& its = members[names[number]];
    if (std::ranges::count(its, Role::relay, &Member::role) > 0) circle.ports.push_back(machine);
    for (const Member* member : its) {
      const NodeId id = member->id();
      OfRole& role = circle.roles[static_cast<size_t>(member->role)];
      machine_of_[id] = machine;
      region.nodes[static_cast<size_t>(member->role)].push_back(id);
      if (member->draining) {
        role.draining.push_back(id);
        continue;
      }
      if (site.with_role(member->role).empty()) role.machines.push_back(machine);
      site.nodes[static_cast<size_t>(member->role)].push_back(id);
    }
  }
}

std::optional<RegionNumber> Homes::find_region(std::string_view name) const {
  const auto found = std::ranges::find(regions_, name, &Region::name);
  return found == regions_.end() ? std::nullopt : std::optional<RegionNumber>(found - regions_.begin());
}

RegionNumber Homes::region_of(CellNumber cell) const {
  const auto found = region_of_cell_.find(cell);
  return found == region_of_cell_.end() ? 0 : found->second;
}

bool Homes::is_abroad(NodeId node, NodeId other) const {
  return regions_.size() > 1 && machine_of_.contains(node) && machine_of_.contains(other) &&
         region_of(node) != region_of(other);
}

bool Homes::is_abroad(NodeId node, CellNumber cell) const {
  return regions_.size() > 1 && machine_of_.contains(node) && region_of_cell_.contains(cell) &&
         region_of(node) != region_of(cell);
}

bool Homes::any_drains(Role role) const {
  return std::ranges::any_of(circles_, [role](const Circle& circle) {
    return !circle.roles[static_cast<size_t>(role)].draining.empty();
  });
}

void Homes::plan_staging(const Fleet& fleet, RegionNumber region) {
  const std::vector<CellNumber>& cells = in(region, Role::stage).cells;
  if (cells.empty()) return;
  const std::span<const NodeId> edges = regions_[region].with_role(Role::edge);
  const MachineNumber first = regions_[region].first;
  const MachineNumber end = first + regions_[region].machines;
  // Battles are counted in edges' shares of them.
  const double even = static_cast<double>(edges.size()) / static_cast<double>(cells.size());
  absl::btree_map<CellNumber, double> room;
  std::vector<double> most(machines_.size());
  for (const CellNumber number : cells) {
    const Cell& cell = *fleet.find_cell(number);
    room[number] = even;
    for (LogNumber log = 0; log < cell.logs; ++log) {
      const NodeId leader = cell.members[usual_leader(cell, log)];
      if (fleet.find(leader)->draining) continue;
      staging_[machine_of(leader)].led.push_back({0, number, log});
      most[machine_of(leader)] += kMostShardShares * even / cell.logs;
    }
  }
  std::vector<double> rest(machines_.size());
  for (const NodeId edge : edges) ++rest[machine_of(edge)];
  double all_rest = 0;
  for (MachineNumber home = first; home < end; ++home) {
    Staging& staging = staging_[home];
    const double kept = std::min(rest[home], most[home]);
    if (kept > 0) staging.kept = kept / rest[home];
    for (const LogId& shard : staging.led) room[shard.cell] -= kept / static_cast<double>(staging.led.size());
    all_rest += rest[home] -= kept;
  }
  double all_room = 0;
  for (auto& [number, left] : room) all_room += left = std::max(left, 0.0);
  // The middle of each home's rest falls into one cell's room.
  auto cell = room.begin();
  double passed = 0;
  for (MachineNumber home = first; home < end; ++home) {
    const double half = rest[home] > 0 ? rest[home] / 2 * all_room / all_rest : 0;
    for (passed += half; passed > cell->second && std::next(cell) != room.end(); ++cell)
      passed -= cell->second;
    passed += half;
    staging_[home].cell = cell->first;
    staging_[home].logs = fleet.find_cell(cell->first)->logs;
  }
}

LogId Homes::shard_for(uint64_t nonce, RegionNumber region) const {
  const Staging& staging = staging_[home_of(nonce, region)];
  if (std::ldexp(mix64(nonce, 0) >> 32U, -32) < staging.kept) return staging.led[nonce % staging.led.size()];
  return {0, staging.cell, static_cast<LogNumber>(nonce % staging.logs)};
}

// Draining edges count, so that their battles go to the same fallbacks as if they had died.
MachineNumber Homes::home_of(uint64_t nonce, RegionNumber region) const {
  const std::span<const NodeId> edges = regions_[region].with_role(Role::edge);
  if (edges.empty()) return nonce % std::max<size_t>(machines_.size(), 1);
  std::pair best(UINT64_MAX, edges.front());
  for (const NodeId edge : edges) best = std::min(best, {score(nonce, edge), edge});
  return machine_of(best.second);
}

// Each circle is cut into as many equal arcs as it has ports, and twins' arcs overlap.
std::vector<MachineNumber> Homes::twins(MachineNumber machine, RegionNumber region) const {
  const std::vector<MachineNumber>& from = circles_[region_at(machine)].ports;
  const std::vector<MachineNumber>& to = circles_[region].ports;
  const size_t start = arc_of(machine, from) * to.size();
  const size_t last = (start + to.size() - 1) / from.size() + 1;
  std::vector<MachineNumber> twins;
  for (size_t arc = start / from.size(); arc <= last && twins.size() < to.size(); ++arc)
    twins.push_back(to[arc % to.size()]);
  return twins;
}

MachineNumber Homes::gate_of(const BattleId& battle, RegionNumber region) const {
  const MachineNumber home = home_of(battle);
  if (region_at(home) == region) return home;
  const std::vector<MachineNumber>& from = circles_[region_at(home)].ports;
  const std::vector<MachineNumber>& to = circles_[region].ports;
  return to[(arc_of(home, from) * to.size() + mix64(battle.nonce, 1) % to.size()) / from.size()];
}

uint64_t Homes::nonce_at(MachineNumber home, uint64_t seed) const {
  const std::span<const NodeId> edges = regions_[region_at(home)].with_role(Role::edge);
  std::vector<NodeId> own;
  std::ranges::copy_if(edges, std::back_inserter(own), [&](NodeId edge) { return machine_of(edge) == home; });
  for (uint64_t attempt = 0;; ++attempt) {
    const uint64_t nonce = mix64(seed, attempt);
    const uint64_t best = best_score(nonce, own);
    // A losing nonce is found out within a few edges.
    if (own.empty() || std::ranges::none_of(edges, [&](NodeId edge) { return score(nonce, edge) < best; }))
      return nonce;
  }
}

// Without `machine` itself.
std::vector<MachineNumber> Homes::by_distance(MachineNumber machine, Role role, size_t count) const {
  const std::vector<MachineNumber>& all = of(machine, role).machines;
  const size_t next = std::ranges::upper_bound(all, machine) - all.begin();
  const bool among = next > 0 && all[next - 1] == machine;
  const size_t most = all.size() - (among ? 1 : 0);
  const auto nearest = [&](size_t step) {
    return all[outwards(next, among && step % 2 == 1 ? step + 2 : step, all.size())];
  };
  std::vector<MachineNumber> others(std::min(count, most));
  for (size_t step = 0; step < others.size(); ++step) others[step] = nearest(step);
  if (circles_[region_at(machine)].zones < 2) return others;

  // In a zone that has most of the role's machines, the nearest one outside it may be far.
  size_t outside = 0;
  while (outside < most && machines_[nearest(outside)].zone == machines_[machine].zone) ++outside;
  if (outside < kNeighbours || outside == most) return others;
  others.insert(others.begin(), nearest(outside));
  others.erase(others.begin() + static_cast<ptrdiff_t>(std::min(outside + 1, others.size() - 1)));
  return others;
}

// Every zone comes once before any comes again, and the machine's own has come already. So whoever takes only
// the first few still has one when a zone is lost.
void Homes::go_round_zones(MachineNumber machine, std::span<MachineNumber> neighbours) const {
  const size_t zones = circles_[region_at(machine)].zones;
  if (zones < 2) return;
  std::vector<size_t> turns(zones);
  turns[machines_[machine].zone] = 1;
  for (auto next = neighbours.begin(); next != neighbours.end(); ++next) {
    const auto due = std::ranges::min_element(
        next, neighbours.end(), {}, [&](MachineNumber other) { return turns[machines_[other].zone]; });
    ++turns[machines_[*due].zone];
    std::rotate(next, due, due + 1);
  }
}

std::vector<MachineNumber> Homes::neighbours(MachineNumber machine, Role role) const {
  return by_distance(machine, role, kNeighbours);
}

std::vector<MachineNumber> Homes::around(MachineNumber machine, Role role, uint64_t key, size_t count) const {
  std::vector<MachineNumber> order = by_distance(machine, role, std::max(count, kNeighbours));
  // By their edges where they have any, so that all roles agree, and a larger machine comes first more often.
  const std::span<MachineNumber> neighbours = std::span(order).first(std::min(order.size(), kNeighbours));
  std::ranges::sort(neighbours, {}, [&](MachineNumber other) {
    const Site& site = machines_[other];
    return best_score(key, site.with_role(site.with_role(Role::edge).empty() ? role : Role::edge));
  });
  go_round_zones(machine, neighbours);
  if (std::ranges::binary_search(of(machine, role).machines, machine)) order.insert(order.begin(), machine);
  order.resize(std::min(order.size(), count));
  return order;
}

std::vector<NodeId> Homes::near(MachineNumber machine, Role role, uint64_t key, size_t count) const {
  std::vector<NodeId> nodes;
  for (const MachineNumber next : around(machine, role, key, count))
    add_best(nodes, machines_[next].with_role(role), key, count);
  add_best(nodes, of(machine, role).draining, key, count);
  return nodes;
}

std::vector<NodeId> Homes::apart(MachineNumber machine, Role role, uint64_t key, size_t count) const {
  std::vector<NodeId> nodes;
  for (const MachineNumber next : around(machine, role, key, count))
    add_best(nodes, machines_[next].with_role(role), key, nodes.size() + 1);
  if (nodes.size() == count) return nodes;
  const absl::flat_hash_set<NodeId> firsts(nodes.begin(), nodes.end());
  for (const NodeId node : near(machine, role, key, count)) {
    if (nodes.size() < count && !firsts.contains(node)) nodes.push_back(node);
  }
  return nodes;
}

std::vector<CellNumber> Homes::cells_near(MachineNumber machine, Role role) const {
  const std::vector<CellNumber>& cells = of(machine, role).cells;
  // The shards use the tally's cells in equal stretches: see LaneChoice.
  const std::vector<CellNumber>& stages = of(machine, Role::stage).cells;
  const Staging& staging = staging_[machine];
  const size_t stage =
      std::ranges::find(stages, staging.kept > 0 ? staging.led[0].cell : staging.cell) - stages.begin();
  const size_t own = stage * cells.size() / std::max<size_t>(stages.size(), 1);
  std::vector<CellNumber> order(cells.size());
  for (size_t step = 0; step < cells.size(); ++step) order[step] = cells[(own + step) % cells.size()];
  std::ranges::copy(of(machine, role).draining_cells, std::back_inserter(order));
  return order;
}

}  // namespace duelcast
