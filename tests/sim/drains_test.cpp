// An edge is taken out of service round zero, while the other doors are shut.
#include "sim/contest.h"

namespace duelcast::test {
namespace {

class ADrainAmidShutDoors : public testing::Test {
 protected:
  // For 10 s, the next edges ignore a crowd and the battle's voters with it.
  void shut(size_t doors) {
    for (const NodeId edge : std::span(edges).subspan(1, doors)) {
      cluster.edge(edge)->shut_until = cluster.now() + 10s;
      for (Duration after = 0s; after < 10s; after += 100ms)
        cluster.sim().after(after, edge, [this, edge] { cluster.edge(edge)->edge.turned_away(); });
    }
  }

  Contest contest{1, 4s, {.edges = 6, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1}};
  Cluster& cluster = contest.cluster;
  const std::vector<NodeId> edges = cluster.with_role(Role::edge);
};

TEST_F(ADrainAmidShutDoors, LosesNoTimelyVoteIfTheEdgeThenExits) {
  contest.run_to(kVoting - 1s);
  shut(5);
  cluster.drain(edges[0]);
  cluster.run_for(4s);
  cluster.crash(edges[0]);
  contest.judge();
}

TEST_F(ADrainAmidShutDoors, LosesNoTimelyVoteIfTheFleetFileOrdersIt) {
  contest.run_to(kVoting - 1s);
  shut(5);
  change_edges(cluster, [this](std::vector<Member>& members) {
    for (Member& member : members) member.draining = member.id() == edges[0];
  });
  contest.judge();
}

}  // namespace
}  // namespace duelcast::test
