// How soon hosts, pictures and votes are back after an outage that has put their connections into back-off.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

constexpr size_t kEdges = 5;
constexpr size_t kViewers = 40;

enum class Dark : uint8_t { everything, edges };

// The kind of outage, and its length in ms.
class Return : public testing::TestWithParam<std::tuple<Dark, int>> {
 protected:
  void start(uint64_t seed) {
    spdlog::set_level(spdlog::level::critical);
    cluster.emplace(Shape{.edges = kEdges, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1},
                    seed);
    BattleSpec spec = thin_battle(6);
    spec.media.rung_bits_per_s = Media().rung_bits_per_s;
    battle = cluster->create(spec);
    viewers.clear();
    for (size_t i = 0; i < kViewers; ++i) viewers.push_back(&cluster->join(battle, {}, i % kEdges));
    cluster->run_for(cluster->sim().between(1s, 2s));
  }

  void darken(size_t edge, bool dark) {
    cluster->sim().network().machine_of(node_id("edge" + std::to_string(edge)))->dark = dark;
  }

  void darken_all(bool dark) {
    if (std::get<0>(GetParam()) == Dark::everything) return cluster->blackout(dark);
    for (size_t edge = 0; edge < kEdges; ++edge) darken(edge, dark);
  }

  // Half of the viewers vote in it, and half tap.
  void suffer() {
    darken_all(true);
    for (size_t i = 0; i < kViewers; ++i) {
      cluster->sim().after(cluster->sim().between(0s, length() / 2), [i, viewer = viewers[i]] {
        if (i % 2 == 0) viewer->vote(0);
        if (i % 4 < 2) viewer->switch_to({seat_focus(1), 0});
      });
    }
    cluster->run_for(length());
  }

  static Duration length() { return std::get<1>(GetParam()) * 1ms; }
  static int64_t limit_ms() { return (2s + length() / 10) / 1ms; }
  bool votes_answered() const {
    return std::ranges::all_of(viewers, [](SimViewer* viewer) { return viewer->client().open_votes() == 0; });
  }

  std::optional<Cluster> cluster;
  BattleId battle;
  std::vector<SimViewer*> viewers;
};

TEST_P(Return, HostsPicturesAndVotesAreBackWithinTheLimit) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    start(seed);
    suffer();
    darken_all(false);
    const Time ended = cluster->now();
    std::map<SimHost*, size_t> saved;
    for (int i = 0; i < 6; ++i) {
      SimHost& host = cluster->host(battle, "host" + std::to_string(i));
      saved[&host] = host.chunks_saved;
    }
    const auto hosts_back = [&] {
      return std::ranges::all_of(saved, [](auto entry) { return entry.first->chunks_saved > entry.second; });
    };
    const auto pictures_back = [&] {
      return std::ranges::all_of(viewers, [&](SimViewer* viewer) { return viewer->last_picture > ended; });
    };
    std::array<Duration, 3> took{};
    cluster->await("the return", [&] {
      const std::array back{hosts_back(), pictures_back(), votes_answered()};
      for (size_t i = 0; i < took.size(); ++i) took[i] = back[i] ? took[i] : cluster->now() - ended;
      return std::ranges::all_of(back, std::identity());
    });
    fmt::print("hosts {} ms, pictures {} ms, votes {} ms\n", took[0] / 1ms, took[1] / 1ms, took[2] / 1ms);
    for (const Duration span : took) EXPECT_LE(span / 1ms, limit_ms()) << seed;
  }
}

TEST_P(Return, VotesFindTheOneEdgeThatComesBackBeforeACloseWouldGoOn) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    start(seed);
    suffer();
    darken_all(false);
    for (size_t edge = 1; edge < kEdges; ++edge) darken(edge, true);
    Time door_open_since = cluster->now();
    cluster->await("the answers", [&] {
      if (cluster->edge(node_id("edge0"))->edge.connections_per_s()) door_open_since = cluster->now();
      return votes_answered();
    });
    EXPECT_LT((cluster->now() - door_open_since) / 1ms, 4500) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Ms, Return,
                         testing::Combine(testing::Values(Dark::everything, Dark::edges),
                                          testing::Values(3500, 5000, 7000)),
                         [](const auto& test) {
                           const bool edges = std::get<0>(test.param) == Dark::edges;
                           return fmt::format("{}For{}", edges ? "Edges" : "Everything",
                                              std::get<1>(test.param));
                         });

}  // namespace
}  // namespace duelcast::test
