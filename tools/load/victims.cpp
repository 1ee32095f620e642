#include "load/victims.h"

#include <fmt/format.h>

#include <ranges>

#include "contracts/protocol/battle_json.h"
#include "runtime/net/http_call.h"

namespace duelcast::load {
namespace {

constexpr size_t kFewestMachines = 3;

struct Candidate {
  uint64_t load = 0;
  std::string name;
};
// A cell's healthy members, or those of a role that has no cells.
using Group = std::vector<Candidate>;

bool replicated(Role role) { return role == Role::stage || role == Role::tally; }

uint64_t load_on(const Loads& loads, const std::string& name, Ranks ranks) {
  uint64_t sum = 0;
  if (!loads.contains(name)) return 0;
  for (const auto& [rank, load] : loads.at(name)) sum += ranks.holds(rank) ? load : 0;
  return sum;
}

// The busiest first, both within and among the groups.
std::vector<Group> serving(Role role, std::map<CellNumber, Group> by_cell) {
  std::vector<Group> groups;
  for (auto& [cell, group] : by_cell) {
    std::ranges::stable_sort(group, std::greater(), &Candidate::load);
    groups.push_back(std::move(group));
  }
  std::ranges::stable_sort(groups, std::greater(), [](const Group& group) { return group.front().load; });
  if (groups.front().front().load == 0) return groups;
  std::erase_if(groups, [](const Group& group) { return group.front().load == 0; });
  if (!replicated(role)) std::erase_if(groups.front(), [](const Candidate& node) { return node.load == 0; });
  return groups;
}

size_t share_of(size_t nodes, Event::Pick pick) {
  if (pick == Event::Pick::all) return nodes;
  if (pick == Event::Pick::majority) return nodes / 2 + 1;
  return pick == Event::Pick::one ? 1 : std::max<size_t>(1, (nodes - 1) / 2);
}

// A local run names none. It has as many as a cell has members, with each role's nodes dealt out in turn.
std::vector<std::vector<const Member*>> machines_of(const FleetFile& fleet) {
  std::map<std::string, std::vector<const Member*>> named;
  for (const NodeEntry& node : fleet.nodes) named[node.machine].push_back(&node.member);
  if (!named.contains("")) {
    const auto members = named | std::views::values;
    return {members.begin(), members.end()};
  }
  std::map<CellNumber, size_t> cell_sizes;
  size_t count = kFewestMachines;
  for (const NodeEntry& node : fleet.nodes) {
    if (replicated(node.member.role)) count = std::max(count, ++cell_sizes[node.member.cell]);
  }
  std::vector<std::vector<const Member*>> machines(count);
  std::map<Role, size_t> dealt;
  for (const NodeEntry& node : fleet.nodes)
    machines[dealt[node.member.role]++ % count].push_back(&node.member);
  return machines;
}

std::vector<std::vector<const Member*>> zones_of(const FleetFile& fleet) {
  std::map<std::string, std::vector<const Member*>> named;
  for (const NodeEntry& node : fleet.nodes) named[node.member.zone].push_back(&node.member);
  const auto members = named | std::views::values;
  return {members.begin(), members.end()};
}

// The home of a battle is the machine whose mixers do the most for it. A zone counts as one large machine.
std::vector<std::string> pick_machines(const Event& fault, Ranks ranks, const FleetFile& fleet,
                                       const std::set<std::string>& failed, const Loads& loads) {
  const bool zones = fault.role == Event::Role::zone;
  struct Machine {
    // On its mixers, and on all.
    std::pair<uint64_t, uint64_t> load;
    std::vector<std::string> healthy;
  };
  std::vector<Machine> machines;
  for (const auto& members : zones ? zones_of(fleet) : machines_of(fleet)) {
    Machine machine;
    for (const Member* member : members) {
      const uint64_t load = load_on(loads, member->name, ranks);
      const uint64_t mixed = member->role == Role::mixer ? load : 0;
      // The home's zone is that of the busiest mixer, however much has spilled to another.
      machine.load.first = zones ? std::max(machine.load.first, mixed) : machine.load.first + mixed;
      machine.load.second += load;
      if (!failed.contains(member->name)) machine.healthy.push_back(member->name);
    }
    if (!machine.healthy.empty()) machines.push_back(std::move(machine));
  }
  if (machines.empty()) throw std::runtime_error("no machine is healthy");
  std::ranges::stable_sort(machines, std::greater(), &Machine::load);
  if (machines.front().load.second > 0) {
    std::erase_if(machines, [](const Machine& machine) { return machine.load.second == 0; });
  }
  machines.resize(share_of(machines.size(), fault.pick));
  std::vector<std::string> victims;
  for (const Machine& machine : machines) std::ranges::copy(machine.healthy, std::back_inserter(victims));
  return victims;
}

// That of the rank's battles.
std::string region_of(Rank rank, const FleetFile& fleet) {
  std::set<std::string> names;
  for (const NodeEntry& node : fleet.nodes) names.insert(node.member.region);
  return *std::next(names.begin(), Scenario::Regions{static_cast<Region>(names.size())}.of_rank(rank));
}

// The battles enter another region through the machine whose relays do the most for them there.
std::string twin_of(Ranks ranks, const FleetFile& fleet, const Loads& loads) {
  const std::string home = region_of(ranks.first, fleet);
  std::map<std::string, uint64_t> machines;
  for (const NodeEntry& node : fleet.nodes) {
    if (node.member.role == Role::relay && node.member.region != home)
      machines[node.machine] += load_on(loads, node.member.name, ranks);
  }
  return std::ranges::max_element(machines, {}, [](const auto& machine) { return machine.second; })->first;
}

std::vector<std::string> pick_in_regions(const Event& fault, Ranks ranks, const FleetFile& fleet,
                                         const std::set<std::string>& failed, const Loads& loads) {
  const bool whole = fault.role == Event::Role::region;
  const std::string place = whole ? region_of(ranks.first, fleet) : twin_of(ranks, fleet, loads);
  std::vector<std::string> victims;
  for (const NodeEntry& node : fleet.nodes) {
    if ((whole ? node.member.region : node.machine) == place && !failed.contains(node.member.name))
      victims.push_back(node.member.name);
  }
  if (victims.empty()) throw std::runtime_error(place + " has no healthy node");
  return victims;
}

}  // namespace

Loads survey(const FleetFile& fleet, const std::vector<std::string>& names,
             std::span<const BattleId> battles) {
  std::map<std::string, Rank, std::less<>> ranks;
  std::map<LogId, std::vector<Rank>> by_shard;
  for (Rank rank = 1; rank <= battles.size(); ++rank) {
    ranks[to_string(battles[rank - 1])] = rank;
    by_shard[battles[rank - 1].shard].push_back(rank);
  }
  // A cell's member does the same for all battles of a shard. The other nodes list their own battles.
  std::string one_of_each;
  for (const auto& [shard, held] : by_shard) one_of_each += to_string(battles[held.front() - 1]) + '\n';
  std::vector<HttpCall> calls;
  for (const std::string& name : names) {
    const NodeEntry& node = fleet.node(name);
    HttpCall& call = calls.emplace_back(HttpCall{node.admin_url() + "/loads", {}, {}, 1s});
    if (replicated(node.member.role)) call.body = one_of_each;
  }
  const std::vector<Result<HttpAnswer>> answers = call_http(calls);
  Loads loads;
  for (size_t node = 0; node < names.size(); ++node) {
    if (!answers[node] || answers[node]->status != 200) continue;
    loads.try_emplace(names[node]);
    const auto note = [&](Rank rank, const boost::json::value& load) {
      if (load.to_number<uint64_t>() > 0) loads[names[node]][rank] = load.to_number<uint64_t>();
    };
    const boost::json::value answer = parse_json(answers[node]->body);
    if (answer.is_object()) {
      for (const auto& [id, load] : answer.get_object()) {
        if (const auto rank = ranks.find(std::string_view(id)); rank != ranks.end()) note(rank->second, load);
      }
      continue;
    }
    size_t place = 0;
    for (const auto& [shard, held] : by_shard) {
      for (const Rank rank : held) note(rank, answer.at(place));
      ++place;
    }
  }
  return loads;
}

std::vector<std::vector<std::string>> by_machine(const FleetFile& fleet,
                                                 const std::vector<std::string>& names) {
  std::vector<std::vector<std::string>> groups;
  for (const auto& members : machines_of(fleet)) {
    std::vector<std::string> group;
    for (const Member* member : members) {
      if (std::ranges::count(names, member->name) > 0) group.push_back(member->name);
    }
    if (!group.empty()) groups.push_back(std::move(group));
  }
  return groups;
}

bool took_new_work(const Member& node, const Loads& before, const Loads& now) {
  if (!now.contains(node.name)) return false;
  const std::map<Rank, uint64_t> none;
  const auto& had = before.contains(node.name) ? before.at(node.name) : none;
  return std::ranges::any_of(now.at(node.name), [&](const auto& work) {
    const auto& [rank, load] = work;
    if (replicated(node.role)) return load > 1;
    return !had.contains(rank) || load > had.at(rank);
  });
}

std::vector<std::string> pick_victims(const Event& fault, Ranks ranks, const FleetFile& fleet,
                                      const std::set<std::string>& failed, const Loads& loads) {
  if (fault.role >= Event::Role::twin) return pick_in_regions(fault, ranks, fleet, failed, loads);
  if (fault.role >= Event::Role::machine) return pick_machines(fault, ranks, fleet, failed, loads);
  std::vector<std::string> victims;
  for (const Role role : {Role::edge, Role::relay, Role::mixer, Role::stage, Role::tally}) {
    if (!fault.hits(role)) continue;
    if (fault.role == Event::Role::other && fleet.fleet()->with_role(role).empty()) continue;
    std::map<CellNumber, Group> by_cell;
    for (const NodeEntry& node : fleet.nodes) {
      const Member& member = node.member;
      if (member.role != role || failed.contains(member.name)) continue;
      by_cell[member.cell].push_back({load_on(loads, member.name, ranks), member.name});
    }
    if (by_cell.empty()) throw std::runtime_error(fmt::format("no {} is healthy", name_of(role)));
    for (const Group& group : serving(role, std::move(by_cell))) {
      for (size_t i = 0; i < share_of(group.size(), fault.pick); ++i) victims.push_back(group[i].name);
      if (fault.pick == Event::Pick::one) break;
    }
  }
  return victims;
}

}  // namespace duelcast::load
