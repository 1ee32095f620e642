// A node whose copy of a battle or of the fleet is old refuses nothing for good.
#include <spdlog/spdlog.h>

#include "sim/live_battle.h"

namespace duelcast::test {
namespace {

constexpr Shape kTwoStages{.edges = 2, .relays = 2, .mixers = 2, .stage_cells = 2, .tally_cells = 1};
constexpr Layout kThirdSeat{seat_focus(2), 0};

class Authority : public testing::TestWithParam<uint64_t> {
 protected:
  // The battle is on the second stage cell, and both edges have a copy.
  Authority() {
    spdlog::set_level(spdlog::level::critical);
    while (battle.shard.cell != 2) battle = cluster.create();
    here = &cluster.join(battle, {}, 0);
    there = &cluster.join(battle, {}, 1);
  }

  // Makes a call on the first edge, and waits for its reply.
  template <class Answer>
  Answer ask(const std::function<void(Edge&, std::function<void(Answer)>)>& call) {
    std::optional<Answer> answer;
    cluster.sim().after(0s, kEdge,
                        [&] { call(cluster.edge(kEdge)->edge, [&](Answer given) { answer = given; }); });
    cluster.await("a reply", [&] { return answer.has_value(); });
    return *answer;
  }
  Verdict vote(const BattleId& id, const Vote& vote) {
    return ask<VoteAnswer>([&](Edge& edge, auto reply) { edge.vote(id, vote, reply); }).verdict;
  }
  Code read(const BattleId& id, const Grant& grant) {
    return code_of(
        ask<Result<BattlePtr>>([&](Edge& edge, auto reply) { edge.battle(id, &grant, {}, reply); }));
  }
  Code run(const BattleId& id) {
    return code_of(ask<Result<BattlePtr>>(
        [&](Edge& edge, auto reply) { edge.stage().run(id, command::Read{}, reply); }));
  }
  Code fetch(Layout layout) {
    return code_of(ask<Result<Edge::Fetched>>([&](Edge& edge, auto reply) {
      edge.fetch({battle, layout}, {}, reply);
    }));
  }
  static Code code_of(const auto& result) { return result ? Code::ok : result.error().code; }

  // Only the battle's own cell, so that the edge does not give up its viewers.
  // From the edge, and from the relays through which it would ask instead.
  void block_stage(bool blocked) {
    for (const NodeId member : cluster.sim().fleet().find_cell(2)->members) {
      std::vector<NodeId> sources = cluster.with_role(Role::relay);
      sources.push_back(kEdge);
      for (const NodeId id : sources) {
        cluster.sim().block(id, member, blocked);
        cluster.sim().block(member, id, blocked);
      }
    }
  }
  void seat_third_host() {
    ASSERT_TRUE(cluster.command(battle, command::SeatHost{{"host2", "host2", "host2"}}));
  }
  void give_old_fleet(NodeId id) {
    Shape old = kTwoStages;
    old.stage_cells = 1;
    cluster.sim().node(id).change_fleet(make_fleet(old));
  }
  double edge_metric(const std::string& name) { return cluster.sim().node(kEdge).metrics().value(name); }

  const NodeId kEdge = node_id("edge0");
  Cluster cluster{kTwoStages, GetParam()};
  BattleId battle;
  SimViewer* here = nullptr;
  SimViewer* there = nullptr;
};

TEST_P(Authority, AnEdgeThatMissedANewHostAnswersTransientlyAndThenTruly) {
  block_stage(true);
  seat_third_host();
  const VoteId id = cluster.gift(battle, 2, 500);
  cluster.await("the gift", [&] { return cluster.gift_answers.contains(id); });
  EXPECT_TRUE(cluster.gift_answers[id].saved());
  const Grant new_room{.room = "host2"};

  EXPECT_EQ(vote(battle, {id, 2, 500}), Verdict::retry);
  EXPECT_EQ(read(battle, new_room), Code::unavailable);
  EXPECT_EQ(fetch(kThirdSeat), Code::unavailable);
  EXPECT_EQ(vote(battle, {{1, 1}, 0}), Verdict::counted);
  block_stage(false);
  cluster.run_for(1s);
  EXPECT_EQ(vote(battle, {id, 2, 500}), Verdict::already_counted);
  EXPECT_EQ(read(battle, new_room), Code::ok);
  EXPECT_EQ(fetch(kThirdSeat), Code::ok);
}

TEST_P(Authority, AViewerOfTheNewSeatIsNotRefusedAtAnEdgeThatMissedIt) {
  block_stage(true);
  seat_third_host();
  cluster.run_for(1s);
  const VoteId id = here->vote(2);
  const Code switched = cluster.switch_to(*here, kThirdSeat);
  EXPECT_TRUE(switched == Code::ok || is_transient(switched)) << name_of(switched);
  ASSERT_EQ(cluster.switch_to(*there, kThirdSeat), Code::ok);
  cluster.crash(node_id("edge1"));
  cluster.run_for(3s);
  block_stage(false);
  const size_t had = there->segments.size();
  cluster.await("the picture",
                [&] { return there->segments.size() > had && there->segments.back().layout == kThirdSeat; });
  cluster.await("the vote", [&] { return here->answers.contains(id); });
  EXPECT_THAT(there->run_ends, testing::IsEmpty());
  EXPECT_TRUE(here->answers[id].saved());
}

TEST_P(Authority, ARemovedHostSeesNoMoreAtAnEdgeThatMissedIt) {
  const auto watch = [&](const std::string& host) -> SimViewer& {
    SimViewer& viewer = cluster.add_viewer(0, {.battle = battle, .host = host});
    viewer.join(battle, {});
    cluster.await("the picture", [&] { return !viewer.segments.empty(); });
    return viewer;
  };
  const SimViewer& stays = watch("host0");
  const SimViewer& removed = watch("host1");
  block_stage(true);
  const auto after = cluster.command(battle, command::UnseatHost{"host1", true});
  ASSERT_TRUE(after);
  cluster.run_for(5s);
  EXPECT_GE(here->segments.back().header.version, (*after)->version);
  EXPECT_LT(removed.segments.back().header.version, (*after)->version);
  EXPECT_THAT(removed.run_ends, testing::ElementsAre(Code::forbidden));
  EXPECT_GT(stays.last_picture, cluster.now() - 1s);
  EXPECT_THAT(stays.run_ends, testing::IsEmpty());
}

TEST_P(Authority, AnEdgeWhoseFleetLacksTheCellAnswersTransientlyAndThenTruly) {
  const BattleId unseen = [&] {
    BattleId id;
    while (id.shard.cell != 2) id = cluster.create();
    return id;
  }();
  give_old_fleet(kEdge);
  EXPECT_EQ(vote(unseen, {{1, 1}, 0}), Verdict::retry);
  EXPECT_EQ(read(unseen, {.battle = unseen}), Code::unavailable);
  EXPECT_EQ(run(unseen), Code::unavailable);
  SimViewer& viewer = cluster.add_viewer(0);
  viewer.join(unseen, {});
  cluster.crash(node_id("edge1"));
  const SimHost& host = cluster.add_host(unseen, "host0");
  cluster.run_for(2s);

  cluster.sim().node(kEdge).change_fleet(make_fleet(kTwoStages));
  cluster.await("the picture and the feed",
                [&] { return !viewer.segments.empty() && host.chunks_saved > 0; });
  EXPECT_EQ(vote(unseen, {{1, 1}, 0}), Verdict::counted);
}

TEST_P(Authority, AMixerWhoseFleetLacksTheCellEndsNoRun) {
  const NodeId busy = cluster.busiest(Role::mixer, battle);
  const NodeId spare = node_id(busy == node_id("mixer0") ? "mixer1" : "mixer0");
  give_old_fleet(spare);
  cluster.crash(busy);
  cluster.run_for(3s);
  cluster.sim().node(spare).change_fleet(make_fleet(kTwoStages));
  const size_t had = here->segments.size();
  cluster.await("the picture", [&] { return here->segments.size() > had + 4; });
  EXPECT_THAT(here->run_ends, testing::IsEmpty());
}

TEST_P(Authority, ADeposedLeaderDoesNotDenyABattleOrHostThatItMissed) {
  const NodeId deposed = cluster.stage_leader(battle);
  // It hears only the first edge, which hears no other member.
  block_stage(true);
  for (const auto& [id, member] : cluster.sim().fleet().members()) {
    cluster.sim().block(deposed, id, id != kEdge);
    cluster.sim().block(id, deposed, id != kEdge);
  }
  EXPECT_EQ(vote({battle.shard, 7}, {{1, 1}, 0}), Verdict::retry);
  seat_third_host();
  EXPECT_EQ(vote(battle, {{1, 1}, 2}), Verdict::retry);
}

TEST_P(Authority, ALateUnknownAnswersNoLaterQuestion) {
  const BattleId next{battle.shard, battle.nonce + 1};
  Sim& sim = cluster.sim();
  const NodeId leader = cluster.stage_leader(battle);
  // The first answer stays in its link until the battle exists and a gift has asked again.
  sim.block(leader, kEdge, true);
  sim.after(0s, kEdge, [&] { cluster.edge(kEdge)->edge.stage().watch(next); });
  cluster.run_for(100ms);
  sim.after(0s, kEdge, [&] { cluster.edge(kEdge)->edge.stage().unwatch(next); });
  bool created = false;
  const NodeId other = node_id("edge1");
  sim.after(0s, other, [&] {
    cluster.edge(other)->edge.stage().run(next, command::Create{thin_battle()},
                                          [&](const Result<BattlePtr>& made) { created = made.has_value(); });
  });
  cluster.await("the battle", [&] { return created; });
  sim.after(10ms, [&] { sim.block(leader, kEdge, false); });
  EXPECT_EQ(vote(next, {{1, 1}, 0, 50}), Verdict::counted);
}

TEST_P(Authority, WhatTrulyDoesNotExistIsRefusedAtOnce) {
  const Time start = cluster.now();
  EXPECT_EQ(vote(battle, {{1, 1}, 2}), Verdict::unknown_host);
  EXPECT_EQ(fetch(kThirdSeat), Code::unknown_layout);
  EXPECT_EQ(read(battle, {.room = "elsewhere"}), Code::forbidden);
  EXPECT_EQ(cluster.switch_to(*here, kThirdSeat), Code::unknown_layout);
  // This one can still be created, and a copy of the vote could then count.
  EXPECT_EQ(vote({battle.shard, 7}, {{1, 1}, 0}), Verdict::retry);
  EXPECT_EQ(run({battle.shard, 7}), Code::unknown_battle);
  BattleId of_another_epoch = battle;
  of_another_epoch.shard.epoch ^= 1U;
  for (const BattleId& id : {of_another_epoch, BattleId{}, parse_battle_id(std::string(32, 'f'))}) {
    EXPECT_EQ(vote(id, {{1, 1}, 0}), Verdict::unknown_battle);
    EXPECT_EQ(run(id), Code::unknown_battle);
  }
  EXPECT_LT(cluster.now() - start, 1500ms);
}

TEST_P(Authority, BadRequestsShareTheirQuestionsToTheStage) {
  size_t unknown_hosts = 0;
  std::map<Code, size_t> guesses;
  const Grant guesser{.room = "guesser"};
  for (uint64_t n = 0; n < 2000; ++n) {
    cluster.sim().after(1ms * n, kEdge, [&, n] {
      Edge& edge = cluster.edge(kEdge)->edge;
      edge.vote(battle, {{n, 1}, 9},
                [&](VoteAnswer answer) { unknown_hosts += answer.verdict == Verdict::unknown_host ? 1 : 0; });
      edge.battle({battle.shard, n}, &guesser, {},
                  [&](const Result<BattlePtr>& result) { ++guesses[code_of(result)]; });
    });
  }
  cluster.run_for(1s);
  EXPECT_EQ(read(cluster.create(), {.room = "host0"}), Code::ok);
  cluster.run_for(1500ms);
  EXPECT_EQ(unknown_hosts, 2000);
  EXPECT_LE(edge_metric("edge_confirmations_total"), 22);
  EXPECT_LE(guesses[Code::unknown_battle], 80);
  EXPECT_EQ(guesses[Code::unknown_battle] + guesses[Code::rate_limited], 2000);
}

INSTANTIATE_TEST_SUITE_P(Seed, Authority, story_seeds(), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
