// Executions that lose committed entries under simpler restart rules.
#include "log/rig.h"
#include "runtime/log/messages.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

uint64_t term_of(Rig& rig, NodeId id) { return rig.replica(id).status()[0].term; }

TEST(Restart, MembersThatOnlyHeardTheOthersCannotTakeOverFromWhatTheyHeard) {
  Rig rig({.members = 5});
  const auto [a, b, c, d, e] = rig.leader_first<5>();
  ASSERT_TRUE(rig.commit("early"));
  rig.restart_with(d, {});
  rig.restart_with(e, {});
  ASSERT_TRUE(rig.sim.run_until([&, d = d, e = e] { return term_of(rig, d) > 0 && term_of(rig, e) > 0; }));
  rig.partition({{a, b, c}, {d, e}});
  ASSERT_TRUE(rig.commit("more"));

  rig.sim.crash(a);
  rig.partition({{c, d, e}});
  EXPECT_TRUE(rig.stays_leaderless());
  EXPECT_FALSE(rig.voter(d));

  rig.heal();
  rig.start(a);
  ASSERT_TRUE(rig.converges());
  EXPECT_TRUE(rig.recorder(d).has("more"));
}

TEST(Restart, VotingInAnElectionByAllMakesNobodyAVoter) {
  Rig rig;
  const auto [a, b, c] = rig.leader_first<3>();
  rig.partition({{a, b}});
  ASSERT_TRUE(rig.commit("on A and B"));
  for (const NodeId id : rig.members) rig.sim.crash(id);
  rig.disks[b].wipe();
  rig.heal();
  for (const NodeId id : rig.members) rig.start(id);

  ASSERT_TRUE(rig.sim.run_until([&, a = a] { return rig.replica(a).status()[0].leader == a; }));
  rig.partition({{b, c}});
  EXPECT_TRUE(rig.stays_leaderless());

  rig.heal();
  ASSERT_TRUE(rig.converges());
  EXPECT_TRUE(rig.recorder(c).has("on A and B"));
}

TEST(Restart, AVoteFromBeforeAnEmptyRestartCannotMakeASecondLeader) {
  Rig rig({.members = 5});
  const std::vector<NodeId> members = rig.by_role();
  const NodeId l = members[0];
  const NodeId e = members[1];
  std::vector<NodeId> rest(members.begin() + 2, members.end());
  const uint64_t term = term_of(rig, l);
  rig.sim.run_for(100ms);
  rig.sim.pause(l, true);
  rig.partition({{l, e}, rest});
  const auto stands = [&](NodeId id) { return term_of(rig, id) > term; };
  ASSERT_TRUE(rig.sim.run_until([&] { return std::ranges::any_of(rest, stands); }));
  std::ranges::partition(rest, stands);
  const NodeId x = rest[0];
  const NodeId c = rest[1];
  const NodeId d = rest[2];

  // C votes for X, whose request to D is slow.
  std::map<NodeId, bool> votes;
  rig.sim.latency = [&](NodeId from, NodeId to) { return from == x && to == d ? 800ms : 1ms; };
  rig.sim.tap = [&](NodeId from, NodeId to, const Bytes& message) {
    wire::Reader reader(message);
    if (to != x || take_type(reader) != raft::Pulse::kType) return;
    for (const auto& reply : reader.get<raft::Pulse>().vote_replies) {
      if (!reply.pre_vote) votes.emplace(from, reply.granted);
    }
  };
  rig.sim.run_for(20ms);
  ASSERT_THAT(votes, ElementsAre(std::pair(c, true)));
  rig.sim.pause(x, true);

  rig.partition({{l, c, d, e}, {x, d}});
  rig.restart_with(c, {});
  rig.sim.pause(l, false);
  ASSERT_TRUE(rig.sim.run_until([&] { return rig.voter(c); }));
  ASSERT_EQ(term_of(rig, d), term);

  rig.partition({{l, c, e}, {x, d}});
  ASSERT_TRUE(rig.sim.run_until([&] { return votes.contains(d); }));
  EXPECT_FALSE(votes[d]) << "D holds the entry that readmitted C, and X does not";
  rig.sim.pause(x, false);
  EXPECT_TRUE(rig.commit("by L, C and E"));
  EXPECT_NE(rig.replica(x).status()[0].leader, x);

  rig.sim.latency = [](NodeId, NodeId) { return 1ms; };
  rig.heal();
  ASSERT_TRUE(rig.converges());
  EXPECT_TRUE(rig.recorder(x).has("by L, C and E"));
}

TEST(Restart, ALeaderWhoseFollowersBothRestartedIsElectedAgainByAll) {
  Rig rig;
  const auto [a, b, c] = rig.leader_first<3>();
  ASSERT_TRUE(rig.commit("before"));
  const uint64_t term = term_of(rig, a);
  rig.restart(b);
  rig.restart(c);
  ASSERT_TRUE(rig.converges(2s));
  EXPECT_GT(term_of(rig, a), term);
  EXPECT_TRUE(rig.commit("after"));
}

// The model in spec/ found this one.
TEST(Restart, AnElectionByAllCannotJoinAnOldVoteToThatOfAMemberWhoRestartedSince) {
  Rig rig;
  const auto [a, b, c] = rig.leader_first<3>();
  const uint64_t term = term_of(rig, a);
  const SimDisk old = rig.disks[c];
  rig.partition({{a, b}, {a, c}});
  rig.restart(a);
  ASSERT_TRUE(rig.sim.run_until([&, a = a] { return term_of(rig, a) > term; }));

  // B votes for A, who freezes before its request to C has left.
  Bytes request;
  rig.sim.tap = [&, a = a, c = c](NodeId from, NodeId to, const Bytes& message) {
    if (from == a && to == c && request.empty()) request = message;
  };
  rig.partition({{a, b}});
  rig.sim.run_for(20ms);
  rig.sim.pause(a, true);
  rig.partition({{b, c}});
  ASSERT_TRUE(rig.commit("on B and C"));

  rig.sim.crash(b);
  rig.restart_with(c, old);
  rig.heal();
  rig.sim.node(c).receive(a, request);
  rig.sim.run_for(20ms);
  rig.sim.pause(a, false);
  ASSERT_TRUE(rig.stays_leaderless());

  rig.start(b);
  ASSERT_TRUE(rig.converges());
  EXPECT_TRUE(rig.recorder(a).has("on B and C"));
}

class LostDisk : public testing::TestWithParam<bool> {};

TEST_P(LostDisk, TheCellWaitsForTheOnlyMemberThatIsUpToDate) {
  Rig rig;
  const auto [a, b, c] = rig.leader_first<3>();
  const SimDisk old_or_empty = GetParam() ? rig.disks[b] : SimDisk();
  rig.partition({{a, b}});
  ASSERT_TRUE(rig.commit("on A and B"));
  rig.sim.crash(a);
  rig.restart_with(b, old_or_empty);
  rig.heal();

  EXPECT_TRUE(rig.stays_leaderless());
  EXPECT_THAT(rig.replica(c).status()[0].waits_for, ElementsAre(a));
  EXPECT_THAT(rig.replica(c).waiting_for(), HasSubstr(rig.name(a) + " is out of reach"));

  rig.start(a);
  ASSERT_TRUE(rig.converges());
  EXPECT_TRUE(rig.recorder(b).has("on A and B"));
  EXPECT_EQ(rig.replica(c).waiting_for(), "");
}

INSTANTIATE_TEST_SUITE_P(Restart, LostDisk, testing::Bool(),
                         [](const auto& info) { return info.param ? "Old" : "Empty"; });

TEST(Restart, FiveMembersGoOnWithOneDeadAndOneReplaced) {
  Rig rig({.members = 5});
  const std::vector<NodeId> members = rig.by_role();
  ASSERT_TRUE(rig.commit("before"));
  rig.sim.crash(members[0]);
  rig.restart_with(members[1], {});
  ASSERT_TRUE(rig.converges(2s));
  EXPECT_TRUE(rig.recorder(members[1]).has("before"));
}

TEST(Restart, PowerFailsEverywhereAndNoAppliedEntryIsLost) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Rig rig({.seed = seed});
    for (int i = 0; i < 40; ++i) {
      rig.propose(rig.leader(), std::to_string(i));
      rig.sim.run_for(500us);
    }
    const size_t applied = rig.histories[0].commands.size();
    ASSERT_GT(applied, 0U);
    for (const NodeId id : rig.members) rig.lose_power(id);
    for (const NodeId id : rig.members) rig.start(id);
    ASSERT_TRUE(rig.converges());
    EXPECT_GE(rig.recorder(rig.leader()).count(), applied);
  }
}

}  // namespace
}  // namespace duelcast::test
