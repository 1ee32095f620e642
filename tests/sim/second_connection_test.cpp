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
  void start(uint64_t seed) {
    spdlog::set_level(spdlog::level::critical);
    cluster.emplace(Shape{.edges = 3, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, seed);
    const BattleId battle = cluster->create();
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

  void part(NodeId one, NodeId other) {
    cluster->sim().block(one, other, true);
    cluster->sim().block(other, one, true);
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

INSTANTIATE_TEST_SUITE_P(VotesPerSecond, SecondConnection, testing::Values(1, 5, 10),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
