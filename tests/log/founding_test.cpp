#include "log/rig.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

Epoch epoch_in(const Result<Epoch>& result) {
  EXPECT_TRUE(result.has_value()) << result.error().message;
  return result ? *result : 0;
}

Result<Epoch> ask_to_found(Rig& rig, NodeId id) {
  std::optional<Result<Epoch>> result;
  rig.replica(id).found([&](Result<Epoch> reply) { result = reply; });
  EXPECT_TRUE(rig.sim.run_until([&] { return result.has_value(); }, 2s));
  return result.value();
}

TEST(Founding, AnyMemberFoundsTheCellAndRepeatingChangesNothing) {
  Rig rig({.members = 5, .founded = false});
  EXPECT_TRUE(rig.stays_leaderless());
  const Epoch epoch = epoch_in(ask_to_found(rig, rig.members[3]));
  EXPECT_NE(epoch, 0U);
  ASSERT_TRUE(rig.commit("first"));
  for (const NodeId id : rig.members) EXPECT_EQ(epoch_in(ask_to_found(rig, id)), epoch);
}

TEST(Founding, RequestsToAllMembersAtOnceDrawOneEpoch) {
  Rig rig({.founded = false});
  std::set<Epoch> epochs;
  for (const NodeId id : rig.members)
    rig.replica(id).found([&](Result<Epoch> epoch) { epochs.insert(epoch_in(epoch)); });
  ASSERT_TRUE(rig.converges());
  EXPECT_EQ(epochs.size(), 1U);
}

TEST(Founding, AMemberThatIsDownMightHoldDataSoItPreventsFounding) {
  Rig rig;
  ASSERT_TRUE(rig.commit("data"));
  ASSERT_TRUE(rig.converges());
  const Epoch epoch = rig.replica(rig.members[0]).id(0).epoch;
  for (const NodeId id : rig.members) rig.sim.crash(id);
  rig.restart_with(rig.members[0], {});
  rig.restart_with(rig.members[1], {});

  const Result<Epoch> refused = ask_to_found(rig, rig.members[0]);
  ASSERT_TRUE(refused.has_error());
  EXPECT_THAT(refused.error().message, HasSubstr(rig.name(rig.members[2])));

  rig.start(rig.members[2]);
  EXPECT_EQ(epoch_in(ask_to_found(rig, rig.members[0])), epoch);
  EXPECT_TRUE(rig.converges());
}

TEST(Founding, AWholeCellThatReturnsEmptyDoesNotStartUntilItIsFoundedAnew) {
  Rig rig;
  auto& leaders = rig.sim.start<Leaders>(rig.edge);
  ASSERT_TRUE(rig.sim.run_until([&] { return leaders.epoch(Rig::kCell) != 0; }));
  const Epoch before = leaders.epoch(Rig::kCell);
  const SimDisk earlier = rig.disks[rig.members[2]];
  for (const NodeId id : rig.members) rig.restart_with(id, {});
  EXPECT_TRUE(rig.stays_leaderless(30s));
  EXPECT_THAT(rig.replica(rig.members[0]).waiting_for(), HasSubstr("founded"));
  EXPECT_EQ(leaders.leader({before, Rig::kCell, 0}), NodeId::none);

  rig.histories[0] = {};
  const Epoch after = found_cell(rig.sim, Rig::kCell);
  EXPECT_NE(after, before);

  // A disk from the earlier epoch takes no part in the new one.
  rig.restart_with(rig.members[2], earlier);
  rig.sim.run_for(2s);
  EXPECT_TRUE(rig.commit("new"));
  EXPECT_FALSE(rig.voter(rig.members[2]));
  EXPECT_THAT(rig.replica(rig.members[2]).waiting_for(), HasSubstr("another epoch"));
  EXPECT_EQ(leaders.epoch(Rig::kCell), after);
}

TEST(Founding, AnEmptyMemberIgnoresADiskOfAnEarlierEpochThatItHearsFirst) {
  Rig rig({.members = 5});
  const NodeId stale = rig.members[3];
  const NodeId empty = rig.members[4];
  const SimDisk earlier = rig.disks[stale];
  for (const NodeId id : rig.members) rig.sim.crash(id);
  for (const NodeId id : rig.members) rig.restart_with(id, {});
  rig.histories[0] = {};
  const Epoch epoch = found_cell(rig.sim, Rig::kCell);

  rig.partition({{rig.members[0], rig.members[1], rig.members[2]}, {stale, empty}});
  rig.restart_with(stale, earlier);
  rig.restart_with(empty, {});
  rig.sim.run_for(3s);
  rig.heal();

  EXPECT_TRUE(rig.sim.run_until([&] { return rig.voter(empty); }));
  EXPECT_EQ(rig.replica(empty).id(0).epoch, epoch);
}

}  // namespace
}  // namespace duelcast::test
