// usage: shortage_bench [thin|tls [CAPACITY [LOAD crowd|loss]]]
#include <fmt/format.h>

#include "common/play.h"
#include "common/report.h"

namespace duelcast::bench {
namespace {

constexpr std::array kLoads = {1.25, 1.5, 2.0, 4.0};
// What each of the two edges is held to. A whole core then carries four times the capacity, with room to
// spare.
constexpr double kEdgeCores = 0.15;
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
};

// The edges are short from the start for a crowd, and otherwise only during the shortage. The storm and the
// finale are those of the peak's top battle, for each of its viewers.
Play& play(std::optional<Play>& place, const Profile& profile, int seated, int crowd, bool loses_cores) {
  const int duration_s = kShortUntilS + (loses_cores ? kLongestRecoveryS : 0) + 2;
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
      fmt::arg("slow_at", loses_cores ? kShortFromS : 0),
      fmt::arg("slow_for", loses_cores ? kShortUntilS - kShortFromS : duration_s),
      fmt::arg("cores", kEdgeCores), fmt::arg("crowd", crowd), fmt::arg("finale", (seated + crowd) * 10),
      fmt::arg("storm", (seated + crowd) / 3));
  std::vector<std::string> options = {"--edges", "2", "--picture-first"};
  if (profile.name == "tls") options.emplace_back("--tls");
  place.emplace(toml::parse(text), options).finish_whatever_broke();
  return *place;
}

// Goes up until a run fails, or if the first fails, down until one passes.
int find_capacity(const Profile& profile) {
  const auto passes = [&](double viewers) {
    std::optional<Play> run;
    const bool passed = play(run, profile, static_cast<int>(viewers), 0, false)["/passed"] != 0;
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

Report offer(const Profile& profile, int capacity, double load, bool loses_cores) {
  const int offered = static_cast<int>(capacity * load);
  std::optional<Play> place;
  const Play& run = play(place, profile, loses_cores ? offered : capacity,
                         loses_cores ? 0 : offered - capacity, loses_cores);
  const auto in_second = [&run](std::string_view figure, int second) {
    return run[fmt::format("/machines/by_second/{}/{}", figure,
                           second - std::lround(run["/machines/by_second/from_s"]))];
  };
  // Each violation is taken to be another viewer's.
  double live = run["/live_viewers"];
  for (const char* promise : {"bar_monotonic", "bar_fresh", "gapless", "switch", "identical", "bitrate"})
    live -= run[fmt::format("/promises/{}/violations", promise)];
  double dials = 0;
  double waiting_s = 0;
  for (int second = kLiveFromS; second < kShortUntilS; ++second) {
    dials += in_second("tcp_dials", second) + in_second("tcp_resent", second);
    waiting_s += offered - in_second("pictures", second) / kPicturesPerS;
  }
  Report figures = {{"live_share", std::max(live, 0.0) / capacity},
                    {"lost_votes", run["/promises/votes/violations"] + run["/votes_unanswered"]},
                    {"passed", run["/passed"]},
                    {"generator_late_s", run["/generator/lateness/p99_s"]}};
  // With hardly anybody waiting, the few dials are those of others.
  if (waiting_s > (1 - kRecovered) * offered * (kShortUntilS - kLiveFromS))
    figures["dials_per_waiting_viewer_s"] = dials / waiting_s;
  if (loses_cores) {
    int back_s = kLongestRecoveryS;
    while (back_s > 0 &&
           in_second("pictures", kShortUntilS + back_s - 1) >= kRecovered * kPicturesPerS * offered)
      --back_s;
    figures["recovery_s"] = back_s == kLongestRecoveryS ? INFINITY : static_cast<double>(back_s);
  }
  fmt::print(stderr, "{}: {} times the capacity, by {}: {}\n", profile.name, load,
             loses_cores ? "lost cores" : "a crowd", to_json(figures));
  return figures;
}

// Each key is the worst of all runs.
Report measure(std::span<char* const> words) {
  Report worst;
  for (const Profile& profile : {Profile{"thin", "thin", 4000}, Profile{"tls", "full", 300}}) {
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
      for (const bool loses_cores : {false, true}) {
        for (const auto& [key, figure] : offer(profile, capacity, load, loses_cores)) {
          double& kept = worst.try_emplace(key, figure).first->second;
          kept = key == "live_share" || key == "passed" ? std::min(kept, figure) : std::max(kept, figure);
        }
      }
    }
  }
  if (worst.empty()) throw std::invalid_argument("the profiles are thin and tls");
  return worst;
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  return duelcast::bench::run_main([&] { return duelcast::bench::measure({argv + 1, argv + argc}); });
}
