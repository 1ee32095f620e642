// Viewers for whom no edge has room.
#include "sim/delivery.h"

namespace duelcast::test {
namespace {

class WaitingLine : public Delivery {
 protected:
  static constexpr size_t kPlaces = 60;
  static constexpr const char* kRefused = R"(joins_total{outcome="refused"})";

  void fill() {
    Shape shape = kSmallCluster;
    shape.settings.edge_viewers = kPlaces;
    start(shape);
    seated = crowd(shape.edges * kPlaces);
    cluster->run_for(2s);
    waiting = crowd(kPlaces);
    cluster->run_for(2s);
    ASSERT_EQ(watching(), 0);
  }
  int64_t watching() const {
    return std::ranges::count_if(waiting, [](const SimViewer* each) { return each->client().watching(); });
  }

  std::vector<SimViewer*> seated;
  std::vector<SimViewer*> waiting;
};

TEST_F(WaitingLine, CostsNoDialAndNoJoinAndKeepsTheWayForVotes) {
  fill();
  EXPECT_EQ(growth(Role::edge, kRefused, [&] { cluster->run_for(30s); }), 0);
  for (const SimViewer* viewer : waiting) {
    EXPECT_TRUE(viewer->client().connected() && viewer->client().turned_away());
    EXPECT_LT(viewer->lost_connections, kSmallCluster.edges);
  }
  const size_t lost = waiting.front()->lost_connections;
  EXPECT_TRUE(cluster->vote(*waiting.front(), 0).saved());
  EXPECT_EQ(waiting.front()->lost_connections, lost);
}

TEST_F(WaitingLine, FillsEachPlaceAsItComesFree) {
  fill();
  const double refused = growth(Role::edge, kRefused, [&] {
    for (SimViewer* viewer : std::span(seated).first(9)) viewer->close();
    cluster->run_for(500ms);
  });
  EXPECT_EQ(watching(), 9);
  EXPECT_EQ(refused, 0);
}

TEST_F(WaitingLine, MovesToANeighbourThatHasRoom) {
  fill();
  for (SimViewer* viewer : seated) {
    if (viewer->client().edge() == 0) viewer->close();
  }
  cluster->run_for(4s);
  EXPECT_GE(watching(), kPlaces * 3 / 4);
}

}  // namespace
}  // namespace duelcast::test
