// Chunks live in memory. They outlast every fault that their cell tolerates, and runs outlast the rest.
#include <gmock/gmock.h>

#include "runtime/log/preference.h"
#include "sim/cluster.h"

namespace duelcast::test {
namespace {

using testing::IsEmpty;
using Segments = std::map<Index, Bytes>;

Shape shape_for(uint64_t seed) {
  Shape shape = kSmallCluster;
  shape.cell_size = seed % 2 == 0 ? 3 : 5;
  if (seed % 4 < 2) shape.settings.log_snapshot_bytes = 2000;
  return shape;
}

class Chunks : public testing::TestWithParam<uint64_t>, protected Cluster {
 protected:
  Chunks() : Cluster(shape_for(GetParam()), GetParam()) {}

  void start(const BattleSpec& spec = thin_battle()) {
    battle = create(spec);
    viewer = &join(battle);
    members = raft::preference_for(*sim().fleet().find_cell(battle.shard.cell), battle.shard.log);
    run_for(8s + 1ms * static_cast<int64_t>(draw(12'000)));
  }

  void TearDown() override {
    EXPECT_THAT(viewer->run_ends, IsEmpty());
    const check::Findings findings = finish();
    EXPECT_EQ(findings.scores.examples(), "") << story();
    EXPECT_LE(findings.way_back.excess, 0us) << story();
  }

  Index newest() const { return viewer->segments.back().header.index; }
  size_t minority() const { return members.size() / 2; }
  double total(const std::string& metric) {
    double sum = 0;
    for (const NodeId id : members) sum += sim().node(id).metrics().value(metric);
    return sum;
  }

  Result<Edge::Fetched> mix(Index index, Layout layout = {}) {
    std::optional<Result<Edge::Fetched>> answer;
    edge(node_id("edge0"))->edge.audit({battle, layout}, index, 0, [&](auto fetched) { answer = fetched; });
    await("the segment", [&] { return answer.has_value(); });
    return *answer;
  }

  // Freshly mixed, from that index to the newest.
  Segments mix_from(Index first, Layout layout = {}) {
    Segments segments;
    for (const Index last = newest(); first <= last; ++first) {
      const auto fetched = mix(first, layout);
      EXPECT_TRUE(fetched) << first << '\n' << story();
      if (fetched) segments[first] = fetched->segment;
    }
    return segments;
  }

  void expect_same(const Segments& before, Layout layout = {}) {
    // Mixers keep a cut for a moment.
    run_for(2500ms);
    Segments after = mix_from(before.begin()->first, layout);
    for (const auto& [index, segment] : before) EXPECT_TRUE(after[index] == segment) << index;
  }

  // As an operator's readiness check sees it.
  bool ready(NodeId id) {
    return std::ranges::all_of(sim().node(id).parts(),
                               [](Part* part) { return part->waiting_for().empty(); });
  }

  void lose_all_power(Duration span) {
    for (const auto& [id, member] : sim().fleet().members()) crash(id, Crash::power);
    recorder().begin_outage(check::Fault::Kind::role, now());
    recorder().begin_outage(check::Fault::Kind::tally, now());
    run_for(span);
    for (const auto& [id, member] : sim().fleet().members()) restart(id);
    recorder().end_outage(check::Fault::Kind::role, now());
    recorder().end_outage(check::Fault::Kind::tally, now());
  }

  BattleId battle;
  SimViewer* viewer = nullptr;
  // In the order in which they would lead the battle's shard.
  std::vector<NodeId> members;
};

TEST_P(Chunks, OutlastTheLossOfAnyMinority) {
  start();
  // From near the window's far end.
  const Segments before = mix_from(newest() - std::min<Index>(newest(), 20));
  // The leader is always among them.
  std::shuffle(members.begin() + 1, members.end(), sim().rng());
  for (size_t i = 0; i < minority(); ++i) crash(members[i], Crash::power);
  expect_same(before);
}

TEST_P(Chunks, OutlastARollingRestartThatWaitsOnlyForReadiness) {
  start();
  const Segments before = mix_from(newest() - 4);
  sim().latency = [](NodeId, NodeId) { return 8ms; };
  std::vector<NodeId> order = members;
  std::ranges::shuffle(order, sim().rng());
  for (const NodeId id : order) {
    crash(id);
    run_for(100ms);
    restart(id);
    ASSERT_TRUE(sim().run_until([&] { return ready(id); }));
  }
  EXPECT_EQ(total("stage_chunks_lost_total"), 0);
  // The copies are as many as before.
  for (size_t i = 0; i < minority(); ++i) crash(members[i], Crash::power);
  expect_same(before);
}

TEST_P(Chunks, AreServedByAMemberThatDoesNotKeepThem) {
  start();
  const Segments before = mix_from(newest() - 10);
  for (const NodeId mixer : with_role(Role::mixer)) {
    for (size_t i = 0; i + 1 < members.size(); ++i) {
      sim().block(mixer, members[i], true);
      sim().block(members[i], mixer, true);
    }
  }
  expect_same(before);
  EXPECT_GE(newest(), before.rbegin()->first + 4);
  EXPECT_GT(sim().node(members.back()).metrics().value("stage_chunks_fetched_total"), 20);
}

TEST_P(Chunks, ThatAPowerLossTakesAreAnErrorAndAreBridged) {
  start();
  // So that the viewer needs indexes from before the loss.
  viewer->go_offline(true);
  const Index seen = newest();
  const Layout bridge{kBridgeFocus, 0};
  const Segments bridges = mix_from(seen - 10, bridge);
  run_for(600ms + 1ms * static_cast<int64_t>(draw(500)));
  lose_all_power(1ms * static_cast<int64_t>(draw(1000)));
  const WallMs back = recorder().wall(now());
  viewer->go_offline(false);
  await("the members", [&] { return std::ranges::all_of(members, [&](NodeId id) { return ready(id); }); });

  expect_same(bridges, bridge);
  for (const Index index : {seen - 10, seen, seen + 1}) {
    const auto fetched = mix(index);
    ASSERT_FALSE(fetched) << index;
    EXPECT_EQ(fetched.error().code, Code::out_of_window);
  }
  const auto missed = std::ranges::find(viewer->segments, seen + 1,
                                        [](const Segment& segment) { return segment.header.index; });
  ASSERT_NE(missed, viewer->segments.end());
  EXPECT_TRUE(missed->layout.is_bridge());
  // No cut since names a lost chunk.
  const auto fresh = std::ranges::find_if(
      viewer->segments, [&](const Segment& segment) { return segment.header.cut_ms >= back; });
  ASSERT_NE(fresh, viewer->segments.end());
  EXPECT_GE(mix_from(fresh->header.index).size(), 4);
}

// The mixers and edges live on, and know the newest cut.
TEST_P(Chunks, ThatAWholeCellLosesRefuseNoJoin) {
  battle = create();
  run_for(3s + 1ms * static_cast<int64_t>(draw(500)));
  recorder().begin_outage(check::Fault::Kind::role, now());
  for (const NodeId id : with_role(Role::stage)) crash(id);
  run_for(1ms * static_cast<int64_t>(draw(1200)));
  for (const NodeId id : with_role(Role::stage)) restart(id);
  recorder().end_outage(check::Fault::Kind::role, now());
  viewer = &join(battle);
  EXPECT_FALSE(viewer->segments.front().layout.is_bridge());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Chunks, testing::Range<uint64_t>(1, 21));

using ChunkCosts = Chunks;

TEST_P(ChunkCosts, AreTheLeastThatOutlastsAMinorityForAWindowAndNoDisk) {
  BattleSpec spec = thin_battle();
  spec.media.rung_bits_per_s = {100'000, 200'000, 400'000, 800'000};
  start(spec);
  const double written = total("log_written_bytes_total");
  run_for(20s);
  // Two hosts send four chunks a second.
  const double per_second = 4.0 * static_cast<double>(spec.media.segment_budget(kRungs - 1));
  EXPECT_LT(total("log_written_bytes_total") - written, 0.05 * 20 * per_second);
  const double copies = members.size() == 5 ? 1 + 4.0 / 3 : 2;
  const double seconds_held = total("stage_chunk_bytes") / per_second / copies;
  EXPECT_THAT(seconds_held, testing::AllOf(testing::Gt(14), testing::Lt(19)));
  viewer->close();
  viewer->run_ends.clear();
  end(battle);
  run_for(18s);
  EXPECT_EQ(total("stage_chunk_bytes"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChunkCosts, testing::Values(2, 3));

}  // namespace
}  // namespace duelcast::test
