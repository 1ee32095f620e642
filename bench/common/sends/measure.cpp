#include <fmt/format.h>

#include <deque>
#include <fstream>

#include "client/net/network.h"
#include "common/process.h"
#include "common/report.h"
#include "common/whole_core.h"
#include "sides.h"

namespace duelcast::bench {
namespace {

constexpr Duration kArrive = 4500ms;
// For a crowd to come back from its rest, and for another to go to it.
constexpr Duration kChange = 1500ms;
constexpr Duration kWindow = 1s;
constexpr size_t kWindows = 5;

double own_memory_of(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  double kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "RssAnon:") status >> kibibytes;
  }
  return kibibytes * 1024;
}

}  // namespace

double process_us(pid_t server) { return cpu_s_of(server) * 1e6; }

std::vector<Cost> measure(const std::vector<Side>& sides, size_t viewers, const Pass& pass,
                          const Meters& meters) {
  std::vector<Cost> costs(sides.size());
  for (const Side& side : sides) pin(side.server, Core::server);
  pin(0, sides[0].service.source == 0 ? Core::others_and_path : Core::others);
  // These few never rest. They fill the first server's caches, which do not grow with the viewers.
  // They stay on loopback, so that they cause no interrupts in another's turn, and count only if all do.
  Service near = sides[0].service;
  const bool first_count = std::exchange(near.source, 0) == 0;
  Crowd first(near, kRenditions);
  pass(kArrive);
  const auto give_turn = [&](size_t side) {
    for (const Side& each : sides) each.on_turn(&each == &sides[side]);
  };
  std::deque<Crowd> crowds;
  for (size_t side = 0; side < sides.size(); ++side) {
    if (side > 0) {
      crowds.back().set_resting(true);
      pass(kChange / 2);
    }
    give_turn(side);
    const double memory = own_memory_of(sides[side].server);
    crowds.emplace_back(sides[side].service, viewers);
    pass(kArrive);
    costs[side].bytes_per_viewer =
        (own_memory_of(sides[side].server) - memory) / static_cast<double>(viewers);
  }

  for (size_t window = 0; window < kWindows * sides.size(); ++window) {
    const size_t side = window % sides.size();
    for (size_t other = 0; other < sides.size(); ++other) crowds[other].set_resting(other != side);
    give_turn(side);
    if (sides.size() > 1) pass(kChange);
    const bool with_first = side == 0 && first_count;
    const auto served = [&] {
      return static_cast<double>(crowds[side].segments() + (with_first ? first.segments() : 0));
    };
    const Time start = client::steady_now();
    std::map<std::string, double> began;
    for (const auto& [name, meter] : meters) began[name] = meter(sides[side].server);
    const double before = served();
    pass(kWindow);
    const double segments = served() - before;
    for (const auto& [name, meter] : meters)
      costs[side].each_segment[name].push_back((meter(sides[side].server) - began[name]) / segments);
    const double due = static_cast<double>(viewers + (with_first ? kRenditions : 0)) *
                       to_seconds(client::steady_now() - start) /
                       to_seconds(sides[side].service.media.segment());
    costs[side].delivered_share += segments / due / kWindows;
  }
  for (const Cost& cost : costs) {
    fmt::print(stderr, "{:.1f} us a segment, {:.0f}% of those due\n", fmt::join(cost.cpu_us(), ", "),
               100 * cost.delivered_share);
  }
  return costs;
}

Media media_with(size_t segment_bytes) {
  Media media{.fps = 8, .mix_cpu_us = 0};
  media.segment_ms = 500;
  // In whole kbit/s, as the battle is created from JSON.
  const size_t kbit = (segment_bytes * 800 + media.segment_ms * 95UL - 1) / (media.segment_ms * 95UL);
  media.rung_bits_per_s.fill(kbit * 1000);
  return media;
}

}  // namespace duelcast::bench
