#include <fmt/format.h>
#include <sched.h>

#include <fstream>

#include "client/net/network.h"
#include "common/process.h"
#include "common/report.h"
#include "sides.h"

namespace duelcast::bench {
namespace {

constexpr Duration kSettle = 3500ms;
constexpr Duration kWindow = 2s;
constexpr size_t kWindows = 3;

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

Cost measure(pid_t server, const Service& service, const std::function<void(Duration)>& pass) {
  set_apart(server);
  // These few fill the server's caches, which do not grow with the viewers.
  const Crowd first(service, kRenditions);
  pass(kSettle + 1s);
  const double memory = own_memory_of(server);

  Crowd crowd(service, kViewers);
  pass(kSettle);
  const auto start = std::pair(client::steady_now(), crowd.segments());
  std::vector<double> costs;
  for (size_t window = 0; window < kWindows; ++window) {
    const double cpu_s = cpu_s_of(server);
    const uint64_t segments = crowd.segments();
    pass(kWindow);
    // The first few viewers' segments cost as much as the others.
    const double served =
        static_cast<double>(crowd.segments() - segments) * (kViewers + kRenditions) / kViewers;
    costs.push_back((cpu_s_of(server) - cpu_s) * 1e6 / served);
  }
  const double due =
      kViewers * to_seconds(client::steady_now() - start.first) / to_seconds(service.media.segment());
  const double share = static_cast<double>(crowd.segments() - start.second) / due;
  fmt::print(stderr, "{:.1f} us a segment, {:.0f}% of those due\n", fmt::join(costs, ", "), 100 * share);
  return {median(costs), (own_memory_of(server) - memory) / kViewers, share};
}

Media media_with(size_t segment_bytes) {
  Media media{.fps = 8, .mix_cpu_us = 0};
  // In whole kbit/s, as the battle is created from JSON.
  const size_t kbit = (segment_bytes * 800 + media.segment_ms * 95UL - 1) / (media.segment_ms * 95UL);
  media.rung_bits_per_s.fill(kbit * 1000);
  return media;
}

}  // namespace duelcast::bench
