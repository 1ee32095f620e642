// A battle in full swing on the whole cluster, for stories about faults.
#pragma once

#include <gmock/gmock.h>

#include "sim/cluster.h"

namespace duelcast::test {

// Two viewers on each edge vote, switch and compare mixers all along. A story ends with every promise
// checked, no run broken and no vote unanswered. The parameter is the seed.
class LiveBattle : public testing::TestWithParam<uint64_t> {
 protected:
  void start(const Shape& shape = kSmallCluster);
  void TearDown() override;

  // Ends the battle, and expects exactly the votes that were answered as saved in its final.
  void expect_exact_final();
  // Runs that long, and expects every viewer to get its segments with one missing at most.
  void expect_picture_for(Duration span);
  // Waits until a new vote is saved.
  void expect_voting();

  std::vector<uint64_t> saved_points() const;
  const CutHeader& on_screen() const { return viewers[0]->segments.back().header; }
  // A node that leads one of the battle's lanes.
  NodeId lane_leader() { return cluster->busiest(Role::tally, battle); }
  NodeId leader_of(Role role) { return role == Role::stage ? cluster->stage_leader(battle) : lane_leader(); }
  // The members of a role's only cell, with `leader_of` first.
  std::vector<NodeId> leader_first(Role role);
  double metric(NodeId id, const std::string& name) { return cluster->sim().node(id).metrics().value(name); }
  // Tells the checker that this role has no majority, or has it again.
  void set_outage(Role role, bool begins);

  std::optional<Cluster> cluster;
  BattleId battle;
  std::vector<SimViewer*> viewers;
  Duration vote_gap = 50ms;
  Duration result_time = 1s;
  bool quiet = false;

 private:
  void keep_voting();
  void keep_switching();
  SimViewer& anyone() { return *viewers[cluster->draw(viewers.size())]; }
};

// 1 to 3, unless DUELCAST_STORY_SEEDS gives another count.
testing::internal::ParamGenerator<uint64_t> story_seeds();

}  // namespace duelcast::test
