// usage: sharing_bench [sizes] [taps]
#include <fmt/format.h>

#include <cmath>

#include "common/finale.h"
#include "common/play.h"
#include "fleet/admin_client.h"

namespace duelcast::bench {
namespace {

// Of any scenario.
constexpr int64_t kFewestViewers = 20;
constexpr Duration kArrival = 12s;
constexpr Duration kLength = 20s;

// The peak's battles are split by rank into so many equal groups, and the middle one of each is played.
toml::table peak_with(int64_t battles, double auto_share) {
  toml::table scenario = read_scenario_file("scenarios/peak.toml");
  toml::table& viewers = *scenario["viewers"].as_table();
  const double skew = *viewers["battle_skew"].value<double>();
  const double all_viewers = *viewers["count"].value<double>();
  const int64_t ranks = *scenario["battles"]["count"].value<int64_t>();
  const auto weight = [&](int64_t rank) { return std::pow(static_cast<double>(rank), -skew); };
  const auto weight_up_to = [&](int64_t last) {
    double sum = 0;
    for (int64_t rank = 1; rank <= last; ++rank) sum += weight(rank);
    return sum;
  };
  // Most join during the run, as a setup with a refused viewer would never end.
  toml::array joins;
  double audiences = 0;
  for (int64_t rank = 1; rank <= battles; ++rank) {
    const double audience =
        all_viewers * weight(ranks * (2 * rank - 1) / (2 * battles)) / weight_up_to(ranks);
    const double seated = kFewestViewers * weight(rank) / weight_up_to(battles);
    audiences += audience;
    joins.push_back(toml::table{{"kind", "join"},
                                {"at_s", 0},
                                {"battles", toml::array{rank, rank}},
                                {"count", std::max<int64_t>(std::llround(audience - seated), 1)},
                                {"over_s", kArrival / 1s}});
  }
  scenario.insert_or_assign("event", std::move(joins));
  viewers.insert_or_assign("count", kFewestViewers);
  viewers.insert_or_assign("switches_per_s",
                           *viewers["switches_per_s"].value<double>() * audiences / all_viewers);
  viewers.insert_or_assign("auto_share", auto_share);
  scenario.insert_or_assign("duration_s", kLength / 1s);
  scenario.insert_or_assign("media", toml::table{{"profile", "full"}, {"codec", "h264"}});
  // With a drawn number of hosts, one large battle would decide the result.
  scenario.insert_or_assign("battles", toml::table{{"count", battles},
                                                   {"top_hosts", 0},
                                                   {"timed_share", 0},
                                                   {"host_mix", toml::array{0, 0, 1, 0, 0}}});
  scenario.insert_or_assign("votes", toml::table{{"per_s", 20}});
  return scenario;
}

// Joins and taps, since the edges started.
double refusals(const FleetFile& fleet) {
  std::vector<std::string> edges;
  for (const NodeEntry& node : fleet.nodes) {
    if (node.member.role == Role::edge) edges.push_back(node.member.name);
  }
  double sum = 0;
  for (const Result<HttpAnswer>& answer : ask_nodes(fleet, edges, "/metrics", 2s)) {
    if (!answer) throw std::runtime_error("an edge gave no metrics");
    for (const std::string key :
         {R"(joins_total{outcome="refused"} )", R"(switches_total{outcome="refused"} )"})
      sum += std::stod(answer->body.substr(answer->body.find(key) + key.size()));
  }
  return sum;
}

// Adds half as many battles again until something is refused, and then halves the gap, to within an eighth.
void find_most(Report& report, const std::string& prefix, double auto_share, int64_t first) {
  int64_t most = 0;
  int64_t too_many = 0;
  for (int64_t battles = first; too_many == 0 || too_many - most > std::max<int64_t>(most / 8, 1);
       battles = too_many == 0 ? most + (most + 1) / 2 : (most + too_many) / 2) {
    Play play(peak_with(battles, auto_share), {"--mixers", "3"});
    play.sleep_until(kLength - 1s);
    const double refused = refusals(play.fleet());
    bool kept_promises = true;
    try {
      play.finish();
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "{}\n", error.what());
      kept_promises = false;
    }
    report["runs_that_broke_a_promise"] += kept_promises ? 0 : 1;
    fmt::print(stderr, "{}battles {}: {} refused\n", prefix, battles, refused);
    (refused > 0 || !kept_promises ? too_many : most) = battles;
    if (most != battles) continue;
    report[prefix + "mixer_cores_a_battle"] =
        play["/cpu_s/mixer"] / play["/duration_s"] / static_cast<double>(battles);
    report[prefix + "stall_share"] = play["/stall_share"];
    if (auto_share > 0) report["auto_bitrate_share"] = play["/auto_bitrate_share"];
  }
  report[prefix + "battles"] = static_cast<double>(most);
}

void measure_sizes(Report& report) {
  find_most(report, "fixed_", 0, 3);
  find_most(report, "auto_", 1, 12);
  report["shared_sizes_ratio"] = report["auto_battles"] / report["fixed_battles"];
}

// With 296 layouts to each battle, 12 viewers seldom meet.
void measure_taps(Report& report) {
  Play play(toml::parse(R"(
    duration_s = 60
    battles = {count = 8, host_mix = [0, 0, 0, 0, 1]}
    hosts = {late_share = 0, drop_share = 0}
    votes = {per_s = 20}
    [viewers]
    count = 12
    switches_per_s = 4
    battle_skew = 0
    focus_skew = 0
    size_skew = 0
    stay_s = 10_000
    slow_share = 0
    stall_share = 0
  )"),
            {});
  play.finish();
  report["mixed_per_watched"] = play["/mixed_per_watched"];
  report["tap_to_display_p99_s"] = play["/tap_to_display_p99_s"];
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  using namespace duelcast::bench;
  return run_main([&] {
    return run_parts({{"sizes", measure_sizes}, {"taps", measure_taps}}, {argv + 1, argv + argc});
  });
}
