// When a link's small messages share packets, and how they are counted.
#include <gtest/gtest.h>

#include "contracts/messages/delivery.h"
#include "support/machines.h"
#include "support/sim.h"

namespace duelcast::test {
namespace {

struct Numbered {
  static constexpr uint16_t kType = 1;
  uint64_t number = 0;
};

struct Picture {
  static constexpr uint16_t kType = delivery::Deliver::kType;
  std::array<uint8_t, 100> bytes{};
};

struct Silent {
  explicit Silent(Node& /*node*/) {}
};

// Sends 100 messages a second, and expects its peer's in order.
struct Talker {
  Talker(Node& node, NodeId peer)
      : timer(node, [this, &node, peer] {
          node.send(peer, Numbered{sent++});
          timer.set_in(10ms);
        }) {
    node.on<Numbered>([this](NodeId, Numbered message) { EXPECT_EQ(message.number, received++); });
    timer.set_soon();
  }

  uint64_t sent = 0;
  uint64_t received = 0;
  Timer timer;
};

class LinkWrites : public testing::Test {
 protected:
  // The delay rises to 200 ms, and then goes on by `step` in each second.
  uint64_t packets_per_s(Duration step) {
    for (; sim.network().lag < 200ms; sim.run_for(1s)) sim.network().lag += 20ms;
    PacketCounts before;
    for (int second = 0; second < 6; ++second, sim.run_for(1s)) {
      sim.network().lag += step;
      before = sim.network().machine_of(a)->packets;
    }
    return (sim.network().machine_of(a)->packets - before)[Traffic::messages];
  }

  Sim sim{make_fleet({.edges = 2})};
  NodeId a = node_id("edge0");
  NodeId b = node_id("edge1");
  Talker& at_a = sim.start<Talker>(a, b);
  Talker& at_b = sim.start<Talker>(b, a);
};

TEST_F(LinkWrites, SharePacketsBehindAQueueAndLoseNothing) {
  EXPECT_LT(packets_per_s(20ms), 30U);
  at_a.timer.cancel();
  sim.run_for(500ms);
  EXPECT_EQ(at_b.received, at_a.sent);
}

TEST_F(LinkWrites, DoNotWaitInASteadyLag) { EXPECT_GE(packets_per_s(0ms), 190U); }

TEST(RemoteTraffic, CountsByKindWhatLeavesTheMachine) {
  Sim sim(fleet_of(machines_like(2, {.edges = 2})));
  const auto machines = sim.fleet().homes().machines();
  const auto here = machines[0].with_role(Role::edge);
  for (const NodeId id : sim.fleet().with_role(Role::edge)) sim.start<Silent>(id);
  Node& node = sim.node(here[0]);
  for (int turn = 0; turn < 3; ++turn, sim.run_for(50ms)) {
    for (const NodeId peer : {here[1], machines[1].with_role(Role::edge)[0]}) {
      node.send(peer, Picture{});
      node.send(peer, Numbered{});
    }
  }
  EXPECT_EQ(node.metrics().value(R"(link_remote_bytes_total{kind="segments"})"), 3 * (4 + 2 + 100));
  EXPECT_EQ(node.metrics().value(R"(link_remote_bytes_total{kind="other"})"), 3 * (4 + 2 + 1));
  // The first two went with the session's greeting.
  EXPECT_EQ(node.metrics().value(R"(link_remote_writes_total{kind="segments"})"), 2);
}

}  // namespace
}  // namespace duelcast::test
