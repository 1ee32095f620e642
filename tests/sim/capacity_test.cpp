// Nodes that are short of CPU while others have room, and fleets that are short as a whole.
#include "contracts/model/deadlines.h"
#include "edge/load/level.h"
#include "sim/delivery.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

constexpr const char* kShed = "viewers_shed_total";
constexpr const char* kRefused = R"(joins_total{outcome="refused"})";

class Capacity : public Delivery {
 protected:
  // From now on, the work that these nodes did in the next 2 s takes that share of their time.
  void make_busy(const std::vector<NodeId>& nodes, double share) {
    std::vector<double> before;
    before.reserve(nodes.size());
    for (const NodeId id : nodes) before.push_back(hardware(id).work_s);
    cluster->run_for(2s);
    for (size_t i = 0; i < nodes.size(); ++i)
      hardware(nodes[i]).slowness = share * 2 / (hardware(nodes[i]).work_s - before[i]);
  }
  // As a scenario's `slow`: they get `ratio` times the CPU that they need.
  void slow(const std::vector<NodeId>& nodes, double ratio) { make_busy(nodes, 1 / ratio); }

  // Its loop counts as busy for that long, though its work takes no time.
  void waits_for_core(NodeId id, Duration span) {
    Node& node = cluster->sim().node(id);
    waits_[id].until = cluster->now() + span;
    if (!waits_[id].turn) {
      waits_[id].turn.emplace(node, [this, id, &node] {
        node.add_busy(10ms);
        if (cluster->now() < waits_[id].until) waits_[id].turn->set_in(10ms);
      });
    }
    waits_[id].turn->set_by(node.now() + 10ms);
  }

  // A viewer's way into a chain takes a second subscription for a while.
  void settle_on_chains() {
    if (thin_battle().media.has_chains()) cluster->run_for(10s);
  }

  Hardware& hardware(NodeId id) { return cluster->sim().hardware(id); }
  double metric(NodeId id, const std::string& name) { return cluster->sim().node(id).metrics().value(name); }

  // The longest that any of them waits for a picture in that span.
  Duration longest_wait(const std::vector<SimViewer*>& people, Duration span) {
    Duration longest{};
    for (const Time end = cluster->now() + span; cluster->now() < end; cluster->run_for(50ms)) {
      for (const SimViewer* viewer : people)
        longest = std::max(longest, cluster->now() - viewer->last_picture);
    }
    return longest;
  }

  void TearDown() override {
    for (const auto& [id, member] : cluster->sim().fleet().members()) hardware(id).slowness = 0;
    waits_.clear();
    Delivery::TearDown();
  }

  const Duration period = thin_battle().media.segment();

 private:
  struct Wait {
    Time until;
    std::optional<Timer> turn;
  };
  std::map<NodeId, Wait> waits_;
};

class ASlowEdge : public Capacity {
 protected:
  static constexpr size_t kEach = 600;

  void SetUp() override {
    start({.edges = 4, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
    edges = cluster->with_role(Role::edge);
    // Reports come every 8 s from a viewer's join, and would otherwise come all at once.
    for (size_t i = 0; i < edges.size() * kEach; ++i, cluster->run_for(Duration(8s) / (edges.size() * kEach)))
      people.emplace_back(&cluster->add_viewer(i % edges.size()))->join(battle, {});
    cluster->run_for(4s);
    make_busy(edges, 0.35);
  }

  // The checks are told, as in a load run, where that explains bridges and nothing else.
  void slow_as_a_fault(double ratio) {
    slow({victim}, ratio);
    check::Recorder& recorder = cluster->recorder();
    recorder.record().faults.push_back(
        {.kind = check::Fault::Kind::slow, .from = recorder.wall(cluster->now()), .edges = {0}});
  }

  // The first 5 s with 70% of the CPU that it needs. Now and then they cost pictures, but no later time may.
  void lose_cpu_suddenly() {
    slow_as_a_fault(0.7);
    const size_t fault = cluster->recorder().record().faults.size() - 1;
    const Duration wait = longest_wait(people, 5s);
    cluster->recorder().record().faults[fault].until = cluster->recorder().wall(cluster->now());
    EXPECT_LT(wait, deadline::kLongestSilence);
    const double bridges = cluster->total(Role::edge, "bridges_sent_total");
    EXPECT_LT(bridges, kEach / 2);
    const auto expect_every_picture = [&] {
      EXPECT_LT(wait, 1100ms) << "a picture is missed";
      EXPECT_EQ(bridges, 0) << "a picture is missed";
    };
    EXPECT_KNOWN_BUG(expect_every_picture(), "a picture is missed");
  }

  // They ask the victim first. Returns how many of them it takes.
  int64_t newcomers_taken(int count) {
    std::vector<SimViewer*> newcomers;
    for (int i = 0; i < count; ++i, cluster->run_for(20ms))
      newcomers.emplace_back(&cluster->add_viewer(0))->join(battle, {});
    cluster->run_for(1s);
    return std::ranges::count_if(newcomers, [](SimViewer* viewer) {
      return viewer->client().watching() && viewer->client().edge() == 0;
    });
  }

  NodeId victim = node_id("edge0");
  std::vector<NodeId> edges;
  std::vector<SimViewer*> people;
};

TEST_F(ASlowEdge, HandsOnViewersBeforeItsTimersAreLate) {
  slow({victim}, 1.1);
  EXPECT_LT(longest_wait(people, 8s), 700ms);
  EXPECT_EQ(stalls(), 0);
  EXPECT_GT(metric(victim, kShed), kEach / 10);
  EXPECT_LT(metric(victim, kShed), kEach / 3);
  EXPECT_LT(cluster->sim().node(victim).cpu().share(), 0.8);
}

TEST_F(ASlowEdge, SpreadsWhatItCannotCarryAndNobodyMovesTwice) {
  lose_cpu_suddenly();
  // It can carry 420 with no time to spare.
  EXPECT_THAT(metric(victim, "viewers"), testing::AllOf(testing::Gt(200), testing::Lt(360)));
  const double shed = metric(victim, kShed);
  EXPECT_LT(longest_wait(people, 10s), 700ms);
  EXPECT_EQ(cluster->total(Role::edge, kShed), shed);
  EXPECT_EQ(cluster->total(Role::edge, kRefused), 0);
  for (const NodeId other : edges) {
    if (other == victim) continue;
    EXPECT_NEAR(metric(other, "viewers"), kEach + shed / 3, shed / 10);
  }
  for (const SimViewer* viewer : people) ASSERT_LE(viewer->lost_connections, 1);
}

TEST_F(ASlowEdge, OnACrowdedMachineBearsASecondOfLatenessThatNoViewerNotices) {
  for (const NodeId edge : edges) hardware(edge).cores.working = 0.75;
  cluster->run_for(1s);
  const auto lateness_s = [this] { return metric(victim, "edge_lateness_seconds"); };
  for (int wait = 0; wait < 10; ++wait) {
    const double before = lateness_s();
    cluster->sim().stall(victim, 70ms);
    cluster->run_for(100ms);
    // Two waits in one turn of its loop would make it so late that it has to hand viewers on.
    for (int ms = 0; ms < 100 && lateness_s() == before; ++ms) cluster->run_for(1ms);
  }
  EXPECT_GE(lateness_s(), to_seconds(kBehindFrom));
  cluster->run_for(3s);
  EXPECT_EQ(metric(victim, kShed), 0);
  EXPECT_EQ(stalls(), 0);
}

TEST_F(ASlowEdge, OnACrowdedMachineStillSpreadsWhatItCannotCarry) {
  hardware(victim).cores.working = 0.85;
  lose_cpu_suddenly();
  EXPECT_LT(metric(victim, "viewers"), 360);
  const Duration later_wait = longest_wait(people, 5s);
  EXPECT_LT(later_wait, 500ms + deadline::kPlayerBuffer);
  EXPECT_KNOWN_BUG(EXPECT_LT(later_wait, 700ms), "later_wait");
}

TEST_F(ASlowEdge, OnAFullMachineShedsSlowlyHoweverLateItIs) {
  hardware(victim).cores.working = 0.98;
  slow_as_a_fault(1.5);
  double most_in_a_step = 0;
  for (int step = 0; step < 30; ++step) {
    const double before = metric(victim, kShed);
    for (int wait = 0; wait < 10; ++wait, cluster->run_for(20ms)) cluster->sim().stall(victim, 12ms);
    most_in_a_step = std::max(most_in_a_step, metric(victim, kShed) - before);
  }
  EXPECT_GT(metric(victim, kShed), kEach / 10);
  EXPECT_LT(most_in_a_step, kEach / 10);
}

TEST_F(ASlowEdge, GoesOnSheddingUntilItCanCarryTheRest) {
  // It keeps just enough to be measuring its load.
  for (size_t i = 260; i < kEach; ++i) people[i * edges.size()]->close();
  cluster->run_for(1s);
  slow_as_a_fault(0.7);
  cluster->run_for(15s);
  EXPECT_LT(cluster->sim().node(victim).cpu().share(), CpuLoad::kShort);
  people.resize(260 * edges.size());
  EXPECT_LT(longest_wait(people, 3s), 700ms);
}

TEST_F(ASlowEdge, LetsAnotherServeTheTapsThatItIsTooLateFor) {
  slow_as_a_fault(0.5);
  for (size_t i = 0; i < 100; ++i, cluster->run_for(20ms))
    people[people.size() - (i + 1) * edges.size()]->switch_to({seat_focus(i % 6), 0});
  cluster->run_for(3s);
  for (const SimViewer* viewer : people) ASSERT_THAT(viewer->switches, testing::Each(Code::ok));
}

TEST_F(ASlowEdge, TakesNoNewcomersForAWhileAndThenTakesThemAgain) {
  const double usual = hardware(victim).slowness;
  lose_cpu_suddenly();
  hardware(victim).slowness = usual;
  EXPECT_EQ(newcomers_taken(50), 0);
  cluster->run_for(25s);
  EXPECT_EQ(newcomers_taken(50), 50);
}

TEST_F(ASlowEdge, KeepsItsViewersAndRefusesNewcomersIfAllAreAsSlow) {
  slow(edges, 1.1);
  cluster->run_for(2s);
  std::vector<SimViewer*> newcomers;
  for (int i = 0; i < 20; ++i) newcomers.emplace_back(&cluster->add_viewer(i % 4))->join(battle, {});
  EXPECT_LT(longest_wait(people, 5s), 700ms);
  EXPECT_EQ(cluster->total(Role::edge, kShed), 0);
  EXPECT_EQ(cluster->total(Role::edge, "viewers"), people.size());
  for (SimViewer* viewer : newcomers) viewer->close();
}

TEST_F(ASlowEdge, HandsOnTheViewersOfTheLargestBattleFirst) {
  const BattleId small = cluster->create();
  std::vector<SimViewer*> few;
  for (SimViewer* viewer : people) {
    if (viewer->client().edge() == 0 && few.size() < 20) few.emplace_back(viewer)->join(small, {});
  }
  slow({victim}, 1.1);
  cluster->run_for(5s);
  EXPECT_GT(metric(victim, kShed), kEach / 10);
  for (const SimViewer* viewer : few) EXPECT_EQ(viewer->lost_connections, 0);
}

TEST_F(Capacity, SlowEdgesDoNotAllHandOnTheSameWideBattle) {
  // A battle takes another edge for each 50 viewers.
  start({.edges = 8,
         .relays = 1,
         .mixers = 2,
         .stage_cells = 1,
         .tally_cells = 1,
         .settings = {.edge_viewers = 1600}});
  const auto top = crowd(size_t{8} * 60);
  for (int others = 0; others < 5; ++others) {
    battle = cluster->create();
    crowd(size_t{8} * 50);
  }
  const auto edges = cluster->with_role(Role::edge);
  slow({edges.begin(), edges.begin() + 4}, 1.1);
  cluster->run_for(5s);
  const auto moved =
      std::ranges::count_if(top, [](SimViewer* viewer) { return viewer->lost_connections > 0; });
  EXPECT_GT(cluster->total(Role::edge, kShed), 200);
  EXPECT_LT(moved, cluster->total(Role::edge, kShed) / 2);
}

class ASlowEdgeInAFinale : public Capacity {
 protected:
  static constexpr Duration kVoting = 24s;

  // One of four edges gets `ratio` times the CPU that it needs, from that long after zero. Returns the final.
  BattlePtr play(double ratio, Duration after_zero) {
    start({.edges = 4, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1},
          thin_battle(2, kVoting));
    const Time zero = cluster->now() - 1s + kVoting;
    for (size_t i = 0; i < 1600; ++i, cluster->run_for(5ms)) cluster->add_viewer(i % 4).join(battle, {});
    cluster->run_for(2s);
    make_busy(cluster->with_role(Role::edge), 0.35);
    cluster->run_for(zero + after_zero - 2s - cluster->now());
    slow({node_id("edge0")}, ratio);
    for (; cluster->now() < zero + deadline::kGrace; cluster->run_for(25ms))
      was_overfull |= metric(node_id("edge0"), "edge_level") >= static_cast<int>(Level::overfull);
    handed_on = cluster->total(Role::edge, kShed);
    cluster->run_for(zero + 16s - cluster->now());
    BattlePtr final = *cluster->command(battle, command::Read{});
    EXPECT_EQ(final->outcome, Outcome::exact);
    return final;
  }

  // Until the close is due.
  bool was_overfull = false;
  double handed_on = 0;
};

TEST_F(ASlowEdgeInAFinale, LeavesNobodyUnheardWhomItHandsOnAtZero) {
  EXPECT_EQ(play(1.1, -1s)->voter_count.value().unheard, 0U);
  EXPECT_GT(handed_on, 0);
}

// By then a voter who moved would not be heard in time.
TEST_F(ASlowEdgeInAFinale, LeavesNobodyUnheardWhomItKeepsForTheClose) {
  EXPECT_EQ(play(1.1, 3s)->voter_count.value().unheard, 0U);
  EXPECT_TRUE(was_overfull);
}

class ASlowerEdgeInAFinale : public ASlowEdgeInAFinale {
 protected:
  void expect_every_promise() { ASlowEdgeInAFinale::TearDown(); }
  void TearDown() override {}
};

TEST_F(ASlowerEdgeInAFinale, LosesNoPictureAndDelaysNoClose) {
  const BattlePtr final = play(0.7, -1s);
  const auto length = 1ms * static_cast<int64_t>(final->closed_ms - final->created_ms);
  EXPECT_LE(length, kVoting + 6s);
  EXPECT_GT(handed_on, 0);
  EXPECT_KNOWN_BUG(expect_every_promise(), "was sent a bridge");
}

TEST_F(ASlowerEdgeInAFinale, DelaysNoCloseThoughItSlowsDownLateInTheGrace) {
  start({.edges = 2, .relays = 1, .mixers = 1, .stage_cells = 1, .tally_cells = 1}, thin_battle(2, 6s));
  const Time zero = cluster->now() + 5s;
  SimViewer& voter = *crowd(600).front();
  cluster->run_for(zero + 1500ms - cluster->now());
  slow({node_id("edge0")}, 0.6);
  // Answers that took over a second would make a spell.
  for (int i = 0; i < 16; ++i, cluster->run_for(250ms)) voter.vote(0);
  cluster->run_for(5s);
  const std::string late = cluster->finish().close_delay.example;
  EXPECT_KNOWN_BUG(EXPECT_EQ(late, ""), "where its spells allow 1000 ms");
}

class FullEdges : public Capacity {
 protected:
  void TearDown() override {}
};

TEST_F(FullEdges, CostTheirViewersNoPictureThoughACrowdTriesToJoin) {
  constexpr size_t kEach = 150;
  constexpr size_t kCrowd = 420;
  start({.edges = 2,
         .relays = 1,
         .mixers = 1,
         .stage_cells = 1,
         .tally_cells = 1,
         .settings = {.edge_viewers = kEach}});
  const std::vector<SimViewer*> people = crowd(2 * kEach);
  make_busy(cluster->with_role(Role::edge), 0.5);
  ASSERT_EQ(cluster->total(Role::edge, "viewers"), people.size());
  ASSERT_LT(longest_wait(people, 1s), 700ms);
  for (size_t i = 0; i < kCrowd; ++i, cluster->run_for(Duration(1s) / kCrowd))
    cluster->add_viewer(i % 2).join(battle, {});
  cluster->run_for(10s);
  const auto bridged = std::ranges::count_if(people, [](const SimViewer* viewer) {
    return std::ranges::any_of(viewer->segments, &Layout::is_bridge, &Segment::layout);
  });
  EXPECT_EQ(bridged, 0);
}

// Lone votes keep these loops busy, and leave the timers on time.
class EdgesBusyWithVotes : public Capacity {
 protected:
  void SetUp() override {
    start({.edges = 3, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
    people = crowd(900);
    vote();
    make_busy(cluster->with_role(Role::edge), 0.85);
    for (SimViewer* viewer : people) viewer->line().on_written = [this](size_t /*bytes*/) { ++writes_; };
    cluster->run_for(1s);
    EXPECT_GT(writes_each_per_s(), lone_writes);
  }

  void TearDown() override {
    for (SimViewer* viewer : people) viewer->line().on_written = {};
    voting_ = false;
    cluster->run_for(10ms);
    Capacity::TearDown();
  }

  double writes_each_per_s() {
    writes_ = 0;
    EXPECT_LT(longest_wait(people, 1s), 1500ms);
    return writes_ / static_cast<double>(people.size());
  }

  std::vector<SimViewer*> people;
  // One for each segment, and a few besides.
  const double pooled_writes = 1.0s / period + 0.7;
  const double lone_writes = std::max(4.0, pooled_writes);

 private:
  void vote() {
    if (!voting_) return;
    people[cluster->draw(people.size())]->vote(0);
    cluster->sim().after(Duration(1s) / (3 * people.size()), [this] { vote(); });
  }

  bool voting_ = true;
  double writes_ = 0;
};

TEST_F(EdgesBusyWithVotes, PoolThemForADeadEdgesViewers) {
  cluster->crash(node_id("edge0"));
  EXPECT_LT(longest_wait(people, 2s), 1500ms);
  EXPECT_LT(writes_each_per_s(), pooled_writes);
  EXPECT_LT(longest_wait(people, 1s), 1500ms);
  for (const char* name : {"edge1", "edge2"})
    EXPECT_LT(cluster->sim().node(node_id(name)).cpu().share(), 0.85);
}

TEST_F(EdgesBusyWithVotes, PoolNothingForAFewWhoResume) {
  make_busy(cluster->with_role(Role::edge), 0.85);
  const Node& edge = cluster->sim().node(node_id("edge0"));
  const Duration busy_before = edge.busy();
  for (const bool offline : {true, false}) {
    for (SimViewer* viewer : std::span(people).first(9)) viewer->go_offline(offline);
    cluster->run_for(2s);
  }
  EXPECT_GT(edge.busy() - busy_before, 0.8 * 4s);
  EXPECT_GT(writes_each_per_s(), lone_writes);
}

class ASlowMixer : public Capacity {
 protected:
  static constexpr Focus kLayouts = 30;

  void SetUp() override {
    start({.edges = 2, .relays = 0, .mixers = 3, .stage_cells = 1, .tally_cells = 1});
    for (size_t i = 0; i < size_t{2} * kLayouts; ++i)
      people.push_back(&cluster->join(battle, {static_cast<Focus>(i / 2), 0}, i % 2));
    settle_on_chains();
    victim = cluster->busiest(Role::mixer, battle);
    ASSERT_EQ(metric(victim, "subscriptions"), people.size());
  }

  NodeId victim = NodeId::none;
  std::vector<SimViewer*> people;
};

TEST_F(ASlowMixer, HandsOnRenditionsAFewAtATimeAndGetsThemBack) {
  slow({victim}, 1.05);
  EXPECT_LT(longest_wait(people, 10s), 800ms);
  const double kept = metric(victim, "subscriptions");
  EXPECT_LT(kept, 50);
  EXPECT_GT(kept, 10);
  EXPECT_KNOWN_BUG(EXPECT_GT(kept, 20), "kept");
  EXPECT_FALSE(cluster->sim().node(victim).cpu().is_short());
  EXPECT_LE(growth(Role::mixer, kMixed, [&] { cluster->run_for(5s); }), 5s / period * kLayouts);

  hardware(victim).slowness = 0;
  EXPECT_LT(longest_wait(people, 50s), 800ms);
  EXPECT_EQ(metric(victim, "subscriptions"), people.size());
}

TEST_F(ASlowMixer, KeepsItsRenditionsAndIsSoonLeftAloneIfAllAreBusy) {
  for (const NodeId mixer : cluster->with_role(Role::mixer)) waits_for_core(mixer, 1min);
  cluster->run_for(4s);
  // Each edge asks each other mixer again every 4 s, for a few renditions.
  EXPECT_LT(
      growth(Role::mixer, "origin_requests_total", [&] { EXPECT_LT(longest_wait(people, 10s), 600ms); }), 40);
  EXPECT_EQ(metric(victim, "subscriptions"), people.size());
  EXPECT_EQ(cluster->switch_to(*people.front(), {0, 1}), Code::ok);
}

class SlowThreads : public Capacity {
 protected:
  // The busiest mixer has time for so many pictures in ten.
  void expect_no_loss_with_time_for(int pictures) {
    BattleSpec spec = thin_battle(6);
    // Too costly to share a trip to a worker.
    spec.media.rung_bits_per_s = {40'000, 40'000, 40'000, 40'000};
    spec.media.mix_cpu_us = 4'100;
    start({.edges = 2, .relays = 0, .mixers = 3, .stage_cells = 1, .tally_cells = 1}, spec);
    std::vector<SimViewer*> people(20);
    for (size_t i = 0; i < people.size(); ++i)
      people[i] = &cluster->join(battle, {static_cast<Focus>(i), 0}, i % 2);
    settle_on_chains();
    const NodeId victim = cluster->busiest(Role::mixer, battle);
    const auto work = period * 10 / pictures / static_cast<int>(metric(victim, "subscriptions"));
    cluster->sim().work_time = [=](NodeId id, Workers workers) {
      return id == victim && workers == Workers::mixing ? work : 1ms;
    };
    EXPECT_LT(longest_wait(people, 4s), 1500ms);
    EXPECT_LT(longest_wait(people, 5s), 800ms);
    EXPECT_EQ(cluster->total(Role::edge, "bridges_sent_total"), 0);
    Capacity::TearDown();
  }

  // The promises have been checked.
  void TearDown() override {}
};

TEST_F(SlowThreads, MakeAMixerHandOnRenditionsBeforeAnyPictureIsLost) { expect_no_loss_with_time_for(7); }

TEST_F(SlowThreads, LoseNoPictureThoughTheySlowDownByMore) { expect_no_loss_with_time_for(6); }

TEST_F(Capacity, ASlowRelayHandsOnRenditions) {
  start({.edges = 8, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  std::vector<SimViewer*> people(160);
  for (size_t i = 0; i < people.size(); ++i)
    people[i] = &cluster->join(battle, {static_cast<Focus>(i / 8), 0}, i % 8);
  const NodeId victim = cluster->busiest(Role::relay, battle);
  const double before = metric(victim, "subscriptions");
  slow({victim}, 1.05);
  EXPECT_LT(longest_wait(people, 10s), 800ms);
  EXPECT_LT(metric(victim, "subscriptions"), 0.9 * before);
  EXPECT_FALSE(cluster->sim().node(victim).cpu().is_short());
}

class AStoppingNode : public Capacity, public testing::WithParamInterface<Role> {
 protected:
  void SetUp() override {
    start({.edges = 8, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
    for (size_t i = 0; i < 80; ++i)
      people.push_back(&cluster->join(battle, {static_cast<Focus>(i / 8), 0}, i % 8));
    settle_on_chains();
    victim = cluster->busiest(GetParam(), battle);
  }
  bool drained() { return std::ranges::all_of(cluster->sim().node(victim).parts(), &Part::drained); }
  void expect_hand_over() {
    cluster->drain(victim);
    EXPECT_FALSE(drained());
    EXPECT_LT(longest_wait(people, 1200ms), 600ms);
    EXPECT_TRUE(drained());
    EXPECT_EQ(metric(victim, "subscriptions"), 0);
  }

  NodeId victim = NodeId::none;
  std::vector<SimViewer*> people;
};

TEST_P(AStoppingNode, HandsOnAllItsRenditionsAndGetsThemBack) {
  const double before = metric(victim, "subscriptions");
  expect_hand_over();
  cluster->crash(victim, Crash::kill);
  cluster->restart(victim);
  EXPECT_LT(longest_wait(people, 20s), 600ms);
  EXPECT_EQ(metric(victim, "subscriptions"), before);
}

TEST_P(AStoppingNode, HandsThemOnThoughNobodyHasCpuToSpare) {
  for (const NodeId id : cluster->with_role(GetParam())) waits_for_core(id, 10s);
  cluster->run_for(3s);
  expect_hand_over();
}

TEST_P(AStoppingNode, ServesUntilItGivesUpIfAllOthersStopToo) {
  for (const NodeId id : cluster->with_role(GetParam())) cluster->drain(id);
  EXPECT_LT(longest_wait(people, 2600ms), 600ms);
  EXPECT_TRUE(drained());
}

INSTANTIATE_TEST_SUITE_P(, AStoppingNode, testing::Values(Role::mixer, Role::relay));

TEST(AStoppingEdge, ThatGetsNoSegmentsStillSaysGoodbye) {
  Cluster cluster({.edges = 1, .relays = 1, .mixers = 1, .stage_cells = 1, .tally_cells = 1});
  const BattleId battle = cluster.create();
  for (size_t i = 0; i < 20; ++i) cluster.join(battle);
  const NodeId edge = node_id("edge0");
  for (const Role role : {Role::relay, Role::mixer, Role::stage}) {
    for (const NodeId id : cluster.with_role(role)) cluster.crash(id, Crash::kill);
  }
  cluster.drain(edge);
  cluster.run_for(3s);
  EXPECT_TRUE(std::ranges::all_of(cluster.sim().node(edge).parts(), &Part::drained));
}

class ASlowMember : public Capacity, public testing::WithParamInterface<Role> {
 protected:
  void SetUp() override {
    start({.edges = 1, .relays = 1, .mixers = 1, .stage_cells = 1, .tally_cells = 1, .logs = 6});
    viewer = &cluster->join(battle);
    members = cluster->with_role(GetParam());
    cluster->run_for(5s);
  }

  size_t led_by(NodeId id) {
    return std::ranges::count(replica_of(cluster->sim(), id).status(), id, &LogStatus::leader);
  }
  // So many votes may take the time for a resend, if each meets an election.
  void keep_voting(Duration span, size_t resent = 0) {
    const auto elections = [this] { return cluster->total(GetParam(), "log_elections_total"); };
    for (const Time end = cluster->now() + span; cluster->now() < end; cluster->run_for(200ms)) {
      const Time began = cluster->now();
      const auto before = std::pair(elections(), cluster->total(GetParam(), "log_leaderless"));
      EXPECT_TRUE(cluster->vote(*viewer, 0).saved());
      const Duration took = cluster->now() - began;
      const bool excused =
          took >= deadline::kVoteAnswer && resent > 0 && before != std::pair(elections(), 0.0);
      resent -= excused ? 1 : 0;
      EXPECT_LT(took, (excused ? 2 : 1) * deadline::kVoteAnswer);
    }
  }
  double handovers_in(Duration span) {
    return growth(GetParam(), "log_handovers_total", [&] { keep_voting(span); });
  }

  SimViewer* viewer = nullptr;
  std::vector<NodeId> members;
};

TEST_P(ASlowMember, HandsOnItsLogsAndLeadsAgainWithinAMinute) {
  const NodeId victim = members.front();
  ASSERT_EQ(led_by(victim), 2);
  waits_for_core(victim, 5s);
  keep_voting(5s);
  EXPECT_EQ(led_by(victim), 0);
  EXPECT_EQ(handovers_in(20s), 0);
  keep_voting(20s);
  EXPECT_EQ(led_by(victim), 2);
}

TEST_P(ASlowMember, LeadsAgainOnlyOnceItHasItsCoreAndRestsLongerEachTime) {
  const NodeId victim = members.front();
  waits_for_core(victim, 5s);
  cluster->run_for(5s);
  for (const Time end = cluster->now() + 40s; cluster->now() < end; cluster->run_for(100ms))
    cluster->sim().stall(victim, 30ms);
  EXPECT_EQ(led_by(victim), 0);
  cluster->run_for(40s);
  EXPECT_EQ(led_by(victim), 2);
  waits_for_core(victim, 5s);
  cluster->run_for(50s);
  EXPECT_EQ(led_by(victim), 0);
  cluster->run_for(15s);
  EXPECT_EQ(led_by(victim), 2);
}

TEST_P(ASlowMember, OnARobbedMachineLeadsNothingThoughItsLoopIsIdle) {
  const NodeId victim = members.front();
  cluster->sim().hardware(victim).cores = {.working = 0.4, .stolen = 0.55};
  cluster->run_for(5s);
  EXPECT_EQ(led_by(victim), 0);
  cluster->run_for(60s);
  EXPECT_EQ(led_by(victim), 0);
  cluster->sim().hardware(victim).cores.stolen = 0;
  cluster->run_for(60s);
  EXPECT_EQ(led_by(victim), 2);
}

// It did not hand its logs on, so it does not rest.
TEST_P(ASlowMember, OnARobbedMachineGetsNoLogBackThatItLostInAnElection) {
  const NodeId victim = members.front();
  cluster->crash(victim);
  cluster->run_for(2s);
  cluster->sim().hardware(victim).cores = {.working = 0.4, .stolen = 0.55};
  cluster->restart(victim);
  cluster->run_for(1s);
  EXPECT_EQ(growth(GetParam(), "log_handovers_total", [&] { cluster->run_for(40s); }), 0);
  EXPECT_EQ(led_by(victim), 0);
}

// The first to notice has not yet heard that the others are robbed too.
TEST_P(ASlowMember, HandsOnOnlyOnceIfAllMachinesAreRobbed) {
  for (const NodeId id : members) cluster->sim().hardware(id).cores = {.working = 0.4, .stolen = 0.55};
  EXPECT_LE(handovers_in(5s), 6);
  EXPECT_EQ(handovers_in(70s), 0);
}

// A busy member is given no log, so the slow one would keep what it won.
TEST_P(ASlowMember, WinsNoElectionThatAnotherCan) {
  const NodeId victim = members.front();
  waits_for_core(victim, 5s);
  cluster->run_for(6s);
  ASSERT_EQ(led_by(victim), 0);
  cluster->crash(members[1]);
  cluster->run_for(500ms);
  EXPECT_EQ(led_by(members[2]), 6);
}

TEST_P(ASlowMember, HandsOnItsLogsThoughTheMembersAreFarApart) {
  const NodeId victim = members.front();
  keep_voting(1s);
  cluster->lag(20ms);
  EXPECT_EQ(handovers_in(3s), 0);
  ASSERT_EQ(led_by(victim), 2);
  waits_for_core(victim, 5s);
  // One for each lane that it hands on.
  keep_voting(5s, GetParam() == Role::tally ? 2 : 0);
  EXPECT_EQ(led_by(victim), 0);
  cluster->lag(0ms);
}

// It has two logs, and room for a third. Both others may see that room at once.
TEST_P(ASlowMember, PilesNoLogsOnTheOneThatIsIdle) {
  for (const NodeId member : std::span(members).first(2)) waits_for_core(member, 10s);
  keep_voting(10s);
  EXPECT_GE(led_by(members[2]), 3);
  EXPECT_LE(led_by(members[2]), 4);
}

TEST_P(ASlowMember, KeepsItsLogsIfAllAreAsSlow) {
  for (const NodeId member : members) waits_for_core(member, 10s);
  EXPECT_EQ(handovers_in(15s), 0);
}

INSTANTIATE_TEST_SUITE_P(Cells, ASlowMember, testing::Values(Role::stage, Role::tally));

}  // namespace
}  // namespace duelcast::test
