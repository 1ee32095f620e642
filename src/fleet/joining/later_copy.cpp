#include "fleet/joining/later_copy.h"

#include "fleet/fleet_edits.h"

namespace duelcast::joining {
namespace {

bool has_members(const FleetFile& file, const std::string& machine) {
  return std::ranges::any_of(
      file.nodes, [&](const NodeEntry& node) { return node.member.cell != 0 && node.machine == machine; });
}

// It has joined by itself, and has no members.
bool is_passing(const FleetFile& file, const std::string& machine) {
  const auto entry = file.machines.find(machine);
  return entry != file.machines.end() && !entry->second.planned && !has_members(file, machine);
}

// By a carry that the fleet lacks.
bool is_carried_in(const FleetFile& copy, const std::string& machine, const FleetFile& fleet) {
  return std::ranges::any_of(copy.nodes, [&](const NodeEntry& node) {
    if (node.machine != machine || node.carry.empty()) return false;
    const NodeEntry* listed = fleet.find(node.member.name);
    return listed == nullptr || listed->carry != node.carry;
  });
}

std::map<std::string, NodeEntry> first_nodes(const FleetFile& file) {
  std::map<std::string, NodeEntry> nodes;
  for (const NodeEntry& node : file.nodes) nodes.emplace(node.machine, node);
  return nodes;
}

}  // namespace

FleetFile with_edits_of(FleetFile copy, const FleetFile& fleet) {
  copy.version = fleet.version;
  const std::map<std::string, NodeEntry> listed = first_nodes(fleet);
  std::map<std::string, MachineEntry> entries;
  std::set<std::string> carried;
  for (const auto& [name, node] : first_nodes(copy)) {
    if (is_carried_in(copy, name, fleet)) {
      carried.insert(name);
    } else if (const auto entry = fleet.machines.find(name); entry != fleet.machines.end()) {
      entries[name] = entry->second;
      entries[name].lasting |= has_members(copy, name);
      const std::string& address = listed.at(name).address;
      if (address != node.address) move_machine(copy, name, {name, address, 1, node.member.zone});
    } else if (is_passing(copy, name)) {
      std::erase_if(copy.nodes, [&](const NodeEntry& each) { return each.machine == name; });
    }
  }
  const std::map<std::string, NodeEntry> kept = first_nodes(copy);
  for (const NodeEntry& node : fleet.nodes) {
    if (kept.contains(node.machine) || (!entries.contains(node.machine) && !is_passing(fleet, node.machine)))
      continue;
    entries[node.machine] = fleet.machines.at(node.machine);
    copy.nodes.push_back(node);
  }
  copy.machines = std::move(entries);
  // They keep their new folders, by which the originals know that they are replaced.
  for (const std::string& name : carried) {
    const MachineEntry entry{.number = copy.unused_number(), .lasting = true, .planned = true};
    if (copy.asked.contains(name)) copy.machines[name] = entry;
  }
  // A machine whose options the copy's nodes do not follow asks again.
  for (const auto& [name, asked] : fleet.asked) {
    if (carried.contains(name)) continue;
    if (!kept.contains(name)) copy.asked[name] = asked;
    if (const auto own = copy.asked.find(name); own != copy.asked.end()) own->second.folder = asked.folder;
  }
  return copy;
}

bool lacks_edits_of(const FleetFile& copy, const FleetFile& fleet) {
  const FleetFile merged = with_edits_of(copy, fleet);
  return merged.digest() != fleet.digest() || std::ranges::any_of(merged.nodes, [&](const NodeEntry& node) {
           const NodeEntry* present = fleet.find(node.member.name);
           return present == nullptr || present->member.draining != node.member.draining;
         });
}

}  // namespace duelcast::joining
