// Real edges' routers, relays and tally cells around one battle. The stage is only its LaneWatcher, and a bar
// that keeps each lane's highest position until the close.
#pragma once

#include <gmock/gmock.h>

#include "common/votes/vote_merger.h"
#include "edge/votes/vote_router.h"
#include "stage/lanes/lane_watcher.h"
#include "support/cells.h"
#include "tally/tally.h"

namespace duelcast::test {

inline NodeId nth(Role role, size_t number) {
  return node_id(std::string(name_of(role)) + std::to_string(number));
}

inline std::vector<Vote> many_votes(uint64_t first, size_t count) {
  std::vector<Vote> votes(count);
  for (Vote& vote : votes) {
    vote = {{first, 2}, static_cast<HostNumber>(first % 3)};
    ++first;
  }
  return votes;
}

// Logic that needs a Leaders beside it.
template <class Logic>
struct WithLeaders {
  template <class... Arguments>
  explicit WithLeaders(Node& node, Arguments&... arguments)
      : leaders(node), logic(node, leaders, arguments...) {}
  Leaders leaders;
  Logic logic;
};

class VoteRig : public LaneWatcher::Listener {
 public:
  static constexpr CellNumber kCell = 101;
  static constexpr LogId kShard{7, 1, 0};

  // Adds a stage cell, and two edges and a tally cell if the shape has none. The battle has every lane.
  explicit VoteRig(Shape shape = {}, uint64_t seed = 1);

  void start_tally(NodeId id) { sim.start<Tally>(id, disks[id]); }
  // The stage node takes over the shard, knowing the counts that were committed.
  void start_stage(size_t number);
  void crash_stage();
  void forget_counts() { positions_.clear(); }
  std::span<const NodeId> members(CellNumber cell = kCell) const {
    return sim.fleet().find_cell(cell)->members;
  }
  NodeId lane_leader(size_t lane = 0) {
    return leader_of(sim, ballot.lanes[lane].cell, ballot.lanes[lane].log);
  }
  double metric(NodeId id, const std::string& name) { return sim.node(id).metrics().value(name); }

  // One attempt. The answers appear when they come.
  std::shared_ptr<std::vector<VoteAnswer>> cast(std::span<const Vote> votes, size_t edge = 0,
                                                VoteRouter::Asker asker = VoteRouter::Asker::other);
  VoteAnswer await(const std::shared_ptr<std::vector<VoteAnswer>>& answers, Duration limit = 1100ms);
  VoteAnswer vote(uint64_t id, HostNumber host, size_t edge = 0);

  // Casts this many new votes every 10 ms, and retries each on random edges until it has a real answer.
  void keep_voting(size_t votes);
  void stop_voting() { votes_a_tick_ = 0; }
  // Freezes the counts. Unless `told`, the lanes hear of it only when they next report.
  void close(bool told = true);
  // Closes the battle, and gives the frozen counts' sum.
  uint64_t final_points();
  // Lets the lanes drop the battle's IDs, or every trace of it, and waits until they have asked.
  void expire(bool forget = false);
  // Closes amid the voting, and expects the final to be just the votes that were acknowledged.
  void expect_exact_final();

  VoteRouter& router(size_t edge = 0) { return *routers_[edge]; }
  uint64_t bar() const;
  bool all_fresh() const;

  Sim sim;
  SimDisks disks;
  LaneWatcher* watcher = nullptr;
  Ballot ballot;
  Duration stage_commit = 5ms;
  std::set<LogId> lost_lanes;
  // Of keep_voting. Each vote is one point.
  uint64_t sent = 0;
  uint64_t acknowledged = 0;
  uint64_t unanswered = 0;

 private:
  void on_reports(const tally::Counts::Group& group, bool urgent, LaneWatcher::Committed committed) override;
  void on_lost(const LogId& lane) override { lost_lanes.insert(lane); }
  LaneOrders review(const tally::Holdings& holdings) override;
  void tick();
  void cast_until_answered(std::vector<Vote> votes);

  std::vector<VoteRouter*> routers_;
  std::map<LogId, uint64_t> positions_;
  // The battle with the lowest serial that has not closed, expired or been forgotten.
  uint64_t open_from_ = 1;
  uint64_t kept_from_ = 1;
  uint64_t known_from_ = 1;
  size_t stage_ = 0;
  size_t votes_a_tick_ = 0;
};

}  // namespace duelcast::test
