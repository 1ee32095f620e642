#include <gmock/gmock.h>

#include <set>

#include "contracts/placement/placement.h"
#include "contracts/placement/ways.h"

namespace duelcast::test {
namespace {

// Regions of so many machines. The last has only edges and relays.
std::vector<Member> members_in_regions(const std::vector<size_t>& sizes) {
  std::vector<Member> members;
  for (size_t region = 0; region < sizes.size(); ++region) {
    for (size_t number = 0; number < sizes[region]; ++number) {
      const std::string machine = std::to_string(region) + "-" + std::to_string(number);
      for (const Role role : kRoles) {
        const bool in_cell = role == Role::stage || role == Role::tally;
        if ((in_cell && number > 0) || (role > Role::relay && region + 1 == sizes.size())) continue;
        members.push_back(
            {.name = std::string(name_of(role)) + machine,
             .role = role,
             .cell = static_cast<CellNumber>(in_cell ? 2 * region + (role == Role::stage ? 1 : 2) : 0),
             .machine = machine,
             .region = "region" + std::to_string(region)});
      }
    }
  }
  return members;
}

Fleet fleet_of_regions(const std::vector<Member>& members) {
  return {members, {{1, Role::stage}, {2, Role::tally}, {3, Role::stage}, {4, Role::tally}}};
}

TEST(UnequalRegions, GetEachRenditionOnceFromItsHomeOverAnOpenLink) {
  const Fleet fleet = fleet_of_regions(members_in_regions({3, 50, 11}));
  const Homes& homes = fleet.homes();
  for (uint64_t number = 0; number < 40; ++number) {
    const BattleId battle{homes.shard_for(mix64(number, 1), number % 2), mix64(number, 1)};
    std::set<NodeId> gates;
    for (NodeId at : fleet.with_role(Role::edge)) {
      for (int hops = 0; fleet.find(at)->role != Role::mixer; ++hops) {
        ASSERT_LT(hops, 6);
        const NodeId below =
            std::exchange(at, delivery::upstream_choices(fleet, *fleet.find(at), {battle, {}}).at(0));
        if (!homes.is_abroad(below, at)) continue;
        gates.insert(below);
        EXPECT_EQ(homes.machine_of(at), homes.home_of(battle));
        EXPECT_THAT(homes.twins(homes.machine_of(below), number % 2),
                    testing::Contains(homes.machine_of(at)));
      }
    }
    EXPECT_EQ(gates.size(), 2);
  }
}

TEST(UnequalRegions, SendVotesAcrossOnlyFromHubsThatKeepTheLink) {
  const Fleet fleet = fleet_of_regions(members_in_regions({3, 50, 11}));
  std::set<NodeId> hubs;
  for (const NodeId relay : fleet.with_role(Role::relay)) {
    if (!fleet.homes().is_abroad(relay, CellNumber{2})) continue;
    const NodeId way = tally::ways_to(fleet, relay, 2, tally::Start::merged).at(0);
    const NodeId hub = *hubs.insert(way == tally::kLeader ? relay : way).first;
    EXPECT_FALSE(fleet.homes().is_abroad(relay, hub));
    EXPECT_THAT(tally::cells_abroad_of_hub(fleet, hub), testing::Contains(2));
  }
  EXPECT_EQ(hubs.size(), 4 + 1);
}

TEST(UnequalRegions, StillReachTheMixersWhileAllRelaysOfOneDrain) {
  for (const std::string region : {"region0", "region2"}) {
    std::vector<Member> members = members_in_regions({3, 1, 2});
    for (Member& member : members) member.draining = member.role == Role::relay && member.region == region;
    const Fleet fleet = fleet_of_regions(members);
    NodeId at = node_id("edge2-0");
    for (int hops = 0; fleet.find(at)->role != Role::mixer; ++hops) {
      ASSERT_LT(hops, 4);
      at = delivery::upstream_choices(fleet, *fleet.find(at), {{{0, 1, 0}, 7}, {}}).at(0);
    }
  }
}

}  // namespace
}  // namespace duelcast::test
