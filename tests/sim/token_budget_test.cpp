// One token's votes through many edges, of which most hear of the battle through relays.
#include <spdlog/spdlog.h>

#include "sim/live_battle.h"

namespace duelcast::test {
namespace {

class OneToken : public testing::Test {
 protected:
  static constexpr size_t kEdges = 16;

  OneToken() {
    spdlog::set_level(spdlog::level::critical);
    on_each_edge([this](Edge& edge) { edge.battle(battle, nullptr, {}, [](const auto& /*copy*/) {}); });
  }

  // Takes a second.
  void on_each_edge(const std::function<void(Edge&)>& action) {
    for (const NodeId id : cluster.with_role(Role::edge))
      cluster.sim().after(0s, id, [&, id] { action(cluster.edge(id)->edge); });
    cluster.run_for(1s);
  }
  bool admit(Edge& edge, uint64_t token, uint64_t vote) const {
    return edge.admit_vote({.battle = battle, .token = token}, battle, {vote, 0});
  }

  Cluster cluster{{.edges = kEdges, .relays = 3, .mixers = 2, .stage_cells = 1, .tally_cells = 1}};
  const BattleId battle = cluster.create();
};

TEST_F(OneToken, GetsTheRateOfAboutTwoEdgesHoweverManyItUses) {
  uint64_t vote = 0;
  uint64_t admitted = 0;
  for (int second = 0; second < 120; ++second) {
    on_each_edge([&](Edge& edge) {
      for (int tap = 0; tap < 25; ++tap) admitted += admit(edge, 1, ++vote) ? 1 : 0;
      EXPECT_TRUE(admit(edge, 2, ++vote));
    });
  }
  // Of 48,000. Its burst is 8,400, and its rate 60.
  EXPECT_NEAR(admitted, 8400 + 120 * 60, 4000);
}

TEST_F(OneToken, MayTakeAWholeBacklogToEveryEdgeAndGoOnAtTheFullRate) {
  for (uint64_t second = 0; second < 60; ++second) {
    on_each_edge([&](Edge& edge) {
      for (uint64_t vote = second == 0 ? 0 : 1970 + 30 * second; vote < 2000 + 30 * second; ++vote)
        ASSERT_TRUE(admit(edge, 1, vote));
    });
  }
}

}  // namespace
}  // namespace duelcast::test
