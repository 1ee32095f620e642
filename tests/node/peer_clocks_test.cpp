#include "runtime/node/peer_clocks.h"

#include <gmock/gmock.h>

#include "support/sim.h"

namespace duelcast::test {
namespace {

using testing::Each;
using testing::Le;

struct Moment {
  static constexpr uint16_t kType = 1;
  Aged aged;
  // On the true clock.
  uint64_t true_us = 0;
};

// Sends the present moment ten times a second, and notes how much older than the truth it places those of its
// peer.
struct Correspondent {
  Correspondent(Node& node, Sim& sim, NodeId peer)
      : clocks(node), timer(node, [this, &node, &sim, peer] {
          node.send(peer, Moment{aged_moment(node.now(), node),
                                 static_cast<uint64_t>(sim.now().time_since_epoch().count())});
          timer.set_in(100ms);
        }) {
    node.on<Moment>([this, &node, &sim](NodeId from, const Moment& moment) {
      const Duration age = sim.now().time_since_epoch() - Duration(moment.true_us);
      oldest_ms = std::max(oldest_ms, age / 1ms);
      errors_ms.push_back(std::abs((node.now() - clocks.place(from, moment.aged) - age) / 1ms));
    });
    timer.set_soon();
  }

  PeerClocks clocks;
  Timer timer;
  std::vector<int64_t> errors_ms;
  int64_t oldest_ms = 0;
};

class TwoClocks : public testing::Test {
 protected:
  TwoClocks() { sim.run_for(1s); }

  void pause_vm(NodeId id, Duration span) {
    sim.pause_vm(id, true);
    sim.run_for(span);
    sim.pause_vm(id, false);
  }

  void lose_time(NodeId id, Duration span) {
    for (const Time end = sim.now() + span; sim.now() < end; sim.run_for(11ms)) {
      sim.step_wall_clock(id, -1ms);
      pause_vm(id, 1ms);
    }
  }

  Sim sim{make_fleet({.edges = 2})};
  NodeId a = node_id("edge0");
  NodeId b = node_id("edge1");
  Correspondent& at_a = sim.start<Correspondent>(a, sim, b);
  Correspondent& at_b = sim.start<Correspondent>(b, sim, a);
};

TEST_F(TwoClocks, AClockThatLosesOneInTwelveAddsLittleToAnAge) {
  lose_time(a, 24s);
  EXPECT_THAT(at_a.errors_ms, Each(Le(100)));
  EXPECT_THAT(at_b.errors_ms, Each(Le(100)));
}

TEST_F(TwoClocks, APauseThatTheWallClockCountsAddsNothing) {
  pause_vm(a, 1200ms);
  sim.run_for(2s);
  EXPECT_THAT(at_b.errors_ms, Each(Le(5)));
}

TEST_F(TwoClocks, APauseThatNeitherClockCountsMisplacesOneMessage) {
  sim.step_wall_clock(a, -1200ms);
  pause_vm(a, 1200ms);
  sim.run_for(2s);
  EXPECT_EQ(std::ranges::count_if(at_b.errors_ms, [](int64_t error) { return error > 5; }), 1);
}

TEST_F(TwoClocks, SuchAPauseMisplacesNoneOfAnIdlePeerThatIsMetAgain) {
  at_b.clocks.meet(a);
  at_a.timer.cancel();
  sim.run_for(100ms);
  sim.step_wall_clock(a, -1200ms);
  pause_vm(a, 1200ms);
  sim.after(0ms, b, [&] { at_b.clocks.meet(a); });
  sim.after(10ms, a, [&] { at_a.timer.set_soon(); });
  at_b.errors_ms.clear();
  sim.run_for(1s);
  EXPECT_THAT(at_b.errors_ms, testing::AllOf(testing::SizeIs(10), Each(Le(5))));
}

TEST_F(TwoClocks, TheWaitOfASessionsFirstMomentShowsIfThePeerWasMet) {
  // The session stays, and `a` knows nothing of the other's clock. It reads its answer 1.2 s late.
  const size_t before = at_a.errors_ms.size();
  at_b.timer.cancel();
  sim.run_for(50ms);
  at_a.clocks.on_peer_reset(b);
  sim.after(0ms, a, [&] { at_a.clocks.meet(b); });
  sim.after(10ms, b, [&] { at_b.timer.set_soon(); });
  sim.run_for(1us);
  sim.pause(a, true);
  sim.run_for(1200ms);
  sim.pause(a, false);
  sim.run_for(1s);
  ASSERT_GT(at_a.errors_ms.size(), before + 15);
  EXPECT_THAT(at_a.errors_ms, Each(Le(620)));
  EXPECT_LE(at_a.errors_ms.back(), 5);
}

TEST_F(TwoClocks, AFirstQuestionThatWasHeldUpAddsNothingToLaterAgesInALag) {
  at_b.timer.cancel();
  sim.network().lag = 300ms;
  sim.run_for(4s);
  at_a.clocks.on_peer_reset(b);
  sim.pause(b, true);
  sim.after(0ms, a, [&] { at_a.clocks.meet(b); });
  sim.run_for(1200ms);
  sim.pause(b, false);
  sim.after(10ms, b, [&] { at_b.timer.set_soon(); });
  sim.run_for(2s);
  EXPECT_LE(at_a.errors_ms.back(), 5);
}

TEST_F(TwoClocks, AMomentFromBeforeALongPauseIsOld) {
  const Time before = sim.node(a).now();
  pause_vm(a, 3s);
  sim.run_for(10ms);
  EXPECT_GE(sim.node(a).now() - before, deadline::kOldestPicture);
}

TEST_F(TwoClocks, APauseThatIsConfirmedLateAddsNothingForAPeerMetSince) {
  // All that the node sees of a pause in which it had no peers.
  sim.step_wall_clock(a, 2s);
  sim.run_for(200ms);
  at_a.clocks.on_peer_reset(b);
  sim.run_for(600ms);
  at_a.errors_ms.clear();
  const Time before = sim.node(a).now();
  World& world = sim.node(a).world();
  world.missed.confirm(before, world.wall_ms());
  ASSERT_GE(sim.node(a).now() - before, 2s - 1ms);
  sim.run_for(1s);
  EXPECT_THAT(at_a.errors_ms, testing::AllOf(testing::SizeIs(10), Each(Le(5))));
}

TEST_F(TwoClocks, NeitherAStepNorASessionsEndIsTakenForAPause) {
  sim.step_wall_clock(a, 3s);
  sim.run_for(2s);
  sim.break_session(a, b);
  sim.run_for(1s);
  sim.step_wall_clock(a, 1h);
  sim.break_session(a, b);
  sim.run_for(1s);
  EXPECT_EQ(sim.node(a).now(), sim.now());
}

TEST_F(TwoClocks, AWaitInACutLinkCountsAlsoAfterTheClocksHaveParted) {
  sim.step_wall_clock(a, 1h);
  lose_time(a, 15s);
  sim.isolate(b, true);
  sim.run_for(1200ms);
  sim.isolate(b, false);
  sim.run_for(1s);
  EXPECT_GE(at_b.oldest_ms, 1100);
  EXPECT_THAT(at_b.errors_ms, Each(Le(100)));
}

TEST_F(TwoClocks, ALastingDelayIsNotTakenForAChangeOfClock) {
  sim.network().lag = 300ms;
  sim.run_for(20s);
  EXPECT_GE(at_b.oldest_ms, 300);
  EXPECT_THAT(at_b.errors_ms, Each(Le(5)));
}

TEST(BothClocks, AreOfOneMomentThoughTheirReaderLosesItsCoreInBetween) {
  struct {
    Time now() { return std::exchange(time, time + std::exchange(stall, 0us)); }
    WallMs wall_ms() const { return time.time_since_epoch() / 1ms; }
    Time time{1h};
    Duration stall = 400ms;
  } world;
  const auto [now, wall_ms] = both_clocks(world);
  EXPECT_EQ(wall_ms, now.time_since_epoch() / 1ms);
}

struct Passed {
  static constexpr uint16_t kType = 2;
  Aged aged;
  uint64_t older_us = 0;
};

// Each link is opened while a queue stands on its way down, so no message shows that wait.
TEST(ManyClocks, HideNoMoreOfAnAgeThanOneLinkMay) {
  constexpr size_t kNodes = 5;
  Sim sim(make_fleet({.edges = kNodes}));
  const auto ids = sim.fleet().with_role(Role::edge);
  sim.latency = [&](NodeId from, NodeId to) {
    return std::ranges::find(ids, from) < std::ranges::find(ids, to) ? Duration(250ms) : Duration(1ms);
  };
  std::vector<PeerClocks*> clocks;
  for (const NodeId id : ids) clocks.push_back(&sim.start<PeerClocks>(id));
  Time placed = kNever;
  for (size_t i = 1; i < kNodes; ++i) {
    Node& node = sim.node(ids[i]);
    node.on<Passed>([&, i](NodeId from, const Passed& passed) {
      const Time moment = clocks[i]->place(from, passed.aged, Duration(passed.older_us));
      if (i + 1 == kNodes) return void(placed = moment);
      const auto older_us = static_cast<uint64_t>(clocks[i]->doubt().older.count());
      node.send(ids[i + 1], Passed{aged_moment(moment, node), older_us});
    });
    sim.after(0us, ids[i], [&, i] { clocks[i]->meet(ids[i - 1]); });
  }
  // A handshake would hold the question up as well, so they meet again on open links.
  sim.run_for(2s);
  for (size_t i = 1; i < kNodes; ++i) {
    clocks[i]->on_peer_reset(ids[i - 1]);
    sim.after(0us, ids[i], [&, i] { clocks[i]->meet(ids[i - 1]); });
  }
  sim.run_for(500ms);
  const Time sent = sim.now();
  sim.node(ids[0]).send(ids[1], Passed{aged_moment(sent, sim.node(ids[0]))});
  ASSERT_TRUE(sim.run_until([&] { return placed != kNever; }));
  EXPECT_LE((placed - sent) / 1ms, deadline::kUnseenWait / 1ms);
}

}  // namespace
}  // namespace duelcast::test
