// A hiccup must not make a stage's flows send more: chunks, their copies, cuts and finals.
#include "contracts/messages/stage.h"
#include "runtime/log/preference.h"
#include "stage/rig.h"

namespace duelcast::test {
namespace {

class Flows : public StageTest {
 protected:
  // A battle with a host who feeds. From now on `sent` has every message between two nodes.
  void start() {
    BattleSpec spec = small_spec();
    spec.voting_ms = 600'000;
    battle = create(spec);
    host = &connect(battle, "host0");
    stream(*host);
    sim.run_for(2s);
    sim.tap = [this](NodeId from, NodeId to, const Bytes& message) { sent.push_back({from, to, message}); };
  }

  // The most often that any one of the host's chunks has gone from one role to another.
  size_t most_copies(Role from, Role to) {
    size_t most = 0;
    for (const Bytes& chunk : host->sent) {
      most = std::max<size_t>(most, std::ranges::count_if(sent, [&](const Sent& each) {
                                return sim.fleet().find(each.from)->role == from &&
                                       sim.fleet().find(each.to)->role == to &&
                                       each.message.view().find(chunk.view()) != std::string::npos;
                              }));
    }
    return most;
  }

  void part_from_stage(NodeId id, bool parted) {
    for (const NodeId member : sim.fleet().with_role(Role::stage)) {
      sim.block(id, member, parted);
      sim.block(member, id, parted);
    }
  }

  double extra_copies() { return sim.node(leader(battle)).metrics().value("stage_extra_copies_total"); }

  struct Sent {
    NodeId from;
    NodeId to;
    Bytes message;
  };
  BattleId battle;
  TestHost* host = nullptr;
  std::vector<Sent> sent;
};

TEST_F(Flows, WhenAllMembersAreSlowExtraCopiesStayASmallShare) {
  BattleSpec spec = small_spec(6);
  spec.media = {.segment_ms = 500};
  spec.voting_ms = 600'000;
  battle = create(spec);
  for (int i = 0; i < 6; ++i) stream(connect(battle, "host" + std::to_string(i)), 400ms);
  sim.latency = [](NodeId, NodeId) { return 60ms; };
  sim.run_for(20s);
  EXPECT_EQ(sim.node(node_id("edge0")).metrics().value("chunks_superseded_total"), 0);
  EXPECT_LE(extra_copies(), 6 * 40 / 5);
}

TEST_F(Flows, AFrozenMemberDelaysNoChunkUntilItIsKnownToBeSilent) {
  start();
  host->streaming = false;
  sim.run_for(100ms);
  const Cell& cell = *sim.fleet().find_cell(kStageCell);
  sim.pause(raft::preference_for(cell, battle.shard.log)[1], true);
  const size_t chunks = host->sent.size();
  host->send_chunk();
  wait_for([&] { return host->answers.size() > chunks; }, 150ms);
  EXPECT_EQ(extra_copies(), 1);
  EXPECT_EQ(host->answers.back().code, Code::ok);
}

TEST_F(Flows, NoChunkIsSentTwiceToALeaderThatWasOnlySilent) {
  start();
  for (const bool parted : {true, false}) {
    part_from_stage(node_id("edge0"), parted);
    sim.run_for(1200ms);
  }
  EXPECT_EQ(most_copies(Role::edge, Role::stage), 1U);
  EXPECT_EQ(host->answers.size(), host->sent.size());
}

TEST_F(Flows, AfterAnOutageAnEdgeSendsOnlyTheChunksThatCanBeShown) {
  start();
  part_from_stage(node_id("edge0"), true);
  sim.run_for(5s);
  sent.clear();
  const size_t chunks = host->sent.size();
  part_from_stage(node_id("edge0"), false);
  sim.run_for(3s);
  host->sent.resize(chunks - stage::kWaitingChunks);
  EXPECT_EQ(most_copies(Role::edge, Role::stage), 0U);
}

TEST_F(Flows, AMixerThatReturnsGetsOnlyTheCutsThatCanBeShown) {
  start();
  part_from_stage(mixers[0]->node.id(), true);
  sim.run_for(10s);
  const size_t before = cuts(battle).size();
  part_from_stage(mixers[0]->node.id(), false);
  wait_for([&] { return cuts(battle).size() > before; });
  sim.run_for(100ms);
  EXPECT_LE(cuts(battle).size() - before, 4U);
  EXPECT_LT(sim.now() - cuts(battle).back().cut_at, 700ms);
}

TEST_F(Flows, CutsWaitAtTheStageWhileAMixerTakesNone) {
  BattleSpec spec = small_spec(6);
  spec.media = {.segment_ms = 500};
  for (int battles = 0; battles < 8; ++battles) {
    battle = create(spec);
    for (int i = 0; i < 6; ++i) stream(connect(battle, "host" + std::to_string(i)));
  }
  sim.run_for(2s);
  const NodeId mixer = mixers[0]->node.id();
  size_t bytes = 0;
  sim.tap = [&](NodeId /*from*/, NodeId to, const Bytes& message) {
    bytes += to == mixer ? message.size() : 0;
  };
  sim.run_for(1s);
  const size_t usual = std::exchange(bytes, 0);
  mixers[0]->may_be_held_up = true;
  sim.pause(mixer, true);
  sim.run_for(700ms);
  bytes = 0;
  sim.run_for(700ms);
  EXPECT_LT(bytes, usual / 4);
  sim.pause(mixer, false);
  sim.run_for(1s);
  EXPECT_LT(sim.now() - cuts(battle).back().cut_at, 700ms);
}

TEST_F(Flows, CommandsWaitAtTheEdgeWhileTheirShardAnswersNone) {
  start();
  ASSERT_TRUE(run(battle, command::Read{}, 1));
  sent.clear();
  for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.pause(member, true);
  size_t answered = 0;
  for (int i = 0; i < 5000; ++i)
    edges[1]->client.run(battle, command::Read{}, [&](const auto& reply) { answered += reply ? 1 : 0; });
  sim.run_for(200ms);
  size_t asks = 0;
  for (const Sent& each : sent) {
    wire::Reader reader(each.message);
    if (take_type(reader) == stage::ClientRequests::kType)
      asks += reader.get<stage::ClientRequests>().items.size();
  }
  EXPECT_THAT(asks, testing::AllOf(testing::Gt(0), testing::Le(256)));
  for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.pause(member, false);
  sim.run_for(2s);
  EXPECT_EQ(answered, 5000U);
}

TEST_F(Flows, ABackEndThatIsSlowGetsEachFinalOnce) {
  // It stores eight posts a second in order, and the sender gives one up after 5 s.
  Time free_at;
  size_t posts = 0;
  Duration longest{};
  webhook = [&](const Battle& /*battle*/, auto done) {
    ++posts;
    free_at = std::max(free_at, sim.now()) + 125ms;
    const Duration wait = free_at - sim.now();
    longest = std::max(longest, wait);
    sim.after(std::min<Duration>(wait, 5s), [done, wait] { done(wait < 5s); });
  };
  std::vector<BattleId> battles;
  while (battles.size() < 100) battles.push_back(must(mint(), command::Create{small_spec()}).id);
  for (const BattleId& id : battles) edges[0]->client.run(id, command::Close{}, [](const auto&) {});
  sim.run_for(15s);
  EXPECT_EQ(posts, battles.size());
  EXPECT_LT(longest, 2500ms);
}

}  // namespace
}  // namespace duelcast::test
