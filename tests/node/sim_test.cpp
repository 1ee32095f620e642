// The simulated world keeps the contract of node/world.h.
#include "support/sim.h"

#include <gmock/gmock.h>

namespace duelcast::test {
namespace {

using testing::ElementsAre;

struct Note {
  static constexpr uint16_t kType = 1;
  std::string text;
};

struct Diary : Part {
  explicit Diary(Node& node) : Part(node) {
    node.on<Note>([this](NodeId, Note note) { lines.push_back(note.text); });
  }
  void on_peer_health(NodeId peer) override { lines.emplace_back(node_.healthy(peer) ? "up" : "down"); }
  void on_peer_reset(NodeId /*peer*/) override { lines.emplace_back("reset"); }
  std::vector<std::string> lines;
};

struct TwoNodes : testing::Test {
  void say(const std::string& text) { sim.node(a).send(b, Note{text}); }

  Sim sim{make_fleet({.edges = 2})};
  NodeId a = node_id("edge0");
  NodeId b = node_id("edge1");
  Diary& at_a = sim.start<Diary>(a);
  Diary& at_b = sim.start<Diary>(b);
};

TEST_F(TwoNodes, AShortCutDelaysMessagesAndKeepsTheirOrder) {
  sim.isolate(b, true);
  say("one");
  sim.run_for(600ms);
  sim.isolate(b, false);
  say("two");
  sim.run_for(200ms);
  EXPECT_THAT(at_b.lines, ElementsAre("one", "two"));
  EXPECT_THAT(at_a.lines, ElementsAre("down", "up"));
}

TEST_F(TwoNodes, ALongCutResetsBothSidesBeforeTheNextMessage) {
  say("one");
  sim.run_for(10ms);
  sim.isolate(b, true);
  say("lost");
  sim.run_for(3s);
  sim.isolate(b, false);
  sim.run_for(100ms);
  say("two");
  sim.run_for(10ms);
  EXPECT_THAT(at_b.lines, ElementsAre("one", "down", "reset", "up", "two"));
  EXPECT_THAT(at_a.lines, ElementsAre("down", "reset", "up"));
}

TEST_F(TwoNodes, ACrashIsNoticedAtOnce) {
  say("one");
  sim.run_for(10ms);
  sim.crash(b);
  sim.run_for(2ms);
  EXPECT_THAT(at_a.lines, ElementsAre("reset", "down"));
}

TEST_F(TwoNodes, APausedNodeFiresItsTimersOnWaking) {
  int fired = 0;
  Timer timer(sim.node(a), [&] { ++fired; });
  timer.set_in(10ms);
  sim.pause(a, true);
  sim.run_for(1s);
  EXPECT_EQ(fired, 0);
  sim.pause(a, false);
  sim.run_for(1ms);
  EXPECT_EQ(fired, 1);
}

TEST_F(TwoNodes, APausedVmDoesNotCountThePause) {
  int fired = 0;
  Timer timer(sim.node(a), [&] { ++fired; });
  timer.set_in(10ms);
  sim.pause_vm(a, true);
  sim.run_for(1s);
  sim.pause_vm(a, false);
  EXPECT_EQ(sim.node(a).now(), sim.now() - 1s);
  EXPECT_EQ(sim.node(a).world().wall_ms(), sim.wall_ms());
  sim.run_for(9ms);
  EXPECT_EQ(fired, 0);
  sim.run_for(1ms);
  EXPECT_EQ(fired, 1);
}

TEST_F(TwoNodes, ASlewMovesBothClocksAndTheTimers) {
  const Time start = sim.now();
  Time fired;
  Timer timer(sim.node(a), [&] { fired = sim.now(); });
  timer.set_in(13s);
  sim.slew_clock(a, 2s, 12);
  sim.slew_clock(b, -2s, 12);
  sim.run_for(30s);
  EXPECT_EQ(fired, start + 12s);
  EXPECT_EQ(sim.node(a).now(), sim.now() + 2s);
  EXPECT_EQ(sim.node(b).now(), sim.now() - 2s);
  EXPECT_EQ(sim.node(b).world().wall_ms(), sim.wall_ms() - 2000);
}

}  // namespace
}  // namespace duelcast::test
