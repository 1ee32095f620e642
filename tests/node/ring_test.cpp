#include "node/ring.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "delivery/placement.h"

namespace duelcast {
namespace {

using delivery::rank_for;

FleetPtr fleet_of(size_t edges, size_t relays, size_t mixers, std::string_view draining = "") {
  std::vector<Member> members;
  for (const auto& [role, count] :
       {std::pair(Role::edge, edges), {Role::relay, relays}, {Role::mixer, mixers}}) {
    for (size_t i = 0; i < count; ++i) {
      const std::string name = std::string(name_of(role)) + std::to_string(i);
      members.push_back({.name = name, .role = role, .draining = name == draining});
    }
  }
  return std::make_shared<Fleet>(members, std::vector<Cell>());
}

BattleId battle(uint64_t number) { return {{}, number}; }

// The most nodes that any edge gets segments from, when all its battles are small or all are wide.
size_t most_upstreams(const Fleet& fleet) {
  std::map<NodeId, std::set<NodeId>> upstreams;
  for (uint64_t number = 0; number < 20'000; ++number) {
    const NodeId edge = rank_for(fleet, Role::edge, battle(number), 1)[0];
    for (const size_t width : {1, 100}) {
      upstreams[edge].insert(
          delivery::upstream_choices(fleet, *fleet.find(edge), {battle(number), {}}, width)[0]);
    }
  }
  size_t most = 0;
  for (const auto& [edge, peers] : upstreams) most = std::max(most, peers.size());
  return most;
}

TEST(Ring, AnEdgeHasAsFewUpstreamsInAHugeFleetAsInASmallOne) {
  EXPECT_LE(most_upstreams(*fleet_of(40, 5, 12)), 12);
  EXPECT_LE(most_upstreams(*fleet_of(1000, 125, 300)), 12);
}

TEST(Ring, EveryNodeGetsAnEvenShareOfTheBattles) {
  for (const size_t mixers : {1, 3, 5, 41}) {
    const FleetPtr fleet = fleet_of(0, 0, mixers);
    std::map<NodeId, int> battles;
    for (uint64_t number = 0; number < 2000 * mixers; ++number)
      ++battles[rank_for(*fleet, Role::mixer, battle(number), 1)[0]];
    ASSERT_EQ(battles.size(), mixers);
    for (const auto& [mixer, count] : battles) EXPECT_NEAR(count, 2000, 200);
  }
}

TEST(Ring, ARankingNamesEveryNodeOnceAndADrainingOneLast) {
  for (size_t edges = 1; edges < 30; ++edges) {
    const FleetPtr fleet = fleet_of(edges, 0, 0, "edge0");
    for (uint64_t number = 0; number < 50; ++number) {
      const std::vector<NodeId> ranked = rank_for(*fleet, Role::edge, battle(number), 100);
      ASSERT_THAT(ranked, testing::UnorderedElementsAreArray(fleet->with_role(Role::edge)));
      ASSERT_EQ(ranked.back(), node_id("edge0"));
    }
  }
}

TEST(Ring, ANewMixerMovesFewBattles) {
  const FleetPtr before = fleet_of(0, 0, 40);
  const FleetPtr after = fleet_of(0, 0, 41);
  int moved = 0;
  for (uint64_t number = 0; number < 10'000; ++number)
    moved +=
        rank_for(*before, Role::mixer, battle(number), 1) != rank_for(*after, Role::mixer, battle(number), 1);
  EXPECT_LT(moved, 2500);
}

TEST(Ring, TheVotesOfAHugeFleetPassFewRelaysInEvenShares) {
  const FleetPtr fleet = fleet_of(1600, 200, 0);
  std::map<NodeId, int> edges;
  for (const NodeId edge : fleet->with_role(Role::edge)) ++edges[fleet->own_relays(edge)[0]];
  EXPECT_THAT(edges, testing::AllOf(testing::SizeIs(16), testing::Each(testing::Pair(testing::_, 100))));
  EXPECT_THAT(fleet_of(1, 1, 0, "relay0")->own_relays(node_id("edge0")), testing::IsEmpty());
}

TEST(Ring, NeighbouringBattlesShareAShard) {
  const std::vector<LogId> shards = {{1, 1, 0}, {1, 1, 1}, {1, 2, 0}};
  for (uint64_t nonce = 0; nonce < 1000; ++nonce) {
    const BattleId id = battle_id_in(shards, nonce);
    EXPECT_EQ(id.shard, shards[place_of(id) < 1.0 / 3 ? 0 : place_of(id) < 2.0 / 3 ? 1 : 2]);
  }
}

}  // namespace
}  // namespace duelcast
