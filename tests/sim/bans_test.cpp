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
      api::run_passing_bans(stage, first, command::Ban{{person}}, {}, [person, this](const auto& ruling) {
        if (ruling.result()) confirmed.insert(person);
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

// No call is repeated, and the edge that names the next battle dies at some point of its work.
TEST_P(Bans, NoBattleShowsANextThatLacksItsBans) {
  const NodeId naming = node_id("edge0");
  const NodeId banning = node_id("edge1");
  const auto send = [&](NodeId edge, const BattleId& battle, const command::Command& command) {
    cluster.sim().after(cluster.sim().between(0ms, 100ms), edge, [=, this] {
      api::run_passing_bans(cluster.edge(edge)->edge.stage(), battle, command, {}, [](const auto&) {});
    });
  };
  std::set<bool> outcomes;
  for (Duration life = 0ms; life < 400ms; life += 20ms) {
    const BattleId battle = cluster.create();
    const BattleId next = cluster.create();
    ASSERT_TRUE(cluster.command(battle, command::Ban{{1}}));
    send(naming, battle, command::NameNext{next});
    for (uint64_t person = 2; person < 8; ++person)
      send(person % 2 == 0 ? naming : banning, battle, command::Ban{{person}});
    cluster.run_for(life);
    cluster.crash(naming, Crash::power);
    cluster.restart(naming);
    cluster.run_for(2s);
    const BattlePtr shown = *cluster.command(battle, command::Read{});
    outcomes.insert(shown->next.has_value());
    if (!shown->next) continue;
    EXPECT_THAT((*cluster.command(next, command::Read{}))->banned, testing::IsSupersetOf(shown->banned));
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_P(Bans, NeedNoOtherCellThanTheirBattles) {
  BattleId next = first;
  while (next.shard.cell == first.shard.cell) next = cluster.create();
  ASSERT_TRUE(cluster.command(first, command::NameNext{next}));
  const auto members = cluster.sim().fleet().find_cell(next.shard.cell)->members;
  for (const NodeId member : members) cluster.crash(member);
  ban(1);
  // The edge gives the other cell 3 s.
  cluster.run_for(4s);
  const BattlePtr battle = *cluster.command(first, command::Read{});
  EXPECT_TRUE(battle->bans(1));
  EXPECT_THAT(battle->banned, testing::IsEmpty());
  EXPECT_THAT(confirmed, testing::IsEmpty());

  for (const NodeId member : members) cluster.restart(member);
  cluster.await(
      "the whole ban", [this] { return confirmed.contains(1); }, 15s);
  for (const BattleId& id : {first, next}) {
    const BattlePtr shown = *cluster.command(id, command::Read{});
    EXPECT_THAT(shown->banned, testing::ElementsAre(1));
    EXPECT_THAT(shown->banned_here, testing::IsEmpty());
  }

  for (const NodeId member : members) cluster.crash(member);
  ban(2);
  cluster.run_for(4s);
  ASSERT_TRUE(cluster.command(first, command::NameNext{}));
  cluster.await(
      "the ban without a next battle", [this] { return confirmed.contains(2); }, 3s);
}

class BansInAChain : public Bans {
 protected:
  // Gives the first of so many lobbies that name each other.
  BattleId chain(size_t length) {
    BattleSpec spec = thin_battle();
    spec.manual_start = true;
    std::optional<BattleId> next;
    for (uint64_t nonce = 1; nonce <= length; ++nonce) {
      const BattleId id{first.shard, nonce};
      EXPECT_TRUE(cluster.command(id, command::Create{.spec = spec, .next = next}));
      next = id;
    }
    return *next;
  }
  BattlePtr read(const BattleId& id) { return *cluster.command(id, command::Read{}); }
  StageClient& stage(const char* edge) { return cluster.edge(node_id(edge))->edge.stage(); }
};
INSTANTIATE_TEST_SUITE_P(Seed, BansInAChain, testing::Values(0, 1));

TEST_P(BansInAChain, KeepTheViewerOutBeforeTheyHaveReachedItsEnd) {
  ASSERT_TRUE(cluster.command(first, command::NameNext{chain(200)}));
  cluster.lag(5ms);
  bool answered = false;
  api::run_passing_bans(stage("edge0"), first, command::Ban{{1}}, {},
                        [&](const auto& ruling) { answered = ruling.result().has_value(); });
  cluster.run_for(1500ms);
  ASSERT_FALSE(answered);
  EXPECT_TRUE(read(first)->bans(1));
  cluster.await(
      "the whole ban", [&] { return answered; }, 60s);
  for (const BattleId& id : {first, BattleId{first.shard, 1}})
    EXPECT_THAT(read(id)->banned, testing::ElementsAre(1));
}

TEST_P(BansInAChain, LetItBeNamedAmidAWaveOfThem) {
  const bool by_creation = GetParam() == 1;
  const BattleId next = chain(5);
  // The wave reaches that one before it exists.
  const BattleId naming = by_creation ? BattleId{first.shard, 100} : first;
  if (by_creation) {
    ASSERT_TRUE(cluster.command(first, command::NameNext{naming}));
  }
  constexpr int kWave = 400;
  for (int person = 1; person <= kWave; ++person)
    cluster.sim().after(20ms * person, [person, this] { ban(person); });
  cluster.lag(2ms);
  cluster.run_for(500ms);
  const command::Command command =
      by_creation ? command::Command(command::Create{.spec = thin_battle(), .next = next})
                  : command::NameNext{next};
  bool named = false;
  api::run_passing_bans(stage("edge1"), naming, command, {},
                        [&](const auto& ruling) { named = ruling.result().has_value(); });
  cluster.await(
      "the naming", [&] { return named; }, 2s);
  cluster.await(
      "the bans", [&] { return confirmed.size() == kWave; }, 30s);
  EXPECT_THAT(read({first.shard, 1})->banned, testing::ElementsAreArray(confirmed));
}

}  // namespace
}  // namespace duelcast::test
