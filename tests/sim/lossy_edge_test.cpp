// An edge whose links to other machines lose nearly half their packets, while its clients reach it well.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

// The parameter is the number of machines, or 0 for one for each node.
class ALossyEdge : public testing::TestWithParam<size_t> {
 protected:
  void start(uint64_t seed) {
    spdlog::set_level(spdlog::level::critical);
    const size_t machines = GetParam();
    cluster.emplace(Shape{.edges = std::max<size_t>(machines, 2),
                          .relays = std::max<size_t>(machines, 1),
                          .mixers = std::max<size_t>(machines, 2),
                          .stage_cells = 1,
                          .tally_cells = 1,
                          .machines = machines},
                    seed);
    for (client::EdgeNumber edge = 0; edge < 4; ++edge) cluster->join(cluster->create(), {}, edge % 2);
    cluster->run_for(2s);
  }

  void lose(double share) {
    for (const char* name : {"edge0", "mixer0", "stage0", "tally0"})
      cluster->sim().network().machine_of(node_id(name))->loss = share;
  }

  // An edge that hears no machine, or gets no segments, gives way too, but only for that moment.
  bool waits_for(const char* edge, std::initializer_list<std::string_view> any_of) {
    return std::ranges::any_of(cluster->sim().node(node_id(edge)).parts(), [&](const Part* part) {
      return std::ranges::any_of(
          any_of, [&](std::string_view word) { return part->waiting_for().starts_with(word); });
    });
  }

  std::optional<Cluster> cluster;
};

TEST_P(ALossyEdge, GivesWayAtOnceAndUntilItsLinksHold) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    start(seed);
    lose(0.45);
    const Time began = cluster->now();
    Duration last_open{};
    for (; cluster->now() < began + 28s; cluster->run_for(100ms)) {
      if (!waits_for("edge0", {"its links", "word", "segments"})) last_open = cluster->now() - began;
      ASSERT_FALSE(waits_for("edge1", {"its links"})) << seed;
    }
    EXPECT_LT(last_open, GetParam() == 0 ? 7s : 5s) << seed;
    lose(0);
    cluster->run_for(12s);
    EXPECT_FALSE(waits_for("edge0", {"its links"})) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Machines, ALossyEdge, testing::Values(0, 3), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
