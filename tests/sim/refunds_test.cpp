// The answers on which a platform refunds a gift, after a stage cell has gone back to a backup.
#include <gtest/gtest.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

TEST(ARestoredStage, RefundsNoGiftOfAGuestWhomItHasForgotten) {
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 300s, 600s));
  const std::vector<NodeId> stage = cluster.with_role(Role::stage);
  for (const NodeId id : stage) cluster.back_up(id);
  const NodeId edge = node_id("edge0");
  const auto gift = [&] {
    std::optional<Verdict> verdict;
    cluster.sim().after(1ms, edge, [&] {
      cluster.edge(edge)->edge.vote(
          battle, {{1, 1}, 0, 1000}, [&](VoteAnswer answer) { verdict = answer.verdict; }, nullptr, "guest");
    });
    cluster.await("an answer", [&] { return verdict.has_value(); });
    return verdict.value();
  };
  ASSERT_TRUE(cluster.command(battle, command::SeatHost{{"guest", "Guest", "guest"}}));
  ASSERT_EQ(gift(), Verdict::counted);
  ASSERT_TRUE(cluster.command(battle, command::Close{}));
  cluster.run_for(3s);

  for (const NodeId id : stage) cluster.crash(id);
  for (const NodeId id : stage) cluster.restart(id, DiskState::old);
  // It has had the guest in its copy.
  cluster.crash(edge);
  cluster.restart(edge);
  cluster.run_for(10s);
  ASSERT_EQ((*cluster.command(battle, command::Read{}))->outcome, Outcome::lost);
  EXPECT_EQ(gift(), Verdict::expired);
}

}  // namespace
}  // namespace duelcast::test
