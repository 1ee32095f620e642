// The causes behind random seeds that have failed. Each story is played at many moments, as few of them show
// it.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "check/pleas.h"
#include "contracts/placement/placement.h"
#include "sim/contest.h"
#include "sim/level.h"
#include "sim/partition.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

TEST(SeedFinds, ABattleThatBeginsAsAnOutageEndsClosesInTime) {
  spdlog::set_level(spdlog::level::critical);
  std::string late;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Cluster cluster(kSmallCluster, seed);
    cluster.create();
    Partition partition(cluster);
    partition.add(cluster.with_role(Role::stage), Role::tally);
    partition.set(true);
    cluster.run_for(cluster.sim().between(13s, 20s));
    partition.set(false);
    cluster.run_for(5ms);
    cluster.join(cluster.create(thin_battle(2, kVoting)));
    cluster.run_for(kClose + 3s);
    const check::Findings findings = cluster.finish();
    EXPECT_EQ(findings.scores.examples(), "");
    late += findings.close_delay.example;
  }
  EXPECT_EQ(late, "");
}

TEST(SeedFinds, ARelayThatWakesInTheGraceAndMissesAChildDelaysNoClose) {
  const Shape shape{
      .edges = 30, .relays = 15, .mixers = 30, .stage_cells = 1, .tally_cells = 1, .machines = 15};
  std::string late;
  for (Duration wake = 1550ms; wake < 2300ms; wake += 50ms) {
    Contest contest(wake / 1ms, 0s, shape);
    Cluster& cluster = contest.cluster;
    std::vector<NodeId> paused;
    contest.run_to(1s);
    for (const NodeId relay : cluster.with_role(Role::relay)) {
      const bool has_parents =
          !delivery::parent_relays(cluster.sim().fleet(), relay, contest.battle, 0).empty();
      has_parents ? cluster.crash(relay) : cluster.pause(paused.emplace_back(relay));
    }
    contest.run_to(kVoting + wake);
    for (const NodeId relay : paused) cluster.pause(relay, false);
    contest.judge();
    late += cluster.finish().close_delay.example;
  }
  EXPECT_EQ(late, "");
}

TEST(SeedFinds, AViewerWhoVotesAndSwitchesOnAThinRungGetsNoBridgeLongAfterItsHiccup) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster;
  BattleSpec spec = thin_battle(2, 3000s);
  spec.media.segment_ms = 1000;
  const BattleId battle = cluster.create(spec);
  for (Duration dark = 400ms; dark < 1400ms; dark += 20ms) {
    SimViewer& viewer = cluster.join(battle);
    cluster.run_for(3s);
    viewer.go_offline(true);
    cluster.run_for(dark);
    viewer.go_offline(false);
    for (int vote = 0; vote < 200; ++vote, cluster.run_for(200ms)) {
      viewer.vote(0);
      if (vote % 10 == 0) viewer.switch_to({seat_focus(vote / 10 % 2), 0});
    }
    cluster.await("the answers", [&] { return viewer.client().open_votes() == 0; });
    viewer.close();
  }
  EXPECT_EQ(cluster.finish().scores.examples(), "");
}

TEST(SeedFinds, AViewerWhoResumesInALagOf150MsIsLiveInTime) {
  spdlog::set_level(spdlog::level::critical);
  int late = 0;
  for (uint64_t seed = 1; seed <= 10 && late == 0; ++seed) {
    Cluster cluster(kSmallCluster, seed);
    BattleSpec spec = thin_battle(6);
    spec.media.segment_ms = 1000;
    spec.media.rung_bits_per_s = Media().rung_bits_per_s;
    SimViewer& viewer = cluster.join(cluster.create(spec), {seat_focus(1), 1});
    for (Duration lag = 50ms; lag <= 150ms; lag += 50ms, cluster.run_for(2s)) cluster.lag(lag);
    for (int round = 0; round < 10; ++round, cluster.run_for(cluster.sim().between(10s, 11s))) {
      viewer.go_offline(true);
      cluster.run_for(3s);
      viewer.go_offline(false);
      const Time back = cluster.now();
      cluster.run_for(check::Vantage{.round_trip_ms = static_cast<uint16_t>(2 * viewer.line().latency / 1ms)}
                          .way_back_limit(3s));
      late += viewer.last_picture < back ? 1 : 0;
    }
  }
  EXPECT_EQ(late, 0);
}

// Viewers join at `edges` and vote, and the first edge may pause. Leaves in `edges` where they ended up.
Level level_with_viewers_at(std::vector<client::EdgeNumber>& edges, uint64_t seed, bool pause) {
  Cluster cluster({.edges = 4, .relays = 3, .mixers = 3, .stage_cells = 1, .tally_cells = 1}, seed);
  const BattleId battle = cluster.create();
  std::vector<SimViewer*> viewers(edges.size());
  for (size_t i = 0; i < edges.size(); ++i)
    viewers[i] = &cluster.join(battle, {seat_focus(i % 2), static_cast<Size>(i / 2 % kSizes)}, edges[i]);
  for (const bool paused : {true, false}) {
    cluster.run_for(3s);
    if (pause) cluster.pause(node_id("edge0"), paused);
  }
  for (int turn = 0; turn < 50; ++turn, cluster.run_for(200ms)) {
    for (SimViewer* viewer : viewers) viewer->vote(0);
  }
  for (size_t i = 0; i < edges.size(); ++i) edges[i] = viewers[i]->client().edge();
  return Level::measure(cluster, 5s);
}

// Viewers stay where a fault has sent them. The further links are those that they would need there anyway.
TEST(SeedFinds, AFaultThatScattersViewersLeavesNoMoreLinksOpen) {
  spdlog::set_level(spdlog::level::critical);
  std::string risen;
  for (uint64_t seed = 1; seed <= 12 && risen.empty(); ++seed) {
    std::vector<client::EdgeNumber> edges(8, 0);
    const Level together = level_with_viewers_at(edges, seed, false);
    const Level scattered = level_with_viewers_at(edges, seed, true);
    EXPECT_EQ(scattered.risen_from(level_with_viewers_at(edges, seed, false)), "") << seed;
    if (scattered.open_links > 1.3 * together.open_links) risen = scattered.risen_from(together);
  }
  EXPECT_KNOWN_BUG(EXPECT_EQ(risen, ""), "open links stay up");
}

}  // namespace
}  // namespace duelcast::test
