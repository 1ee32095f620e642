#include "sim/contest.h"

#include <spdlog/spdlog.h>

#include <set>

#include "support/known_bug.h"

namespace duelcast::test {

void change_edges(Cluster& cluster, const std::function<void(std::vector<Member>&)>& change) {
  std::vector<Member> members;
  std::vector<Cell> cells;
  for (const auto& [id, member] : cluster.sim().fleet().members()) members.push_back(member);
  for (const auto& [number, cell] : cluster.sim().fleet().cells()) cells.push_back(cell);
  change(members);
  cluster.sim().change_fleet(std::make_shared<const Fleet>(members, cells, cluster.sim().fleet().settings()));
}

Contest::Contest(uint64_t seed, Duration lag, const Shape& shape, Duration voting,
                 std::optional<size_t> audience, Format format)
    : cluster((spdlog::set_level(spdlog::level::critical), shape), seed, format), lag_(lag) {
  battle = cluster.create(thin_battle(2, voting, 600s));
  created = cluster.now();
  const size_t count = audience.value_or(std::min<size_t>(shape.edges, 4));
  // One after another, a crowd would outlast the battle.
  const bool is_a_crowd = count > 1000;
  for (size_t viewer = 0; viewer < count; ++viewer) {
    if (is_a_crowd) {
      viewers.emplace_back(&cluster.add_viewer(viewer % shape.edges))->join(battle, {});
      cluster.run_for(1ms);
    } else {
      viewers.push_back(&cluster.join(battle, {}, viewer * shape.edges / count));
    }
  }
  if (is_a_crowd) cluster.run_for(1s);
  for (SimViewer* viewer : viewers) keep_tapping(*viewer);
}

size_t Contest::stopped_cuts() const {
  return std::ranges::count_if(viewers[0]->segments, [](const Segment& segment) {
    return segment.header.has(CutHeader::kClockStopped);
  });
}

void Contest::part(const std::vector<NodeId>& some, const std::vector<NodeId>& others, bool apart) {
  for (const NodeId one : some) {
    for (const NodeId other : others) {
      if (one == other) continue;
      cluster.sim().block(one, other, apart);
      cluster.sim().block(other, one, apart);
    }
  }
}

Duration Contest::judge(size_t short_voters) {
  cluster.await(
      "the result", [&] { return on_screen().phase == Phase::result; }, 30s);
  cluster.run_for(lag_ + 500ms);
  over_ = true;
  for (const SimViewer* viewer : viewers)
    cluster.await(
        "the answers", [&] { return viewer->client().open_votes() == 0; },
        Cluster::patience_for_answers(*viewer));
  const BattlePtr final = *cluster.command(battle, command::Read{});
  size_t timely = 0;
  std::set<const SimViewer*> lacking;
  size_t late = 0;
  size_t late_saved = 0;
  uint64_t saved = 0;
  for (const Tapped& tap : taps_) {
    const bool counts = tap.viewer->answers.at(tap.id).saved();
    saved += counts ? 1 : 0;
    timely += tap.timely ? 1 : 0;
    if (tap.timely && !counts) lacking.insert(tap.viewer);
    late += tap.when > final->closed_ms ? 1 : 0;
    late_saved += tap.when > final->closed_ms && counts ? 1 : 0;
  }
  EXPECT_GT(timely, 30);
  const size_t timely_lost = lacking.size();
  EXPECT_LE(timely_lost, short_voters) << cluster.story();
  if (short_voters > 0) {
    EXPECT_EQ(final->voter_count.value().unheard, timely_lost);
    EXPECT_KNOWN_BUG(EXPECT_EQ(timely_lost, 0), "timely_lost");
  }
  EXPECT_GT(late, 0);
  EXPECT_EQ(late_saved, 0) << cluster.story();
  EXPECT_EQ(final->points.at(0).total(), saved) << cluster.story();
  const Duration closed = 1ms * static_cast<int64_t>(final->closed_ms - final->created_ms);
  if (closed < 1ms * final->spec.voting_ms + deadline::kGrace + deadline::kLongestStop) {
    EXPECT_EQ(final->outcome, Outcome::exact);
  }
  return closed;
}

void Contest::keep_tapping(SimViewer& viewer) {
  if (over_) return;
  cluster.sim().after(lag_, [this, &viewer, timely = viewer.client().countdown(cluster.now()) > 0s] {
    if (!over_) taps_.push_back({&viewer, viewer.vote(0), cluster.sim().wall_ms(), timely});
  });
  cluster.sim().after(cluster.sim().between(100ms, 300ms), [this, &viewer] { keep_tapping(viewer); });
}

}  // namespace duelcast::test
