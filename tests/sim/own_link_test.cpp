// Viewers whose own link stalls or is slow, on the whole simulated cluster.
#include <gmock/gmock.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

class OwnLink : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::critical);
    spdlog::cfg::load_env_levels();
  }
  void TearDown() override {
    const check::Findings findings = cluster.finish();
    EXPECT_EQ(findings.scores.examples(), "");
    EXPECT_EQ(findings.way_back.example, "");
    EXPECT_EQ(findings.timings.broken_runs, 0);
  }

  BattleId create_at_full_bitrates(uint16_t segment_ms = 500) {
    BattleSpec spec = thin_battle();
    spec.media.segment_ms = segment_ms;
    spec.media.rung_bits_per_s = Media().rung_bits_per_s;
    return cluster.create(spec);
  }
  void cut_off_mixers(bool cut) {
    for (const NodeId mixer : cluster.with_role(Role::mixer)) cluster.cut(mixer, cut);
    const auto kind = check::Fault::Kind::role;
    check::Recorder& recorder = cluster.recorder();
    cut ? recorder.begin_outage(kind, cluster.now()) : recorder.end_outage(kind, cluster.now());
  }

  Cluster cluster;
};

// If the edge looks just as the stall ends, it takes all that waited for late, and the cap has no room for
// longer than the viewer bears a silence.
TEST_F(OwnLink, AViewerWhoseLateBytesHaveFilledTheCapStillHearsHold) {
  const BattleId battle = cluster.create();
  for (Duration stall = 2s; stall < 2500ms; stall += 15ms) {
    SimViewer& viewer = cluster.join(battle, {kGridFocus, 2});
    viewer.line().latency = 25ms;
    cluster.run_for(1200ms);
    viewer.stall(true);
    cluster.run_for(500ms);
    viewer.switch_to({kGridFocus, 0});
    cluster.run_for(stall - 800ms);
    viewer.vote(0);
    cluster.run_for(300ms);
    viewer.stall(false);
    cluster.run_for(2s);
    EXPECT_EQ(viewer.lost_connections, 0) << "after " << stall / 1ms << " ms";
    viewer.close();
  }
}

TEST_F(OwnLink, AnAutomaticSizeLeavesARungThatItsLinkCannotCarry) {
  const BattleId battle = create_at_full_bitrates();
  SimViewer& viewer = cluster.join(battle, {kGridFocus, 1 | protocol::kAutoSize});
  cluster.run_for(5s);
  ASSERT_EQ(viewer.segments.back().layout.rung(), 1);
  viewer.line().bits_per_s = 420'000;
  viewer.witness().set_slow(420'000 / 8);
  cluster.await(
      "the step down", [&] { return viewer.segments.back().layout.rung() == 0; }, 3s);
}

// It takes the first wait for silence, and gives the next edge more time.
TEST_F(OwnLink, AFixedSizeStartsThoughItsFirstPictureTakesTwoSeconds) {
  const BattleId battle = create_at_full_bitrates();
  SimViewer& viewer = cluster.add_viewer();
  viewer.line().bits_per_s = 600'000;
  viewer.witness().set_slow(600'000 / 8);
  viewer.join(battle, {kGridFocus, 3});
  cluster.run_for(10s);
  EXPECT_FALSE(viewer.segments.empty());
  viewer.close();
}

// The viewer was busy at first, so its edge overrates the round trip, and small pictures seem to take no
// time.
TEST_F(OwnLink, AnAutomaticSizeDoesNotGoBackToARungThatItsLinkStillCannotCarry) {
  const BattleId battle = create_at_full_bitrates(250);
  for (Duration busy = 12ms; busy <= 24ms; busy += 4ms) {
    SimViewer& viewer = cluster.add_viewer();
    viewer.line().proxied = true;
    viewer.line().latency = busy;
    viewer.join(battle, {kGridFocus, 2 | protocol::kAutoSize});
    const auto at_top = [&] { return !viewer.segments.empty() && viewer.segments.back().layout.rung() == 2; };
    cluster.await("the top rung", at_top);
    viewer.line().latency = 1ms;
    viewer.line().bits_per_s = 900'000;
    viewer.witness().begin_dip(cluster.now(), 900'000 / 8);
    cluster.await("the step down", [&] { return !at_top(); });
    int returns = 0;
    for (int i = 0; i < 40; ++i, cluster.run_for(250ms)) returns += at_top() ? 1 : 0;
    EXPECT_EQ(returns, 0) << busy / 1ms;
    viewer.line().bits_per_s = 1'800'000;
    cluster.await("the way back up", at_top, 5s);
    viewer.close();
  }
}

TEST_F(OwnLink, AViewerThatResumesWhileNoMixerWorksIsKeptAndHasItsTapsAnswered) {
  const BattleId battle = cluster.create();
  SimViewer& viewer = cluster.join(battle);
  // An edge without viewers would not know that it is no better off.
  for (client::EdgeNumber edge = 0; edge < kSmallCluster.edges; ++edge) cluster.join(battle, {}, edge);
  viewer.go_offline(true);
  cluster.run_for(1s);
  cut_off_mixers(true);
  cluster.run_for(3s);
  viewer.go_offline(false);
  cluster.run_for(3s);
  for (Size size = 1; size < 4; ++size)
    EXPECT_EQ(cluster.switch_to(viewer, {kGridFocus, size}), Code::timeout);
  EXPECT_EQ(viewer.lost_connections, 1);
  cut_off_mixers(false);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.switch_to(viewer, {kGridFocus, 1}), Code::ok);
}

}  // namespace
}  // namespace duelcast::test
