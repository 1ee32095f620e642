// Nodes that are cut off, frozen or dead, while a battle runs on the whole cluster.
#include <fmt/format.h>

#include <bit>

#include "contracts/model/deadlines.h"
#include "sim/live_battle.h"

namespace duelcast::test {
namespace {

using testing::Contains;
using testing::Each;

class Partitions : public LiveBattle {};

TEST_P(Partitions, WithoutATallyMajorityThePictureGoesOnAndTheBarFreezesAndSaysSo) {
  start();
  const std::vector<NodeId> tally = leader_first(Role::tally);
  for (const size_t victim : {1, 2}) cluster->cut(tally[victim]);
  set_outage(Role::tally, true);
  expect_picture_for(3s);
  const std::vector<uint64_t> bar = on_screen().counts;
  const std::vector<uint64_t> saved = saved_points();
  for (SimViewer* viewer : viewers) viewer->switches.clear();

  expect_picture_for(7s);
  EXPECT_EQ(on_screen().counts, bar);
  EXPECT_TRUE(on_screen().has(CutHeader::kStale));
  EXPECT_EQ(saved_points(), saved);
  viewers[0]->switch_to({pair_focus(0, 1), 1});
  cluster->run_for(1s);
  EXPECT_THAT(viewers[0]->switches, Contains(Code::ok));
  for (const SimViewer* viewer : viewers) {
    EXPECT_THAT(viewer->switches, Each(testing::AnyOf(Code::ok, Code::superseded)));
  }

  set_outage(Role::tally, false);
  for (const size_t victim : {1, 2}) cluster->cut(tally[victim], false);
  expect_picture_for(3s);
  EXPECT_FALSE(on_screen().has(CutHeader::kStale));
  EXPECT_GT(on_screen().counts, bar);
  cluster->run_for(4s);
  expect_exact_final();
}

// The checker is told of no outage, so it holds every segment to the 3 s.
TEST_P(Partitions, WithAnyFourOfNineTallyNodesCutOffTheBarShowsEveryAcknowledgedVote) {
  Shape shape = kSmallCluster;
  shape.tally_cells = 3;
  for (unsigned victims = 0, way = 0; victims < 1U << 9U; ++victims) {
    // Three seeds share the 126 ways.
    if (std::popcount(victims) != 4 || ++way % 3 != GetParam() % 3) continue;
    if (cluster) TearDown();
    start(shape);
    const auto set = [&](bool cut) {
      for (unsigned i = 0; i < 9; ++i) {
        if ((victims >> i & 1U) != 0) cluster->cut(node_id("tally" + std::to_string(i)), cut);
      }
    };
    set(true);
    expect_picture_for(5s);
    set(false);
    expect_exact_final();
  }
}

// The random faults judge the bar as of the cut while links fail like this. Here it is judged on arrival.
TEST_P(Partitions, TheBarStaysFreshWhileALeaderCannotSendOrHearSomeOfTheOthers) {
  for (const Role role : {Role::stage, Role::tally}) {
    for (const Role others : {Role::stage, Role::tally}) {
      for (const auto& [mute, deaf] : {std::pair(true, false), {false, true}, {true, true}}) {
        if (cluster) TearDown();
        start();
        const NodeId leader = leader_of(role);
        // In its own cell all the others, and in the other cell its leader.
        std::vector<NodeId> peers = leader_first(others);
        peers = role == others ? std::vector(peers.begin() + 1, peers.end()) : std::vector{peers[0]};
        cluster->note(fmt::format("{} is {}{}toward {}", cluster->member(leader).name, mute ? "mute " : "",
                                  deaf ? "deaf " : "", cluster->member(peers[0]).name));
        const auto block = [&](bool out, bool in) {
          for (const NodeId peer : peers) {
            cluster->sim().block(leader, peer, out);
            cluster->sim().block(peer, leader, in);
          }
        };
        block(mute, deaf);
        cluster->run_for(7s);
        block(false, false);
        expect_exact_final();
      }
    }
  }
}

// With its jitter, the delay falls by up to the 200 ms that the pacer allows for.
TEST_P(Partitions, AViewersLinkThatClearsAtOnceStaysUnderTheBitrateCap) {
  start();
  Line& line = viewers[0]->line();
  for (int round = 0; round < 3; ++round) {
    line.latency = 160ms;
    cluster->run_for(cluster->sim().between(500ms, 3s));
    line.latency = 5ms;
    cluster->run_for(10s);
  }
}

// Bytes that waited on the path can arrive together, so around the fall they are metered as they leave.
TEST_P(Partitions, ALongQueueThatClearsAtOnceBreaksNothingAndWasSentUnderTheBitrateCap) {
  start();
  SimViewer& viewer = cluster->join(battle);
  const Media media = thin_battle().media;
  check::Meter meter;
  viewer.line().on_written = [&](size_t bytes) {
    EXPECT_EQ(meter.add(cluster->now(), bytes, Layout{}.rung(), media), std::nullopt);
  };
  // The witness excuses a stalled viewer's late bar, so that is checked here.
  viewer.after_segment = [&] {
    const Segment& last = viewer.segments.back();
    EXPECT_TRUE(last.layout.is_bridge() || cluster->sim().wall_ms() < last.header.cut_ms + 3000);
  };
  for (const Duration delay : {200ms, 400ms, 600ms}) {
    viewer.line().latency = delay;
    // A sudden delay beyond what the edge's terms allow for is an interruption, and the viewer may reconnect.
    if (delay > deadline::kTransit) viewer.witness().set_stalled(cluster->now(), true);
    cluster->run_for(cluster->sim().between(500ms, 3s));
    viewer.line().latency = 5ms;
    for (const bool stalled : {true, false}) viewer.witness().set_stalled(cluster->now(), stalled);
    cluster->run_for(10s);
  }
  viewer.line().on_written = {};
  viewer.after_segment = {};
}

TEST_P(Partitions, ANewConnectionGetsItsFirstSegmentAtOnce) {
  start();
  const Time asked = cluster->now();
  const SimViewer& viewer = cluster->join(battle, {}, 0);
  EXPECT_LT(cluster->now() - asked, 100ms);

  cluster->cut(node_id("edge0"));
  cluster->await("the viewer to leave", [&] { return viewer.lost_connections == 1; });
  const size_t had = viewer.segments.size();
  cluster->run_for(100ms);
  EXPECT_GT(viewer.segments.size(), had);
}

TEST_P(Partitions, AnEdgeThatOnlyItsClientsReachSendsThemElsewhereAndServesAgainLater) {
  start();
  for (const NodeId edge : cluster->with_role(Role::edge)) {
    cluster->sim().isolate(edge, true);
    cluster->run_for(1500ms);
    const auto chunks = [&] {
      return std::pair(cluster->host(battle, "host0").chunks_saved,
                       cluster->host(battle, "host1").chunks_saved);
    };
    const auto had = chunks();
    expect_picture_for(5s);
    expect_voting();
    EXPECT_GT(chunks().first, had.first + 5);
    EXPECT_GT(chunks().second, had.second + 5);
    cluster->sim().isolate(edge, false);
    cluster->run_for(15s);
  }
  EXPECT_EQ(cluster->join(battle, {}, 0).client().edge(), 0);
  expect_exact_final();
}

TEST_P(Partitions, AViewerWhoJoinsWhileAllMixersAreGoneKeepsItsConnection) {
  start();
  for (const NodeId mixer : cluster->with_role(Role::mixer)) cluster->cut(mixer);
  cluster->set_outage(check::Fault::Kind::role, true);
  for (size_t edge = 0; edge < cluster->with_role(Role::edge).size(); ++edge)
    cluster->add_viewer(edge).join(battle, {});
  cluster->run_for(5s);
  SimViewer& viewer = cluster->add_viewer();
  viewer.join(battle, {});
  cluster->run_for(5s);
  EXPECT_EQ(viewer.lost_connections, 0);
  for (const NodeId mixer : cluster->with_role(Role::mixer)) cluster->cut(mixer, false);
  cluster->set_outage(check::Fault::Kind::role, false);
  cluster->run_for(2s);
  EXPECT_FALSE(viewer.segments.empty());
}

TEST_P(Partitions, StaleLeadersAndAFrozenMixerWakeUp) {
  start();
  const std::array sleepers = {leader_of(Role::stage), lane_leader(), cluster->busiest(Role::mixer, battle)};
  for (const NodeId id : sleepers) cluster->pause(id);
  cluster->run_for(2s);
  expect_picture_for(3s);
  for (const NodeId id : sleepers) cluster->pause(id, false);
  expect_picture_for(5s);
  expect_exact_final();
}

TEST_P(Partitions, ViewersWhoJoinAsANodeReturnsWithOldSegmentsGetNewOnes) {
  for (const Role role : {Role::mixer, Role::relay, Role::edge, Role::stage}) {
    for (const int way : {0, 1, 2, 3}) {
      const bool frozen = way % 2 == 0;
      if (cluster) TearDown();
      start({.edges = 5, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
      const NodeId victim = cluster->busiest(role, battle);
      const auto set = [&](bool out) { frozen ? cluster->pause(victim, out) : cluster->cut(victim, out); };
      std::vector<SimViewer*> joiners;
      const auto join_for = [&](Duration span) {
        for (const Time end = cluster->now() + span; cluster->now() < end; cluster->run_for(40ms)) {
          joiners.push_back(&cluster->add_viewer(cluster->draw(5)));
          joiners.back()->join(battle,
                               {static_cast<Focus>(cluster->draw(3)), static_cast<Size>(cluster->draw(4))});
        }
      };
      join_for(500ms);
      set(true);
      cluster->run_for(way < 2 ? cluster->sim().between(3s, 5s) : cluster->sim().between(0s, 3s));
      join_for(1s);
      set(false);
      join_for(1s);
      cluster->run_for(10s);
      for (const SimViewer* viewer : joiners) {
        ASSERT_FALSE(viewer->segments.empty());
        EXPECT_GE(viewer->segments.back().header.index + 1500ms / thin_battle().media.segment(),
                  on_screen().index)
            << cluster->story();
      }
    }
  }
}

TEST_P(Partitions, AStageLeaderAndALaneLeaderDieTogether) {
  start();
  for (const NodeId id : {leader_of(Role::stage), lane_leader()}) cluster->crash(id, Crash::power);
  cluster->run_for(1500ms);
  expect_picture_for(4s);
  expect_voting();
  expect_exact_final();
}

TEST_P(Partitions, ALeaderDiesAtAnyMomentOfTheClose) {
  vote_gap = 15ms;
  for (const Role role : {Role::stage, Role::tally}) {
    for (const Duration delay : {1ms, 2ms, 3ms, 4ms, 6ms, 8ms, 12ms, 20ms, 40ms}) {
      if (cluster) TearDown();
      start();
      const NodeId victim = leader_of(role);
      cluster->begin_command(battle, command::Close{});
      cluster->run_for(delay);
      cluster->crash(victim, Crash::power);
      cluster->await("the result on screen", [&] { return on_screen().phase == Phase::result; });
      expect_exact_final();
      EXPECT_EQ(on_screen().counts, saved_points());
    }
  }
}

TEST_P(Partitions, ALeaderDiesAtAnyMomentOfACreateThatIsThenRetried) {
  for (const Duration delay : {1ms, 2ms, 3ms, 4ms, 6ms, 8ms, 12ms}) {
    if (cluster) TearDown();
    start();
    const BattleId id{battle.shard, cluster->sim().rng()()};
    const NodeId victim = leader_of(Role::stage);
    std::optional<Result<BattlePtr>> first;
    cluster->begin_command(id, command::Create{thin_battle()}, [&](const auto& answer) { first = answer; });
    cluster->run_for(delay);
    cluster->crash(victim, Crash::power);
    cluster->await("the battle", [&] { return first.has_value(); });

    const Result<BattlePtr> again = cluster->command(id, command::Create{thin_battle()});
    ASSERT_TRUE(*first && again);
    EXPECT_EQ(wire::encode((*again)->ballot), wire::encode((**first)->ballot));
    EXPECT_EQ(metric(leader_of(Role::stage), "stage_battles"), 2);
    EXPECT_THAT(cluster->end(id), testing::Optional(Each(0)));
  }
}

TEST_P(Partitions, VotesThatALeaderTookBeforeItWasCutOffRaceTheClose) {
  vote_gap = 15ms;
  for (const Duration delay : {0ms, 100ms, 300ms, 400ms, 700ms, 1100ms}) {
    if (cluster) TearDown();
    start();
    const std::vector<NodeId> tally = leader_first(Role::tally);
    const auto split = [&](bool on) {
      for (const NodeId follower : {tally[1], tally[2]}) {
        cluster->sim().block(tally[0], follower, on);
        cluster->sim().block(follower, tally[0], on);
      }
    };
    split(true);
    cluster->run_for(delay);
    cluster->begin_command(battle, command::Close{});
    cluster->run_for(1500ms);
    split(false);
    expect_exact_final();
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, Partitions, story_seeds(), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
