// A battle's limit on each viewer's free votes, through faults and spills.
#include <gmock/gmock.h>

#include "sim/mischief.h"

namespace duelcast::test {
namespace {

constexpr uint16_t kLimit = 5;
constexpr uint64_t kPeople = 200;
constexpr uint64_t kTaps = 8;

// An even seed's battle spills for its rate, and an odd one's for room, when most have used some votes.
Shape spilling_shape(uint64_t seed) {
  Shape shape = kSmallCluster;
  shape.tally_cells = 3;
  shape.settings.log_snapshot_bytes = 4000;
  if (seed % 2 == 0) shape.settings.tally_votes_per_s = 40;
  if (seed % 2 == 1) shape.settings.tally_vote_ids = 1000;
  return shape;
}

class FreeVotes : public testing::TestWithParam<uint64_t> {
 protected:
  // A person, or 0 for the platform's gift, and a vote ID. All use the same IDs.
  using Tap = std::pair<uint64_t, uint64_t>;

  FreeVotes() {
    BattleSpec spec = thin_battle(2, 900s);
    spec.free_votes_per_viewer = kLimit;
    battle = cluster.create(spec);
  }

  // Through any edge, under a new token each time. Every lasting answer must agree with the first.
  void send(Tap tap) {
    const auto [person, id] = tap;
    const std::vector<NodeId> edges = cluster.with_role(Role::edge);
    const NodeId edge = edges[cluster.draw(edges.size())];
    const Grant grant{.battle = battle, .token = cluster.sim().rng()(), .person = person};
    const Vote vote{{id, 1}, static_cast<HostNumber>(person % 2), person == 0 ? 1000U : 0};
    cluster.sim().after(1ms, edge, [=, this] {
      const auto answered = [tap, this](VoteAnswer answer) {
        if (answer.verdict == Verdict::retry) return;
        EXPECT_TRUE(answer.saved() || answer.verdict == Verdict::forbidden)
            << static_cast<int>(answer.verdict);
        EXPECT_EQ(saved.emplace(tap, answer.saved()).first->second, answer.saved());
      };
      cluster.edge(edge)->edge.vote(battle, vote, answered, tap.first != 0 ? &grant : nullptr);
    });
  }

  void insist(Tap tap) {
    if (saved.contains(tap)) return;
    send(tap);
    send(tap);
    cluster.sim().after(1s, [tap, this] { insist(tap); });
  }

  void insist_on_all(Duration over) {
    for (uint64_t person = 0; person <= kPeople; ++person) {
      for (uint64_t id = 0; id < kTaps; ++id)
        cluster.sim().after(cluster.sim().between(0s, over), [=, this] { insist({person, id}); });
    }
  }

  void await_answers() {
    cluster.await(
        "the answers", [this] { return saved.size() == (kPeople + 1) * kTaps; }, 60s);
  }

  Cluster cluster{spilling_shape(GetParam()), GetParam()};
  BattleId battle;
  std::map<Tap, bool> saved;
};
INSTANTIATE_TEST_SUITE_P(Seed, FreeVotes, testing::Range<uint64_t>(0, 6));

TEST_P(FreeVotes, EachViewerHasExactlyItsLimitInTheFinal) {
  Crowd crowd(cluster);
  crowd.calm_down();
  Mischief mischief(cluster, crowd, false);
  insist_on_all(20s);
  for (const Time end = cluster.now() + 20s; cluster.now() < end;)
    GetParam() % 3 == 0 ? mischief.cause_outage() : mischief.run_wild();
  await_answers();
  const std::map<Tap, bool> first = std::exchange(saved, {});
  insist_on_all(1s);
  await_answers();
  EXPECT_TRUE(saved == first) << cluster.story();

  std::vector<uint64_t> counted(kPeople + 1);
  for (const auto& [tap, counts] : saved) counted[tap.first] += counts ? 1 : 0;
  EXPECT_THAT(std::span(counted).subspan(1), testing::Each(kLimit)) << cluster.story();
  EXPECT_GT((*cluster.command(battle, command::Read{}))->ballot.added, 0);
  EXPECT_THAT(cluster.end(battle).value(),
              testing::ElementsAre(kPeople / 2 * kLimit + kTaps * 1000, kPeople / 2 * kLimit));
}

}  // namespace
}  // namespace duelcast::test
