// A slow viewer that stalls, and then reads all that has piled up in its receive buffer.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/cluster.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

// It pauses after each segment, so TCP acknowledges bytes long before they are read.
class SlowReader {
 public:
  SlowReader(Cluster& cluster, SimViewer& viewer, uint32_t bytes_per_s, Duration per_segment)
      : cluster_(cluster), viewer_(viewer) {
    viewer.witness().set_slow(bytes_per_s);
    viewer.after_segment = [this, per_segment] {
      if (viewer_.segments.back().layout.is_bridge()) return;
      viewer_.line().stalled = true;
      cluster_.sim().after(per_segment, [this] { viewer_.line().stalled = stalled_; });
    };
  }

  // Its client is not told of the stall's end, and so keeps its connection, as those before 0.9.0 do.
  void stall_for(Duration span) {
    stalled_ = true;
    viewer_.stall(true);
    cluster_.run_for(span);
    viewer_.line().stalled = stalled_ = false;
    viewer_.witness().set_stalled(cluster_.now(), false);
  }

 private:
  Cluster& cluster_;
  SimViewer& viewer_;
  bool stalled_ = false;
};

// Gives the broken promises. The viewer has been watching for a while when its link narrows.
std::string violations_after(Duration stall, Duration slow_before) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster;
  const BattleSpec spec = thin_battle();
  const BattleId battle = cluster.create(spec);
  SimViewer& viewer = cluster.join(battle, {kGridFocus, 0});
  SimViewer& voter = cluster.join(battle);
  voter.after_segment = [&] { voter.vote(0); };
  cluster.run_for(10s);
  SlowReader reader(cluster, viewer, spec.media.rung_bits_per_s[0] / 8 * 3 / 2, spec.media.segment() * 3 / 5);
  cluster.run_for(slow_before);
  reader.stall_for(stall);
  cluster.run_for(15s);
  voter.after_segment = viewer.after_segment = {};
  cluster.run_for(1s);
  viewer.stall(false);
  return cluster.finish().scores.examples();
}

TEST(Backlog, ASlowReaderThatDoesNotStallKeepsEveryPromise) { EXPECT_EQ(violations_after(0s, 2s), ""); }

TEST(Backlog, ASlowReaderKeepsTheCapAndAFreshBarAfterAStall) {
  std::string violations;
  for (const Duration slow_before : {1s, 3s, 10s}) violations += violations_after(4s, slow_before);
  EXPECT_EQ(violations, "");
}

TEST(Backlog, LittleIsMixedForAViewerWhoOftenStalls) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster;
  SimViewer& viewer = cluster.join(cluster.create());
  for (int round = 0; round < 5; ++round) {
    viewer.stall(true);
    cluster.run_for(4s);
    viewer.stall(false);
    cluster.run_for(2s);
  }
  const double mixed_per_watched = cluster.total(Role::mixer, R"(segments_mixed_total{for="viewers"})") /
                                   static_cast<double>(viewer.segments.size());
  EXPECT_KNOWN_BUG(EXPECT_LE(mixed_per_watched, 1.1), "mixed_per_watched");
}

// As in a load run: it reads at half the bitrate that it joins with, and asks for a rung less while it lags.
std::string taps_of_a_narrow_stalling_viewer(uint64_t seed) {
  Cluster cluster(kSmallCluster, seed);
  BattleSpec spec = thin_battle(2, 2000s);
  spec.media.segment_ms = 1000;
  const uint32_t bytes_per_s = spec.media.rung_bits_per_s[3] / 8 / 2;
  SimViewer& viewer = cluster.add_viewer();
  viewer.witness().set_slow(bytes_per_s);
  viewer.witness().set_impaired();
  viewer.keep_backlogs();
  bool stalled = false;
  viewer.after_segment = [&] {
    viewer.line().stalled = true;
    const size_t bytes = wire::encode(viewer.segments.back()).size();
    cluster.sim().after(Duration(1s) * bytes / bytes_per_s, [&] { viewer.line().stalled = stalled; });
  };
  viewer.join(cluster.create(spec), {kGridFocus, 3});
  for (int round = 0; round < 3; ++round) {
    for (const Time end = cluster.now() + 21s; cluster.now() < end;) {
      cluster.run_for(cluster.sim().between(100ms, 4s));
      Layout layout = viewer.client().wanted_layout();
      if (layout.size > 0 && viewer.witness().behind_by() > 2s) --layout.size;
      viewer.switch_to({seat_focus(layout.focus % 2), layout.size});
    }
    viewer.stall(stalled = true);
    cluster.run_for(9s);
    viewer.stall(stalled = false);
  }
  viewer.after_segment = {};
  return cluster.finish().scores.examples();
}

TEST(Backlog, ANarrowViewerWhoKeepsItHasEveryTapAnswered) {
  spdlog::set_level(spdlog::level::critical);
  std::string broken;
  for (uint64_t seed = 1; seed <= plays_to_show(40, 1) && broken.empty(); ++seed)
    broken = taps_of_a_narrow_stalling_viewer(seed);
  EXPECT_KNOWN_BUG(EXPECT_EQ(broken, ""), "had to refuse a tap itself");
}

}  // namespace
}  // namespace duelcast::test
