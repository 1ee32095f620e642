// The simulated world keeps the contract of runtime/node/world.h.
#include "support/sim.h"

#include <gmock/gmock.h>

#include "support/sim_tcp.h"

namespace duelcast::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

struct Note {
  static constexpr uint16_t kType = 1;
  std::string text;
};

struct Question {
  static constexpr uint16_t kType = 2;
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

TEST_F(TwoNodes, OnlyAFinalizedFormatOutdatesANode) {
  Format lacking = 0;
  sim.node(b).on_outdated = [&](Format format) { lacking = format; };
  for (const bool finalized : {false, true}) {
    EXPECT_THROW(sim.node(b).receive(a, pack(Note{"later"}, {kFormat + 1, finalized})), Refusal);
    EXPECT_EQ(lacking, finalized ? kFormat + 1 : 0);
  }
  EXPECT_THAT(at_b.lines, ElementsAre());
}

// The last release's nodes start in the format before theirs, until they have asked.
TEST_F(TwoNodes, AMessageInTheFormatBeforeTheOldestIsRead) {
  EXPECT_NO_THROW(sim.node(b).receive(a, pack(Note{"earlier"}, FleetFormat{kOldestFormat - 1})));
}

TEST_F(TwoNodes, AMessageWithoutFieldsIsReadInAnyFormat) {
  bool asked = false;
  sim.node(b).on<Question>([&](NodeId /*from*/, Question /*question*/) { asked = true; });
  const FleetFormat later{kFormat + 1};
  EXPECT_THROW(sim.node(b).receive(a, pack(Note{"later"}, later)), Refusal);
  sim.node(b).receive(a, pack(Question{}, later));
  EXPECT_TRUE(asked);
}

TEST_F(TwoNodes, AShortCutDelaysMessagesAndKeepsTheirOrder) {
  sim.isolate(b, true);
  say("one");
  sim.run_for(600ms);
  sim.isolate(b, false);
  say("two");
  // The next dial, and its handshake.
  sim.run_for(200ms + 10ms);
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

TEST_F(TwoNodes, ASlewMovesOnlyTheWallClock) {
  const Time start = sim.now();
  Time fired;
  Timer timer(sim.node(a), [&] { fired = sim.now(); });
  timer.set_in(13s);
  sim.slew_clock(a, 2s, 12);
  sim.slew_clock(b, -2s, 12);
  sim.run_for(30s);
  EXPECT_EQ(fired, start + 13s);
  EXPECT_EQ(sim.node(a).now(), sim.now());
  EXPECT_EQ(sim.node(a).world().wall_ms(), sim.wall_ms() + 2000);
  EXPECT_EQ(sim.node(b).world().wall_ms(), sim.wall_ms() - 2000);
}

TEST_F(TwoNodes, WhatWasSentInABlackoutArrivesAtTheNextResend) {
  say("one");
  sim.run_for(10ms);
  sim.network().blackout = true;
  say("two");
  sim.run_for(1s);
  sim.network().blackout = false;
  say("three");
  sim.run_for(390ms);
  EXPECT_THAT(at_b.lines, Not(Contains("two")));
  sim.run_for(20ms);
  EXPECT_THAT(at_b.lines, ElementsAre("one", "down", "up", "two", "three"));
}

TEST_F(TwoNodes, ALagDelaysEachPacketOfADial) {
  sim.network().lag = 20ms;
  say("one");
  sim.run_for(139ms);
  EXPECT_THAT(at_b.lines, ElementsAre());
  sim.run_for(3ms);
  say("two");
  sim.run_for(19ms);
  EXPECT_THAT(at_b.lines, ElementsAre("one"));
  sim.run_for(3s);
  EXPECT_THAT(at_b.lines, ElementsAre("one", "two"));
  EXPECT_THAT(at_a.lines, ElementsAre());
}

TEST_F(TwoNodes, ALostSynIsResentAfterASecond) {
  const auto tcp = std::make_shared<SimTcp>(sim.network(), nullptr, sim.network().machine_of(a));
  sim.network().blackout = true;
  tcp->dial(tcp, Traffic::client_dials, 2);
  sim.network().blackout = false;
  sim.run_for(999ms);
  EXPECT_FALSE(tcp->open());
  sim.run_for(1ms);
  EXPECT_TRUE(tcp->open());
  EXPECT_EQ(sim.network().packets()[Traffic::client_dials], 3);
}

TEST_F(TwoNodes, AFullLinkQueuesOrDrops) {
  SimNetwork& network = sim.network();
  const auto offer = [&] { return network.carry(nullptr, network.machine_of(a), Traffic::client_messages); };
  network.budget = {.packets_per_s = 100, .queue = 1s};
  for (int i = 0; i <= 100; ++i) EXPECT_EQ(offer(), i * 10ms);
  EXPECT_EQ(offer(), std::nullopt);
  sim.run_for(2s);
  network.budget.queue = 0s;
  for (int i = 0; i <= 10; ++i) EXPECT_EQ(offer(), 0ms);
  EXPECT_EQ(offer(), std::nullopt);
  EXPECT_EQ(network.packets().total(), 114);
  EXPECT_EQ(network.packets().dropped, 2);
}

}  // namespace
}  // namespace duelcast::test
