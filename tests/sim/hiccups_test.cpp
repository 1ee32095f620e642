// No hiccup outlasts its cause: one resource of one role is nearly full, and the fleet is struck once.
// DUELCAST_HICCUPS=60 plays every pair of a resource and a strike, with the resource used to that percentage.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "sim/bottleneck.h"
#include "sim/partition.h"
#include "sim/steady_load.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

constexpr int kUsualPercent = 60;
// Beyond the time that the spare capacity needs for the work of the strike.
constexpr Duration kHealsWithin = 10s;
constexpr Duration kJudgedFor = 5s;
constexpr double kMostRise = 1.3;
// A player's buffer, and the limit for a vote's answer with faults.
constexpr Duration kLongestPictureWait = 500ms + 300ms;
constexpr Duration kLongestVoteWait = 1500ms;

struct Tight {
  std::string name;
  Role role;
  Resource resource;
};

struct Strike {
  std::string name;
  Duration span;
  // Begins it, and gives what ends it.
  std::function<std::function<void()>(Cluster&, const BattleId& top, Duration span)> begin;
};

std::vector<Tight> tight_resources() {
  std::vector<Tight> all;
  for (const Role role : kRoles) {
    all.push_back({fmt::format("{}_link", name_of(role)), role, Resource::link});
    all.push_back({fmt::format("{}_cpu", name_of(role)), role, Resource::cpu});
    if (role == Role::stage || role == Role::tally)
      all.push_back({fmt::format("{}_disk", name_of(role)), role, Resource::disk});
  }
  return all;
}

Strike stalled_disks(Role role) {
  return {fmt::format("{}_disks_stall", name_of(role)), 2s,
          [role](Cluster& cluster, const BattleId&, Duration span) {
            const auto outage = role == Role::stage ? check::Fault::Kind::role : check::Fault::Kind::tally;
            cluster.note(fmt::format("every {} disk stalls", name_of(role)));
            for (const NodeId id : cluster.with_role(role))
              cluster.sim().hardware(id).disk_free_at = cluster.now() + span;
            cluster.set_outage(outage, true);
            return [&cluster, outage] { cluster.set_outage(outage, false); };
          }};
}

Strike pause_of(Role role) {
  return {fmt::format("{}_pauses", name_of(role)), 1s,
          [role](Cluster& cluster, const BattleId& top, Duration) {
            const NodeId victim = cluster.busiest(role, top);
            cluster.pause(victim);
            return [&cluster, victim] { cluster.pause(victim, false); };
          }};
}

Strike restart_of(Role role) {
  return {fmt::format("{}_restarts", name_of(role)), 1s,
          [role](Cluster& cluster, const BattleId& top, Duration) {
            const NodeId victim = cluster.busiest(role, top);
            cluster.crash(victim);
            return [&cluster, victim] { cluster.restart(victim); };
          }};
}

Strike apart(Role role, Role from, Duration length = 1s) {
  return {fmt::format("{}_loses_{}_for_{}s", name_of(role), name_of(from), length / 1s), length,
          [=](Cluster& cluster, const BattleId&, Duration) {
            Partition partition(cluster);
            partition.add(cluster.with_role(role), from);
            partition.set(true);
            return [partition] { partition.set(false); };
          }};
}

std::vector<Strike> strikes() {
  using enum Role;
  std::vector<Strike> all = {{"nothing", 0s, [](Cluster&, const BattleId&, Duration) { return [] {}; }},
                             {"lag", 1s,
                              [](Cluster& cluster, const BattleId&, Duration) {
                                cluster.lag(600ms);
                                return [&cluster] { cluster.lag(0ms); };
                              }},
                             {"blackout", 1s,
                              [](Cluster& cluster, const BattleId&, Duration) {
                                cluster.blackout();
                                return [&cluster] { cluster.blackout(false); };
                              }},
                             stalled_disks(stage),
                             stalled_disks(tally),
                             apart(mixer, stage),
                             apart(mixer, stage, 14s),
                             apart(edge, stage),
                             apart(relay, mixer),
                             apart(relay, tally),
                             apart(stage, tally)};
  for (const Role role : kRoles) all.insert(all.end(), {pause_of(role), restart_of(role)});
  return all;
}

struct Hiccup {
  Tight tight;
  Strike strike;
  int percent;

  std::string name() const { return tight.name + "_and_" + strike.name; }
};

void PrintTo(const Hiccup& hiccup, std::ostream* out) { *out << hiccup.percent << '%'; }

std::vector<Hiccup> hiccups() {
  static const std::set<std::string> quick = {"stage_link_and_lag", "mixer_link_and_mixer_loses_stage_for_1s",
                                              "edge_cpu_and_blackout",
                                              "mixer_cpu_and_mixer_loses_stage_for_1s"};
  const char* percent = std::getenv("DUELCAST_HICCUPS");
  std::vector<Hiccup> chosen;
  for (const Tight& tight : tight_resources()) {
    for (const Strike& strike : strikes()) {
      const Hiccup hiccup{tight, strike, percent != nullptr ? std::stoi(percent) : kUsualPercent};
      if (percent != nullptr || quick.contains(hiccup.name())) chosen.push_back(hiccup);
    }
  }
  return chosen;
}

void expect_healing(const Hiccup& hiccup, uint64_t seed, bool check_promises = true) {
  spdlog::set_level(spdlog::level::critical);
  spdlog::cfg::load_env_levels();
  const auto& [tight, strike, percent] = hiccup;
  const double share = percent / 100.0;
  Cluster cluster(SteadyLoad::kShape, seed);
  SteadyLoad load(cluster);
  Bottleneck bottleneck(cluster, tight.role, tight.resource, share);
  cluster.run_for(2s);

  const auto end_strike = strike.begin(cluster, load.top_battle(), strike.span);
  cluster.run_for(strike.span);
  end_strike();
  const Time healed_by =
      cluster.now() + kHealsWithin + from_seconds(to_seconds(strike.span) * share / (1 - share));
  std::string history = "the busiest node's use, each second:";
  while (cluster.now() < healed_by)
    history +=
        fmt::format(" {:.2f}", bottleneck.measure(std::min<Duration>(1s, healed_by - cluster.now())).busiest);
  SCOPED_TRACE(history);

  load.watch();
  const Bottleneck::Use use = bottleneck.measure(kJudgedFor);
  EXPECT_LE(use.mean, kMostRise * bottleneck.steady().mean);
  EXPECT_LT(use.busiest, (1 + share) / 2 + 0.1);
  EXPECT_LE(load.waits().picture / 1ms, kLongestPictureWait / 1ms);
  EXPECT_LE(load.waits().vote / 1ms, kLongestVoteWait / 1ms);
  if (!check_promises || testing::Test::HasFailure()) return;

  load.stop();
  const check::Findings findings = cluster.finish();
  EXPECT_EQ(findings.scores.examples(), "") << cluster.story();
  EXPECT_EQ(findings.timings.broken_runs, 0);
  EXPECT_EQ(findings.votes_unanswered, 0);
}

class Hiccups : public testing::TestWithParam<Hiccup> {};

TEST_P(Hiccups, Heal) {
  const char* seed = std::getenv("DUELCAST_HICCUP_SEED");
  expect_healing(GetParam(), seed != nullptr ? std::stoull(seed) : 1);
}

INSTANTIATE_TEST_SUITE_P(Tight, Hiccups, testing::ValuesIn(hiccups()),
                         [](const auto& test) { return test.param.name(); });

TEST(BusyMixers, HealAfterAnOutageOfASecondWithShortSegments) {
  const std::string usual_ms = std::to_string(thin_battle().media.segment_ms);
  setenv("DUELCAST_SEGMENT_MS", "250", 1);
  const Hiccup hiccup{
      {"mixer_cpu", Role::mixer, Resource::cpu}, apart(Role::mixer, Role::stage), kUsualPercent};
  std::vector<std::string> unhealed;
  for (const uint64_t seed : {3, 7, 12}) {
    testing::TestPartResultArray failures;
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    expect_healing(hiccup, seed, /*check_promises=*/false);
    if (failures.size() > 0) unhealed.emplace_back(failures.GetTestPartResult(0).message());
  }
  EXPECT_LE(unhealed.size(), 1) << unhealed.front();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(unhealed.empty()) << unhealed.front(), "the busiest node's use");
  setenv("DUELCAST_SEGMENT_MS", usual_ms.c_str(), 1);
}

}  // namespace
}  // namespace duelcast::test
