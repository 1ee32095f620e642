// A cut's chunks must outlast whatever the cut itself outlasts.
#include <gmock/gmock.h>

#include "log/records.h"
#include "sim/cluster.h"

namespace duelcast::test {
namespace {

Shape with_short_logs() {
  Shape shape = kSmallCluster;
  shape.settings.log_snapshot_bytes = 8000;
  return shape;
}

class Chunks : public testing::TestWithParam<uint64_t>, protected Cluster {
 protected:
  Chunks() : Cluster(with_short_logs(), GetParam()) {}

  // Freshly mixed. Empty if the mixer cannot make it.
  Bytes mix(const Rendition& rendition, Index index) {
    std::optional<Result<Edge::Fetched>> answer;
    edge(node_id("edge0"))->edge.audit(rendition, index, 0, [&](auto fetched) { answer = fetched; });
    await("the segment", [&] { return answer.has_value(); });
    return *answer ? (*answer)->segment : Bytes();
  }

  void lose_all_power() {
    for (const auto& [id, member] : sim().fleet().members()) crash(id, Crash::power);
    recorder().begin_outage(check::Fault::Kind::role, now());
    recorder().begin_outage(check::Fault::Kind::tally, now());
    run_for(1s);
    for (const auto& [id, member] : sim().fleet().members()) restart(id);
    recorder().end_outage(check::Fault::Kind::role, now());
    recorder().end_outage(check::Fault::Kind::tally, now());
  }
};

TEST_P(Chunks, GiveTheSameBytesAndAGaplessRunAfterEveryNodeLosesPower) {
  const Rendition rendition{create(), {}};
  SimViewer& viewer = join(rendition.battle);
  run_for(12s + 1ms * static_cast<int64_t>(draw(40'000)));
  // Near the window's far end, and the newest that a viewer has.
  const Index newest = viewer.segments.back().header.index;
  std::map<Index, Bytes> before{{newest - 20, {}}, {newest, {}}};
  for (auto& [index, segment] : before) ASSERT_FALSE((segment = mix(rendition, index)).empty());

  lose_all_power();
  await("the cells to settle", [&] { return cells_settled(); });

  for (const auto& [index, segment] : before) EXPECT_TRUE(mix(rendition, index) == segment) << index;
  run_for(5s);
  EXPECT_GE(viewer.segments.back().header.index, newest + 8);
  EXPECT_THAT(viewer.run_ends, testing::IsEmpty());
  EXPECT_EQ(finish().scores.examples(), "") << story();
}

TEST_P(Chunks, AreWrittenOnceAndTrimmed) {
  const BattleId battle = create();
  run_for(90s);

  const size_t chunk_bytes = thin_battle().media.segment_budget(kRungs - 1);
  SimDisk& leaders = disk(stage_leader(battle));
  size_t bytes = 0;
  for (const std::string& name : leaders.list()) bytes += leaders.read(name).size();
  // The snapshot has the 180 cuts, without their chunks.
  EXPECT_LT(leaders.read(raft::snapshot_name(battle.shard.log)).size(), chunk_bytes + 180 * 24);
  // Two hosts send four chunks a second.
  EXPECT_LT(bytes, 30 * 4 * chunk_bytes);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Chunks, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace duelcast::test
