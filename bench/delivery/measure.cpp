#include <fmt/format.h>
#include <sched.h>

#include <deque>
#include <fstream>

#include "client/net/network.h"
#include "common/process.h"
#include "common/report.h"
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

// The server gets a core in the middle, as the first and the last often take interrupts. This thread, and
// those that it starts, get the others.
void set_apart(pid_t server) {
  static const cpu_set_t kAll = [] {
    cpu_set_t all;
    sched_getaffinity(0, sizeof all, &all);
    return all;
  }();
  int middle = -1;
  for (int left = CPU_COUNT(&kAll) / 2; left >= 0;) left -= CPU_ISSET(++middle, &kAll) ? 1 : 0;
  cpu_set_t own{};
  cpu_set_t others = kAll;
  CPU_SET(middle, &own);
  CPU_CLR(middle, &others);
  if (sched_setaffinity(server, sizeof own, &own) != 0 || sched_setaffinity(0, sizeof others, &others) != 0) {
    throw std::runtime_error("this benchmark needs two cores or more");
  }
}

}  // namespace

std::vector<Cost> measure(const std::vector<Side>& sides, size_t viewers, const Pass& pass) {
  std::vector<Cost> costs(sides.size());
  for (const Side& side : sides) set_apart(side.server);
  // These few never rest. They fill the first server's caches, which do not grow with the viewers.
  Crowd first(sides[0].service, kRenditions);
  pass(kArrive);
  std::deque<Crowd> crowds;
  for (size_t side = 0; side < sides.size(); ++side) {
    if (side > 0) {
      crowds.back().set_resting(true);
      pass(kChange / 2);
    }
    const double memory = own_memory_of(sides[side].server);
    crowds.emplace_back(sides[side].service, viewers);
    pass(kArrive);
    costs[side].bytes_per_viewer =
        (own_memory_of(sides[side].server) - memory) / static_cast<double>(viewers);
  }

  for (size_t window = 0; window < kWindows * sides.size(); ++window) {
    const size_t side = window % sides.size();
    for (size_t other = 0; other < sides.size(); ++other) crowds[other].set_resting(other != side);
    if (sides.size() > 1) pass(kChange);
    const auto served = [&] {
      return static_cast<double>(crowds[side].segments() + (side == 0 ? first.segments() : 0));
    };
    const Time start = client::steady_now();
    const double cpu_s = cpu_s_of(sides[side].server);
    const double before = served();
    pass(kWindow);
    const double segments = served() - before;
    costs[side].cpu_us.push_back((cpu_s_of(sides[side].server) - cpu_s) * 1e6 / segments);
    const double due = static_cast<double>(viewers + (side == 0 ? kRenditions : 0)) *
                       to_seconds(client::steady_now() - start) /
                       to_seconds(sides[side].service.media.segment());
    costs[side].delivered_share += segments / due / kWindows;
  }
  for (const Cost& cost : costs) {
    fmt::print(stderr, "{:.1f} us a segment, {:.0f}% of those due\n", fmt::join(cost.cpu_us, ", "),
               100 * cost.delivered_share);
  }
  return costs;
}

Media media_with(size_t segment_bytes) {
  Media media{.fps = 8, .mix_cpu_us = 0};
  // In whole kbit/s, as the battle is created from JSON.
  const size_t kbit = (segment_bytes * 800 + media.segment_ms * 95UL - 1) / (media.segment_ms * 95UL);
  media.rung_bits_per_s.fill(kbit * 1000);
  return media;
}

}  // namespace duelcast::bench
