// Switching, sizes and mixing on demand.
#include "sim/delivery.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;

TEST_F(Delivery, AColdSwitchLandsOnTheVeryNextSegment) {
  start();
  SimViewer& viewer = cluster->join(battle);
  for (Focus focus = 1; focus < kFocuses; ++focus) {
    cluster->run_for(cluster->sim().between(0ms, 450ms));
    const size_t had = viewer.segments.size();
    const Layout layout{focus, static_cast<Size>(focus % kSizes)};
    ASSERT_EQ(cluster->switch_to(viewer, layout), Code::ok);
    ASSERT_EQ(viewer.segments.size(), had + 1);
    EXPECT_EQ(viewer.segments.back().layout, layout);
  }
  EXPECT_EQ(stalls(), 0);
}

TEST_F(Delivery, OnlyWatchedRenditionsAreMixedAndEachOnce) {
  start();
  EXPECT_EQ(cluster->total(Role::mixer, kMixed), 0);
  auto people = crowd(30);
  people.push_back(&cluster->join(battle, {seat_focus(2), 3}));
  EXPECT_NEAR(growth(Role::mixer, kMixed, [&] { cluster->run_for(10s); }), 2 * 20, 2);

  for (SimViewer* viewer : people) viewer->close();
  cluster->run_for(1s);
  EXPECT_EQ(growth(Role::mixer, kMixed, [&] { cluster->run_for(5s); }), 0);
  for (const Role role : {Role::edge, Role::relay, Role::mixer})
    EXPECT_EQ(cluster->total(role, "renditions"), 0);
  EXPECT_EQ(cluster->total(Role::mixer, "mixer_battles"), 0);
}

TEST_F(Delivery, AStormAsksTheMixersOnceOrTwiceForEachLayoutAndSubscriber) {
  // Four layouts, for two direct edges and one relay each.
  EXPECT_LE(requests_in_storm(640), 2 * 4 * 3);
}

TEST_F(Delivery, ALaterTapSupersedesAnOpenOneAndABadOneChangesNothing) {
  start(kSmallCluster, thin_battle(2));
  SimViewer& viewer = cluster->join(battle);
  viewer.switch_to({seat_focus(0), 1});
  viewer.switch_to({seat_focus(1), 1});
  cluster->run_for(1s);
  viewer.switch_to({seat_focus(5), 1});
  cluster->run_for(1s);
  EXPECT_THAT(viewer.switches, ElementsAre(Code::superseded, Code::ok, Code::unknown_layout));
  EXPECT_EQ(viewer.segments.back().layout, (Layout{seat_focus(1), 1}));
}

TEST_F(Delivery, AViewerStartsWithItsOwnRoomsHostBig) {
  BattleSpec spec = thin_battle(3);
  std::swap(spec.hosts[0], spec.hosts[2]);
  start(kSmallCluster, spec);
  const SimViewer& from_host0 = cluster->join(battle, {protocol::kOwnRoomFocus, 2});
  EXPECT_EQ(from_host0.segments[0].layout, (Layout{seat_focus(2), 2}));
}

TEST_F(Delivery, ALeadFlipCausesNoSwitchForViewersWhoFollowTheLead) {
  start();
  const SimViewer& viewer = cluster->join(battle, {kLeaderFocus, 1});
  const auto big_seat = [&] {
    const CutHeader& header = viewer.segments.back().header;
    return tile_seats(kLeaderFocus, header.seating, header.counts)[0];
  };
  const double requests = growth(Role::mixer, "origin_requests_total", [&] {
    for (const HostNumber host : {3, 4}) {
      cluster->gift(battle, host, 100 * host);
      cluster->run_for(2s);
      EXPECT_EQ(big_seat(), host);
    }
  });
  EXPECT_EQ(requests, 0);
}

TEST_F(Delivery, TheAutomaticSizeStepsDownOnASlowLinkAndUpAgain) {
  start();
  SimViewer& viewer = cluster->join(battle, {kGridFocus, protocol::kAutoSize | 3});
  const auto rung = [&] { return viewer.segments.back().layout.rung(); };
  EXPECT_EQ(rung(), 0);
  cluster->await(
      "the top rung", [&] { return rung() == 3; }, 2s);
  viewer.line().bits_per_s = 30'000;
  cluster->await("a lower rung", [&] { return rung() < 3; });
  cluster->run_for(20s);
  EXPECT_EQ(rung(), 2);
  viewer.line().bits_per_s = 0;
  cluster->await(
      "the top rung", [&] { return rung() == 3; }, 90s);
  EXPECT_THAT(viewer.run_ends, testing::IsEmpty());
}

TEST_F(Delivery, TheAutomaticSizeKeepsToTheAllowedSizes) {
  BattleSpec spec = thin_battle();
  spec.sizes = 0b0110;
  start(kSmallCluster, spec);
  const SimViewer& viewer = cluster->join(battle, {kGridFocus, protocol::kAutoSize | 3});
  cluster->run_for(5s);
  EXPECT_EQ(viewer.segments.front().layout.size, 1);
  EXPECT_EQ(viewer.segments.back().layout.size, 2);
}

TEST_F(Delivery, TheAutomaticSizePassesOverSizesThatAreLeftOut) {
  BattleSpec spec = thin_battle();
  spec.sizes = 0b1001;
  start(kSmallCluster, spec);
  const SimViewer& viewer = cluster->join(battle, {kGridFocus, protocol::kAutoSize | 3});
  cluster->run_for(5s);
  EXPECT_EQ(viewer.segments.back().layout.size, 3);
}

TEST_F(Delivery, FieldCaseMixersAreFull) {
  BattleSpec spec = thin_battle(6);
  // Rung 0 takes a fifth of a mixer.
  spec.media.rung_bits_per_s = {10'000, 10'000, 10'000, 10'000};
  spec.media.mix_cpu_us = 190'000;
  start({.edges = 3, .relays = 1, .mixers = 1, .stage_cells = 1, .tally_cells = 1}, spec);
  cluster->sim().work_time = [](NodeId, Workers workers) { return workers == Workers::mixing ? 95ms : 1ms; };
  const auto people = crowd(13);
  for (Focus focus = 1; focus < 12; ++focus) people[focus]->switch_to({focus, 0});
  cluster->run_for(2s);

  std::multiset<Code> answers;
  for (const SimViewer* viewer : people) answers.insert(viewer->switches.begin(), viewer->switches.end());
  // A fourth rendition would take the room that so small an audience leaves to other battles.
  EXPECT_EQ(answers.count(Code::ok), 2);
  EXPECT_EQ(answers.count(Code::overloaded), 9);
  EXPECT_EQ(growth(Role::edge, "segments_late_total", [&] { cluster->run_for(3s); }), 0);
  EXPECT_EQ(cluster->total(Role::mixer, "renditions"), 3);
  EXPECT_LE(cluster->total(Role::mixer, "mix_queue_jobs"), 3);
}

TEST_F(Delivery, ABattleThatOutgrowsOneMixerSpillsToTheOthers) {
  BattleSpec spec = thin_battle(6);
  spec.media.mix_cpu_us = 160'000;
  start({.edges = 3, .relays = 1, .mixers = 3, .stage_cells = 1, .tally_cells = 1}, spec);
  cluster->sim().work_time = [](NodeId, Workers workers) { return workers == Workers::mixing ? 20ms : 1ms; };
  const auto people = crowd(12);
  for (Focus focus = 1; focus < 12; ++focus) people[focus]->switch_to({focus, 0});
  cluster->run_for(1500ms);
  for (Focus focus = 1; focus < 12; ++focus) EXPECT_THAT(people[focus]->switches, ElementsAre(Code::ok));
  for (const NodeId id : cluster->with_role(Role::mixer)) {
    EXPECT_LE(cluster->sim().node(id).metrics().value("mixer_load_share"), 0.3);
  }
}

TEST_F(Delivery, FullMixersAreAskedLessAndLess) {
  BattleSpec spec = thin_battle(6);
  spec.media.rung_bits_per_s = {10'000, 10'000, 10'000, 10'000};
  spec.media.mix_cpu_us = 500'000;
  start({.edges = 1, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, spec);
  cluster->sim().work_time = [](NodeId, Workers workers) { return workers == Workers::mixing ? 250ms : 1ms; };
  cluster->join(battle, {seat_focus(0), 0});
  SimViewer& viewer = cluster->join(battle, {seat_focus(1), 0});
  const auto declines_in_five_seconds = [&] {
    return growth(Role::mixer, "renditions_declined_total", [&] {
      for (int tap = 0; tap < 25; ++tap, cluster->run_for(200ms)) viewer.switch_to({seat_focus(2), 0});
    });
  };
  declines_in_five_seconds();
  // Each walk asks each mixer once, and one starts every two seconds.
  EXPECT_LE(declines_in_five_seconds(), 2 * 3);
  EXPECT_THAT(viewer.switches, testing::Each(Code::overloaded));
}

// A lag leaves a cut's age in doubt at each hop, so its picture seems older than its bridge.
TEST_F(Delivery, ARunThatHasBridgedInALagDoesNotWaitForEachBridgeToBeOldEnough) {
  start({.edges = 12, .relays = 1, .mixers = 1, .stage_cells = 1, .tally_cells = 1}, thin_battle(2));
  const auto people = crowd(24);
  cluster->lag(130ms);
  cluster->run_for(3s);
  for (int i = 0; i < 12; ++i) {
    SimViewer& viewer = *people[i];
    viewer.go_offline(true);
    cluster->run_for(3s + i * 40ms);
    viewer.go_offline(false);
    while (viewer.last_picture < cluster->now() - 1s) {
      const size_t had = viewer.segments.size();
      const bool bridging = viewer.segments.back().layout.is_bridge();
      cluster->await(
          "a segment", [&] { return viewer.segments.size() > had; }, bridging ? 150ms : 2s);
    }
  }
  cluster->lag(0s);
}

TEST_F(Delivery, AnEdgeThatHearsItsUpstreamsLateIsNotStarvedByAColdJoin) {
  start({.edges = 1, .relays = 1, .mixers = 1, .stage_cells = 1, .tally_cells = 1}, thin_battle(3));
  // Hosts would starve it too.
  for (const char* host : {"host0", "host1", "host2"}) cluster->host(battle, host).go_offline(true);
  crowd(1);
  cluster->lag(150ms);
  cluster->run_for(5s);
  Node& edge = cluster->sim().node(node_id("edge0"));
  for (Seat seat = 0; seat < 3; ++seat) {
    SimViewer& viewer = cluster->add_viewer();
    viewer.join(battle, {seat_focus(seat), 0});
    bool starved = false;
    cluster->await("a picture", [&] {
      starved |= edge.metrics().value("starved") > 0 && !edge.hearing().deaf();
      return !viewer.segments.empty();
    });
    EXPECT_FALSE(starved) << seat;
  }
  cluster->lag(0s);
}

TEST_F(Delivery, ACrowdsSegmentsAreSpreadOutAgainAfterMissedCuts) {
  start({.edges = 1, .relays = 0, .mixers = 1, .stage_cells = 1, .tally_cells = 1}, thin_battle(2));
  const auto people = crowd(300);
  for (const bool paused : {true, false}) {
    cluster->set_outage(check::Fault::Kind::role, paused);
    for (const NodeId member : cluster->with_role(Role::stage)) cluster->pause(member, paused);
    cluster->run_for(paused ? 3s : 30s);
  }
  double most = 0;
  for (int look = 0; look < 50; ++look)
    most = std::max(most, growth(Role::edge, "segments_sent_total", [&] { cluster->run_for(20ms); }));
  EXPECT_LT(most, 0.5 * static_cast<double>(people.size()));
}

TEST_F(Delivery, FieldCaseOneViewerStopsReading) {
  BattleSpec spec = thin_battle(2);
  spec.media.rung_bits_per_s = {100'000, 150'000, 200'000, 400'000};
  start(kSmallCluster, spec);
  const auto people = crowd(100);
  SimViewer& stuck = *people[7];
  stuck.stall(true);
  cluster->run_for(20s);
  EXPECT_EQ(stalls(), 0);
  // Four pictures on each edge, and ten bridges.
  EXPECT_LE(cluster->total(Role::edge, "cached_segment_bytes"),
            (3 * 4 + 10 * 0.075) * spec.media.segment_budget(0));
  stuck.stall(false);
  cluster->run_for(4s);
  EXPECT_THAT(stuck.run_ends, testing::IsEmpty());
  EXPECT_EQ(stuck.segments.back().layout, Layout());
  EXPECT_GE(stuck.segments.back().header.index + 2, people[8]->segments.back().header.index);
}

}  // namespace
}  // namespace duelcast::test
