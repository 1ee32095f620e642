// Bridge renditions and the ages of cuts, on their way from the stage to an edge's streams.
#include <gmock/gmock.h>

#include "common/delivery/subscriber.h"
#include "common/media/synthetic/frames.h"
#include "contracts/model/deadlines.h"
#include "contracts/protocol/frame.h"
#include "sim/cluster.h"

namespace duelcast::test {
namespace {

using delivery::Stored;

constexpr Layout kBridge{kBridgeFocus, 1};

// Takes segments as an edge's run does, each as soon as it is there.
class Taker : public delivery::Reader {
 public:
  void take(Index from, Index to) {
    std::tie(next_, to_) = std::pair(from, to);
    on_change();
  }
  bool done() const { return next_ >= to_; }

  std::vector<Stored> taken;

 private:
  void on_change() override {
    for (; !done() && stream()->get(next_) != nullptr; ++next_) taken.push_back(*stream()->find(next_));
    for (Index ahead = next_; ahead < std::min(to_, next_ + 4); ++ahead) stream()->get(ahead);
  }

  Index next_ = 0;
  Index to_ = 0;
};

Segment segment_in(const Stored& stored) {
  const Bytes body = protocol::frame_payload(stored.frame.bytes).slice(1);
  return wire::decode<Segment>(body);
}

// Every edge but the first is a bare subscriber.
class BridgeRenditions : public testing::Test {
 protected:
  void start(const BattleSpec& spec = thin_battle(6), size_t mixers = 2, Duration played = 10s) {
    cluster.emplace(Shape{.edges = 6, .relays = 2, .mixers = mixers, .stage_cells = 1, .tally_cells = 1});
    battle = cluster->create(spec);
    viewer = &cluster->join(battle, {}, 0);
    for (const NodeId id : cluster->with_role(Role::edge)) {
      if (id == node_id("edge0")) continue;
      cluster->sim().crash(id);
      edges.push_back(&cluster->sim().start<delivery::Subscriber>(id));
    }
    cluster->run_for(played);
  }

  Taker& open(size_t edge, Layout layout = kBridge) {
    takers.emplace_back().open(edges[edge]->streams(), {battle, layout}, {delivery::Need::running});
    return takers.back();
  }
  const std::vector<Stored>& take(size_t edge, Index from, Index to) {
    Taker& taker = open(edge);
    taker.take(from, to);
    cluster->await(
        "the bridges", [&] { return taker.done(); }, 2s);
    taker.close();
    return taker.taken;
  }
  double bridges_mixed() {
    double sum = 0;
    for (const NodeId id : cluster->with_role(Role::mixer))
      sum += cluster->sim().node(id).metrics().value("bridges_mixed_total");
    return sum;
  }
  // How much younger a segment looks than its cut is.
  Duration flattery(const Stored& stored) {
    const auto age = (cluster->sim().wall_ms() - segment_in(stored).header.cut_ms) * 1ms;
    return age - (cluster->now() - stored.cut_at);
  }

  std::optional<Cluster> cluster;
  BattleId battle;
  SimViewer* viewer = nullptr;
  std::vector<delivery::Subscriber*> edges;
  std::deque<Taker> takers;
};

TEST_F(BridgeRenditions, ABridgeHasTheHeaderOfItsIndexAndNoVideo) {
  start();
  const CutHeader& real = viewer->segments[5].header;
  for (size_t edge = 0; edge < edges.size(); ++edge) {
    const Segment bridge = segment_in(take(edge, real.index, real.index + 1).at(0));
    EXPECT_EQ(bridge.layout, kBridge);
    EXPECT_EQ(bridge.header, real);
    EXPECT_EQ(bridge.tracks.at(0).data.view(), synthetic::bridge_track(kBridge, real));
  }
}

TEST_F(BridgeRenditions, OnlyThoseAskedForAreMadeAndEachIsFetchedOnce) {
  start();
  const Taker& idle = open(0);
  cluster->run_for(3s);
  EXPECT_EQ(idle.stream()->head()->newest / 2, cluster->join(battle, {}, 0).segments[0].header.index / 2);
  EXPECT_EQ(bridges_mixed(), 0);

  size_t fetches = 0;
  cluster->sim().tap = [&](NodeId from, NodeId /*to*/, const Bytes& message) {
    wire::Reader reader(message);
    if (from != node_id("edge2") || take_type(reader) != delivery::Fetch::kType) return;
    delivery::Fetch fetch;
    reader.get(fetch);
    fetches += 1 + fetch.more;
  };
  for (int wave = 0; wave < 3; ++wave, cluster->run_for(3s)) {
    for (size_t i = 0; i < 1000; ++i) open(i % edges.size()).take(10, 20);
    cluster->run_for(500ms);
    EXPECT_TRUE(std::ranges::all_of(takers, &Taker::done));
    takers.clear();
  }
  cluster->sim().tap = {};
  EXPECT_EQ(fetches, 10);
  EXPECT_EQ(bridges_mixed(), 10);
}

TEST_F(BridgeRenditions, TheyGoBackTwoMinutesWherePicturesDoNot) {
  start(thin_battle(), 2, deadline::kCutsKept + 30s);
  const Index newest = viewer->segments.back().header.index;
  const Index oldest = newest - 230;
  Taker& late = open(0, {});
  late.take(oldest, oldest + 1);
  Taker& too_late = open(1);
  too_late.take(0, 1);
  cluster->run_for(100ms);
  EXPECT_EQ(late.stream()->refusal(oldest), Code::out_of_window);
  EXPECT_EQ(too_late.stream()->refusal(0), Code::out_of_window);
  EXPECT_NEAR(to_seconds(cluster->now() - late.stream()->cut_at(oldest)), 115.5, 1);
  EXPECT_EQ(take(2, oldest, newest).size(), 230);
}

TEST_F(BridgeRenditions, TheyOutliveTheBattleAndTheMixerThatServedThem) {
  start();
  cluster->edge(node_id("edge0"))->edge.stage().run(battle, command::End{}, [](const auto& /*answer*/) {});
  cluster->run_for(60s);
  Taker& taker = open(0);
  cluster->run_for(1s);
  const Index last = taker.stream()->head()->newest;
  EXPECT_EQ(taker.stream()->refusal(last + 1), Code::ended);

  const NodeId mixer = cluster->busiest(Role::mixer, battle);
  for (const NodeId member : cluster->with_role(Role::stage)) cluster->sim().block(member, mixer, true);
  taker.take(0, last + 1);
  cluster->await(
      "the bridges", [&] { return taker.done(); }, 2s);
  EXPECT_TRUE(taker.taken.back().last);
}

TEST_F(BridgeRenditions, AFullMixerStillMakesThem) {
  BattleSpec spec = thin_battle(6);
  spec.media.rung_bits_per_s = {10'000, 10'000, 10'000, 10'000};
  spec.media.mix_cpu_us = 700'000;
  start(spec, 1, 0s);
  cluster->sim().work_time = [](NodeId, Workers workers) { return workers == Workers::mixing ? 350ms : 1ms; };
  cluster->run_for(3s);
  const Taker& refused = open(0, {seat_focus(1), 0});
  cluster->run_for(200ms);
  EXPECT_EQ(refused.stream()->refusal(), Code::overloaded);
  EXPECT_EQ(take(0, 1, 4).size(), 3);
}

TEST_F(BridgeRenditions, ASegmentThatWaitedOnTheWayLooksNoYounger) {
  start();
  for (size_t edge = 0; edge < edges.size(); ++edge) open(edge, {}).take(20, delivery::kNoIndex);
  cluster->run_for(2s);
  for (const Role role : {Role::edge, Role::relay}) {
    for (const bool frozen : {true, false}) {
      for (const bool out : {true, false}) {
        for (const NodeId id : cluster->with_role(role))
          frozen ? cluster->sim().pause(id, out) : cluster->sim().isolate(id, out);
        cluster->run_for(out ? 1200ms : 4s);
      }
    }
  }
  for (const Taker& taker : takers) {
    EXPECT_GT(taker.taken.size(), 40);
    for (const Stored& stored : taker.taken) EXPECT_LT(std::chrono::abs(flattery(stored)), 50ms);
  }
}

TEST_F(BridgeRenditions, ASlowClockQuestionMakesNoBridgeLookOlder) {
  start();
  // The relays then answer before the clock is read again.
  for (size_t edge = 1; edge < edges.size(); ++edge) open(edge).take(10, 14);
  cluster->run_for(1s);
  cluster->sim().isolate(node_id("edge1"), true);
  Taker& taker = open(0);
  taker.take(10, 14);
  cluster->run_for(900ms);
  cluster->sim().isolate(node_id("edge1"), false);
  cluster->await("the bridges", [&] { return taker.done(); });
  for (const Stored& stored : taker.taken) EXPECT_GT(flattery(stored), -50ms);
}

TEST_F(BridgeRenditions, NorDoesASlowClockQuestionOfTheMixer) {
  constexpr uint16_t kAskClock = 20 | kReply;
  start(thin_battle(), 1);
  const NodeId mixer = node_id("mixer0");
  const std::vector<NodeId> members = cluster->with_role(Role::stage);
  const auto hold = [&](bool held) {
    for (const NodeId member : members) cluster->sim().block(mixer, member, held);
  };
  bool asked = false;
  cluster->sim().tap = [&](NodeId from, NodeId /*to*/, const Bytes& message) {
    if (from == mixer && type_in(message) == kAskClock) hold(asked = true);
  };
  for (const NodeId member : members) cluster->sim().break_session(mixer, member);
  Taker& taker = open(0);
  taker.take(10, 14);
  cluster->run_for(900ms);
  cluster->sim().tap = nullptr;
  ASSERT_TRUE(asked);
  hold(false);
  cluster->await("the bridges", [&] { return taker.done(); });
  for (const Stored& stored : taker.taken) EXPECT_GT(flattery(stored), -50ms);
}

TEST_F(BridgeRenditions, AHeadFromBeforeAnUnconfirmedPauseIsNotCurrent) {
  start();
  const Taker& taker = open(0, {});
  cluster->run_for(2s);
  ASSERT_TRUE(taker.stream()->current());
  const Time cut = taker.stream()->head()->cut_at;
  const NodeId edge = node_id("edge1");
  cluster->sim().isolate(edge, true);
  cluster->sim().pause_vm(edge, true);
  cluster->run_for(2900ms);
  cluster->sim().pause_vm(edge, false);
  const MissedTime& missed = cluster->sim().node(edge).world().missed;
  ASSERT_TRUE(cluster->sim().run_until([&] { return missed.may_have_paused_since(cut); }, 500ms));
  EXPECT_FALSE(taker.stream()->current());
  cluster->sim().isolate(edge, false);
  cluster->await("a young head", [&] { return taker.stream()->current(); });
}

// Under QEMU and KVM a pause stops the wall clock too.
TEST_F(BridgeRenditions, APictureFromBeforeAPauseOfBothClocksIsDatedAnewByTheNextHead) {
  start();
  Taker& taker = open(0, {});
  cluster->run_for(2s);
  const Index newest = taker.stream()->head()->newest;
  const NodeId edge = node_id("edge1");
  cluster->sim().isolate(edge, true);
  cluster->sim().pause_vm(edge, true);
  cluster->run_for(4s);
  cluster->sim().step_wall_clock(edge, -4s);
  cluster->sim().pause_vm(edge, false);
  cluster->sim().isolate(edge, false);
  ASSERT_TRUE(cluster->sim().run_until([&] { return taker.stream()->head()->newest > newest + 4; }));
  ASSERT_NE(taker.stream()->find(newest), nullptr);
  EXPECT_GT(cluster->sim().node(edge).now() - taker.stream()->cut_at(newest), 3s);
}

// The mixer's sessions outlast its pause, and no new cut tells it of that.
TEST_F(BridgeRenditions, NoPictureFromBeforeAMixersUnconfirmedPausePassesAsYoung) {
  start(thin_battle(), 1);
  const NodeId mixer = node_id("mixer0");
  const auto pause_stage = [&](bool paused) {
    for (const NodeId member : cluster->with_role(Role::stage)) cluster->sim().pause(member, paused);
  };
  for (Duration pause = 700ms; pause <= 2s; pause += 100ms, cluster->run_for(12s)) {
    Taker& taker = open(0, {seat_focus(0), 0});
    cluster->await("a head", [&] { return taker.stream()->current(); });
    const Index newest = taker.stream()->head()->newest;
    cluster->blackout();
    cluster->sim().pause_vm(mixer, true);
    pause_stage(true);
    taker.take(newest - 1, newest);
    cluster->run_for(pause);
    cluster->blackout(false);
    cluster->sim().pause_vm(mixer, false);
    cluster->run_for(1s);
    pause_stage(false);
    cluster->await("the picture", [&] { return taker.done(); });
    EXPECT_LT(flattery(taker.taken.front()) / 1ms, 50) << pause;
    taker.close();
  }
}

TEST_F(BridgeRenditions, AnIdleLinksEndMakesNoPauseOfAClockStep) {
  start();
  const NodeId edge = node_id("edge1");
  take(0, 1, 2);
  const size_t links = cluster->sim().open_links(edge);
  for (int second = 0; second < 30; ++second) {
    cluster->sim().step_wall_clock(edge, 5s);
    cluster->run_for(1s);
  }
  EXPECT_LT(cluster->sim().open_links(edge), links);
  EXPECT_EQ(cluster->sim().node(edge).world().missed.total(), 0us);
}

}  // namespace
}  // namespace duelcast::test
