// Switching, mixing on demand and the delivery tree, on the whole simulated cluster.
#include <gmock/gmock.h>

#include "contracts/placement/placement.h"
#include "sim/cluster.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;

constexpr const char* kMixed = R"(segments_mixed_total{for="viewers"})";

// The longest that any of them goes without a segment, while the cluster runs for that span.
Duration longest_wait(Cluster& cluster, const std::vector<SimViewer*>& people, Duration span) {
  Duration longest{};
  std::vector<std::pair<size_t, Time>> last(people.size(), {0, cluster.now()});
  for (const Time end = cluster.now() + span; cluster.now() < end; cluster.run_for(10ms)) {
    for (size_t i = 0; i < people.size(); ++i) {
      if (people[i]->segments.size() != last[i].first) last[i] = {people[i]->segments.size(), cluster.now()};
      longest = std::max(longest, cluster.now() - last[i].second);
    }
  }
  return longest;
}

class Delivery : public testing::Test {
 protected:
  void start(const Shape& shape = kSmallCluster, const BattleSpec& spec = thin_battle(6)) {
    cluster.emplace(shape);
    battle = cluster->create(spec);
    cluster->run_for(1s);
  }

  // Spread over the edges, and over the period.
  std::vector<SimViewer*> crowd(size_t viewers, Layout layout = {}) {
    const size_t edges = cluster->with_role(Role::edge).size();
    std::vector<SimViewer*> people;
    for (size_t i = 0; i < viewers; ++i) {
      people.push_back(&cluster->add_viewer(i % edges));
      people.back()->join(battle, layout);
      cluster->run_for(Duration(500ms) / viewers);
    }
    cluster->run_for(1s);
    return people;
  }

  double total(Role role, const std::string& metric) {
    double sum = 0;
    for (const NodeId id : cluster->with_role(role)) {
      if (cluster->sim().running(id)) sum += cluster->sim().node(id).metrics().value(metric);
    }
    return sum;
  }

  // How much a metric grows while the action runs.
  double growth(Role role, const std::string& metric, const std::function<void()>& action) {
    const double before = total(role, metric);
    action();
    return total(role, metric) - before;
  }

  double requests_in_storm(size_t viewers) {
    start({.edges = 8, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
    const auto people = crowd(viewers);
    const double requests = growth(Role::mixer, "origin_requests_total", [&] {
      for (size_t i = 0; i < viewers; ++i) {
        people[i]->switch_to({seat_focus(i / 8 % 4), 0});
        cluster->run_for(Duration(1s) / viewers);
      }
      cluster->run_for(1s);
    });
    for (const SimViewer* viewer : people) EXPECT_THAT(viewer->switches, ElementsAre(Code::ok));
    return requests;
  }

  // For 4 s, the loops of the `busy` edges never rest and the timers of the `late` ones are held up.
  double shed(std::span<const NodeId> busy, std::span<const NodeId> late) {
    return growth(Role::edge, "viewers_shed_total", [&] {
      for (int turn = 0; turn < 50; ++turn) {
        for (const NodeId id : busy) cluster->sim().node(id).add_busy(80ms);
        for (const NodeId id : late) cluster->sim().pause(id, true);
        cluster->run_for(79ms);
        for (const NodeId id : late) cluster->sim().pause(id, false);
        cluster->run_for(1ms);
      }
    });
  }
  double shed_by_overloaded(std::span<const NodeId> edges) { return shed(edges, edges); }

  double stalls() { return total(Role::edge, "segments_late_total"); }

  void TearDown() override { EXPECT_EQ(cluster->finish().scores.examples(), ""); }

  std::optional<Cluster> cluster;
  BattleId battle;
};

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
  EXPECT_EQ(total(Role::mixer, kMixed), 0);
  auto people = crowd(30);
  people.push_back(&cluster->join(battle, {seat_focus(2), 3}));
  EXPECT_NEAR(growth(Role::mixer, kMixed, [&] { cluster->run_for(10s); }), 2 * 20, 2);

  for (SimViewer* viewer : people) viewer->close();
  cluster->run_for(1s);
  EXPECT_EQ(growth(Role::mixer, kMixed, [&] { cluster->run_for(5s); }), 0);
  for (const Role role : {Role::edge, Role::relay, Role::mixer}) EXPECT_EQ(total(role, "renditions"), 0);
  EXPECT_EQ(total(Role::mixer, "mixer_battles"), 0);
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

TEST_F(Delivery, ViewersDoNotNoticeAMixerOrARelayThatDiesOrFreezes) {
  start({.edges = 5, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  const auto people = crowd(50);
  for (const Role role : {Role::mixer, Role::relay}) {
    for (const Crash how : {Crash::kill, Crash::power}) {
      const NodeId victim = cluster->busiest(role, battle);
      cluster->crash(victim, how);
      cluster->run_for(3s);
      cluster->restart(victim);
      cluster->run_for(7s + cluster->sim().between(0ms, 500ms));
    }
  }
  EXPECT_EQ(stalls(), 0);
  for (const SimViewer* viewer : people) EXPECT_EQ(viewer->lost_connections, 0);
  // Everything has gone back to one mixer.
  EXPECT_NEAR(growth(Role::mixer, kMixed, [&] { cluster->run_for(10s); }), 20, 1);
}

TEST_F(Delivery, AnEdgeWhoseOwnNetworkStallsKeepsItsUpstreams) {
  start({.edges = 3, .relays = 0, .mixers = 12, .stage_cells = 1, .tally_cells = 1});
  for (int i = 0; i < 20; ++i) cluster->join(cluster->create(thin_battle(2)), {}, 0);
  cluster->run_for(3s);
  const NodeId edge = node_id("edge0");
  const Metrics& metrics = cluster->sim().node(edge).metrics();
  cluster->sim().isolate(edge, true);
  cluster->run_for(500ms);
  cluster->sim().isolate(edge, false);
  cluster->run_for(3s);
  // Only the first few go, before enough pings are out.
  EXPECT_LE(metrics.value("upstream_moves_total"), 4);
  // Those whose players ran dry may have raced to an edge that was not stalled.
  EXPECT_EQ(total(Role::edge, "viewers"), 20);
  EXPECT_GE(metrics.value("viewers"), 15);
}

TEST_F(Delivery, AfterSuchAStallTheEdgeStillLeavesADeadMixerInTime) {
  start({.edges = 1, .relays = 0, .mixers = 6, .stage_cells = 1, .tally_cells = 1});
  for (int i = 0; i < 30; ++i) cluster->join(cluster->create(thin_battle(2)), {}, 0);
  cluster->sim().isolate(node_id("edge0"), true);
  cluster->run_for(400ms);
  cluster->sim().isolate(node_id("edge0"), false);
  cluster->run_for(15s);
  const auto before = stalls();
  cluster->crash(node_id("mixer1"), Crash::power);
  EXPECT_GT(growth(Role::edge, "upstream_moves_total", [&] { cluster->run_for(3s); }), 0);
  EXPECT_EQ(stalls(), before);
}

TEST(DeliveryOnTheLastMixer, PicturesGoOnWhenAllOthersFallSilent) {
  for (const size_t mixers : {8, 16, 40}) {
    for (int seed = 1; seed <= 5; ++seed) {
      Cluster cluster({.edges = 4, .relays = 2, .mixers = mixers, .stage_cells = 1, .tally_cells = 1}, seed);
      std::vector<SimViewer*> people;
      // A battle has 16 mixers at most, and the last of those is spared.
      std::set<NodeId> spared;
      for (int i = 0; i < 3; ++i) {
        const BattleId battle = cluster.create(thin_battle(2));
        const auto own = cluster.sim().fleet().homes().ranked(battle, Role::mixer, delivery::kMostChoices);
        spared.insert(mixers > own.size() ? own.back() : node_id("mixer0"));
        for (int edge = 0; edge < 4; ++edge) people.push_back(&cluster.join(battle, {}, edge));
      }
      cluster.run_for(3s + seed * 100ms);
      for (const NodeId mixer : cluster.with_role(Role::mixer)) {
        if (!spared.contains(mixer)) cluster.cut(mixer);
      }
      EXPECT_LE(longest_wait(cluster, people, 6s) / 1ms, 2000) << mixers << " mixers, seed " << seed;
      EXPECT_EQ(cluster.finish().scores.examples(), "");
    }
  }
}

// The other cell's streams are all late, and their mixers answer every ping.
TEST(DeliveryBesideAStageOutage, AnEdgeStillLeavesADeadMixerInTime) {
  for (int seed = 1; seed <= 10; ++seed) {
    Cluster cluster({.edges = 1, .relays = 0, .mixers = 8, .stage_cells = 2, .tally_cells = 1}, seed);
    std::vector<SimViewer*> people;
    std::optional<BattleId> first;
    for (int i = 0; i < 80; ++i) {
      const BattleId battle = cluster.create(thin_battle(2));
      if (!first) first = battle;
      SimViewer& viewer = cluster.join(battle, {}, 0);
      if (battle.shard.cell != first->shard.cell) people.push_back(&viewer);
    }
    cluster.run_for(3s + seed * 25ms);
    for (const NodeId id : cluster.sim().fleet().cells().at(first->shard.cell).members)
      cluster.sim().pause(id, true);
    cluster.sim().after(600ms, [&] { cluster.crash(node_id("mixer1"), Crash::power); });
    // A period, and a player's buffer.
    EXPECT_LE(longest_wait(cluster, people, 4600ms) / 1ms, 800) << "seed " << seed;
  }
}

TEST_F(Delivery, AnEdgeShortOfCpuShedsViewersUnlessTheOthersAreAsFull) {
  start({.edges = 3, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  crowd(900);
  const auto edges = cluster->with_role(Role::edge);
  const auto first = std::span<const NodeId>(edges).first(1);
  EXPECT_EQ(shed({}, first), 0);
  EXPECT_EQ(shed(edges, {}), 0);
  EXPECT_EQ(shed(edges, first), 0);
  EXPECT_GT(shed(first, first), 20);
  cluster->run_for(3s);
  EXPECT_LT(cluster->sim().node(first[0]).metrics().value("viewers"), 280);
  EXPECT_EQ(total(Role::edge, "viewers"), 900);
}

TEST_F(Delivery, ALoneEdgeShedsNobody) {
  start({.edges = 1, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  crowd(300);
  cluster->run_for(3s);
  EXPECT_EQ(shed_by_overloaded(cluster->with_role(Role::edge)), 0);
}

TEST_F(Delivery, EdgesThatRunShortOfCpuTogetherShedNobody) {
  start({.edges = 3, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  crowd(900);
  cluster->run_for(3s);
  EXPECT_EQ(shed_by_overloaded(cluster->with_role(Role::edge)), 0);
}

TEST_F(Delivery, AnEdgeShedsNobodyToEdgesAtTheirViewerLimit) {
  start({.edges = 8,
         .relays = 1,
         .mixers = 2,
         .stage_cells = 1,
         .tally_cells = 1,
         .settings = {.edge_viewers = 260}});
  crowd(size_t{8} * 260);
  const std::array first{node_id("edge0")};
  shed(first, {});
  EXPECT_EQ(shed_by_overloaded(first), 0);
}

TEST_F(Delivery, AnEdgeShedsNobodyToADrainingOne) {
  start({.edges = 2, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  crowd(300);
  std::vector<Member> members;
  for (const auto& [id, member] : cluster->sim().fleet().members()) members.push_back(member);
  std::ranges::find(members, "edge1", &Member::name)->draining = true;
  std::vector<Cell> cells;
  for (const auto& [number, cell] : cluster->sim().fleet().cells()) cells.push_back(cell);
  cluster->sim().change_fleet(std::make_shared<Fleet>(members, cells, Settings()));
  cluster->run_for(8s);
  const std::array serving{node_id("edge0")};
  // By then the load board has caught up.
  for (int turn = 0; turn < 100; ++turn, cluster->run_for(80ms))
    cluster->sim().node(serving[0]).add_busy(80ms);
  EXPECT_EQ(shed_by_overloaded(serving), 0);
}

TEST_F(Delivery, InARushOfHandshakesAnEdgeFillsUpButLeavesItsViewersRoom) {
  start({.edges = 1, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  crowd(300);
  const NodeId edge = node_id("edge0");
  // The loop never rests, and handshakes take what the viewers leave.
  const auto admits_with = [&](double handshake_share) {
    cluster->edge(edge)->edge.count_connections(300, 20'000, handshake_share);
    for (int turn = 0; turn < 200; ++turn, cluster->run_for(25ms)) cluster->sim().node(edge).add_busy(25ms);
    return growth(Role::edge, R"(joins_total{outcome="joined"})", [&] {
             cluster->add_viewer().join(battle, {});
             cluster->run_for(100ms);
           }) > 0;
  };
  EXPECT_TRUE(admits_with(0.3));
  EXPECT_FALSE(admits_with(0.05));
  EXPECT_TRUE(admits_with(0.3));
}

// The living relay's segments all come at one moment of each period, and the pings to the dead ones after it.
TEST_F(Delivery, AnEdgeThatStillHearsOneRelayLeavesThreeDeadOnes) {
  start({.edges = 3, .relays = 4, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  std::vector<SimViewer*> people;
  for (size_t i = 0; i < 3 * kFocuses * kRungs; ++i, cluster->run_for(7ms)) {
    people.push_back(&cluster->add_viewer(i % 3));
    people.back()->join(battle, {static_cast<Focus>(i / 3 % kFocuses), static_cast<Size>(i / 3 / kFocuses)});
  }
  cluster->run_for(3150ms);
  for (const char* relay : {"relay0", "relay1", "relay2"}) cluster->crash(node_id(relay), Crash::power);
  // A period, and the time that links take to notice.
  EXPECT_LE(longest_wait(*cluster, people, 5s) / 1ms, 1200);
}

TEST_F(Delivery, ADrainingEdgeHandsItsViewersOverWithoutAGap) {
  start();
  const auto people = crowd(30);
  for (Part* part : cluster->sim().node(node_id("edge0")).parts()) part->on_drain();
  cluster->run_for(4s);
  EXPECT_EQ(cluster->sim().node(node_id("edge0")).metrics().value("viewers"), 0);
  EXPECT_EQ(total(Role::edge, "viewers"), 30);
}

TEST_F(Delivery, AFullEdgeSendsViewersOnAndKeepsItsOwn) {
  Shape shape = kSmallCluster;
  shape.settings.edge_viewers = 4;
  start(shape);
  for (int i = 0; i < 10; ++i) cluster->join(battle, {}, 0);
  EXPECT_EQ(cluster->sim().node(node_id("edge0")).metrics().value("viewers"), 4);
  EXPECT_EQ(total(Role::edge, "viewers"), 10);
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
  EXPECT_EQ(total(Role::mixer, "renditions"), 3);
  EXPECT_LE(total(Role::mixer, "mix_queue_jobs"), 3);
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

TEST_F(Delivery, ARenditionStaysWithAMixerThatIsSlowButAlive) {
  start();
  crowd(3);
  const double moves = growth(Role::edge, "upstream_moves_total", [&] {
    cluster->sim().work_time = [](NodeId, Workers workers) {
      return workers == Workers::mixing ? 200ms : 1ms;
    };
    cluster->run_for(3s);
  });
  EXPECT_EQ(moves, 0);
  EXPECT_EQ(total(Role::mixer, "renditions"), 1);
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

TEST_F(Delivery, AnEdgeThatRunsLateTakesNoMoreViewersUntilItHasCaughtUp) {
  start({.edges = 1, .relays = 1, .mixers = 1, .stage_cells = 1, .tally_cells = 1});
  crowd(260);
  SimViewer* late_comer = nullptr;
  for (int stall = 0; stall < 20; ++stall) {
    cluster->sim().pause(node_id("edge0"), true);
    if (stall == 10) (late_comer = &cluster->add_viewer())->join(battle, {});
    cluster->run_for(90ms);
    cluster->sim().pause(node_id("edge0"), false);
    cluster->run_for(10ms);
  }
  EXPECT_EQ(total(Role::edge, "viewers"), 260);
  EXPECT_GT(total(Role::edge, R"(joins_total{outcome="refused"})"), 0);
  cluster->await("the refused viewer's join", [&] { return !late_comer->segments.empty(); });
}

TEST_F(Delivery, FieldCaseAStormMeetsAFrozenMixer) {
  start({.edges = 20, .relays = 2, .mixers = 3, .stage_cells = 1, .tally_cells = 1});
  const auto people = crowd(100);
  const NodeId first_choice = cluster->busiest(Role::mixer, battle);
  cluster->pause(first_choice);
  for (SimViewer* viewer : people) viewer->switch_to({seat_focus(4), 1});
  cluster->run_for(2s);
  for (const SimViewer* viewer : people) EXPECT_THAT(viewer->switches, ElementsAre(Code::ok));
  EXPECT_NEAR(growth(Role::mixer, kMixed, [&] { cluster->run_for(5s); }), 10, 1);

  cluster->recorder().begin_outage(check::Fault::Kind::role, cluster->now());
  for (const NodeId id : cluster->with_role(Role::mixer)) cluster->pause(id);
  size_t messages = 0;
  cluster->sim().tap = [&](NodeId, NodeId to, const Bytes&) {
    messages += cluster->member(to).role == Role::mixer;
  };
  for (SimViewer* viewer : people) viewer->switch_to({seat_focus(5), 1});
  cluster->run_for(2s);
  for (const SimViewer* viewer : people) {
    EXPECT_THAT(viewer->switches, ElementsAre(Code::ok, testing::Ne(Code::ok)));
    EXPECT_EQ(viewer->lost_connections, 0);
  }
  // Once the mixers are known to be silent, nobody asks them again.
  cluster->run_for(2s);
  messages = 0;
  cluster->run_for(2s);
  cluster->sim().tap = {};
  EXPECT_EQ(messages, 0);

  for (const NodeId id : cluster->with_role(Role::mixer)) cluster->pause(id, false);
  const size_t had = people[0]->segments.size();
  cluster->run_for(2s);
  EXPECT_GE(people[0]->segments.size(), had + 3);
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
  EXPECT_LE(total(Role::edge, "cached_segment_bytes"), (3 * 4 + 10 * 0.075) * spec.media.segment_budget(0));
  stuck.stall(false);
  cluster->run_for(4s);
  EXPECT_THAT(stuck.run_ends, testing::IsEmpty());
  EXPECT_EQ(stuck.segments.back().layout, Layout());
  EXPECT_GE(stuck.segments.back().header.index + 2, people[8]->segments.back().header.index);
}

}  // namespace
}  // namespace duelcast::test
