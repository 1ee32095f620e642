// A cluster whose tally cells have little room, and floods of votes for it.
#pragma once

#include <gmock/gmock.h>

#include "contracts/protocol/battle_json.h"
#include "sim/cluster.h"

namespace duelcast::test {

// The default room at a scale of 1 in 10,000.
inline const uint32_t kRoom = Settings().tally_vote_ids / 10'000;

class VoteRoom : public testing::TestWithParam<uint64_t> {
 protected:
  struct Voted {
    BattleId id;
    std::map<uint64_t, Verdict> verdicts;

    uint64_t count(Verdict verdict) const {
      return std::ranges::count(verdicts, verdict, &std::pair<const uint64_t, Verdict>::second);
    }
  };

  explicit VoteRoom(size_t cells = 1, uint32_t votes_per_s = Settings().tally_votes_per_s)
      : cluster(
            {.edges = 2,
             .mixers = 2,
             .stage_cells = 1,
             .tally_cells = cells,
             .settings = {.tally_vote_ids = kRoom, .tally_votes_per_s = votes_per_s, .keep_vote_ids = 20s}},
            GetParam()) {}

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

  Ballot ballot_of(const Voted& battle) { return (*cluster.command(battle.id, command::Read{}))->ballot; }
  std::vector<NodeId> members_of(CellNumber cell) { return cluster.sim().fleet().find_cell(cell)->members; }

  Cluster cluster;
  std::deque<Voted> battles;
  size_t open = 0;
};

}  // namespace duelcast::test
