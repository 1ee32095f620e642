// How battles share a tally cell's room for vote IDs, on the whole cluster.
#include <gmock/gmock.h>

#include "contracts/protocol/battle_json.h"
#include "sim/cluster.h"

namespace duelcast::test {
namespace {

// The default room, and the top battle's votes, at a scale of 1 in 10,000.
const uint32_t kRoom = Settings().tally_vote_ids / 10'000;
constexpr uint64_t kTopBattle = 3040;

class VoteRoom : public testing::TestWithParam<uint64_t> {
 protected:
  struct Voted {
    BattleId id;
    std::map<uint64_t, Verdict> verdicts;

    uint64_t count(Verdict verdict) const {
      return std::ranges::count(verdicts, verdict, &std::pair<const uint64_t, Verdict>::second);
    }
  };

  Voted& create(Duration voting = 300s) {
    return battles.emplace_back(cluster.create(thin_battle(2, voting)));
  }

  // Until it has a lasting answer. A vote that is saved is noted as counted.
  void cast(Voted& battle, uint64_t id) {
    cluster.sim().after(1ms, node_id("edge0"), [=, this, &battle] {
      cluster.edge(node_id("edge0"))
          ->edge.vote(battle.id, {{id, 1}, 0}, [=, this, &battle](VoteAnswer answer) {
            if (answer.verdict == Verdict::retry)
              return cluster.sim().after(200ms, [=, this, &battle] { cast(battle, id); });
            const Verdict verdict = answer.saved() ? Verdict::counted : answer.verdict;
            EXPECT_EQ(battle.verdicts.emplace(id, verdict).first->second, verdict);
            --open;
          });
    });
  }

  // The IDs from 0 on, to all these battles side by side.
  void flood(const std::vector<Voted*>& flooded, uint64_t votes) {
    for (uint64_t id = 0; id < votes; ++id) {
      open += flooded.size();
      for (Voted* battle : flooded) cast(*battle, id);
      if (id % 50 == 49) cluster.run_for(20ms);
    }
    cluster.await("the answers", [&] { return open == 0; });
  }

  void expect_final(const Voted& battle, std::string_view outcome) {
    cluster.end(battle.id);
    const boost::json::value read = battle_to_json(**cluster.command(battle.id, command::Read{}), false);
    EXPECT_EQ(read.at("outcome").as_string(), outcome);
    EXPECT_EQ(read.at_pointer("/hosts/0/points"), battle.count(Verdict::counted));
    EXPECT_EQ(battle.count(Verdict::full) > 0, outcome == "capped");
  }

  Cluster cluster{{.edges = 2,
                   .mixers = 2,
                   .stage_cells = 1,
                   .tally_cells = 1,
                   .settings = {.tally_vote_ids = kRoom, .keep_vote_ids = 20s}},
                  GetParam()};
  std::deque<Voted> battles;
  size_t open = 0;
};
INSTANTIATE_TEST_SUITE_P(Seed, VoteRoom, testing::Values(1, 2));

TEST_P(VoteRoom, OneBattleLeavesRoomForTheTopBattleAndForSmallOnes) {
  Voted& greedy = create();
  flood({&greedy}, kRoom + 1000);
  EXPECT_NEAR(greedy.count(Verdict::counted), kRoom * 0.5, 10);
  Voted& top = create();
  flood({&top}, kTopBattle);
  std::vector<Voted*> small;
  while (small.size() < 20) small.push_back(&create());
  flood(small, 20);

  expect_final(greedy, "capped");
  expect_final(top, "exact");
  for (const Voted* battle : small) expect_final(*battle, "exact");
}

TEST_P(VoteRoom, BattlesThatGrowTogetherGetEqualShares) {
  const std::vector huge{&create(), &create(), &create(), &create()};
  flood(huge, kRoom / 2);
  for (const Voted* battle : huge)
    EXPECT_NEAR(battle->count(Verdict::counted), kRoom * 2.0 / 9, kRoom * 0.02);
  Voted& late = create();
  flood({&late}, kRoom / 20);
  expect_final(late, "exact");
}

TEST_P(VoteRoom, ARefusalLastsThroughNewLeadersAndNewRoom) {
  Voted& first = create();
  flood({&first}, kRoom / 2);
  cluster.end(first.id);
  Voted& second = create();
  const NodeId member = cluster.with_role(Role::tally)[GetParam()];
  cluster.sim().after(1300ms, [&] { cluster.crash(member, Crash::power); });
  flood({&second}, kRoom / 2);
  const uint64_t counted = second.count(Verdict::counted);
  EXPECT_LT(counted, kRoom * 2 / 5);

  cluster.restart(member);
  cluster.run_for(25s);
  for (const NodeId id : cluster.with_role(Role::tally))
    EXPECT_EQ(cluster.sim().node(id).metrics().value("tally_vote_ids"), counted);
  flood({&second}, kRoom / 2);
  expect_final(second, "capped");
}

TEST_P(VoteRoom, AFullBattleClosesOnTime) {
  Voted& greedy = create(10s);
  flood({&greedy}, kRoom);
  for (uint64_t id = kRoom; greedy.count(Verdict::closed) == 0 && id < kRoom + 200; ++id) {
    ++open;
    cast(greedy, id);
    cluster.run_for(100ms);
  }
  const BattlePtr read = *cluster.command(greedy.id, command::Read{});
  EXPECT_NEAR(read->closed_ms - read->created_ms, 15'000, 1000);
  expect_final(greedy, "capped");
}

}  // namespace
}  // namespace duelcast::test
