// What edges and relays do about late upstreams: viewers must not notice one, and many must not cause a herd.
#include <gmock/gmock.h>

#include "contracts/messages/delivery.h"
#include "contracts/messages/stage.h"
#include "contracts/placement/homes.h"
#include "sim/live_battle.h"

namespace duelcast::test {
namespace {

constexpr const char* kMixed = R"(segments_mixed_total{for="viewers"})";
constexpr size_t kEdges = 5;

// Each battle has a viewer on every edge, so some edges subscribe at mixers and the others at relays.
class LateUpstreams : public testing::TestWithParam<uint64_t> {
 protected:
  void start(size_t battles, size_t mixers = 4) {
    cluster.emplace(Shape{.edges = kEdges, .relays = 2, .mixers = mixers, .stage_cells = 1, .tally_cells = 1},
                    GetParam());
    for (size_t i = 0; i < battles; ++i) {
      battle = cluster->create();
      for (size_t edge = 0; edge < kEdges; ++edge) viewers.push_back(&cluster->join(battle, {}, edge));
      cluster->run_for(cluster->sim().between(0ms, 100ms));
    }
    cluster->run_for(cluster->sim().between(2s, 2500ms));
    mixed_before_ = pictures_mixed();
    cuts_before_ = cuts();
  }

  void part(NodeId id, Role from, bool parted = true) {
    for (const NodeId other : cluster->with_role(from)) {
      cluster->sim().block(id, other, parted);
      cluster->sim().block(other, id, parted);
    }
  }

  // The longest that any viewer goes without a real segment, in ms, while the cluster runs for that span.
  int64_t longest_wait(Duration span) {
    Duration longest{};
    std::vector<std::pair<Index, Time>> last(viewers.size(), {0, cluster->now()});
    for (const Time end = cluster->now() + span; cluster->now() < end; cluster->run_for(10ms)) {
      for (size_t i = 0; i < viewers.size(); ++i) {
        const Segment& newest = viewers[i]->segments.back();
        if (newest.header.index != last[i].first && !newest.layout.is_bridge())
          last[i] = {newest.header.index, cluster->now()};
        longest = std::max(longest, cluster->now() - last[i].second);
      }
    }
    return noted("longest_wait_ms", longest / 1ms);
  }

  double mixed_per_watched() {
    return noted("mixed_per_watched", (pictures_mixed() - mixed_before_) / (cuts() - cuts_before_));
  }
  double moves() {
    return noted("moves", cluster->total(Role::edge, "upstream_moves_total") +
                              cluster->total(Role::relay, "upstream_moves_total"));
  }
  void TearDown() override { EXPECT_EQ(cluster->finish().scores.examples(), ""); }

  // A period, and a player's buffer.
  static constexpr int64_t kUnnoticedMs = 800;

  std::optional<Cluster> cluster;
  BattleId battle;
  std::vector<SimViewer*> viewers;

 private:
  // It goes into the report of --gtest_output.
  template <class Number>
  static Number noted(const char* name, Number number) {
    RecordProperty(name, std::to_string(number));
    return number;
  }

  // Each is watched in one layout.
  double cuts() { return cluster->total(Role::stage, "stage_cuts_total"); }
  double pictures_mixed() {
    return cluster->total(Role::mixer, kMixed) - cluster->total(Role::mixer, "bridges_mixed_total");
  }

  double mixed_before_ = 0;
  double cuts_before_ = 0;
};

TEST_P(LateUpstreams, FieldCaseAMixerCannotReachTheStage) {
  start(8);
  const NodeId mixer = cluster->busiest(Role::mixer, battle);
  part(mixer, Role::stage);
  EXPECT_LE(longest_wait(10s), kUnnoticedMs);
  part(mixer, Role::stage, false);
  cluster->run_for(5s);
  EXPECT_EQ(cluster->total(Role::edge, "segments_late_total"), 0);
  EXPECT_EQ(cluster->busiest(Role::mixer, battle), mixer);
  EXPECT_LT(mixed_per_watched(), 1.05);
}

TEST_P(LateUpstreams, ATapDoesNotWaitForAMixerThatCannotReachTheStage) {
  start(1);
  part(cluster->busiest(Role::mixer, battle), Role::stage);
  for (Size size = 1; size < kSizes; ++size) {
    const Time tapped = cluster->now();
    EXPECT_EQ(cluster->switch_to(*viewers[size % kEdges], {kGridFocus, size}), Code::ok);
    EXPECT_LE((cluster->now() - tapped) / 1ms, kUnnoticedMs);
  }
}

TEST_P(LateUpstreams, ARelayCannotReachTheMixers) {
  start(8);
  const NodeId relay = cluster->busiest(Role::relay, battle);
  part(relay, Role::mixer);
  EXPECT_LE(longest_wait(10s), kUnnoticedMs);
  part(relay, Role::mixer, false);
  cluster->run_for(5s);
  EXPECT_EQ(cluster->total(Role::edge, "segments_late_total"), 0);
  EXPECT_LT(mixed_per_watched(), 1.05);
}

TEST_P(LateUpstreams, EdgesThatCannotReachTheMixersUseRelays) {
  start(8, 12);
  for (const NodeId edge : cluster->with_role(Role::edge)) part(edge, Role::mixer);
  EXPECT_LE(longest_wait(10s), 2000);
  for (const SimViewer* viewer : viewers) EXPECT_EQ(viewer->lost_connections, 0);
  EXPECT_LT(mixed_per_watched(), 1.05);
}

TEST_P(LateUpstreams, ThePictureGoesOnWhenOnlyOneMixerReachesTheStage) {
  start(8, 3);
  for (const char* mixer : {"mixer0", "mixer1"}) part(node_id(mixer), Role::stage);
  EXPECT_LE(longest_wait(10s), 2000);
}

TEST_P(LateUpstreams, MixersThatAreOftenLateCauseLittleWaste) {
  start(8);
  cluster->sim().work_time = [&](NodeId, Workers workers) {
    return workers == Workers::mixing ? cluster->sim().between(1ms, 250ms) : 1ms;
  };
  longest_wait(60s);
  EXPECT_EQ(moves(), 0);
  EXPECT_LT(mixed_per_watched(), 1.05);
}

TEST_P(LateUpstreams, EdgesWhoseOwnNetworksStallStayWhereTheyAre) {
  start(20, 12);
  const double requests = cluster->total(Role::mixer, "origin_requests_total");
  NodeId stalled = NodeId::none;
  int own_subscriptions = 0;
  const auto tap = std::exchange(cluster->sim().tap, [&](NodeId from, NodeId, const Bytes& message) {
    if (from == stalled && type_in(message) == delivery::Subscribe::kType) ++own_subscriptions;
  });
  for (const NodeId edge : cluster->with_role(Role::edge)) {
    cluster->sim().isolate(stalled = edge, true);
    cluster->run_for(600ms);
    cluster->sim().isolate(edge, false);
    cluster->run_for(2s);
  }
  EXPECT_LE(moves(), 5);
  cluster->sim().tap = tap;
  EXPECT_LE(own_subscriptions, 10);
  // At 250 ms the stall outlasts a client's patience, so viewers take their renditions to other edges.
  if (thin_battle().media.has_chains()) return;
  const double new_requests = cluster->total(Role::mixer, "origin_requests_total") - requests;
  EXPECT_LE(new_requests, 10);
}

TEST_P(LateUpstreams, StreamsStayWhileAllMixersAreFrozen) {
  start(20, 12);
  cluster->recorder().begin_outage(check::Fault::Kind::role, cluster->now());
  for (const bool frozen : {true, false}) {
    for (const NodeId mixer : cluster->with_role(Role::mixer)) cluster->pause(mixer, frozen);
    cluster->run_for(800ms);
  }
  cluster->recorder().end_outage(check::Fault::Kind::role, cluster->now());
  cluster->run_for(10s);
  EXPECT_LE(moves(), 5);
  EXPECT_EQ(cluster->total(Role::mixer, "mixer_battles"), 20);
  EXPECT_LT(mixed_per_watched(), 1.05);
}

TEST_P(LateUpstreams, AMixerThatStandsByDrawsNoChunks) {
  start(1);
  const NodeId first = cluster->busiest(Role::mixer, battle);
  const auto rendition = Rendition{battle, {}};
  const NodeId other = cluster->sim().fleet().homes().ranked(battle, Role::mixer, 2).back();
  ASSERT_NE(other, first);
  std::map<NodeId, size_t> bytes;
  const auto tap = std::exchange(cluster->sim().tap, [&](NodeId, NodeId to, const Bytes& message) {
    if (type_in(message) == stage::CutReplies::kType) bytes[to] += message.size();
  });
  const NodeId relay = node_id("relay0");
  cluster->sim().after(0ms, relay, [&] {
    cluster->sim().node(relay).send(other, delivery::Subscribe{.rendition = rendition, .standby = true});
  });
  cluster->run_for(5s);
  cluster->sim().tap = tap;
  EXPECT_GT(bytes[other], 0U);
  EXPECT_LT(bytes[other], bytes[first] / 10);
}

TEST_P(LateUpstreams, AStageOutageWastesLittleAndLeavesEnoughForADeadMixer) {
  start(8, 12);
  cluster->recorder().begin_outage(check::Fault::Kind::role, cluster->now());
  for (const bool frozen : {true, false}) {
    for (const NodeId member : cluster->with_role(Role::stage)) cluster->pause(member, frozen);
    cluster->run_for(frozen ? 10s : 0s);
  }
  cluster->recorder().end_outage(check::Fault::Kind::role, cluster->now());
  cluster->run_for(10s);
  EXPECT_LE(moves(), 5);
  cluster->cut(cluster->busiest(Role::mixer, battle));
  EXPECT_LE(longest_wait(10s), kUnnoticedMs);
  EXPECT_LT(mixed_per_watched(), 1.05);
}

INSTANTIATE_TEST_SUITE_P(Seed, LateUpstreams, story_seeds(), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
