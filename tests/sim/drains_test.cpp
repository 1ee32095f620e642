// An edge is taken out of service round zero, while the other doors are shut.
#include "sim/contest.h"

namespace duelcast::test {
namespace {

class AmidShutDoors : public testing::Test {
 protected:
  // The next edges ignore a crowd and the battle's voters with it.
  void shut(size_t doors, Duration span = 10s) {
    for (const NodeId edge : std::span(edges).subspan(1, doors)) shut_door(edge, span);
  }
  void shut_door(NodeId edge, Duration span) {
    cluster.edge(edge)->shut_until = cluster.now() + span;
    for (Duration after = 0s; after < span; after += 100ms)
      cluster.sim().after(after, edge, [this, edge] { cluster.edge(edge)->edge.turned_away(); });
  }

  Contest contest{1, 4s, {.edges = 6, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1}};
  Cluster& cluster = contest.cluster;
  const std::vector<NodeId> edges = cluster.with_role(Role::edge);
};

TEST_F(AmidShutDoors, ADrainLosesNoTimelyVoteIfTheEdgeThenExits) {
  contest.run_to(kVoting - 1s);
  shut(5);
  cluster.drain(edges[0]);
  cluster.run_for(4s);
  cluster.crash(edges[0]);
  contest.judge();
}

TEST_F(AmidShutDoors, ADrainLosesNoTimelyVoteIfTheFleetFileOrdersIt) {
  contest.run_to(kVoting - 1s);
  shut(5);
  change_edges(cluster, [this](std::vector<Member>& members) {
    for (Member& member : members) member.draining = member.id() == edges[0];
  });
  contest.judge();
}

TEST_F(AmidShutDoors, ALostEdgesVoterLosesNoVoteThoughItKnowsNoOpenOne) {
  contest.run_to(kVoting - 1s);
  shut(2, 20s);
  contest.viewers[0]->use_edges({cluster.member(edges[1]).url, cluster.member(edges[2]).url});
  cluster.crash(edges[0]);
  contest.judge();
}

TEST_F(AmidShutDoors, ALostEdgesVoterIsAwaitedForAMinuteAndThenUnheard) {
  contest.run_to(kVoting - 1s);
  shut(2, 100s);
  contest.viewers[0]->use_edges({cluster.member(edges[1]).url, cluster.member(edges[2]).url});
  cluster.crash(edges[0]);
  contest.run_to(kVoting + 58s);
  EXPECT_EQ((*cluster.command(contest.battle, command::Read{}))->outcome, Outcome::pending);
  contest.run_to(kVoting + 63s);
  const BattlePtr final = *cluster.command(contest.battle, command::Read{});
  EXPECT_EQ(final->outcome, Outcome::exact);
  EXPECT_EQ(final->voter_count.value().unheard, 1);
}

TEST_F(AmidShutDoors, OneWhoIsSentToOneLosesNoVoteThoughItIsOutForLong) {
  contest.run_to(kVoting - 2s);
  SimViewer& mover = *contest.viewers[0];
  cluster.drain(edges[0]);
  while (mover.client().edge() == 0) cluster.run_for(100us);
  shut_door(edges.at(mover.client().edge()), 20s);
  mover.go_offline(true);
  cluster.run_for(15s);
  mover.go_offline(false);
  contest.judge();
}

// Its edge has stopped in good order before the close's first call, and the shut one has nothing of the
// battle.
TEST(AMoverAtAShutDoor, IsAwaitedThoughItsEdgeHasLeftLongBeforeZero) {
  constexpr Duration kZero = 25s;
  Contest contest(1, 0s, kSmallCluster, kZero, 0);
  Cluster& cluster = contest.cluster;
  const NodeId drained = node_id("edge0");
  const NodeId shut = node_id("edge2");
  cluster.join(contest.battle, {}, 1);
  SimViewer& mover = cluster.join(contest.battle, {}, 0);
  change_edges(cluster, [&](std::vector<Member>& members) {
    for (Member& member : members) member.draining = member.id() == drained;
  });
  cluster.drain(drained);
  while (mover.client().edge() == 0) cluster.run_for(100us);
  mover.go_offline(true);
  const auto settle = [&] {
    while (!std::ranges::all_of(cluster.sim().node(drained).parts(), &Part::drained)) cluster.run_for(10ms);
  };
  settle();
  for (Part* part : cluster.sim().node(drained).parts()) part->on_leave();
  settle();
  cluster.run_for(100ms);
  cluster.crash(drained);
  for (Duration after = 0s; after < kZero + 10s; after += 100ms)
    cluster.sim().after(after, shut, [&] { cluster.edge(shut)->edge.turned_away(); });
  contest.run_to(kZero - 200ms);
  mover.vote(0);
  contest.run_to(kZero + 10s);
  mover.go_offline(false);
  contest.run_to(kZero + 20s);
  const BattlePtr final = *cluster.command(contest.battle, command::Read{});
  EXPECT_EQ(final->outcome, Outcome::exact);
  EXPECT_EQ(final->points.at(0).total(), 1);
}

}  // namespace
}  // namespace duelcast::test
