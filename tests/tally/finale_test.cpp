// A finale at the rate that each line of an edge has at the peak, on a way that is slow for other reasons
// than its votes.
#include "vote_rig.h"

namespace duelcast::test {
namespace {

class Finale : public testing::Test {
 protected:
  static constexpr size_t kEdges = 16;

  Finale() { rig.ballot.lanes.resize(1); }

  // Each edge casts so many votes every 10 ms.
  void vote(size_t votes, Duration span) {
    for (const Time end = rig.sim.now() + span; rig.sim.now() < end; rig.sim.run_for(10ms)) {
      for (size_t edge = 0; edge < kEdges; ++edge, next_ += votes) {
        ++open_;
        rig.router(edge).cast(rig.ballot, many_votes(next_, votes),
                              [this, cast = rig.sim.now()](std::span<const VoteAnswer> answers) {
                                EXPECT_TRUE(std::ranges::all_of(answers, &VoteAnswer::saved));
                                longest_ = std::max(longest_, rig.sim.now() - cast);
                                --open_;
                              });
      }
    }
  }
  void rush(Duration span) { vote(17, span); }

  // Since the last call.
  int64_t longest_wait_ms() {
    EXPECT_TRUE(rig.sim.run_until([this] { return open_ == 0; }, 60s));
    return std::exchange(longest_, {}) / 1ms;
  }

  // For over half of the time, in stalls of up to 200 ms.
  void rob(NodeId node) {
    const Duration stalled = rig.sim.between(0us, 200ms);
    rig.sim.stall(node, stalled);
    rig.sim.after(stalled + rig.sim.between(0us, 160ms), [this, node] { rob(node); });
  }

  VoteRig rig{{.edges = kEdges, .relays = 2, .tally_cells = 2, .logs = 1}};

 private:
  uint64_t next_ = 0;
  size_t open_ = 0;
  Duration longest_{};
};

TEST_F(Finale, IsCarriedAtOnceThoughAnAnswerWasLateBeforeIt) {
  rig.stage_commit = 200ms;
  vote(1, 1s);
  rig.sim.stall(nth(Role::stage, 0), 500ms);
  vote(1, 2s);
  longest_wait_ms();
  rush(5s);
  EXPECT_LT(longest_wait_ms(), 600);
}

TEST_F(Finale, IsAnsweredInTimeFromItsStartAtTwentyTimesThatRate) {
  rig.stage_commit = 50ms;
  vote(340, 1s);
  EXPECT_LT(longest_wait_ms(), deadline::kVoteAnswer / 1ms);
}

TEST_F(Finale, LeavesNoBacklogAfterAStall) {
  rig.stage_commit = 200ms;
  rush(2s);
  for (int stall = 0; stall < 3; ++stall) {
    rig.sim.stall(nth(Role::stage, 0), 700ms);
    rush(2s);
  }
  EXPECT_LT(longest_wait_ms(), 1200);
}

TEST_F(Finale, WaitsNoLongerThanItsStageIsSlowAlsoBehindRelaysAndASpill) {
  const LogId further = replica_of(rig.sim, rig.members(102)[0]).id(0);
  rig.watcher->orders_for(rig.ballot.lanes[0]).spill.push_back({rig.ballot.poll, {further}});
  rig.sim.run_for(200ms);
  rush(2s);
  rig.stage_commit = 700ms;
  rush(4s);
  EXPECT_LT(longest_wait_ms(), 1400);
}

TEST_F(Finale, LeavesNoBacklogOnAWayThroughRobbedMachines) {
  rig.stage_commit = 120ms;
  rob(nth(Role::stage, 0));
  for (const NodeId member : rig.members()) rob(member);
  vote(1, 3s);
  rush(10s);
  EXPECT_LT(longest_wait_ms(), 1500);
}

// The leader's link takes each vote in once and out twice, and carries a third of them.
TEST_F(Finale, WaitsAtTheEdgesIfItsOwnVotesFillALink) {
  SimNetwork::Machine& link = *rig.sim.network().machine_of(rig.lane_leader());
  link.budget = {.queue = 10s, .bytes_per_s = kEdges * 100 * 100 * 17};
  Duration longest_queue{};
  for (int step = 0; step < 60; ++step) {
    vote(100, 50ms);
    longest_queue = std::max(longest_queue, link.free_at - rig.sim.now());
  }
  EXPECT_LT(longest_queue, deadline::kVoteQueue);
  EXPECT_LT(longest_wait_ms(), 9000);
}

}  // namespace
}  // namespace duelcast::test
