#include "contracts/placement/ways.h"

#include <gtest/gtest.h>

#include "support/machines.h"

namespace duelcast::test {
namespace {

// Each machine has an edge, and a member of the stage cell and of three tally cells.
FleetPtr shared_machines(size_t count, size_t relays) {
  std::vector<Member> members = machines_like(count, {.edges = 1, .relays = relays});
  std::vector<Cell> cells;
  for (CellNumber number = 1; number <= 4; ++number) {
    Cell& cell = cells.emplace_back();
    cell.number = number;
    cell.role = number == 4 ? Role::stage : Role::tally;
    for (size_t machine = 0; machine < count; ++machine) {
      const std::string name = fmt::format("m{}-cell{}", machine, number);
      members.push_back({.name = name, .role = cell.role, .machine = fmt::format("m{}", machine)});
      members.back().cell = number;
    }
  }
  return std::make_shared<Fleet>(members, cells);
}

TEST(Ways, LeadRoundACutLinkBetweenAnyTwoMachines) {
  for (const auto& [machines, relays] : {std::pair(3, 0), {3, 1}, {5, 0}, {5, 1}}) {
    const FleetPtr fleet = shared_machines(machines, relays);
    for (const auto& [from, member] : fleet->members()) {
      if (member.role != Role::edge && member.role != Role::tally) continue;
      for (CellNumber cell = 1; cell <= 3; ++cell) {
        const std::vector<NodeId> ways = tally::ways_to(*fleet, from, cell, tally::Start::direct);
        for (const NodeId leader : fleet->find_cell(cell)->members) {
          const auto on_a_third = [&, &own = member.machine](NodeId way) {
            if (way == tally::kLeader) return false;
            const std::string& machine = fleet->find(way)->machine;
            return machine != own && machine != fleet->find(leader)->machine;
          };
          EXPECT_TRUE(std::ranges::any_of(ways, on_a_third))
              << member.name << " to " << fleet->find(leader)->name << ", with " << relays << " relays";
        }
      }
    }
  }
}

}  // namespace
}  // namespace duelcast::test
