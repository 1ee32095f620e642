// Whether a fleet whose links are nearly full comes to rest after a hiccup.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "contracts/messages/calls.h"
#include "contracts/messages/tally.h"
#include "runtime/node/link_use.h"
#include "sim/crowd.h"
#include "sim/level.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

constexpr Duration kAtRest = 200ms;

// `judge` is called 20 s after the hiccup, with the busiest machine's packets a second before it. Those are
// the most of so many spans of 5 s, as this crowd moves them by a third from one span to another.
auto after_hiccup(uint64_t seed, double use, int spans, auto judge) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster(
      {.edges = 32, .relays = 16, .mixers = 32, .stage_cells = 2, .tally_cells = 1, .machines = 16}, seed);
  Crowd crowd(cluster);
  crowd.calm_down();
  cluster.run_for(10s);
  double steady = 0;
  for (int span = 0; span < spans; ++span)
    steady = std::max(steady, Level::measure(cluster, 5s).busiest_machine_packets_per_s);
  cluster.sim().network().budget = LinkBudget{steady / use, 1s};
  cluster.blackout();
  cluster.run_for(400ms);
  cluster.blackout(false);
  cluster.run_for(2s);
  cluster.lag(400ms);
  cluster.run_for(2s);
  cluster.lag(0s);
  cluster.run_for(20s);
  return judge(cluster, crowd, steady);
}

double rise_after_hiccup(uint64_t seed, double use) {
  return after_hiccup(seed, use, 1, [](Cluster& cluster, auto& /*crowd*/, double steady) {
    return Level::measure(cluster, 5s).busiest_machine_packets_per_s / steady;
  });
}

Duration longest_queue(Cluster& cluster) {
  const auto& machines = cluster.sim().network().machines();
  return std::ranges::max(machines, {}, &SimNetwork::Machine::free_at).free_at - cluster.now();
}

// Gives the longest queue that any machine has in the next 5 s. If that is short, progress is demanded. A
// wait for it that runs out gives the queue instead, but only if a link has filled again meanwhile.
Duration queue_after_hiccup(uint64_t seed, double use, int spans = 1) {
  return after_hiccup(seed, use, spans, [](Cluster& cluster, auto& crowd, double /*steady*/) {
    Duration longest{};
    for (int look = 0; look < 5; ++look, cluster.run_for(1s))
      longest = std::max(longest, longest_queue(cluster));
    if (longest >= kAtRest) return longest;
    Duration later{};
    std::function<void()> look = [&] {
      later = std::max(later, longest_queue(cluster));
      cluster.sim().after(1s, look);
    };
    look();
    try {
      crowd.demand_progress();
    } catch (const NoProgress&) {
      if (later < kAtRest) throw;
      return later;
    }
    return longest;
  });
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
    if (cluster.member(from).role == Role::stage && type_in(message) == type)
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

TEST(FullLinks, CarryNoMorePacketsAfterAHiccup) {
  const auto expect_no_rise = [] {
    for (uint64_t seed = 1; seed <= 16; ++seed) ASSERT_LE(rise_after_hiccup(seed, 0.85), 1.1) << seed;
  };
  EXPECT_KNOWN_BUG(expect_no_rise(), "rise_after_hiccup");
}

TEST(FullLinks, ComeToRestAfterAHiccupThoughNearlyAllWasInUse) {
  const auto expect_rest = [] {
    for (uint64_t seed = 1; seed <= 16; ++seed) ASSERT_LT(queue_after_hiccup(seed, 0.85), kAtRest) << seed;
  };
  EXPECT_KNOWN_BUG(expect_rest(), "queue_after_hiccup");
}

TEST(FullLinks, ComeToRestAfterAHiccupThoughTheirBusiestSecondsLeftRoom) {
  const auto expect_rest = [] {
    for (uint64_t seed = 1; seed <= plays_to_show(64, 16); ++seed)
      ASSERT_LT(queue_after_hiccup(seed, 0.85, 6), kAtRest) << seed;
  };
  EXPECT_KNOWN_BUG(expect_rest(), "queue_after_hiccup");
}

}  // namespace
}  // namespace duelcast::test
