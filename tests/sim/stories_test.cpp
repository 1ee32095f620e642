#include <gmock/gmock.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;
using testing::Optional;

constexpr Layout kBig{seat_focus(1), 2};

class Story : public testing::Test, protected Cluster {
  void TearDown() override { EXPECT_EQ(finish().scores.examples(), "") << story(); }
};

TEST_F(Story, AViewerWatchesSwitchesVotesAndSeesTheExactResult) {
  const BattleId battle = create();
  SimViewer& viewer = join(battle);

  EXPECT_EQ(switch_to(viewer, kBig), Code::ok);
  EXPECT_EQ(vote(viewer, 1).verdict, Verdict::counted);
  gift(battle, 0, 50);
  run_for(1s);

  EXPECT_THAT(end(battle), Optional(ElementsAre(50, 1)));
  await("the end of the run", [&] { return !viewer.run_ends.empty(); });
  EXPECT_EQ(viewer.segments.back().layout, kBig);
  EXPECT_THAT(viewer.segments.back().header.counts, ElementsAre(50, 1));
  EXPECT_EQ(viewer.lost_connections, 0);
}

TEST_F(Story, ATapAndAVoteOutliveTheViewersEdge) {
  SimViewer& viewer = join(create());

  cut(node_id("edge0"));
  const VoteId id = viewer.vote(0);
  EXPECT_EQ(switch_to(viewer, kBig), Code::ok);

  await("the vote's answer", [&] { return viewer.answers.contains(id); });
  EXPECT_TRUE(viewer.answers.at(id).saved());
  EXPECT_EQ(viewer.lost_connections, 1);
}

TEST_F(Story, TheRunGoesOnWhenTheStageLeaderAndTheMixerDie) {
  const BattleId battle = create();
  SimViewer& viewer = join(battle);

  crash(stage_leader(battle), Crash::power);
  crash(busiest(Role::mixer, battle), Crash::power);
  run_for(5s);

  EXPECT_GE(viewer.segments.size(), 9);
  EXPECT_EQ(viewer.lost_connections, 0);
}

TEST_F(Story, AVoteInAStageOutageIsAnsweredOnlyOnceNoCutCanMissIt) {
  const BattleId battle = create();
  SimViewer& viewer = join(battle);

  for (const NodeId id : with_role(Role::stage)) pause(id);
  recorder().begin_outage(check::Fault::Kind::role, now());
  run_for(2s);
  const VoteId id = viewer.vote(1);
  run_for(4s);
  EXPECT_FALSE(viewer.answers.contains(id));
  for (const NodeId id : with_role(Role::stage)) pause(id, false);
  recorder().end_outage(check::Fault::Kind::role, now());

  await("the answer", [&] { return viewer.answers.contains(id); });
  EXPECT_TRUE(viewer.answers.at(id).saved());
  const WallMs answered = sim().wall_ms();
  await("the next cut", [&] { return viewer.segments.back().header.cut_ms >= answered; });
  EXPECT_THAT(viewer.segments.back().header.counts, ElementsAre(0, 1));
}

TEST_F(Story, AMixersAnswerToAnEdgeThatHasSinceRestartedAnswersNoOtherRequest) {
  const BattleId battle = create();
  const Index index = join(battle).segments.back().header.index;
  const NodeId edge_id = node_id("edge1");
  const auto ask = [&](Layout layout, Reply<Edge::Fetched> reply) {
    edge(edge_id)->edge.audit({battle, layout}, index, 0, std::move(reply));
  };
  const auto work_time = std::exchange(sim().work_time, [](NodeId, Workers workers) -> Duration {
    return workers == Workers::mixing ? 300ms : 1ms;
  });
  ask(kBig, [](const auto& /*copy*/) {});
  run_for(50ms);
  crash(edge_id);
  restart(edge_id);
  run_for(50ms);

  std::optional<Layout> got;
  ask({}, [&](const auto& copy) { got = wire::decode<Segment>(copy->segment.view().substr(1)).layout; });
  await("the segment", [&] { return got.has_value(); });
  EXPECT_EQ(got, Layout{});
  sim().work_time = work_time;
}

// With short segments the silence rule allows for a delay of more than a segment.
TEST_F(Story, ASegmentThatAShortCutHeldUpDoesNotArriveTogetherWithTheNext) {
  BattleSpec spec = thin_battle();
  spec.media.segment_ms = 250;
  SimViewer& viewer = join(create(spec));
  const auto await_segment = [&] {
    await("a segment", [&, before = viewer.segments.size()] { return viewer.segments.size() > before; });
    return now();
  };

  await_segment();
  run_for(200ms);
  viewer.line().offline = true;
  run_for(290ms);
  viewer.line().offline = false;
  const Time held_up = await_segment();

  // The cap allows two such segments and a burst of messages in 30 ms.
  EXPECT_GE(await_segment() - held_up, 30ms);
  EXPECT_EQ(viewer.lost_connections, 0);
  run_for(10s);
  EXPECT_EQ(finish().scores.examples(), "");
}

// One of the edges goes through the relays, where a new layout can take a slower way than the old.
TEST_F(Story, ASwitchSucceedsAfterLateCutsHaveUsedUpThePlayersBuffer) {
  const BattleId battle = create();
  const std::array viewers = {&join(battle, {}, 0), &join(battle, {}, 1), &join(battle, {}, 2)};

  // The cuts slip by small steps, so that no edge gives up its upstream.
  const Time began = now();
  sim().latency = [this, began](NodeId from, NodeId to) -> Duration {
    const bool cut = member(from).role == Role::stage && member(to).role == Role::mixer;
    if (cut) return std::min<Duration>((now() - began) / 20, 290ms);
    return from == node_id("relay1") ? 10ms : 1ms;
  };
  run_for(7s);
  for (SimViewer* viewer : viewers) {
    for (Size size = 0; size < kSizes; ++size) EXPECT_EQ(switch_to(*viewer, {kLeaderFocus, size}), Code::ok);
  }
}

TEST_F(Story, AWaitForASwitchTurnsNoPictureIntoABridge) {
  BattleSpec spec = thin_battle();
  spec.media.segment_ms = 1000;
  const BattleId battle = create(spec);
  for (Duration lost = 0ms; lost < 1s; lost += 50ms) {
    SimViewer& viewer = join(battle);
    // This leaves the run behind by anything up to the age of a bridge.
    viewer.go_offline(true);
    run_for(1s + lost);
    viewer.go_offline(false);
    await("a picture", [&] { return viewer.last_picture > now() - 20ms; });
    run_for(900ms);
    const size_t next = viewer.segments.size();
    for (const NodeId id : with_role(Role::mixer)) pause(id);
    viewer.switch_to(kBig);
    run_for(400ms);
    for (const NodeId id : with_role(Role::mixer)) pause(id, false);
    run_for(3s);
    EXPECT_FALSE(viewer.segments.at(next).layout.is_bridge()) << lost / 1ms;
    viewer.close();
  }
}

TEST_F(Story, AResumedRunBeginsWithNoPictureThatLeavesTheNextTooOld) {
  BattleSpec spec = thin_battle();
  spec.media.segment_ms = 1000;
  const BattleId battle = create(spec);
  for (Duration age = 1400ms; age < deadline::kOldestPicture; age += 3ms) {
    SimViewer& viewer = join(battle);
    viewer.go_offline(true);
    const WallMs next_cut = viewer.segments.back().header.cut_ms + spec.media.segment_ms;
    run_for(age + 1ms * static_cast<int64_t>(next_cut - sim().wall_ms()));
    const size_t first = viewer.segments.size();
    viewer.go_offline(false);
    run_for(2s);
    EXPECT_FALSE(viewer.segments.at(first + 1).layout.is_bridge()) << age / 1ms;
    viewer.close();
  }
}

TEST_F(Story, ResentVotesDoNotCrowdOutTheAnswersAtTheLowestRung) {
  BattleSpec spec = thin_battle();
  spec.media.segment_ms = 1000;
  SimViewer& viewer = join(create(spec));

  for (int i = 0; i < 55; ++i) viewer.vote(0);
  run_for(5s);
  const VoteId last = viewer.vote(1);
  await(
      "its answer", [&] { return viewer.answers.contains(last); }, 6s);
  EXPECT_EQ(viewer.answers.size(), 56);
}

}  // namespace
}  // namespace duelcast::test
