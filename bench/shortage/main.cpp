// usage: shortage_bench [thin|tls|packets|bytes [CAPACITY [LOAD crowd|loss]]]
#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "common/play.h"
#include "common/report.h"
#include "load/interfaces.h"

namespace duelcast::bench {
namespace {

constexpr std::array kLoads = {1.25, 1.5, 2.0, 4.0};
// What each of the two edges is held to. A whole core then carries four times the capacity, with room to
// spare.
constexpr double kEdgeCores = 0.15;
// A `slow` that leaves so many only tells the checks that a fault explains bridges.
constexpr double kAmpleCores = 64;
constexpr double kSearchStep = 1.2;
constexpr int kFewestViewers = 50;
constexpr int kShortFromS = 5;
constexpr int kLiveFromS = kShortFromS + 5;
constexpr int kShortUntilS = 30;
constexpr int kLongestRecoveryS = 20;
constexpr double kPicturesPerS = 4;
// Of the pictures that all viewers are due.
constexpr double kRecovered = 0.97;

struct Profile {
  std::string name;
  std::string media;
  // Where the search for the capacity starts.
  int guess = 0;
  // What each edge may send to clients, in the words of nftables. With none, its CPU is short.
  std::string link{};
};

void limit_links(const FleetFile& fleet, const std::string& limit) {
  std::string rules =
      "add table ip shortage\n"
      "add chain ip shortage in { type filter hook input priority 0; }\n";
  for (const NodeEntry& node : fleet.nodes) {
    if (node.client_port == 0) continue;
    rules += fmt::format("add rule ip shortage in ip saddr {} tcp sport {} limit rate over {} drop\n",
                         node.address, node.client_port, limit);
  }
  load::run_nft(rules);
}

// TCP's dials so far, with their repeats.
double count_syns() {
  double count = 0;
  for (const char* table : {"/proc/net/snmp", "/proc/net/netstat"}) {
    std::ifstream file(table);
    for (std::string names, values; std::getline(file, names) && std::getline(file, values);) {
      std::istringstream name_list(names);
      std::istringstream value_list(values);
      for (std::string name, value; name_list >> name && value_list >> value;)
        count += name == "ActiveOpens" || name == "TCPSynRetrans" ? std::stod(value) : 0;
    }
  }
  return count;
}

// The edges are short from the start for a crowd, and otherwise only during the shortage. The storm and the
// finale are those of the peak's top battle, for each of its viewers. Returns the SYNs of the span in which
// viewers must be live.
double play(std::optional<Play>& place, const Profile& profile, int seated, int crowd, bool by_loss) {
  const int duration_s = kShortUntilS + (by_loss ? kLongestRecoveryS : 0) + 2;
  const int from_s = by_loss ? kShortFromS : 0;
  const int until_s = by_loss ? kShortUntilS : duration_s;
  const std::string text = fmt::format(
      R"(duration_s = {duration}
      media = {{profile = "{media}"}}
      battles = {{count = 12, top_hosts = 4, timed_share = 1, length_s = 10000}}
      viewers = {{count = {seated}, switches_per_s = {taps}, stay_s = 10000}}
      votes = {{per_s = {votes}, duplicate_share = 0.01}}
      live = {{from_s = {live_from}, until_s = {until}}}
      event = [
        {{kind = "slow", at_s = {slow_at}, for_s = {slow_for}, pick = "all", cores = {cores}}},
        {{kind = "join", at_s = {from}, count = {crowd}, over_s = 2}},
        {{kind = "burst", at_s = 14, battles = [1, 1], count = {finale}, over_s = 10}},
        {{kind = "flip", at_s = 15.8, battles = [1, 1]}},
        {{kind = "storm", at_s = 16, battles = [1, 1], count = {storm}, over_s = 1}},
        {{kind = "end", at_s = 24, battles = [1, 1]}}])",
      fmt::arg("duration", duration_s), fmt::arg("media", profile.media), fmt::arg("seated", seated),
      fmt::arg("taps", (seated + crowd) / 240.0), fmt::arg("votes", (seated + crowd) / 80.0),
      fmt::arg("live_from", kLiveFromS), fmt::arg("until", kShortUntilS), fmt::arg("from", kShortFromS),
      fmt::arg("slow_at", from_s), fmt::arg("slow_for", until_s - from_s),
      fmt::arg("cores", profile.link.empty() ? kEdgeCores : kAmpleCores), fmt::arg("crowd", crowd),
      fmt::arg("finale", (seated + crowd) * 10), fmt::arg("storm", (seated + crowd) / 3));
  std::vector<std::string> options = {"--edges", "2", "--picture-first"};
  if (profile.name == "tls") options.emplace_back("--tls");
  place.emplace(toml::parse(text), options);
  place->sleep_until(from_s * 1s);
  if (!profile.link.empty()) limit_links(place->fleet(), profile.link);
  place->sleep_until(kLiveFromS * 1s);
  const double syns_before = count_syns();
  place->sleep_until(kShortUntilS * 1s);
  const double syns = count_syns() - syns_before;
  place->sleep_until(until_s * 1s);
  if (!profile.link.empty()) load::run_nft("delete table ip shortage\n");
  place->finish_whatever_broke();
  return syns;
}

// Goes up until a run fails, or if the first fails, down until one passes.
int find_capacity(const Profile& profile) {
  const auto passes = [&](double viewers) {
    std::optional<Play> run;
    play(run, profile, static_cast<int>(viewers), 0, false);
    const bool passed = (*run)["/passed"] != 0;
    fmt::print(stderr, "{}: {:.0f} viewers {}\n", profile.name, std::floor(viewers),
               passed ? "pass" : "fail");
    return passed;
  };
  double viewers = profile.guess;
  if (passes(viewers)) {
    while (passes(viewers * kSearchStep)) viewers *= kSearchStep;
    return static_cast<int>(viewers);
  }
  while ((viewers /= kSearchStep) >= kFewestViewers) {
    if (passes(viewers)) return static_cast<int>(viewers);
  }
  throw std::runtime_error("the cluster passes with no number of viewers");
}

Report offer(const Profile& profile, int capacity, double load, bool by_loss) {
  const int offered = static_cast<int>(capacity * load);
  std::optional<Play> place;
  const double dials =
      play(place, profile, by_loss ? offered : capacity, by_loss ? 0 : offered - capacity, by_loss);
  const Play& run = *place;
  const auto in_second = [&run](std::string_view figure, int second) {
    return run[fmt::format("/machines/by_second/{}/{}", figure,
                           second - std::lround(run["/machines/by_second/from_s"]))];
  };
  // Each violation is taken to be another viewer's.
  double live = run["/live_viewers"];
  for (const char* promise : {"bar_monotonic", "bar_fresh", "gapless", "switch", "identical", "bitrate"})
    live -= run[fmt::format("/promises/{}/violations", promise)];
  double waiting_s = 0;
  for (int second = kLiveFromS; second < kShortUntilS; ++second)
    waiting_s += offered - in_second("pictures", second) / kPicturesPerS;
  Report figures = {{"live_share", std::max(live, 0.0) / capacity},
                    {"lost_votes", run["/promises/votes/violations"] + run["/votes_unanswered"]},
                    {"passed", run["/passed"]},
                    {"generator_late_s", run["/generator/lateness/p99_s"]}};
  // With hardly anybody waiting, the few dials are those of others.
  if (waiting_s > (1 - kRecovered) * offered * (kShortUntilS - kLiveFromS))
    figures["dials_per_waiting_viewer_s"] = dials / waiting_s;
  if (by_loss) {
    int back_s = kLongestRecoveryS;
    while (back_s > 0 &&
           in_second("pictures", kShortUntilS + back_s - 1) >= kRecovered * kPicturesPerS * offered)
      --back_s;
    figures["recovery_s"] = back_s == kLongestRecoveryS ? INFINITY : static_cast<double>(back_s);
  }
  fmt::print(stderr, "{}: {} times the capacity, by {}: {}\n", profile.name, load,
             by_loss ? "a loss" : "a crowd", to_json(figures));
  return figures;
}

// Each key is the worst of all runs.
Report measure(std::span<char* const> words) {
  Report worst;
  for (const Profile& profile : {Profile{"thin", "thin", 4000}, Profile{"tls", "full", 300},
                                 Profile{"packets", "thin", 1200, "4000/second burst 400 packets"},
                                 Profile{"bytes", "thin", 2400, "2500 kbytes/second"}}) {
    if (!words.empty() && words[0] != profile.name) continue;
    const int capacity = words.size() > 1 ? std::stoi(words[1]) : find_capacity(profile);
    if (capacity < kFewestViewers)
      throw std::invalid_argument(fmt::format("a capacity is at least {}", kFewestViewers));
    if (words.size() > 2) {
      const std::string_view way = words.size() == 4 ? words[3] : "";
      if (way != "crowd" && way != "loss")
        throw std::invalid_argument("a load comes by `crowd` or by `loss`");
      return offer(profile, capacity, std::stod(words[2]), way == "loss");
    }
    worst[profile.name + "_capacity"] = capacity;
    for (const double load : kLoads) {
      for (const bool by_loss : {false, true}) {
        for (const auto& [key, figure] : offer(profile, capacity, load, by_loss)) {
          double& kept = worst.try_emplace(key, figure).first->second;
          kept = key == "live_share" || key == "passed" ? std::min(kept, figure) : std::max(kept, figure);
        }
      }
    }
  }
  if (worst.empty()) throw std::invalid_argument("the profiles are thin, tls, packets and bytes");
  return worst;
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  return duelcast::bench::run_main([&] { return duelcast::bench::measure({argv + 1, argv + argc}); });
}
