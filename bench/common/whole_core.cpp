#include "common/whole_core.h"

#include <sched.h>

#include "base/time.h"
#include "common/process.h"
#include "common/report.h"

namespace duelcast::bench {
namespace {

// Two looks at the clock that are further apart had an interrupt between them.
constexpr double kLookS = 3e-7;
constexpr double kInterruptEveryS = 2e-4;
constexpr double kPublishEveryS = 2e-3;

double seconds_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

}  // namespace

// The servers get a core in the middle, as the first and the last often take the machine's interrupts.
void pin(pid_t thread, Core core) {
  static const std::vector<int> kAll = [] {
    cpu_set_t allowed;
    sched_getaffinity(0, sizeof allowed, &allowed);
    std::vector<int> all;
    for (int each = 0; each < CPU_SETSIZE; ++each) {
      if (CPU_ISSET(each, &allowed)) all.push_back(each);
    }
    return all;
  }();
  cpu_set_t chosen{};
  for (size_t at = 0; at < kAll.size(); ++at) {
    const Core use = at == kAll.size() / 2       ? Core::server
                     : at == kAll.size() / 2 + 1 ? Core::path
                                                 : Core::others;
    if (use == core || core == Core::all || (core == Core::others_and_path && use != Core::server))
      CPU_SET(kAll[at], &chosen);
  }
  if (sched_setaffinity(thread, sizeof chosen, &chosen) != 0)
    throw std::runtime_error("this benchmark needs more cores");
}

WholeCore::WholeCore(std::function<void()> interrupt)
    : thread_(
          [this, interrupt = std::move(interrupt)](const std::stop_token& stop) { spin(stop, interrupt); }) {
  std::vector<double> shares(7);
  for (double& share : shares) {
    const double start = seconds_on(CLOCK_MONOTONIC);
    const double before = interrupted_s_;
    std::this_thread::sleep_for(100ms);
    share = (interrupted_s_ - before) / (seconds_on(CLOCK_MONOTONIC) - start);
  }
  idle_share_ = median(shares);
}

double WholeCore::cpu_s(pid_t server) const {
  return cpu_s_of(server) + interrupted_s_ - idle_share_ * seconds_on(CLOCK_MONOTONIC);
}

void WholeCore::spin(const std::stop_token& stop, const std::function<void()>& interrupt) {
  pin(0, Core::server);
  const sched_param none{};
  sched_setscheduler(0, SCHED_IDLE, &none);
  double spun = 0;
  double next_interrupt = 0;
  double next_publication = 0;
  for (double last = seconds_on(CLOCK_MONOTONIC); !stop.stop_requested();) {
    const double now = seconds_on(CLOCK_MONOTONIC);
    if (now - last < kLookS) spun += now - last;
    last = now;
    if (now < next_interrupt) continue;
    next_interrupt = now + kInterruptEveryS;
    interrupt();
    if (now < next_publication) continue;
    next_publication = now + kPublishEveryS;
    interrupted_s_ = seconds_on(CLOCK_THREAD_CPUTIME_ID) - spun;
  }
}

}  // namespace duelcast::bench
