// A viewer on the lowest rung whose edge brings the picture, but cannot place its votes.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "contracts/placement/ways.h"
#include "sim/cluster.h"

namespace duelcast::test {
namespace {

// The parameter is the viewer's votes a second.
class SecondConnection : public testing::TestWithParam<int> {
 protected:
  void start(uint64_t seed, const BattleSpec& spec = thin_battle(), size_t stage_cells = 1) {
    spdlog::set_level(spdlog::level::critical);
    cluster.emplace(Shape{.edges = 3, .relays = 2, .mixers = 2, .stage_cells = stage_cells, .tally_cells = 1},
                    seed);
    const BattleId battle = cluster->create(spec);
    viewer = &cluster->join(battle);
    viewer->after_answer = [this](const client::Cast& cast, VoteAnswer /*answer*/) {
      longest_wait = std::max(longest_wait, cluster->now() - cast.first_sent);
    };
    // The relays still bring it segments, one stage member its news, and other edges reach the tally
    // directly.
    const NodeId edge = node_id("edge0");
    const std::vector<NodeId> tallies = cluster->with_role(Role::tally);
    const CellNumber cell = cluster->member(tallies[0]).cell;
    for (const NodeId way : tally::ways_to(cluster->sim().fleet(), edge, cell, tally::Start::direct)) {
      if (way != tally::kLeader && cluster->member(way).role == Role::stage) part(edge, way);
    }
    for (const NodeId tally : tallies) {
      part(edge, tally);
      for (const NodeId relay : cluster->with_role(Role::relay)) part(relay, tally);
    }
  }

  void part(NodeId one, NodeId other, bool apart = true) {
    cluster->sim().block(one, other, apart);
    cluster->sim().block(other, one, apart);
  }

  void vote_for(Duration span) {
    for (const Time end = cluster->now() + span; cluster->now() < end;) {
      viewer->vote(0);
      cluster->run_for(Duration(1s) / GetParam());
    }
  }

  void expect_bitrate_and_votes_kept() {
    const check::Findings findings = cluster->finish();
    EXPECT_EQ(findings.scores[check::Promise::bitrate].violations, 0) << findings.scores.examples();
    EXPECT_EQ(findings.scores[check::Promise::votes].violations, 0) << findings.scores.examples();
  }

  std::optional<Cluster> cluster;
  SimViewer* viewer = nullptr;
  Duration longest_wait{};
};

TEST_P(SecondConnection, CarriesTheVotesWithinTheBitrateCapWhileThePictureStays) {
  // The first edge says `retry` after 3 s. The cap then lets 19 answers a second pass, ten at a time, so
  // those to the votes so far are through after 3.3 s at one vote a second, and after 5.3 s at ten.
  const Duration backlog_gone = 3300ms + 200ms * GetParam();
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    start(seed);
    vote_for(backlog_gone);
    longest_wait = {};
    vote_for(25s);
    EXPECT_LT(longest_wait, 500ms);
    EXPECT_LE(viewer->client().open_votes(), GetParam() / 2 + 1);
    EXPECT_LT(cluster->now() - viewer->last_picture, 1s);
    EXPECT_EQ(viewer->lost_connections, 0);
    expect_bitrate_and_votes_kept();
  }
}

TEST_P(SecondConnection, MovesThePictureAtOnceHoweverLongItHasCarriedVotes) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    start(seed);
    vote_for(40s);
    ASSERT_EQ(viewer->lost_connections, 0);
    cluster->cut(node_id("edge0"));
    cluster->await(
        "the move", [this] { return viewer->lost_connections > 0; }, 1500ms);
    const Time moved = cluster->now();
    cluster->await("a picture", [&] { return viewer->last_picture > moved; });
    EXPECT_LT(cluster->now() - moved, 700ms);
    vote_for(12s);
    expect_bitrate_and_votes_kept();
  }
}

// With segments of 1 s, it may be sent only about 30 bytes a second before its first.
TEST_P(SecondConnection, GetsItsFirstSegmentAtOnceThoughHoldsHaveFoundNoRoom) {
  BattleSpec spec = thin_battle();
  spec.media.segment_ms = 1000;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    start(seed, spec, 2);
    // Another stage's battle keeps the edges supplied, and so saying Hold.
    const CellNumber cell = viewer->client().battle().shard.cell;
    BattleId other = cluster->create();
    while (other.shard.cell == cell) other = cluster->create();
    for (const client::EdgeNumber edge : {1, 2}) cluster->join(other, {}, edge);
    const auto starve = [&](bool on) {
      for (const NodeId member : cluster->sim().fleet().find_cell(cell)->members) {
        for (const NodeId mixer : cluster->with_role(Role::mixer)) part(member, mixer, on);
      }
    };
    vote_for(8s);
    starve(true);
    cluster->cut(node_id("edge0"));
    for (int vote = 0; vote < 40; ++vote) viewer->vote(0);
    auto vote_and_tap = [&, taps = 0]() mutable {
      viewer->vote(0);
      if (++taps % 4 == 0) viewer->switch_to({seat_focus(taps / 4 % 2), 0});
      cluster->run_for(100ms);
    };
    for (const Time end = cluster->now() + 8s; cluster->now() < end;) vote_and_tap();
    const size_t had = viewer->segments.size();
    starve(false);
    const Time fed = cluster->now();
    while (viewer->segments.size() == had && cluster->now() < fed + 10s) vote_and_tap();
    EXPECT_LE(cluster->now() - fed, 1s);
    EXPECT_EQ(viewer->lost_connections, 1);
  }
}

INSTANTIATE_TEST_SUITE_P(VotesPerSecond, SecondConnection, testing::Values(1, 5, 10),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
