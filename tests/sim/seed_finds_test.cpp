// The causes behind random seeds that have failed. Each story is played at many moments, as few of them show
// it.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "check/pleas.h"
#include "contracts/placement/placement.h"
#include "sim/contest.h"
#include "sim/level.h"
#include "sim/partition.h"
#include "support/fleet_draft.h"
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

TEST(SeedFinds, ABattleWhoseStageHearsOnlyTheTallysFollowersBeginsWithARunningClock) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster;
  const NodeId leader = node_id("tally0");
  cluster.sim().change_fleet(edited(cluster.sim().fleet(), [&](Draft& draft) {
    for (Member& member : draft.members)
      member.draining = member.role == Role::tally && member.id() != leader;
  }));
  cluster.create();
  cluster.run_for(3s);
  for (const NodeId stage : cluster.with_role(Role::stage)) cluster.sim().block(leader, stage, true);
  cluster.run_for(2s);
  SimViewer& viewer = cluster.join(cluster.create(thin_battle(2, kVoting)));
  EXPECT_TRUE(cluster.vote(viewer, 0).saved());
  cluster.run_for(kClose + 3s);
  EXPECT_EQ(cluster.finish().close_delay.example, "");
  EXPECT_FALSE(viewer.segments.front().header.has(CutHeader::kClockStopped));
}

// The relays at the top of the tree stand still between those ages, and the others die.
std::string lateness_after_relays_fail(uint64_t seed, Duration from, Duration until, bool restart) {
  const Shape shape{
      .edges = 30, .relays = 15, .mixers = 30, .stage_cells = 1, .tally_cells = 1, .machines = 15};
  Contest contest(seed, 0s, shape);
  Cluster& cluster = contest.cluster;
  const auto is_top = [&](NodeId relay) {
    return delivery::parent_relays(cluster.sim().fleet(), relay, contest.battle, 0).empty();
  };
  contest.run_to(from);
  for (const NodeId relay : cluster.with_role(Role::relay))
    is_top(relay) ? cluster.pause(relay) : cluster.crash(relay);
  contest.run_to(until);
  for (const NodeId relay : cluster.with_role(Role::relay)) {
    if (is_top(relay)) cluster.pause(relay, false);
    if (!is_top(relay) && restart) cluster.restart(relay);
  }
  contest.judge();
  return cluster.finish().close_delay.example;
}

TEST(SeedFinds, ARelayThatWakesInTheGraceAndMissesAChildDelaysNoClose) {
  std::string late;
  for (Duration wake = 1550ms; wake < 2300ms; wake += 50ms)
    late += lateness_after_relays_fail(wake / 1ms, 1s, kVoting + wake, false);
  EXPECT_EQ(late, "");
}

TEST(SeedFinds, ARelayThatWakesAndFindsAChildRestartedDelaysNoClose) {
  std::string late;
  for (Duration wake = 3900ms; wake < 4400ms; wake += 100ms)
    late += lateness_after_relays_fail(wake / 1ms, kClose - 400ms, kClose + wake, true);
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

// The lag has used up most of the time that the bar allows.
TEST(VmPause, InALagLetsNoOldPicturePassAsYoung) {
  spdlog::set_level(spdlog::level::critical);
  for (const Role role : {Role::edge, Role::relay, Role::mixer}) {
    Cluster cluster({.edges = 1, .relays = 1, .mixers = 1, .stage_cells = 1, .tally_cells = 1});
    const BattleId battle = cluster.create();
    int64_t oldest_ms = 0;
    for (int i = 0; i < 3; ++i, cluster.run_for(170ms)) {
      SimViewer& viewer = cluster.join(battle);
      viewer.after_segment = [&, &viewer = viewer] {
        const Segment& segment = viewer.segments.back();
        const auto age_ms = static_cast<int64_t>(cluster.sim().wall_ms() - segment.header.cut_ms);
        if (!segment.layout.is_bridge()) oldest_ms = std::max(oldest_ms, age_ms);
      };
    }
    for (Duration lag = 100ms; lag <= 300ms; lag += 100ms, cluster.run_for(2s)) cluster.lag(lag);
    for (Duration pause = 1450ms; pause >= 700ms; pause -= 50ms, cluster.run_for(8s)) {
      cluster.pause_vm(cluster.with_role(role).front());
      cluster.run_for(pause);
      cluster.pause_vm(cluster.with_role(role).front(), false);
    }
    EXPECT_LT(oldest_ms, (deadline::kFreshBar - deadline::kTransit) / 1ms) << name_of(role);
  }
}

// The answers that have piled up in its buffer arrive at once, which the bitrate cap leaves out.
TEST(SeedFinds, AViewerWhoJoinsAnotherBattleJustAfterItsStallDoesNotStallThere) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster;
  const std::array battles{cluster.create(), cluster.create()};
  SimViewer& viewer = cluster.join(battles[0]);
  Duration longest_gap{};
  for (int round = 1; round <= 3; ++round) {
    cluster.run_for(12s + round * 500ms);
    viewer.stall(true);
    for (int vote = 0; vote < 25; ++vote, cluster.run_for(2s)) viewer.vote(0);
    viewer.stall(false);
    cluster.run_for(100ms);
    viewer.join(battles[round % 2], {});
    const auto next_picture = [&, &last = viewer.last_picture] {
      cluster.await("a picture", [&, before = last] { return last > before; });
      return last;
    };
    const Time first = next_picture();
    longest_gap = std::max(longest_gap, next_picture() - first);
  }
  EXPECT_LE(longest_gap / 1ms, (thin_battle().media.segment() + deadline::kPlayerBuffer) / 1ms);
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
