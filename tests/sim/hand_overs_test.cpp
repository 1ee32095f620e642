// Planned changes of a shard's leader refuse no vote, so they must not make a close late.
#include "sim/contest.h"
#include "support/cells.h"

namespace duelcast::test {
namespace {

constexpr Shape kCellsOfFive{
    .edges = 4, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1, .cell_size = 5};

void hand_over(Contest& contest) {
  Cluster& cluster = contest.cluster;
  const NodeId leader = cluster.stage_leader(contest.battle);
  cluster.await("a successor", [&] {
    // The stage keeps setting this itself.
    replica_of(cluster.sim(), leader).set_unfit("it is slow");
    const NodeId next = cluster.stage_leader(contest.battle);
    return next != leader && next != NodeId::none;
  });
  replica_of(cluster.sim(), leader).set_unfit("");
}

// The lead goes back after each of them, so it changes up to 22 times.
TEST(HandOvers, DoNotAddUpToALateClose) {
  constexpr Duration kLength = 40s;
  for (const Duration lag : {0ms, 20ms}) {
    SCOPED_TRACE(testing::Message() << "a lag of " << lag / 1ms << " ms");
    Contest contest(1, 4s, kCellsOfFive, kLength);
    contest.cluster.lag(lag);
    for (Duration age = 1s; age < kLength + 4s; age += 4130ms) {
      contest.run_to(age);
      hand_over(contest);
    }
    const Duration late = contest.judge() - kLength - deadline::kGrace;
    EXPECT_GE(late / 1ms, 0);
    EXPECT_LE(late / 1ms, (200ms + 12 * lag) / 1ms);
  }
}

}  // namespace
}  // namespace duelcast::test
