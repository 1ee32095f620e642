// A battle with more voters than its roster keeps names.
#include <gtest/gtest.h>

#include "sim/contest.h"
#include "stage/state/roster.h"

namespace duelcast::test {
namespace {

// An edge forgets a leaver whose name is not kept, though the leaver's votes are still undecided.
TEST(LargeRoster, EdgesOutliveACloseWhileLeaversAwaitTheTally) {
  Contest contest(1, 0s, kSmallCluster, 60s, 0);
  Cluster& cluster = contest.cluster;
  const BattleId battle = contest.battle;
  std::vector<SimViewer*> viewers(60);
  for (SimViewer*& viewer : viewers) viewer = &cluster.join(battle);
  const NodeId edge = node_id("edge0");
  uint64_t token = 0;
  const auto open_hls = [&] {
    const Grant grant{.battle = battle, .token = ++token};
    cluster.edge(edge)->edge.note_poll(battle, &grant);
  };
  while (token <= stage::Roster::kMostNames) open_hls();
  cluster.run_for(2s);

  contest.part({edge}, cluster.with_role(Role::tally));
  contest.part(cluster.with_role(Role::relay), cluster.with_role(Role::tally));
  for (SimViewer* viewer : viewers) {
    viewer->vote(0);
    viewer->close();
  }
  cluster.run_for(600ms);
  // The answer to a report overtakes the news of the close.
  bool closed = false;
  const std::function<void()> keep_reporting = [&] {
    if (closed) return;
    open_hls();
    cluster.sim().after(1ms, edge, keep_reporting);
  };
  keep_reporting();
  ASSERT_TRUE(cluster.command(battle, command::Close{}));
  closed = true;
  cluster.run_for(10s);
  EXPECT_EQ((*cluster.command(battle, command::Read{}))->outcome, Outcome::exact);
}

}  // namespace
}  // namespace duelcast::test
