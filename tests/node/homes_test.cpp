#include "contracts/placement/homes.h"

#include <gmock/gmock.h>

#include <map>
#include <ranges>
#include <set>

#include "contracts/placement/placement.h"
#include "support/machines.h"
#include "support/sim.h"

namespace duelcast::test {
namespace {

constexpr int kBattles = 20'000;

BattleId battle(uint64_t number) { return {{}, mix64(number, 1)}; }

std::string machine_for(const Fleet& fleet, Role role, uint64_t number) {
  return fleet.find(fleet.homes().ranked(battle(number), role, 1)[0])->machine;
}

NodeId upstream_of(const Fleet& fleet, NodeId node, uint64_t number) {
  return delivery::upstream_choices(fleet, *fleet.find(node), {battle(number), {}})[0];
}

int moved(const Fleet& before, const Fleet& after, Role role) {
  int count = 0;
  for (int number = 0; number < kBattles; ++number) {
    const auto first = [&](const Fleet& fleet) { return fleet.homes().ranked(battle(number), role, 1); };
    count += first(before) != first(after) ? 1 : 0;
  }
  return count;
}

TEST(Homes, EveryRoleHasTheSameHomeAndFallbacks) {
  const FleetPtr fleet = fleet_of(machines_like(40));
  for (uint64_t number = 0; number < 200; ++number) {
    const uint64_t nonce = battle(number).nonce;
    const MachineNumber home = fleet->homes().home_of(nonce);
    const std::vector<MachineNumber> order = fleet->homes().around(home, Role::edge, nonce, 40);
    ASSERT_EQ(order[0], home);
    ASSERT_EQ(std::set(order.begin(), order.end()).size(), 40);
    ASSERT_EQ(fleet->homes().around(home, Role::mixer, nonce, 40), order);
    ASSERT_EQ(fleet->homes().around(home, Role::relay, nonce, 40), order);
  }
}

TEST(Homes, AMachineGetsBattlesInProportionToItsEdges) {
  const FleetPtr fleet = fleet_of(machines_like(4, {.edges = 1}), machines_like(2, {.edges = 3}, 4));
  std::map<std::string, int> battles;
  for (int number = 0; number < kBattles; ++number) ++battles[machine_for(*fleet, Role::mixer, number)];
  ASSERT_EQ(battles.size(), 6);
  for (const auto& [machine, count] : battles) EXPECT_NEAR(count, machine < "m4" ? 2000 : 6000, 200);
}

TEST(Homes, AddingOrDrainingAMachineMovesLittleMoreThanItsShare) {
  for (const size_t machines : {3, 8, 100}) {
    const FleetPtr whole = fleet_of(machines_like(machines));
    const FleetPtr fewer = fleet_of(machines_like(machines - 1));
    std::vector<Member> last = machines_like(1, {}, machines - 1);
    for (Member& member : last) member.draining = true;
    const FleetPtr draining = fleet_of(machines_like(machines - 1), last);
    for (const Role role : {Role::edge, Role::mixer}) {
      EXPECT_LT(moved(*fewer, *whole, role), 1.25 * kBattles / machines) << machines;
      EXPECT_LT(moved(*whole, *draining, role), 1.25 * kBattles / machines) << machines;
    }
  }
}

TEST(Homes, AMachineThatOnlyMixesMovesAtMostTwiceWhatItTakes) {
  const std::vector<Member> edges = machines_like(60, {.relays = 0, .mixers = 0}, 100);
  for (const size_t mixers : {3, 20, 40}) {
    const FleetPtr before = fleet_of(edges, machines_like(mixers, {0, 0, 1}));
    const FleetPtr after = fleet_of(edges, machines_like(mixers + 1, {0, 0, 1}));
    int taken = 0;
    for (int number = 0; number < kBattles; ++number)
      taken += machine_for(*after, Role::mixer, number) == fmt::format("m{}", mixers) ? 1 : 0;
    EXPECT_GT(taken, kBattles / (mixers + 1) / 3);
    EXPECT_LE(moved(*before, *after, Role::mixer), 2 * taken) << mixers;
  }
}

TEST(Homes, ADeadMachinesBattlesFallEvenlyOnItsNeighbours) {
  const FleetPtr fleet = fleet_of(machines_like(40));
  std::map<MachineNumber, int> heirs;
  for (uint64_t seed = 0; seed < 6000; ++seed) {
    const uint64_t nonce = fleet->homes().nonce_at(0, seed);
    ASSERT_EQ(fleet->homes().home_of(nonce), 0);
    ++heirs[fleet->homes().around(0, Role::edge, nonce, 2)[1]];
  }
  for (const MachineNumber machine : {37, 38, 39, 1, 2, 3}) EXPECT_NEAR(heirs[machine], 1000, 120);
}

TEST(Homes, ARankingNamesEveryNodeOnceAndADrainingOneLast) {
  for (size_t machines = 1; machines < 12; ++machines) {
    std::vector<Member> members = machines_like(machines, {.edges = 1 + machines % 3});
    members[0].draining = true;
    const FleetPtr fleet = fleet_of(members);
    for (uint64_t number = 0; number < 50; ++number) {
      for (const auto& ranked : {fleet->homes().ranked(battle(number), Role::edge, 100),
                                 fleet->homes().apart(number % machines, Role::edge, number, 100)}) {
        ASSERT_THAT(ranked, testing::UnorderedElementsAreArray(fleet->with_role(Role::edge)));
        ASSERT_EQ(ranked.back(), members[0].id());
      }
    }
  }
}

TEST(Homes, AWideBattleEntersEachMachineOnceAndLeavesEachAtMostSixTimes) {
  const FleetPtr fleet = fleet_of(machines_like(250));
  for (uint64_t number = 0; number < 3; ++number) {
    std::set<std::pair<NodeId, NodeId>> hops;
    for (NodeId node : fleet->with_role(Role::edge)) {
      for (int depth = 0; fleet->find(node)->role != Role::mixer; ++depth) {
        ASSERT_LT(depth, 4);
        const NodeId below = std::exchange(node, upstream_of(*fleet, node, number));
        hops.emplace(node, below);
      }
    }
    std::map<std::string, int> sent;
    std::map<std::string, int> received;
    for (const auto& [from, to] : hops) {
      if (fleet->find(from)->machine == fleet->find(to)->machine) continue;
      ++sent[fleet->find(from)->machine];
      ++received[fleet->find(to)->machine];
    }
    EXPECT_EQ(std::ranges::max(sent | std::views::values), 6);
    EXPECT_EQ(std::ranges::max(received | std::views::values), 1);
    EXPECT_EQ(received.size(), 249);
  }
}

TEST(Homes, AnEdgeWithoutOtherRolesOnItsMachineHasAsFewUpstreamsInAHugeFleetAsInASmallOne) {
  for (const size_t edges : {40, 1000}) {
    std::vector<Member> members = machines_like(edges / 8, {0, 1, 0}, 2000);
    std::ranges::copy(machines_like(edges / 3, {0, 0, 1}, 3000), std::back_inserter(members));
    const FleetPtr fleet = fleet_of(machines_like(edges, {1, 0, 0}), members);
    const NodeId edge = node_id("m0-edge0");
    std::set<NodeId> upstreams;
    for (uint64_t number = 0; number < 5000; ++number) upstreams.insert(upstream_of(*fleet, edge, number));
    EXPECT_LE(upstreams.size(), 14);
  }
}

TEST(Homes, AnEdgesVotesTakeItsOwnMachinesRelayUnlessThatDrains) {
  std::vector<Member> members = machines_like(1, {1, 1, 0});
  const NodeId edge = members[0].id();
  EXPECT_EQ(fleet_of(members, machines_like(9, {}, 1))->own_relays(edge)[0], members[1].id());
  members[1].draining = true;
  EXPECT_THAT(fleet_of(members)->own_relays(edge), testing::IsEmpty());
}

TEST(Homes, CellsServeEqualStretchesOfTheHomes) {
  const FleetPtr fleet = make_fleet({.edges = 24, .mixers = 5, .stage_cells = 3});
  std::map<CellNumber, int> homes;
  for (const NodeId edge : fleet->with_role(Role::edge)) {
    const auto cells = fleet->homes().cells_near(fleet->homes().machine_of(edge), Role::stage);
    ASSERT_THAT(cells, testing::UnorderedElementsAre(1, 2, 3));
    ++homes[cells[0]];
  }
  EXPECT_THAT(homes, testing::Each(testing::Pair(testing::_, 8)));
}

TEST(Zones, ALostZonesBattlesSpreadEvenlyOverAllThatIsLeft) {
  const FleetPtr fleet = in_zones({8, 8, 8});
  const Homes& homes = fleet->homes();
  std::map<MachineNumber, int> heirs;
  for (int number = 0; number < kBattles; ++number) {
    const uint64_t nonce = battle(number).nonce;
    const std::vector<MachineNumber> order = homes.around(homes.home_of(nonce), Role::edge, nonce, 3);
    std::set<size_t> zones;
    for (const MachineNumber machine : order) zones.insert(homes.machines()[machine].zone);
    ASSERT_EQ(zones.size(), 3);
    if (homes.machines()[order[0]].zone == 0) ++heirs[order[1]];
  }
  EXPECT_EQ(heirs.size(), 16);
  for (const auto& [machine, battles] : heirs) EXPECT_NEAR(battles, kBattles / 48.0, kBattles / 240.0);
}

TEST(Zones, TheFirstFallbackIsInAnotherZoneHoweverUnequalTheyAre) {
  const FleetPtr fleet = in_zones({40, 1, 1});
  const Homes& homes = fleet->homes();
  for (MachineNumber machine = 0; machine < 42; ++machine) {
    const std::vector<MachineNumber> all = homes.around(machine, Role::edge, machine, SIZE_MAX);
    EXPECT_EQ(std::set(all.begin(), all.end()).size(), 42);
    EXPECT_NE(homes.machines()[all[1]].zone, homes.machines()[machine].zone);
    for (const ptrdiff_t count : {2, 7, 12})
      EXPECT_EQ(homes.around(machine, Role::edge, machine, count),
                std::vector(all.begin(), all.begin() + count));
  }
}

TEST(Zones, NamingThemMovesNoBattle) {
  EXPECT_EQ(moved(*fleet_of(machines_like(24)), *in_zones({8, 8, 8}), Role::mixer), 0);
}

}  // namespace
}  // namespace duelcast::test
