#include "vote_rig.h"

namespace duelcast::test {
namespace {

// Counts the vote batches that each role is sent.
std::shared_ptr<std::map<Role, size_t>> count_batches(Sim& sim) {
  auto batches = std::make_shared<std::map<Role, size_t>>();
  sim.tap = [&sim, batches](NodeId, NodeId to, const Bytes& message) {
    if (type_in(message) == tally::Votes::kType) ++(*batches)[sim.fleet().find(to)->role];
  };
  return batches;
}

TEST(Routing, AnswersComeInTheOrderOfTheVotesWhicheverLanesTheyTook) {
  VoteRig rig({.tally_cells = 3});
  const std::vector<Vote> votes = many_votes(0, 500);
  const auto answers = rig.cast(votes);
  rig.await(answers);
  for (size_t i = 0; i < votes.size(); ++i) {
    ASSERT_EQ(answers->at(i), (VoteAnswer{Verdict::counted, votes[i].host}));
  }
  rig.sim.run_for(1s);
  for (const NodeId id : rig.sim.fleet().with_role(Role::tally))
    EXPECT_GT(rig.metric(id, "tally_vote_ids"), 0);
  EXPECT_EQ(rig.final_points(), 500);
}

TEST(Routing, ALoneVoteWaitsForNoWindow) {
  VoteRig rig;
  rig.vote(1, 0);
  rig.sim.run_for(50ms);
  const auto batches = count_batches(rig.sim);
  rig.cast(many_votes(0, 1));
  rig.sim.run_for(1us);
  EXPECT_EQ((*batches)[Role::tally], 1);
}

TEST(Routing, ABusyEdgeSendsFewLargeBatches) {
  VoteRig rig;
  const auto batches = count_batches(rig.sim);
  for (uint64_t id = 0; id < 10'000; ++id) {
    rig.cast(many_votes(id, 1));
    rig.sim.run_for(20us);
  }
  rig.sim.run_for(100ms);
  EXPECT_EQ(rig.bar(), 10'000);
  EXPECT_LT((*batches)[Role::tally], 100);
}

TEST(Routing, RelaysMergeTheSmallBatchesOfManyEdgesAndLargeOnesGoStraight) {
  VoteRig rig({.edges = 40, .relays = 2});
  const auto batches = count_batches(rig.sim);
  for (size_t edge = 0; edge < 40; ++edge) rig.cast(many_votes(edge * 30, 30), edge);
  rig.sim.run_for(100ms);
  EXPECT_EQ(rig.bar(), 1200);
  EXPECT_EQ((*batches)[Role::relay], 80);
  EXPECT_LT((*batches)[Role::tally], 20);

  EXPECT_TRUE(rig.await(rig.cast(many_votes(5000, 1000))).saved());
  EXPECT_EQ((*batches)[Role::relay], 80);
}

TEST(Routing, VotesGoAroundDeadRelays) {
  VoteRig rig({.edges = 20, .relays = 2});
  for (const NodeId relay : rig.sim.fleet().with_role(Role::relay)) rig.sim.crash(relay, true);
  for (uint64_t id = 0; id < 10; ++id) EXPECT_TRUE(rig.vote(id, 0).saved());
}

TEST(Routing, ARelayThatCannotReachTheTallyIsLeftAlone) {
  VoteRig rig({.edges = 20, .relays = 1});
  for (const NodeId member : rig.members()) rig.sim.block(nth(Role::relay, 0), member, true);
  EXPECT_TRUE(rig.vote(0, 0).saved());
  const auto batches = count_batches(rig.sim);
  EXPECT_TRUE(rig.vote(1, 0).saved());
  EXPECT_EQ((*batches)[Role::relay], 0);
}

TEST(Routing, VotesTakeTheOneRelayThatWorksAndReturnOnceTheirOwnDoes) {
  VoteRig rig({.edges = 20, .relays = 3});
  const NodeId edge = nth(Role::edge, 0);
  const std::vector<NodeId> relays = rig.sim.fleet().own_relays(edge);
  const auto block = [&](bool blocked) {
    for (const NodeId member : rig.members()) {
      for (const NodeId id : {edge, relays[0], relays[1]}) rig.sim.block(id, member, blocked);
    }
  };
  uint64_t id = 0;
  const auto takers_of_votes = [&] {
    for (const uint64_t last = id + 30; id < last; rig.sim.run_for(100ms))
      EXPECT_TRUE(rig.vote(++id, 0).saved());
    std::set<NodeId> takers;
    rig.sim.tap = [&](NodeId from, NodeId to, const Bytes& message) {
      wire::Reader reader(message);
      if (to == edge && take_type(reader) == tally::Answers::kType &&
          !reader.get<tally::Answers>().answers.empty())
        takers.insert(from);
    };
    EXPECT_TRUE(rig.vote(++id, 0).saved());
    rig.sim.tap = nullptr;
    return takers;
  };
  block(true);
  EXPECT_EQ(takers_of_votes(), std::set{relays[2]});
  block(false);
  EXPECT_EQ(takers_of_votes(), std::set{relays[0]});
}

TEST(Routing, AnOutageOfTheTallyAddsFewBatchesToAnEdges) {
  VoteRig rig({.edges = 20, .relays = 3, .logs = 8});
  uint64_t id = 0;
  const auto batches_in_ten_seconds = [&] {
    const double before = rig.metric(nth(Role::edge, 0), "vote_batches_sent_total");
    for (const uint64_t last = id + 1000; id < last; rig.sim.run_for(10ms)) rig.cast(many_votes(++id, 1));
    return rig.metric(nth(Role::edge, 0), "vote_batches_sent_total") - before;
  };
  const double usual = batches_in_ten_seconds();
  for (const NodeId member : rig.members()) rig.sim.pause(member, true);
  EXPECT_LE(batches_in_ten_seconds(), usual + 31 + 10 * 2);
}

// 48 machines, each with an edge and a relay, which makes three hubs.
class Hubs : public testing::Test {
 protected:
  static constexpr size_t kMachines = 48;

  // Each edge casts a vote, once. Gives the nodes that the tally heard from.
  std::set<NodeId> vote_everywhere() {
    std::set<NodeId> senders;
    rig.sim.tap = [&](NodeId from, NodeId to, const Bytes& message) {
      if (type_in(message) == tally::Votes::kType && rig.sim.fleet().find(to)->cell != 0)
        senders.insert(from);
    };
    std::vector<std::shared_ptr<std::vector<VoteAnswer>>> all;
    all.reserve(kMachines);
    for (size_t edge = 0; edge < kMachines; ++edge) all.push_back(rig.cast(many_votes(next_id++, 1), edge));
    for (const auto& answers : all) EXPECT_TRUE(rig.await(answers).saved());
    rig.sim.tap = nullptr;
    return senders;
  }

  VoteRig rig{{.edges = kMachines, .relays = kMachines, .machines = kMachines}};
  uint64_t next_id = 0;
};

TEST_F(Hubs, TheTallyHearsFromOneRelayInSixteen) { EXPECT_EQ(vote_everywhere().size(), 3); }

TEST_F(Hubs, ADeadOneAndOneThatCannotReachTheTallyAreReplaced) {
  const std::set<NodeId> hubs = vote_everywhere();
  rig.sim.crash(*hubs.begin(), true);
  for (const NodeId member : rig.members()) rig.sim.block(*hubs.rbegin(), member, true);
  vote_everywhere();
  const Time start = rig.sim.now();
  EXPECT_LE(vote_everywhere().size(), 4);
  EXPECT_LT(rig.sim.now() - start, 150ms);
}

TEST_F(Hubs, AnOutageOfTheTallyLeavesTheVotesWayAsItWas) {
  const std::set<NodeId> hubs = vote_everywhere();
  for (const NodeId member : rig.members()) rig.sim.pause(member, true);
  for (size_t i = 0; i < 4 * kMachines; ++i) {
    rig.cast(many_votes(next_id++, 1), i % kMachines);
    rig.sim.run_for(20ms);
  }
  // Until no batch is under way.
  rig.sim.run_for(2s);
  for (const NodeId member : rig.members()) rig.sim.pause(member, false);
  rig.sim.run_for(1s);
  EXPECT_EQ(vote_everywhere(), hubs);
}

TEST(Routing, OneCastOutlivesABrokenLinkAndADeadLeader) {
  VoteRig rig({.logs = 1});
  rig.vote(0, 0);
  const auto answers = rig.cast(many_votes(0, 1));
  rig.sim.run_for(10us);
  rig.sim.break_session(nth(Role::edge, 0), rig.lane_leader());
  EXPECT_TRUE(rig.await(answers).saved());
  rig.sim.crash(rig.lane_leader(), true);
  EXPECT_TRUE(rig.vote(1, 0).saved());
  EXPECT_EQ(rig.final_points(), 3);
}

TEST(Routing, WhatAnIdFirstCountedComesBackThroughARelay) {
  VoteRig rig({.edges = 20, .relays = 1, .logs = 1});
  rig.await(rig.cast(std::array{Vote{{1, 0}, 0, 500}}));
  const auto other = rig.cast(many_votes(0, 3), 1);
  const auto again = rig.cast(std::array{Vote{{2, 0}, 1}, Vote{{1, 0}, 1, 7}}, 2);
  rig.await(again);
  EXPECT_THAT(*again, testing::ElementsAre(VoteAnswer{Verdict::counted, 1},
                                           VoteAnswer{Verdict::already_counted, 0, true, 500}));
  EXPECT_EQ(rig.await(other), (VoteAnswer{Verdict::counted, 0}));
}

}  // namespace
}  // namespace duelcast::test
