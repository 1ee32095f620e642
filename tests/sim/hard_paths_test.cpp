// Paths and loads on which the timed promises are known to break.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/cluster.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

class HardPaths : public testing::Test {
 protected:
  HardPaths() { spdlog::set_level(spdlog::level::critical); }

  void expect_every_promise() { EXPECT_EQ(cluster.finish().scores.examples(), ""); }

  // A viewer votes for half a minute. Gives the longest wait for an answer.
  Duration vote_on_long_segments(BattleSpec spec, Duration gap) {
    spec.media.segment_ms = 1000;
    SimViewer& viewer = cluster.join(cluster.create(spec));
    Duration longest_wait{};
    viewer.after_answer = [&](const client::Cast& cast, VoteAnswer /*answer*/) {
      longest_wait = std::max(longest_wait, cluster.now() - cast.first_sent);
    };
    for (Duration spent{}; spent < 30s; spent += gap, cluster.run_for(gap)) viewer.vote(0);
    expect_every_promise();
    return longest_wait;
  }

  Cluster cluster;
};

TEST_F(HardPaths, ADelayThatFallsAtOnceKeepsTheBitrateCap) {
  SimViewer& viewer = cluster.join(cluster.create());
  for (int round = 0; round < 20; ++round) {
    for (Duration delay = 100ms; delay <= 500ms; delay += 100ms, cluster.run_for(1s))
      viewer.line().latency = delay;
    cluster.run_for(cluster.sim().between(2s, 3s));
    viewer.line().latency = 5ms;
    cluster.run_for(3s);
  }
  EXPECT_KNOWN_BUG(expect_every_promise(), "bitrate");
}

TEST_F(HardPaths, AViewerWithoutReportsKeepsTheBitrateCapBehindAProxy) {
  SimViewer& viewer = cluster.add_viewer();
  viewer.line().latency = 40ms;
  viewer.line().proxied = true;
  viewer.line().reports = false;
  viewer.join(cluster.create(), {});
  for (int round = 0; round < 20; ++round) {
    cluster.run_for(cluster.sim().between(3s, 4s));
    viewer.line().offline = true;
    cluster.run_for(450ms);
    viewer.line().offline = false;
  }
  EXPECT_KNOWN_BUG(expect_every_promise(), "bitrate");
}

// Gives the promises that broke.
std::string switch_on_a_round_trip_of_600_ms(uint64_t seed) {
  Cluster cluster(kSmallCluster, seed);
  BattleSpec spec = thin_battle();
  spec.media.rung_bits_per_s = Media().rung_bits_per_s;
  spec.media.segment_ms = 1000;
  const BattleId battle = cluster.create(spec);
  std::vector<SimViewer*> viewers(5);
  for (SimViewer*& viewer : viewers) {
    viewer = &cluster.add_viewer();
    viewer->line().latency = 270ms;
    viewer->line().bits_per_s = spec.media.rung_bits_per_s[3] * 3 / 2;
    viewer->join(battle, {seat_focus(0), 3});
    cluster.run_for(1200ms);
  }
  for (int tap = 0; tap < 100; ++tap, cluster.run_for(cluster.sim().between(400ms, 600ms)))
    viewers[tap % viewers.size()]->switch_to({seat_focus(tap % 2), 3});
  return cluster.finish().scores.examples();
}

TEST_F(HardPaths, ARoundTripOf600MsKeepsThePromisesOnAHighRungWithLongSegments) {
  for (uint64_t seed = 1; seed <= 16; ++seed) EXPECT_EQ(switch_on_a_round_trip_of_600_ms(seed), "") << seed;
}

// Gives an example of a viewer that was too long without a picture.
std::string switch_in_a_lag(Cluster& cluster, Duration lag) {
  const BattleId battle = cluster.create(thin_battle(6));
  std::vector<SimViewer*> viewers(12);
  for (size_t i = 0; i < viewers.size(); ++i) viewers[i] = &cluster.join(battle, {}, i % 3);
  cluster.lag(lag);
  for (int tap = 0; tap < 40; ++tap, cluster.run_for(250ms))
    viewers[tap % viewers.size()]->switch_to({seat_focus(cluster.draw(6)), 0});
  cluster.lag(0s);
  cluster.run_for(5s);
  const check::Findings findings = cluster.finish();
  EXPECT_EQ(findings.scores.examples(), "");
  return findings.way_back.example;
}

TEST_F(HardPaths, ALagOfAThirdOfASecondLeavesNoViewerLongWithoutAPicture) {
  EXPECT_EQ(switch_in_a_lag(cluster, 333ms), "");
}

TEST_F(HardPaths, ALagOfHalfASecondLeavesNoViewerLongWithoutAPicture) {
  const std::string example = switch_in_a_lag(cluster, 500ms);
  EXPECT_KNOWN_BUG(EXPECT_EQ(example, ""), "had no live picture");
}

TEST_F(HardPaths, RunsThatBridgeInALagOfAThirdOfASecondGetPicturesAgain) {
  const BattleId battle = cluster.create();
  std::vector<SimViewer*> viewers(3);
  for (size_t i = 0; i < viewers.size(); ++i) viewers[i] = &cluster.join(battle, {}, i);
  cluster.lag(333ms);
  for (const bool offline : {true, false}) {
    cluster.run_for(4s);
    for (SimViewer* viewer : viewers) viewer->go_offline(offline);
  }
  cluster.run_for(8s);
  for (const SimViewer* viewer : viewers) EXPECT_LT(cluster.now() - viewer->last_picture, 2s);
  cluster.lag(0s);
  expect_every_promise();
}

// Release 0.9.0 promised this in any lag, and kept it by showing nothing.
TEST_F(HardPaths, ALagOfAThirdOfASecondBringsNoPictureOverOneAndAHalfSecondsOld) {
  const BattleId battle = cluster.create();
  std::vector<SimViewer*> viewers(3);
  for (size_t i = 0; i < viewers.size(); ++i) viewers[i] = &cluster.join(battle, {}, i);
  int64_t oldest_ms = 0;
  for (SimViewer* viewer : viewers) {
    viewer->after_segment = [&, viewer] {
      const Segment& segment = viewer->segments.back();
      const auto age_ms = static_cast<int64_t>(cluster.sim().wall_ms() - segment.header.cut_ms);
      if (!segment.layout.is_bridge()) oldest_ms = std::max(oldest_ms, age_ms - viewer->line().latency / 1ms);
    };
  }
  cluster.lag(333ms);
  cluster.run_for(10s);
  for (SimViewer* viewer : viewers) viewer->after_segment = {};
  EXPECT_LE(oldest_ms, 2100);
  EXPECT_KNOWN_BUG(EXPECT_LE(oldest_ms, 1500), "oldest_ms");
}

TEST_F(HardPaths, ASteadyLagMakesNoLinkSeemToKeepFailing) {
  cluster.join(cluster.create());
  cluster.lag(250ms);
  cluster.run_for(15s);
  for (const NodeId edge : cluster.with_role(Role::edge))
    EXPECT_EQ(cluster.sim().node(edge).hearing().footing(cluster.now()), Hearing::Footing::firm);
}

TEST_F(HardPaths, ALastingLagMakesNoLinkSeemToKeepFailingEither) {
  cluster.join(cluster.create());
  cluster.lag(250ms);
  cluster.run_for(15s);
  int doubts = 0;
  for (int second = 0; second < 300 && doubts == 0; ++second, cluster.run_for(1s)) {
    for (const NodeId edge : cluster.with_role(Role::edge))
      doubts += cluster.sim().node(edge).hearing().footing(cluster.now()) != Hearing::Footing::firm ? 1 : 0;
  }
  EXPECT_KNOWN_BUG(EXPECT_EQ(doubts, 0), "doubts");
}

// Edges send each other only notices, one in each second.
TEST(ALongLag, LeavesNoLinkSeemingToKeepFailingOnceItIsOver) {
  spdlog::set_level(spdlog::level::critical);
  for (const Duration lag : {300ms, 450ms, 600ms, 900ms}) {
    Cluster cluster({.edges = 7, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
    cluster.run_for(3s);
    cluster.lag(lag);
    cluster.run_for(10s);
    cluster.lag(0ms);
    cluster.run_for(20s);
    int false_alarms = 0;
    for (const Time end = cluster.now() + 5s; cluster.now() < end; cluster.run_for(50ms)) {
      for (const NodeId edge : cluster.with_role(Role::edge)) {
        for (const NodeId other : cluster.with_role(Role::edge))
          false_alarms += cluster.sim().node(edge).healthy(other) ? 0 : 1;
      }
    }
    EXPECT_EQ(false_alarms, 0) << lag / 1ms;
  }
}

// The tap waits behind a vote that TCP has yet to resend, and no mixer can serve it.
TEST_F(HardPaths, ATapJustAfterAnOutageIsRefusedByItsEdgeInTime) {
  const BattleId battle = cluster.create(thin_battle(2, 1000s));
  int late = 0;
  for (Duration dark = 650ms; dark < 1050ms; dark += 10ms) {
    SimViewer& viewer = cluster.join(battle);
    cluster.run_for(cluster.sim().between(2s, 3s));
    cluster.blackout();
    viewer.vote(0);
    for (const NodeId mixer : cluster.with_role(Role::mixer)) cluster.pause(mixer);
    cluster.run_for(dark);
    cluster.blackout(false);
    viewer.switch_to({seat_focus(1), 0});
    cluster.run_for(deadline::kTapAtClient - 10ms);
    late += viewer.switches.empty() ? 1 : 0;
    for (const NodeId mixer : cluster.with_role(Role::mixer)) cluster.pause(mixer, false);
    cluster.run_for(10s);
    viewer.close();
  }
  EXPECT_EQ(late, 0);
}

// Its streams move to a mixer that it began to dial in the outage.
TEST_F(HardPaths, AnEdgeServesAgainRightAfterItsOwnOutage) {
  const BattleId battle = cluster.create(thin_battle(2, 1000s));
  const NodeId edge = node_id("edge0");
  Duration longest_starved{};
  for (Duration cut = 800ms; cut < 2s; cut += 50ms) {
    SimViewer& viewer = cluster.add_viewer();
    viewer.use_edges({cluster.member(edge).url});
    viewer.join(battle, {});
    cluster.run_for(cluster.sim().between(12s, 13s));
    cluster.sim().isolate(edge, true);
    cluster.run_for(cut);
    cluster.sim().isolate(edge, false);
    const Time repaired = cluster.now();
    cluster.await("the edge's return",
                  [&] { return cluster.sim().node(edge).metrics().value("starved") == 0; });
    longest_starved = std::max(longest_starved, cluster.now() - repaired);
    viewer.close();
  }
  EXPECT_LE(longest_starved / 1ms, 300);
}

// A node that has been deaf gives a silent peer 1.5 s, which is all the time that a join has.
TEST_F(HardPaths, AJoinIsAnsweredInTimeByAnEdgeThatWasDeafAsItsMixerFailed) {
  const BattleId battle = cluster.create(thin_battle(2, 1000s));
  const NodeId edge = node_id("edge0");
  Duration longest_wait{};
  for (Duration cut = 600ms; cut < 2s; cut += 50ms) {
    SimViewer& earlier = cluster.join(battle);
    cluster.run_for(cluster.sim().between(12s, 13s));
    const NodeId mixer = cluster.busiest(Role::mixer, battle);
    cluster.sim().isolate(edge, true);
    cluster.run_for(cut);
    cluster.pause(mixer);
    cluster.sim().isolate(edge, false);
    const Time asked = cluster.now();
    SimViewer& viewer = cluster.add_viewer();
    viewer.use_edges({cluster.member(edge).url});
    viewer.join(battle, {seat_focus(1), 0});
    cluster.await("an answer", [&] { return !viewer.segments.empty() || !viewer.run_ends.empty(); });
    longest_wait = std::max(longest_wait, cluster.now() - asked);
    cluster.pause(mixer, false);
    viewer.close();
    earlier.close();
  }
  EXPECT_LE(longest_wait / 1ms, 1500);
}

TEST_F(HardPaths, TenVotesASecondAreAnsweredInTimeOnAThinRungWithLongSegments) {
  const Duration longest_wait = vote_on_long_segments(thin_battle(), 100ms);
  EXPECT_LE(longest_wait, 1500ms);
}

TEST_F(HardPaths, TwentyFiveVotesASecondAreAnsweredInTimeOnTheThinnestRung) {
  const int64_t longest_wait_ms = vote_on_long_segments(thin_battle(), 40ms) / 1ms;
  EXPECT_KNOWN_BUG(EXPECT_LE(longest_wait_ms, 1500), "longest_wait_ms");
}

// The path of rough-phones.toml. After a long burst of losses, TCP resends only at its timeout.
TEST_F(HardPaths, ATapIsShownInTimeThoughItsPictureMeetsABurstOfLosses) {
  constexpr Duration kRoundTrip = 60ms;
  constexpr Size kSize = 3 | protocol::kAutoSize;
  const BattleSpec spec = thin_battle(2, 2000s);
  SimViewer& viewer = cluster.add_viewer();
  Line& line = viewer.line();
  line.latency = kRoundTrip / 2;
  line.bits_per_s = 3 * spec.media.rung_bits_per_s[3];
  viewer.join(cluster.create(spec), {kGridFocus, kSize});
  bool tapped = false;
  line.on_written = [&](size_t bytes) {
    if (bytes < spec.media.segment_budget(0) / 2 || !std::exchange(tapped, false)) return;
    line.offline = true;
    cluster.sim().after(530ms, [&line] { line.offline = false; });
  };
  for (int tap = 0; tap < 150; ++tap) {
    cluster.run_for(cluster.sim().between(8s, 9s));
    line.latency = kRoundTrip / 2 + cluster.sim().between(0ms, 25ms);
    tapped = viewer.switch_to({seat_focus(tap % 2), kSize});
  }
  cluster.run_for(3s);
  const double slowest_s = cluster.finish().timings.all.to_display.maximum();
  EXPECT_KNOWN_BUG(EXPECT_LE(slowest_s, to_seconds(1200ms + 3 * kRoundTrip)), "slowest_s");
}

TEST_F(HardPaths, ABacklogOfVotesOnTwoConnectionsCostsNoPicture) {
  BattleSpec spec = thin_battle();
  spec.media.segment_ms = 1000;
  SimViewer& viewer = cluster.join(cluster.create(spec));
  const auto vote_for = [&](Duration span) {
    for (Duration spent{}; spent < span; spent += 100ms, cluster.run_for(100ms)) {
      viewer.vote(0);
      if (spent % 2s == 0s && viewer.client().watching()) viewer.switch_to({seat_focus(spent / 2s % 2), 0});
    }
  };
  const auto pause_stage = [this](bool paused) {
    cluster.set_outage(check::Fault::Kind::role, paused);
    for (const NodeId member : cluster.with_role(Role::stage)) cluster.pause(member, paused);
  };
  pause_stage(true);
  vote_for(40s);
  pause_stage(false);
  vote_for(60s);
  expect_every_promise();
}

TEST_F(HardPaths, EdgesThatAreAllShortOfCpuKeepTheirViewersPromises) {
  const BattleId battle = cluster.create();
  std::vector<SimViewer*> viewers(200);
  for (SimViewer*& viewer : viewers) (viewer = &cluster.add_viewer())->join(battle, {});
  cluster.run_for(3s);
  const auto slow_down = [this](double times) {
    for (const NodeId edge : cluster.with_role(Role::edge)) cluster.sim().hardware(edge).slowness = times;
  };
  slow_down(1000);
  for (SimViewer* viewer : viewers) viewer->switch_to({seat_focus(1), 0});
  cluster.run_for(10s);
  slow_down(1);
  cluster.run_for(10s);
  const check::Scores scores = cluster.finish().scores;
  for (const check::Promise promise : check::kPromises) {
    if (promise == check::Promise::gapless || promise == check::Promise::switching) continue;
    EXPECT_EQ(scores[promise].violations, 0) << name_of(promise);
  }
  EXPECT_KNOWN_BUG(EXPECT_EQ(scores.examples(), ""), "was sent a bridge");
}

}  // namespace
}  // namespace duelcast::test
