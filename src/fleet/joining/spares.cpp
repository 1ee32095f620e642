#include "fleet/joining/spares.h"

#include <fmt/format.h>

#include "fleet/fleet_plan.h"

namespace duelcast::joining {
namespace {

// Empty if a majority has the cell's data, and the last member that was moved has caught up.
std::string why_needed(const FleetFile& file, const NodeEntry& member, const CellHealth& health) {
  if (health.running.contains(member.member.name)) return "it runs";
  size_t size = 0;
  for (const NodeEntry& node : file.nodes) {
    if (node.member.cell != member.member.cell) continue;
    ++size;
    const auto entry = file.machines.find(node.machine);
    const bool is_away = entry != file.machines.end() && entry->second.state >= MachineState::leaving;
    if (!is_away && !health.caught_up.contains(node.member.name))
      return fmt::format("{} is not seen to have caught up", node.member.name);
  }
  return 2 * health.caught_up.size() > size ? "" : "too few members of its cell run";
}

}  // namespace

std::optional<NodeEntry> on_a_spare(const FleetFile& file, const NodeEntry& member) {
  struct Spare {
    const NodeEntry* any = nullptr;
    size_t members = 0;
    bool is_drained = false;
  };
  std::map<std::string, Spare> by_name;
  for (const NodeEntry& node : file.nodes) {
    const auto entry = file.machines.find(node.machine);
    if (entry == file.machines.end() || !entry->second.lasting ||
        entry->second.state != MachineState::serving || node.member.region != member.member.region)
      continue;
    Spare& spare = by_name[node.machine];
    spare.any = &node;
    spare.members += node.member.cell != 0 ? 1 : 0;
    spare.is_drained |= node.member.draining;
  }
  std::vector<Spare> spares;
  for (const auto& [name, spare] : by_name) {
    if (!spare.is_drained) spares.push_back(spare);
  }
  std::ranges::stable_sort(spares, {}, [&](const Spare& spare) {
    return std::pair(spare.any->member.zone != member.member.zone, spare.members);
  });
  const Member& old = member.member;
  for (const Spare& spare : spares) {
    const NodeEntry& any = *spare.any;
    FleetFile plan;
    std::ranges::copy_if(file.nodes, std::back_inserter(plan.nodes), [&](const NodeEntry& node) {
      return &node != &member && (node.machine == any.machine || node.member.cell == old.cell);
    });
    plan.nodes.push_back({{.name = old.name, .role = old.role, .cell = old.cell, .region = old.region}});
    try {
      place_on_machines(plan, {{any.machine, any.address, 1, any.member.zone, old.region}});
      return plan.nodes.back();
    } catch (const Refusal&) {
      // It has a member of that cell, or would give its zone a majority.
      continue;
    }
  }
  return std::nullopt;
}

Moves judge_moves(const FleetFile& file, std::span<const std::string> lost, Surroundings& world) {
  Moves moves;
  const auto hold = [&](const NodeEntry& node, std::string_view why) {
    moves.held.push_back(
        fmt::format("{} stays on {}, which is lost: {}", node.member.name, node.machine, why));
  };
  std::vector<const NodeEntry*> members;
  std::set<CellNumber> cells;
  for (const NodeEntry& node : file.nodes) {
    if (node.member.cell == 0 || std::ranges::count(lost, node.machine) == 0) continue;
    if (!on_a_spare(file, node)) {
      hold(node, "no lasting machine can take it");
      continue;
    }
    members.push_back(&node);
    cells.insert(node.member.cell);
  }
  if (cells.empty()) return moves;
  const CellsHealth health = world.inspect(file, cells);
  for (const NodeEntry* node : members) {
    const CellNumber cell = node->member.cell;
    if (const std::string why = why_needed(file, *node, health.at(cell)); !why.empty()) {
      hold(*node, why);
    } else if (cells.erase(cell) > 0) {
      moves.movable.push_back(node->member.name);
    }
  }
  return moves;
}

}  // namespace duelcast::joining
