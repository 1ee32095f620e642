// Whether a fleet whose links are nearly full comes to rest after a hiccup.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "contracts/messages/calls.h"
#include "contracts/messages/tally.h"
#include "runtime/node/link_use.h"
#include "sim/crowd.h"
#include "sim/level.h"

namespace duelcast::test {
namespace {

constexpr Duration kAtRest = 200ms;

constexpr Shape kSixteenMachines{
    .edges = 32, .relays = 16, .mixers = 32, .stage_cells = 2, .tally_cells = 1, .machines = 16};

double busiest_packets_per_s(Cluster& cluster) {
  return Level::measure(cluster, 5s).busiest_machine_packets_per_s;
}

// Every link gets that budget first.
void hiccup(Cluster& cluster, double packets_per_s) {
  cluster.sim().network().budget = LinkBudget{packets_per_s, 1s};
  cluster.blackout();
  cluster.run_for(400ms);
  cluster.blackout(false);
  cluster.run_for(2s);
  cluster.lag(400ms);
  cluster.run_for(2s);
  cluster.lag(0s);
}

Duration longest_queue(Cluster& cluster) {
  const auto& machines = cluster.sim().network().machines();
  return std::ranges::max(machines, {}, &SimNetwork::Machine::free_at).free_at - cluster.now();
}

// The longest queue that any machine has in the 5 s from 20 s after the hiccup. Progress is then demanded.
Duration queue_after_hiccup(uint64_t seed, double use) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster(kSixteenMachines, seed);
  Crowd crowd(cluster);
  crowd.calm_down();
  cluster.run_for(10s);
  hiccup(cluster, busiest_packets_per_s(cluster) / use);
  cluster.run_for(20s);
  Duration longest{};
  for (int look = 0; look < 5; ++look, cluster.run_for(1s))
    longest = std::max(longest, longest_queue(cluster));
  if (longest < kAtRest) crowd.demand_progress();
  return longest;
}

// Step by step, so that no link falls silent.
void slow_down(Cluster& cluster, Duration lag) {
  for (Duration step = 50ms; step <= lag; step += 50ms) {
    cluster.lag(step);
    cluster.run_for(1s);
  }
}

// When a stage sent messages of this type to the node that got the most, while `play` ran.
std::vector<Time> sent_by_stage(Cluster& cluster, uint16_t type, auto play) {
  std::map<NodeId, std::vector<Time>> sent;
  cluster.sim().tap = [&](NodeId from, NodeId to, const Bytes& message) {
    if (cluster.member(from).role == Role::stage && wire::Reader(message).get<uint16_t>() == type)
      sent[to].push_back(cluster.now());
  };
  play();
  cluster.sim().tap = {};
  std::vector<Time> most;
  for (const auto& [to, times] : sent) {
    if (times.size() > most.size()) most = times;
  }
  return most;
}

TEST(FullLinks, GetFewerPingsAsSoonAsTheyAreSlow) {
  const Time now{1h};
  LinkUse use;
  use.busy(now);
  EXPECT_TRUE(use.ping_due(now, 100ms, 0ms, false, 0ms));
  EXPECT_FALSE(use.ping_due(now, 100ms, 0ms, false, 50ms));
  EXPECT_TRUE(use.ping_due(now, 150ms, 0ms, false, 50ms));
}

TEST(FullLinks, GetAboutOneRecountInARoundTrip) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle());
  slow_down(cluster, 300ms);
  const std::vector<Time> recounts = sent_by_stage(cluster, tally::Recount::kType, [&] {
    for (int gift = 0; gift < 120; ++gift, cluster.run_for(50ms)) cluster.gift(battle, 0, 1);
  });
  EXPECT_GT(recounts.size(), 0U);
  EXPECT_LE(recounts.size(), 10U);
}

TEST(FullLinks, GetFewCallsOfACloseAtATime) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster;
  const BattleId battle = cluster.create(thin_battle(2, 8s));
  cluster.join(battle, {});
  slow_down(cluster, 200ms);
  const std::vector<Time> sent = sent_by_stage(cluster, calls::Calls::kType, [&] { cluster.run_for(15s); });
  ASSERT_GT(sent.size(), 4U);
  for (size_t i = 4; i < sent.size(); ++i) EXPECT_GE(sent[i] - sent[i - 4], 300ms);
}

TEST(FullLinks, StrainANodeForAsLongAsItsFalseAlarmsGoOn) {
  const FleetPtr fleet = make_fleet({.edges = 4, .relays = 4, .mixers = 4, .machines = 4});
  const std::span<const NodeId> edges = fleet->with_role(Role::edge);
  Hearing hearing;
  hearing.set_fleet(*fleet, edges.front());
  Time now{1h};
  for (int second = 0; second < 10; ++second) {
    now += 1s;
    for (const NodeId peer : edges.subspan(1)) hearing.heard(now, peer, 500ms);
  }
  EXPECT_FALSE(hearing.in_doubt(now));
  EXPECT_TRUE(hearing.strained(now));
  EXPECT_FALSE(hearing.strained(now + 2s));
}

TEST(FullLinks, ComeToRestAfterAHiccup) {
  for (uint64_t seed = 1; seed <= 8; ++seed) EXPECT_LT(queue_after_hiccup(seed, 0.67), kAtRest) << seed;
}

// This crowd moves the busiest link's packets by a third from one 5 s to another. So the use is that of its
// busiest 5 s, as an operator would plan, and the packets afterwards are compared over all seeds.
TEST(FullLinks, ComeToRestAfterAHiccupThoughNearlyAllWasInUse) {
  spdlog::set_level(spdlog::level::critical);
  constexpr int kSpans = 6;
  double before = 0;
  double after = 0;
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    Cluster cluster(kSixteenMachines, seed);
    Crowd crowd(cluster);
    crowd.calm_down();
    cluster.run_for(10s);
    double peak = 0;
    for (int span = 0; span < kSpans; ++span) {
      const double packets = busiest_packets_per_s(cluster);
      peak = std::max(peak, packets);
      before += packets / kSpans;
    }
    hiccup(cluster, peak / 0.85);
    const Time ended = cluster.now();
    for (Time rests_since = ended; cluster.now() < rests_since + 5s; cluster.run_for(1s)) {
      if (longest_queue(cluster) >= kAtRest) rests_since = cluster.now();
      ASSERT_LT(rests_since, ended + 20s) << seed;
    }
    cluster.run_for(std::max<Duration>(ended + 20s - cluster.now(), 0s));
    after += busiest_packets_per_s(cluster);
    crowd.demand_progress();
  }
  EXPECT_LE(after / before, 1.1);
}

}  // namespace
}  // namespace duelcast::test
