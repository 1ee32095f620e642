// Edges that are full or draining, and where their viewers go.
#include "sim/delivery.h"

namespace duelcast::test {
namespace {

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
  EXPECT_EQ(cluster->total(Role::edge, "viewers"), 900);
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

TEST_F(Delivery, AnEdgeShedsNobodyToAnIdleOneOnAFullMachine) {
  start({.edges = 3, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  crowd(900);
  const auto edges = cluster->with_role(Role::edge);
  const auto joins_at = [&](NodeId edge) {
    return cluster->sim().node(edge).metrics().value(R"(joins_total{outcome="joined"})");
  };
  const double before = joins_at(edges[1]);
  const double others_before = joins_at(edges[2]);
  cluster->sim().hardware(edges[1]).cores.working = 0.92;
  cluster->run_for(2s);
  EXPECT_GT(shed_by_overloaded(std::span(edges).first(1)), 20);
  cluster->run_for(3s);
  EXPECT_EQ(joins_at(edges[1]), before);
  EXPECT_GT(joins_at(edges[2]), others_before + 20);
  EXPECT_EQ(cluster->total(Role::edge, "viewers"), 900);
}

class RobbedMachines : public Delivery {
 protected:
  void SetUp() override {
    start({.edges = 6, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
    crowd(1800);
    edges = cluster->with_role(Role::edge);
  }
  double viewers_of(size_t edge) { return cluster->sim().node(edges[edge]).metrics().value("viewers"); }
  // The first 300 viewers take 0.3 of each machine, and its other work as much. No loop is late.
  void play(std::vector<double> stolen, Duration span) {
    stolen.resize(edges.size());
    for (const Time end = cluster->now() + span; cluster->now() < end; cluster->run_for(500ms)) {
      for (size_t edge = 0; edge < edges.size(); ++edge)
        cluster->sim().hardware(edges[edge]).cores = {0.3 + viewers_of(edge) / 1000, stolen[edge]};
    }
  }

  std::vector<NodeId> edges;
};

TEST_F(RobbedMachines, OneShedsBeforeAnybodyIsLateAndThenRests) {
  play({0.35}, 10s);
  EXPECT_THAT(viewers_of(0), testing::AllOf(testing::Gt(60), testing::Lt(190)));
  EXPECT_EQ(growth(Role::edge, "viewers_shed_total", [&] { play({0.35}, 20s); }), 0);
  EXPECT_EQ(cluster->total(Role::edge, "viewers"), 1800);
  EXPECT_EQ(stalls(), 0);
}

TEST_F(RobbedMachines, OneIsSentNoViewersInALull) {
  play({0.5}, 6s);
  const double before = viewers_of(0);
  play({}, 1s);
  cluster->sim().hardware(edges[0]).cores.working = 0.5;
  EXPECT_GT(shed_by_overloaded(std::span(edges).last(1)), 20);
  EXPECT_LE(viewers_of(0), before);
}

TEST_F(RobbedMachines, OneIsGivenViewersAgainOnceTheTheftIsOver) {
  play({0.5}, 15s);
  const double robbed = viewers_of(0);
  play({}, 60s);
  EXPECT_GT(viewers_of(0), robbed + 50);
  EXPECT_EQ(stalls(), 0);
}

TEST_F(RobbedMachines, AllKeepTheirViewersAndTakeNewcomers) {
  play(std::vector(edges.size(), 0.35), 10s);
  crowd(30);
  EXPECT_EQ(cluster->total(Role::edge, "viewers_shed_total"), 0);
  EXPECT_EQ(cluster->total(Role::edge, "viewers"), 1830);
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

TEST_F(Delivery, ARushFillsSlowEdgesWithoutMakingAnybodyLate) {
  start({.edges = 2, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  // An edge's loop is then full with about 2,900 viewers.
  for (const NodeId edge : cluster->with_role(Role::edge)) cluster->sim().hardware(edge).slowness = 12;
  for (int step = 0; step < 14; ++step) crowd(600);
  EXPECT_GT(cluster->total(Role::edge, "viewers"), 4000);
  EXPECT_LT(cluster->total(Role::edge, "viewers"), 5200);
  EXPECT_EQ(stalls(), 0);
  EXPECT_TRUE(cluster->edge(node_id("edge0"))->edge.connections_per_s().has_value());
  for (const NodeId edge : cluster->with_role(Role::edge)) cluster->sim().hardware(edge).slowness = 0;
}

TEST_F(Delivery, ADrainingEdgeHandsItsViewersOverWithoutAGap) {
  start();
  const auto people = crowd(30);
  for (Part* part : cluster->sim().node(node_id("edge0")).parts()) part->on_drain();
  cluster->run_for(4s);
  EXPECT_EQ(cluster->sim().node(node_id("edge0")).metrics().value("viewers"), 0);
  EXPECT_EQ(cluster->total(Role::edge, "viewers"), 30);
}

TEST_F(Delivery, AFullEdgeSendsViewersOnAndKeepsItsOwn) {
  Shape shape = kSmallCluster;
  shape.settings.edge_viewers = 4;
  start(shape);
  for (int i = 0; i < 10; ++i) cluster->join(battle, {}, 0);
  EXPECT_EQ(cluster->sim().node(node_id("edge0")).metrics().value("viewers"), 4);
  EXPECT_EQ(cluster->total(Role::edge, "viewers"), 10);
}

class OneFullEdge : public Delivery {
 protected:
  void SetUp() override {
    Delivery::SetUp();
    start({.edges = 1,
           .relays = 1,
           .mixers = 1,
           .stage_cells = 1,
           .tally_cells = 1,
           .settings = {.edge_viewers = 100}});
    people = crowd(80);
    cluster->run_for(2s);
  }
  // Their connections stay open at the edge.
  void lose_half() {
    for (SimViewer* viewer : std::span(people).first(40)) viewer->line().lose_address();
  }
  size_t served_in(Duration span) {
    const Time since = cluster->now();
    cluster->run_for(span);
    return std::ranges::count_if(people, [&](SimViewer* viewer) { return viewer->last_picture > since; });
  }

  std::vector<SimViewer*> people;
};

TEST_F(OneFullEdge, ViewersWhoChangeTheirAddressTakeOverTheirOwnPlaces) {
  lose_half();
  for (SimViewer* viewer : std::span(people).first(40)) {
    viewer->go_offline(true);
    viewer->go_offline(false);
  }
  EXPECT_EQ(served_in(1s), 80);
  EXPECT_EQ(cluster->total(Role::edge, R"(joins_total{outcome="refused"})"), 0);
}

TEST_F(OneFullEdge, ViewersWhoAreGoneLoseTheirPlacesToNewOnes) {
  lose_half();
  for (SimViewer* viewer : std::span(people).first(40)) viewer->close();
  cluster->run_for(4s);
  crowd(60);
  EXPECT_EQ(cluster->total(Role::edge, "viewers"), 100);
}

TEST_F(OneFullEdge, AViewerThatSeemedGoneHasItsPlaceAgainOnlyIfThereIsRoom) {
  for (SimViewer* viewer : std::span(people).first(40)) viewer->stall(true);
  cluster->await(
      "their loss", [&] { return cluster->total(Role::edge, "viewers") == 40; }, 15s);
  crowd(60);
  for (SimViewer* viewer : std::span(people).first(40)) viewer->stall(false);
  cluster->run_for(3s);
  EXPECT_EQ(cluster->total(Role::edge, "viewers"), 108);
  for (SimViewer* viewer : people) viewer->close();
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
  EXPECT_EQ(cluster->total(Role::edge, "viewers"), 260);
  EXPECT_GT(cluster->total(Role::edge, R"(joins_total{outcome="refused"})"), 0);
  cluster->await("the refused viewer's join", [&] { return !late_comer->segments.empty(); });
}

}  // namespace
}  // namespace duelcast::test
