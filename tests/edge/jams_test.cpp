#include "edge/load/jams.h"

#include <gtest/gtest.h>

#include "contracts/messages/calls.h"
#include "support/sim.h"

namespace duelcast::test {
namespace {

class JamsOfAnEdge : public testing::Test {
 protected:
  explicit JamsOfAnEdge(size_t machines = 4) : sim(make_fleet({.edges = machines, .machines = machines})) {}

  Node& start() {
    for (const NodeId id : edges) {
      sim.start(id, [](Node& started) {
        started.on<calls::Calls>([](NodeId /*from*/, const calls::Calls& /*calls*/) {});
        return nullptr;
      });
    }
    return sim.node(edges.front());
  }

  void talk_for(Duration span) {
    for (const Time end = sim.now() + span; sim.now() < end; sim.run_for(20ms)) {
      sim.after(0s, node.id(), [&] {
        for (const NodeId peer : edges.subspan(1)) node.send(peer, calls::Calls{});
        jams.look_at_links(node.now());
      });
    }
  }
  // Other traffic keeps that machine's link 100 ms behind, and no packet is lost.
  void talk_behind_queue(NodeId at, Duration span) { talk_behind_queues({at}, span); }
  void talk_behind_queues(const std::vector<NodeId>& slow, Duration span) {
    for (const Time end = sim.now() + span; sim.now() < end; talk_for(20ms)) {
      for (const NodeId at : slow) {
        SimNetwork::Machine& machine = *sim.network().machine_of(at);
        machine.budget = LinkBudget{.packets_per_s = 100'000};
        machine.free_at = sim.now() + 100ms;
      }
    }
  }

  Sim sim;
  std::span<const NodeId> edges = sim.fleet().with_role(Role::edge);
  Node& node = start();
  Jams jams{node};
};

TEST_F(JamsOfAnEdge, LastAsLongAsAQueueStandsOnItsOwnLink) {
  talk_for(2s);
  talk_behind_queue(edges.back(), 2s);
  EXPECT_FALSE(jams.jammed());
  talk_behind_queue(node.id(), 500ms);
  EXPECT_TRUE(jams.jammed());
  talk_behind_queue(node.id(), 10s);
  EXPECT_TRUE(jams.jammed());
  EXPECT_EQ(node.world().lost_packets(), 0);
  talk_for(2s);
  EXPECT_FALSE(jams.jammed());
}

TEST_F(JamsOfAnEdge, CountForTheCloseOnceTheirPacketsProveLost) {
  talk_for(10s);
  EXPECT_EQ(jams.links_jammed_at(), kLongAgo);

  const Time began = node.now();
  sim.network().machine_of(node.id())->dark = true;
  talk_for(60ms);
  sim.network().machine_of(node.id())->dark = false;
  talk_for(300ms);
  EXPECT_TRUE(jams.jammed());
  talk_for(1s);
  EXPECT_GE(jams.links_jammed_at(), began);
}

class JamsInALargeFleet : public JamsOfAnEdge {
 protected:
  JamsInALargeFleet() : JamsOfAnEdge(20) {}
};

TEST_F(JamsInALargeFleet, AreNotShownByFarMachinesThatAreSick) {
  const Homes& homes = sim.fleet().homes();
  const auto near = homes.neighbours(homes.machine_of(node.id()), Role::edge);
  std::vector<NodeId> far;
  std::ranges::copy_if(edges.subspan(1), std::back_inserter(far),
                       [&](NodeId id) { return std::ranges::count(near, homes.machine_of(id)) == 0; });
  talk_for(2s);
  talk_behind_queues(far, 3s);
  EXPECT_FALSE(jams.jammed());
  talk_behind_queue(node.id(), 500ms);
  EXPECT_TRUE(jams.jammed());
}

}  // namespace
}  // namespace duelcast::test
