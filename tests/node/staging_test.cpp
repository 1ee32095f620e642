// Which shards lead the battles of a planned fleet.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "contracts/placement/homes.h"
#include "fleet/fleet_plan.h"
#include "runtime/log/preference.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

FleetFile planned(size_t count, size_t zones = 0, size_t edges = 0, size_t cells = 0) {
  std::vector<FleetMachine> machines;
  for (size_t number = 1; number <= count; ++number) {
    machines.push_back({fmt::format("m{}", number), fmt::format("10.0.0.{}", number), 1,
                        zones > 0 ? fmt::format("z{}", number % zones) : ""});
  }
  FleetShape shape = shape_for({}, {}, machines, {.cell_size = 5, .shards = 5}, std::max(count, edges));
  if (cells > 0) shape.stage_cells = cells;
  FleetFile file;
  grow(file, shape);
  place_on_machines(file, machines);
  return file;
}

struct Spread {
  explicit Spread(const FleetFile& file) {
    constexpr int kBattles = 40'000;
    const FleetPtr fleet = file.fleet();
    const Homes& homes = fleet->homes();
    const auto members = static_cast<double>(fleet->with_role(Role::stage).size());
    for (uint64_t number = 0; number < kBattles; ++number) {
      const uint64_t nonce = mix64(number, 1);
      const LogId shard = homes.shard_for(nonce);
      const NodeId leader = raft::preference_for(*fleet->find_cell(shard.cell), shard.log)[0];
      away += homes.machine_of(leader) == homes.home_of(nonce) ? 0 : 1.0 / kBattles;
      busiest_member = std::max(busiest_member, led[leader] += members / kBattles);
      busiest_cell = std::max(busiest_cell, held[shard.cell] += members / 5 / kBattles);
    }
  }

  // The share of the battles whose leader is not at their home.
  double away = 0;
  // In even shares.
  std::map<NodeId, double> led;
  std::map<CellNumber, double> held;
  double busiest_member = 0;
  double busiest_cell = 0;
};

TEST(Staging, EveryBattleIsLedFromItsHome) {
  for (const size_t machines : {5, 40, 250}) {
    for (const size_t zones : {0, 3, 5}) {
      const Spread spread(planned(machines, zones, 2 * machines));
      EXPECT_EQ(spread.away, 0) << machines << " machines in " << zones << " zones";
      EXPECT_LT(spread.busiest_cell, 1.15);
    }
  }
}

TEST(Staging, ACellsMembersAreNeighbours) {
  const FleetPtr fleet = planned(40, 3).fleet();
  for (const auto& [number, cell] : fleet->cells()) {
    if (cell.role != Role::stage) continue;
    std::set<MachineNumber> places;
    for (const NodeId member : cell.members) places.insert(fleet->homes().machine_of(member));
    EXPECT_LE(*places.rbegin() - *places.begin(), Homes::kNeighbours);
  }
}

TEST(Staging, HomesWithoutAMemberEvenOutTheCells) {
  const Spread spread(planned(40, 0, 40, 5));
  EXPECT_LT(spread.away, 0.39);
  EXPECT_LT(spread.busiest_cell, 1.05);
}

TEST(Staging, AHomeUsesAllItsMembersAndOverloadsNone) {
  double most_away = 0;
  for (const size_t cells : {9, 14, 16, 50}) {
    const Spread spread(planned(40, 0, 61, cells));
    EXPECT_EQ(spread.held.size(), cells);
    // Half of these machines are home to twice as many battles as the others.
    EXPECT_LT(spread.away, 0.15) << cells;
    EXPECT_LT(spread.busiest_cell, 1.55) << cells;
    most_away = std::max(most_away, spread.away);
  }
  EXPECT_KNOWN_BUG(EXPECT_LT(most_away, 0.10), "most_away");
}

TEST(Staging, WhatDrainsIsNobodysOwn) {
  FleetFile file = planned(20);
  file.cells[0].draining = true;
  const Spread spread(file);
  EXPECT_FALSE(spread.held.contains(file.cells[0].number));
  EXPECT_LT(spread.busiest_member, 1.55);
}

}  // namespace
}  // namespace duelcast::test
