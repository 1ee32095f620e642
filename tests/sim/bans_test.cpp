// Bans on their way to a battle that is created later, through faults.
#include "edge/api/bans.h"

#include <gmock/gmock.h>

#include "sim/mischief.h"

namespace duelcast::test {
namespace {

class Bans : public testing::TestWithParam<uint64_t> {
 protected:
  static Shape shape() {
    Shape shape = kSmallCluster;
    shape.stage_cells = 2;
    shape.settings.log_snapshot_bytes = 2000;
    return shape;
  }

  // As the call does it, on any edge, until it has succeeded.
  void ban(uint64_t person) {
    if (confirmed.contains(person)) return;
    cluster.sim().after(1s, [person, this] { ban(person); });
    const NodeId edge = cluster.with_role(Role::edge)[cluster.draw(kSmallCluster.edges)];
    cluster.sim().after(1ms, edge, [=, this] {
      StageClient& stage = cluster.edge(edge)->edge.stage();
      stage.run(first, command::Ban{{person}}, [person, &stage, this](const Result<BattlePtr>& battle) {
        if (!battle) return;
        api::ban_in_following(stage, **battle, {person}, [person, this](const Result<bool>& any) {
          if (any) confirmed.insert(person);
        });
      });
    });
  }

  Cluster cluster{shape(), GetParam()};
  BattleId first = cluster.create(thin_battle(2, 900s));
  std::set<uint64_t> confirmed;
};
INSTANTIATE_TEST_SUITE_P(Seed, Bans, testing::Range<uint64_t>(0, 4));

TEST_P(Bans, EachThatWasConfirmedHoldsFromTheNextBattlesCreationOn) {
  constexpr uint64_t kPeople = 40;
  const BattleId second{cluster.create().shard, 1};
  ASSERT_TRUE(cluster.command(first, command::NameNext{second}));
  Crowd crowd(cluster);
  crowd.calm_down();
  Mischief mischief(cluster, crowd, false);
  for (uint64_t person = 1; person <= kPeople; ++person)
    cluster.sim().after(cluster.sim().between(0s, 15s), [person, this] { ban(person); });
  for (const Time end = cluster.now() + 15s; cluster.now() < end;) mischief.run_wild();
  cluster.await(
      "the bans", [this] { return confirmed.size() == kPeople; }, 60s);
  cluster.run_for(40s);
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.crash(id, Crash::power);
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.restart(id);

  EXPECT_THAT((*cluster.command(second, command::Create{thin_battle()}))->banned,
              testing::ElementsAreArray(confirmed));
  EXPECT_THAT((*cluster.command(first, command::Read{}))->banned, testing::ElementsAreArray(confirmed));
}

}  // namespace
}  // namespace duelcast::test
