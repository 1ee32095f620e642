#include "edge/load/jams.h"

#include <gtest/gtest.h>

#include "contracts/messages/calls.h"
#include "support/sim.h"

namespace duelcast::test {
namespace {

TEST(Jams, CountForTheCloseOnceTheirPacketsProveLost) {
  Sim sim(make_fleet({.edges = 4, .machines = 4}));
  const std::span<const NodeId> edges = sim.fleet().with_role(Role::edge);
  for (const NodeId id : edges) {
    sim.start(id, [](Node& node) {
      node.on<calls::Calls>([](NodeId /*from*/, const calls::Calls& /*calls*/) {});
      return nullptr;
    });
  }
  Node& node = sim.node(edges.front());
  Jams jams(node);
  const auto talk_for = [&](Duration span) {
    for (const Time end = sim.now() + span; sim.now() < end; sim.run_for(20ms)) {
      sim.after(0s, node.id(), [&] {
        for (const NodeId peer : edges.subspan(1)) node.send(peer, calls::Calls{});
        jams.look_at_links(node.now());
      });
    }
  };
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

}  // namespace
}  // namespace duelcast::test
