// A node with many peers that do not answer its dials.
#include <gtest/gtest.h>

#include "support/sim.h"

namespace duelcast::test {
namespace {

struct Greeting {
  static constexpr uint16_t kType = 1;
};

struct Greeted : Part {
  explicit Greeted(Node& node) : Part(node) {
    node.on<Greeting>([](NodeId, Greeting) {});
  }
};

struct ManyPeers : testing::Test {
  // Leaves the node cut off, with every link given up.
  ManyPeers() {
    for (const NodeId id : edges) sim.start<Greeted>(id);
    machine.dark = true;
    for (const NodeId peer : peers) sim.node(self).send(peer, Greeting{});
    sim.run_for(30s);
  }

  bool reaches_all() {
    return std::ranges::all_of(peers, [&](NodeId peer) { return sim.node(self).healthy(peer); });
  }

  Sim sim{make_fleet({.edges = 401})};
  std::span<const NodeId> edges = sim.fleet().with_role(Role::edge);
  NodeId self = edges.front();
  std::span<const NodeId> peers = edges.subspan(1);
  SimNetwork::Machine& machine = *sim.network().machine_of(self);
};

TEST(ARefusedNode, DialsEveryTwoSecondsUntilItsPeerHasTheFile) {
  const FleetPtr grown = make_fleet({.edges = 1, .stage_cells = 1, .cell_size = 1});
  const NodeId edge = node_id("edge0");
  const NodeId stage = node_id("stage0");
  Sim sim(grown);
  sim.start<Greeted>(stage);
  sim.node(stage).change_fleet(make_fleet({.stage_cells = 1, .cell_size = 1}));
  sim.start<Greeted>(edge);
  sim.node(edge).send(stage, Greeting{});
  sim.run_for(10s);
  size_t dials = 0;
  sim.tap_pings = [&](NodeId from, NodeId) { dials += from == edge ? 1 : 0; };
  sim.run_for(20s);
  EXPECT_FALSE(sim.node(edge).healthy(stage));
  EXPECT_GE(dials, 8U);
  EXPECT_LE(dials, 10U);
  sim.change_fleet(grown);
  EXPECT_TRUE(sim.run_until([&] { return sim.node(edge).healthy(stage); }, 2100ms));
}

TEST_F(ManyPeers, GetFewDialsWhileNoneAnswers) {
  const uint64_t before = machine.packets.total();
  sim.run_for(10s);
  EXPECT_LE(machine.packets.total() - before, 250U);
}

TEST_F(ManyPeers, AreAllReachedSoonAfterACut) {
  machine.dark = false;
  // A SYN that was lost just now is resent after a second, and the handshake follows.
  EXPECT_TRUE(sim.run_until([&] { return reaches_all(); }, 1s + 10ms));
}

TEST_F(ManyPeers, AreReachedFirstIfAMessageWaits) {
  machine.dark = false;
  sim.node(self).send(peers.back(), Greeting{});
  EXPECT_TRUE(sim.run_until([&] { return sim.node(self).healthy(peers.back()); }, 200ms));
}

TEST_F(ManyPeers, ThatAreDeadHideNoneThatReturns) {
  for (const NodeId peer : peers.subspan(1)) sim.isolate(peer, true);
  machine.dark = false;
  std::function<void()> talk = [&] {
    sim.node(peers.front()).send(self, Greeting{});
    sim.after(100ms, talk);
  };
  talk();
  sim.run_for(10s);
  sim.isolate(peers.back(), false);
  EXPECT_TRUE(sim.run_until([&] { return sim.node(self).healthy(peers.back()); }, 2s));
}

TEST_F(ManyPeers, LetAFullLinkDrain) {
  machine.dark = false;
  machine.budget = LinkBudget{.packets_per_s = 200, .queue = 4s};
  machine.free_at = sim.now() + 4s;
  EXPECT_TRUE(sim.run_until([&] { return reaches_all(); }, 40s));
  sim.run_for(10s);
  EXPECT_LT(machine.free_at - sim.now(), 200ms);
}

}  // namespace
}  // namespace duelcast::test
