// A viewer keeps its battle and its place, with a run or in line, whatever Joins it repeats.
#include "sim/delivery.h"

namespace duelcast::test {
namespace {

using People = std::span<SimViewer* const>;

int64_t watching(People people) {
  return std::ranges::count_if(people, [](const SimViewer* each) { return each->client().watching(); });
}

class InLine : public Delivery {
 protected:
  static constexpr size_t kPlaces = 50;

  void fill(size_t edges, const BattleSpec& spec = thin_battle()) {
    Shape shape = kSmallCluster;
    shape.edges = edges;
    shape.settings.edge_viewers = kPlaces;
    start(shape, spec);
    seated = crowd(edges * kPlaces);
    cluster->run_for(2s);
  }
  std::vector<SimViewer*> line_up(size_t count, Layout layout = {}, client::EdgeNumber edge = 0) {
    std::vector<SimViewer*> people;
    for (; people.size() < count; cluster->run_for(100ms))
      people.emplace_back(&cluster->add_viewer(edge))->join(battle, layout);
    cluster->run_for(1s);
    EXPECT_EQ(watching(people), 0);
    return people;
  }
  void free_seats(client::EdgeNumber edge, size_t count) {
    for (SimViewer* viewer : seated) {
      if (count == 0 || viewer->client().edge() != edge || !viewer->client().watching()) continue;
      viewer->close();
      --count;
    }
  }

  void TearDown() override {
    if (judged) Delivery::TearDown();
  }

  std::vector<SimViewer*> seated;
  bool judged = true;
};

TEST_F(InLine, ViewersKeepTheirOrderThroughRepeatedJoinsAndHiding) {
  fill(1);
  const auto people = line_up(20);
  for (int turn = 0; turn < 110; ++turn, cluster->run_for(1s)) {
    SimViewer& viewer = *people[cluster->draw(people.size())];
    cluster->draw(2) == 0 ? viewer.join(battle, {}) : viewer.set_hidden(cluster->draw(2) == 0);
  }
  for (size_t free = 2; free <= people.size(); free += 2) {
    free_seats(0, 2);
    cluster->run_for(500ms);
    ASSERT_EQ(watching(People(people).first(free)), free);
  }
}

TEST_F(InLine, ViewersTakeANeighboursLastSeats) {
  fill(2);
  const auto people = line_up(10);
  free_seats(1, 4);
  cluster->run_for(5s);
  EXPECT_EQ(watching(People(people).first(4)), 4);
}

TEST_F(InLine, ViewersAreNotSentToSeatsThatANeighboursOwnLineTakes) {
  fill(2);
  const auto people = line_up(10);
  std::ranges::copy(line_up(20, {}, 1), std::back_inserter(seated));
  for (int turn = 0; turn < 100; ++turn, cluster->run_for(90ms)) {
    free_seats(1, 1);
    seated.emplace_back(&cluster->add_viewer(1))->join(battle, {});
  }
  for (const SimViewer* viewer : people) EXPECT_EQ(viewer->lost_connections, 0);
}

TEST_F(InLine, ViewersAreLiveWithinTenSecondsOfTheirEdgesDeath) {
  fill(2);
  const auto people = line_up(10);
  cluster->run_for(20s);
  for (const SimViewer* viewer : people) EXPECT_FALSE(viewer->client().racing());
  cluster->crash(cluster->with_role(Role::edge).front(), Crash::power);
  for (SimViewer* viewer : seated) viewer->close();
  cluster->run_for(10s);
  EXPECT_EQ(watching(people), people.size());
}

TEST_F(InLine, AWishThatDoesNotFitHoldsUpNoOther) {
  Shape shape = kSmallCluster;
  shape.edges = 1;
  shape.settings.edge_mbit_per_s = 1;
  BattleSpec spec = thin_battle();
  spec.media.rung_bits_per_s = {100'000, 200'000, 400'000, 800'000};
  start(shape, spec);
  seated = crowd(10);
  const auto large = line_up(1, {0, 3});
  const auto small = line_up(1);
  free_seats(0, 1);
  cluster->run_for(1s);
  EXPECT_EQ(watching(small), 1);
  EXPECT_EQ(watching(large), 0);
}

TEST_F(InLine, ViewersLearnOfTheEnd) {
  fill(1);
  const auto people = line_up(3);
  // Their seats stay taken.
  const BattleId next = cluster->create();
  for (SimViewer* viewer : seated) viewer->join(next, {});
  cluster->end(battle);
  cluster->run_for(7s);
  for (const SimViewer* viewer : people) EXPECT_THAT(viewer->run_ends, testing::ElementsAre(Code::ended));
}

class MoversInLine : public InLine, public testing::WithParamInterface<int> {};

// They have waited for so many seconds.
TEST_P(MoversInLine, LearnOfTheNextBattle) {
  fill(2);
  const BattleId next = cluster->create();
  std::vector<SimViewer*> movers;
  // The next battle's viewers keep every seat taken.
  for (SimViewer* viewer : seated)
    viewer->client().edge() == 0 && movers.size() < 10 ? movers.push_back(viewer) : viewer->join(next, {});
  cluster->run_for(2s);
  cluster->crash(cluster->with_role(Role::edge).front());
  cluster->run_for(GetParam() * 1s);
  ASSERT_TRUE(cluster->command(battle, command::End{next}));
  for (const SimViewer* mover : movers) {
    cluster->await("the run's end", [&] { return !mover->run_ends.empty(); });
    EXPECT_THAT(mover->run_ends, testing::ElementsAre(Code::ended));
    EXPECT_EQ(mover->next_battle, next);
    EXPECT_TRUE(mover->final || mover->segments.back().header.phase == Phase::result);
  }
  // The wait for room has broken the way back to live.
  judged = false;
}

INSTANTIATE_TEST_SUITE_P(, MoversInLine, testing::Values(3, 30));

TEST_F(InLine, ViewersGetTheFinalWhileTheResultIsShown) {
  fill(1, thin_battle(2, 300s, 60s));
  const auto people = line_up(3);
  ASSERT_TRUE(cluster->vote(*seated.front(), 1).saved());
  ASSERT_TRUE(cluster->command(battle, command::Close{}));
  cluster->run_for(6s);
  for (const SimViewer* viewer : people) {
    ASSERT_TRUE(viewer->final);
    EXPECT_THAT(viewer->final->counts, testing::ElementsAre(0, 1));
  }
}

TEST_F(InLine, ViewersLearnOfATakeDown) {
  fill(1);
  const auto people = line_up(3);
  const BattleId next = cluster->create();
  for (SimViewer* viewer : seated) viewer->join(next, {});
  ASSERT_TRUE(cluster->command(battle, command::TakeDown{}));
  cluster->run_for(6s);
  for (const SimViewer* viewer : people)
    EXPECT_THAT(viewer->run_ends, testing::ElementsAre(Code::taken_down));
}

class Hiding : public Delivery, public testing::WithParamInterface<uint16_t> {};

TEST_P(Hiding, CostsNoPictureAndNoTime) {
  BattleSpec spec = thin_battle();
  spec.media.segment_ms = GetParam();
  start(kSmallCluster, spec);
  std::vector<SimViewer*> people;
  for (size_t i = 0; i < 12; ++i, cluster->run_for(83ms)) {
    people.emplace_back(&cluster->add_viewer(i % 3))->line().latency = 75ms;
    people.back()->join(battle, {});
  }
  cluster->run_for(15s);
  Duration oldest{};
  for (SimViewer* viewer : people) {
    viewer->after_segment = [&, viewer] {
      oldest =
          std::max(oldest, check::between(viewer->segments.back().header.cut_ms, cluster->sim().wall_ms()));
    };
  }
  cluster->run_for(3s);
  const Duration before = oldest;
  for (int turn = 0; turn < 12; ++turn, cluster->run_for(1s + cluster->draw(1000) * 1ms)) {
    for (SimViewer* viewer : people) viewer->set_hidden(turn % 2 == 0);
  }
  EXPECT_LE(oldest, before + 100ms);
  EXPECT_EQ(cluster->total(Role::edge, "bridges_sent_total"), 0);
  for (SimViewer* viewer : people) {
    EXPECT_TRUE(viewer->client().enrolled());
    viewer->after_segment = {};
  }
}

INSTANTIATE_TEST_SUITE_P(, Hiding, testing::Values(250, 500, 1000));

}  // namespace
}  // namespace duelcast::test
