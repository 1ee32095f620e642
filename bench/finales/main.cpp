// usage: finales_bench [1] [50] [5000] [5000-even] [overload] [quiet]
#include <fmt/format.h>

#include "common/finale.h"

namespace duelcast::bench {
namespace {

using client::steady_now;

constexpr double kPeakVotesPerS = 3e6;
constexpr Duration kOverload = 4s;
constexpr double kViewerVotesPerS = 1000;
constexpr int64_t kViewers = 1000;

void measure_spread(Report& report, const std::string& name, size_t battles, double skew) {
  Finale finale({.votes_per_s = kPeakVotesPerS, .battles = battles, .skew = skew});
  report["ack_p99_s_" + name] = finale.run().acks.quantile(0.99);
  report["cpu_ns_per_vote_" + name] = finale.cpu_ns_per_vote();
  if (battles > 1 && report.contains("cpu_ns_per_vote_1")) {
    report["cpu_ratio_" + name] = finale.cpu_ns_per_vote() / report["cpu_ns_per_vote_1"];
  }
}

// Votes one by one over HTTP, with viewers' tokens, in a battle of its own. Gives the waits until "counted".
check::Histogram vote_as_viewers(Cluster& cluster, const BattleId& battle, Duration span) {
  tools::Gateway& gateway = cluster.gateway();
  std::vector<std::string> tokens;
  for (int64_t viewer = 0; viewer < kViewers; ++viewer) {
    // An edge tells viewers apart by their tokens.
    const auto expiry = static_cast<int64_t>(client::wall_now() / 1000) + 3600 + viewer;
    tokens.push_back(
        sign_token(cluster.file().secrets.keys.tokens.at(0),
                   {.role = TokenRole::viewer, .grant = {.battle = battle}, .expires_s = expiry}));
  }
  check::Histogram waits;
  const Time start = steady_now();
  const auto votes = static_cast<uint64_t>(to_seconds(span) * kViewerVotesPerS);
  for (uint64_t vote = 0; vote < votes; ++vote) {
    const Time due = start + from_seconds(static_cast<double>(vote) / kViewerVotesPerS);
    gateway.run_until([] { return false; }, due - steady_now());
    gateway.send({"POST", tools::battle_path(battle) + "/votes?visit=the-tokens-only-one",
                  tokens[vote % tokens.size()],
                  fmt::format(R"({{"id": "{}", "host": "a"}})", to_string(tools::random_vote_id()))},
                 [&waits, due](const Result<boost::json::value>& answer) {
                   if (!answer || answer->at("host") != "a")
                     throw std::runtime_error("a viewer's vote failed");
                   waits.add(steady_now() - due);
                 });
  }
  gateway.run_until([&] { return waits.count() == votes; });
  return waits;
}

void measure_overload(Report& report) {
  const BurstResult flat_out = Finale({}).run();
  const double capacity = flat_out.votes / flat_out.seconds;
  Finale finale(
      {.votes = 2 * capacity * to_seconds(kOverload), .votes_per_s = 2 * capacity, .retry_afterwards = true});
  const BattleId other = finale.cluster().create_battles(1, kTwoHosts)[0];
  check::Histogram viewers;
  const BurstResult result =
      finale.run([&] { viewers = vote_as_viewers(finale.cluster(), other, kOverload); });
  report["capacity_votes_per_s"] = capacity;
  report["overload_votes_per_s"] = result.votes_in_time / to_seconds(kOverload);
  report["overload_refusal_p99_s"] = result.refusals.quantile(0.99);
  report["overload_viewer_ack_p99_s"] = viewers.quantile(0.99);
}

// Gives the CPU of the stage and tally nodes for each minute, with no votes and with a thin stream of them.
void measure_quiet(Report& report) {
  constexpr Duration kSpan = 10s;
  Cluster cluster({.edges = 1, .relays = 1, .mixers = 1});
  const BattleId battle = cluster.create_battles(1, kTwoHosts)[0];
  const auto measure = [&](const std::string& name, const std::function<void()>& work) {
    const auto before = cluster.cpu_s();
    work();
    for (const Role role : {Role::stage, Role::tally}) {
      report[fmt::format("{}_{}_cpu_s_per_min", name, name_of(role))] =
          (cluster.cpu_s().at(role) - before.at(role)) * (1min / kSpan);
    }
  };
  measure("idle", [&] { std::this_thread::sleep_for(kSpan); });
  measure("quiet",
          [&] { report["quiet_ack_p99_s"] = vote_as_viewers(cluster, battle, kSpan).quantile(0.99); });
  fmt::print(stderr, "done\n");
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  using namespace duelcast::bench;
  const Parts parts = {{"1", [](Report& report) { measure_spread(report, "1", 1, 1); }},
                       {"50", [](Report& report) { measure_spread(report, "50", 50, 1); }},
                       {"5000", [](Report& report) { measure_spread(report, "5000", 5000, 1); }},
                       {"5000-even", [](Report& report) { measure_spread(report, "5000_even", 5000, 0); }},
                       {"overload", measure_overload},
                       {"quiet", measure_quiet}};
  return run_main([&] { return run_parts(parts, {argv + 1, argv + argc}); });
}
