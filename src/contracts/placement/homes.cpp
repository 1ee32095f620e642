#include "contracts/placement/homes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/hash.h"

namespace duelcast {
namespace {

// A battle takes about this part of each of its edges, so that many battles even out the edges' loads.
constexpr double kEdgeShare = 1.0 / 64;
// Of an edge's bitrate, if all its viewers took the highest rung. Each further edge fetches the renditions
// again.
constexpr double kBitrateShare = 0.5;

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

}  // namespace

size_t edges_for_audience(double viewers, uint32_t top_bits_per_s, const Settings& settings) {
  const double by_number = viewers / (kEdgeShare * std::max(settings.edge_viewers, 1U));
  const double by_bitrate =
      viewers * top_bits_per_s / (kBitrateShare * std::max(settings.edge_mbit_per_s, 1U) * 1e6);
  return 1 + static_cast<size_t>(std::max(by_number, by_bitrate));
}

Homes::Homes(const Fleet& fleet) {
  using Members = std::vector<const Member*>;
  absl::btree_map<std::string, absl::btree_map<std::pair<uint64_t, std::string>, Members>> zones;
  for (const auto& [id, member] : fleet.members()) {
    const std::string& name = member.machine.empty() ? member.name : member.machine;
    zones[member.zone][{hash64(name), name}].push_back(&member);
  }
  // Each zone's machines stand at even distances all the way round.
  absl::btree_map<std::pair<double, size_t>, std::pair<std::string, Members>> circle;
  for (const auto& [zone, machines] : zones) {
    double place = 0.5;
    for (const auto& [key, members] : machines)
      circle[{place++ / static_cast<double>(machines.size()), zones_}] = {key.second, members};
    ++zones_;
  }
  for (const auto& [place, named] : circle) {
    const auto& [name, members] = named;
    const MachineNumber machine = machines_.size();
    Site& site = machines_.emplace_back(Site{.name = name, .zone = place.second});
    for (const Member* member : members) {
      const NodeId id = member->id();
      OfRole& role = roles_[static_cast<size_t>(member->role)];
      machine_of_[id] = machine;
      if (member->role == Role::edge) edges_.push_back(id);
      if (member->draining) {
        role.draining.push_back(id);
        continue;
      }
      if (site.with_role(member->role).empty()) role.machines.push_back(machine);
      site.nodes[static_cast<size_t>(member->role)].push_back(id);
    }
  }
  for (const auto& [number, cell] : fleet.cells()) {
    OfRole& role = roles_[static_cast<size_t>(cell.role)];
    (cell.draining ? role.draining_cells : role.cells).push_back(number);
  }
}

MachineNumber Homes::home_of(uint64_t nonce) const {
  if (edges_.empty()) return nonce % std::max<size_t>(machines_.size(), 1);
  std::pair best(UINT64_MAX, edges_.front());
  for (const NodeId edge : edges_) best = std::min(best, {score(nonce, edge), edge});
  return machine_of(best.second);
}

uint64_t Homes::nonce_at(MachineNumber home, uint64_t seed) const {
  std::vector<NodeId> own;
  std::ranges::copy_if(edges_, std::back_inserter(own),
                       [&](NodeId edge) { return machine_of(edge) == home; });
  for (uint64_t attempt = 0;; ++attempt) {
    const uint64_t nonce = mix64(seed, attempt);
    const uint64_t best = best_score(nonce, own);
    // A losing nonce is found out within a few edges.
    if (own.empty() || std::ranges::none_of(edges_, [&](NodeId edge) { return score(nonce, edge) < best; }))
      return nonce;
  }
}

// Without `machine` itself.
std::vector<MachineNumber> Homes::by_distance(MachineNumber machine, Role role, size_t count) const {
  const std::vector<MachineNumber>& all = of(role).machines;
  const size_t next = std::ranges::upper_bound(all, machine) - all.begin();
  const bool among = next > 0 && all[next - 1] == machine;
  const size_t most = all.size() - (among ? 1 : 0);
  const auto nearest = [&](size_t step) {
    return all[outwards(next, among && step % 2 == 1 ? step + 2 : step, all.size())];
  };
  std::vector<MachineNumber> others(std::min(count, most));
  for (size_t step = 0; step < others.size(); ++step) others[step] = nearest(step);
  if (zones_ < 2) return others;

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
  if (zones_ < 2) return;
  std::vector<size_t> turns(zones_);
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
  if (std::ranges::binary_search(of(role).machines, machine)) order.insert(order.begin(), machine);
  order.resize(std::min(order.size(), count));
  return order;
}

std::vector<NodeId> Homes::near(MachineNumber machine, Role role, uint64_t key, size_t count) const {
  std::vector<NodeId> nodes;
  for (const MachineNumber next : around(machine, role, key, count))
    add_best(nodes, machines_[next].with_role(role), key, count);
  add_best(nodes, of(role).draining, key, count);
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
  const std::vector<CellNumber>& cells = of(role).cells;
  // Stretches are counted in machines with edges, since only those are homes.
  const std::vector<MachineNumber>& homes = of(Role::edge).machines;
  const size_t place = std::ranges::lower_bound(homes, machine) - homes.begin();
  const size_t own = place * cells.size() / std::max<size_t>(homes.size(), 1);
  std::vector<CellNumber> order(cells.size());
  for (size_t step = 0; step < cells.size(); ++step) order[step] = cells[(own + step) % cells.size()];
  std::ranges::copy(of(role).draining_cells, std::back_inserter(order));
  return order;
}

}  // namespace duelcast
